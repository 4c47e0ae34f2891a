#include "scheduler/copies/loss_monitor.h"

#include <gmock/gmock.h>

#include "cluster_fixture.h"

namespace tfb {
namespace {

using testing::IsEmpty;

constexpr FrameKey kMonitoredKey{kRunId, 5};

// A saved frame whose owner is fetching it again.
class LossMonitorTest : public testing::Test {
 protected:
  LossMonitorTest() {
    state_.frames[kMonitoredKey] = {kOwner, AttemptId{9}, true};
    for (const SenderId id : state_.partitions[0].run.senders) farm_.record_status({id}, now_);
  }

  // Returns true if the frame is lost within `duration`.
  bool report_missing_piece_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      if (losses_.record_missing_piece(kMonitoredKey, now_)) return true;
    }
    return false;
  }

  static HandoverReport make_report(SlotStatus status) { return {{{kMonitoredKey, {}, status}}}; }

  std::vector<RequiredFrame> list_required_frames() const {
    return create_handover_reply(make_report(SlotStatus::kComplete), state_, farm_, &losses_, now_)
        .frames;
  }

  const Timing timing_{};
  TimePoint now_{1h};
  FarmMonitor farm_{timing_};
  ClusterState state_ = make_running_cluster(2, {1});
  LossMonitor losses_;
};

TEST_F(LossMonitorTest, FrameIsLostOnlyAfterNoProcessHasReportedItForTheTimeout) {
  for (int count = 0; count < 3; ++count) {
    EXPECT_FALSE(report_missing_piece_for(kHandoverTimeout - 20ms));
    EXPECT_THAT(losses_.record_handover(make_report(SlotStatus::kComplete), state_), IsEmpty());
  }
  EXPECT_TRUE(report_missing_piece_for(kHandoverTimeout));
}

TEST_F(LossMonitorTest, CopyOfARetiredReceiverIsNotAwaited) {
  losses_.record_event(FrameAssigned{.key = kMonitoredKey, .number = 1, .is_saved = true});
  EXPECT_FALSE(list_required_frames().at(0).is_last_copy);
  EXPECT_TRUE(losses_.record_missing_piece(kMonitoredKey, now_));
}

TEST_F(LossMonitorTest, PauseOfTheLeaderDoesNotCount) {
  EXPECT_FALSE(report_missing_piece_for(1s));
  now_ += 1min;
  EXPECT_FALSE(report_missing_piece_for(1s));
}

TEST_F(LossMonitorTest, ReleaseCountsOnlyWhileTheOwnerIsFetching) {
  const HandoverReport report = make_report(SlotStatus::kReleased);
  EXPECT_EQ(losses_.record_handover(report, state_).at(0).result, ReleaseResult::kReconstructed);
  state_.frames[kMonitoredKey].attempt = {};
  EXPECT_THAT(losses_.record_handover(report, state_), IsEmpty());
}

TEST_F(LossMonitorTest, FrameIsRequiredUntilItsOwnerIsKnownToHaveIt) {
  EXPECT_FALSE(list_required_frames().at(0).is_last_copy);
  report_missing_piece_for(10ms);
  EXPECT_TRUE(list_required_frames().at(0).is_last_copy);
  state_.frames[kMonitoredKey].attempt = {};
  EXPECT_EQ(list_required_frames().size(), 1);
  ReceiverReport report{kOwner, state_.get_receiver(kOwner).incarnation, 1};
  report.slots = make_report(SlotStatus::kMissing).slots;
  farm_.record_report(report, true, now_);
  EXPECT_EQ(list_required_frames().size(), 1);
  farm_.record_report({kOwner, report.incarnation, 2}, true, now_);
  EXPECT_THAT(list_required_frames(), IsEmpty());
}

TEST_F(LossMonitorTest, SupersededProcessLearnsOnlyOfAReleaseWithoutAReconstruction) {
  state_.history.record_outcome(kRunId, {kMonitoredKey.frame_id, kMonitoredKey.frame_id},
                                Outcome::kSaved);
  for (const ReleaseResult result : {ReleaseResult::kReconstructed, ReleaseResult::kLost}) {
    ClusterState state = state_;
    Effects effects;
    ASSERT_TRUE(apply_command(
        state, ReleaseFrame{kMonitoredKey, state.receivers[0].incarnation, result}, effects));
    const HandoverReply reply =
        create_handover_reply(make_report(SlotStatus::kComplete), state, farm_, &losses_, now_);
    EXPECT_EQ(reply.lost_frames.size(), result == ReleaseResult::kLost ? 1 : 0);
  }
}

}  // namespace
}  // namespace tfb
