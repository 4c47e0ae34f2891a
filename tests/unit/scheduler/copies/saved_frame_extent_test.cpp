// Saved frames that need an extent on a receiver whose buffer is in use.
#include <gmock/gmock.h>

#include "cluster_fixture.h"
#include "scheduler/copies/frame_mover.h"
#include "scheduler/copies/frame_requeuer.h"

namespace tfb {
namespace {

constexpr std::uint64_t kUnitBytes = 64;
constexpr ReceiverId kTarget{1};
constexpr FrameKey kLargeKey{kRunId, 100};
constexpr FrameKey kNewKey{kRunId, 200};

// Each buffer has four units. kLargeKey has two on kOwner, and frames 0 to 3 fill kTarget.
class SavedFrameExtentTest : public testing::Test {
 protected:
  SavedFrameExtentTest() {
    for (const ReceiverId id : {kOwner, kTarget}) {
      ReceiverProfile& profile = state_.receivers[to_integer(id)].profile;
      profile.slot_count = 8;
      profile.slot_bytes = profile.buffer_bytes = 4 * kUnitBytes;
      reports_.push_back({.receiver_id = id,
                          .incarnation = state_.get_receiver(id).incarnation,
                          .credit_limit = 8});
    }
    save_frame(kLargeKey, kOwner, 0, 2);
    for (FrameId frame_id = 0; frame_id < 4; ++frame_id)
      save_frame({kRunId, frame_id}, kTarget, frame_id, 1);
  }

  bool try_apply(const Command& command) {
    Effects effects;
    return apply_command(state_, command, effects);
  }

  // The offset and the size are in units.
  void save_frame(FrameKey key, ReceiverId id, std::uint64_t offset, std::uint64_t size) {
    const ReceiverRecord& receiver = state_.get_receiver(id);
    AssignFrame command{key, id, receiver.incarnation, receiver.assignment_count + 1, 8};
    command.frame_bytes = command.payload_bytes = size * kUnitBytes;
    command.extent_offset = offset * kUnitBytes;
    EXPECT_TRUE(try_apply(command));
    EXPECT_TRUE(try_apply(SaveFrame{key, state_.frames.at(key).attempt}));
  }

  void release_frame(FrameId frame_id) {
    EXPECT_TRUE(try_apply(
        ReleaseFrame{{kRunId, frame_id}, reports_[1].incarnation, ReleaseResult::kReconstructed}));
    advance_time();
  }

  void requeue_large_frame() {
    EXPECT_TRUE(try_apply(AssignBackup{kLargeKey, kOwner, kOwner}));
    const AttemptId attempt = state_.frames.at(kLargeKey).copies.backups.at(0).attempt;
    EXPECT_TRUE(try_apply(SaveBackup{kLargeKey, attempt}));
    reports_[0].view_position = state_.position;
    EXPECT_TRUE(
        try_apply(RequeueFrame{kLargeKey, reports_[0].incarnation, state_.position, attempt}));
  }

  void advance_time() {
    now_ += 1ms;
    for (ReceiverReport& report : reports_) {
      ++report.sequence;
      farm_.record_report(report, /*is_direct=*/true, now_);
      extents_.update_receiver(report.receiver_id);
    }
    extents_.mark_trusted(kTarget);
    mover_.advance_time(now_);
    requeuer_.advance_time(now_);
    for (const ExtentRequest& request : mover_.get_extent_requests())
      extents_.reserve_extents(request, now_);
    for (const ExtentRequest& request : requeuer_.get_extent_requests())
      extents_.reserve_extents(request, now_);
  }

  void expect_reservation_of_oldest_extents() {
    release_frame(0);
    EXPECT_FALSE(extents_.fits_frame(kTarget, kUnitBytes));
    EXPECT_FALSE(extents_.preempt_reservation(kUnitBytes));
    EXPECT_FALSE(extents_.reserve_extents(kNewKey, 3 * kUnitBytes, 1s, now_));
    release_frame(3);
    EXPECT_EQ(extents_.get_extent_offset(kTarget, kUnitBytes), 3 * kUnitBytes);
    release_frame(1);
  }

  TimePoint now_{1h};
  ClusterState state_ = make_running_cluster(1, {10, 10});
  FarmMonitor farm_{{}};
  std::vector<ReceiverReport> reports_;
  ExtentPlanner extents_{state_, farm_};
  FrameMover mover_{
      state_, farm_, {}, [this](const Command& command, TimePoint) { return try_apply(command); }};
  FrameRequeuer requeuer_{state_, farm_,
                          [this](const Command& command, TimePoint) { return try_apply(command); }};
};

TEST_F(SavedFrameExtentTest, NewFramesLeaveTheExtentThatAMoveWaitsFor) {
  reports_[0].workers.exhausted_frames = {kLargeKey};
  expect_reservation_of_oldest_extents();
  EXPECT_EQ(state_.moves.at(kLargeKey).receiver_id, kTarget);
}

TEST_F(SavedFrameExtentTest, NewFramesLeaveTheExtentThatARequeuedFrameWaitsFor) {
  reports_[0].workers.has_redelivery = true;
  requeue_large_frame();
  expect_reservation_of_oldest_extents();
  EXPECT_EQ(state_.frames.at(kLargeKey).receiver_id, kTarget);
}

TEST_F(SavedFrameExtentTest, SavedFrameTakesTheReservationOfANewFrame) {
  advance_time();
  ASSERT_TRUE(extents_.reserve_extents(kNewKey, 3 * kUnitBytes, 1s, now_));
  reports_[0].workers.exhausted_frames = {kLargeKey};
  expect_reservation_of_oldest_extents();
}

TEST_F(SavedFrameExtentTest, ReservationAvoidsTheExtentOfAnExhaustedFrame) {
  reports_[0].workers.has_redelivery = true;
  reports_[0].credit_limit = 0;
  requeue_large_frame();
  reports_[1].workers.exhausted_frames = {{kRunId, 0}};
  release_frame(2);
  EXPECT_FALSE(extents_.fits_frame(kTarget, kUnitBytes));
}

TEST_F(SavedFrameExtentTest, FrameReturnsToItsFormerOwnerOnlyAfterThatHasFreedItsExtent) {
  requeue_large_frame();
  advance_time();
  EXPECT_TRUE(state_.frames.at(kLargeKey).is_requeued());
  reports_[0].view_position = state_.position;
  advance_time();
  EXPECT_EQ(state_.frames.at(kLargeKey).receiver_id, kOwner);
}

}  // namespace
}  // namespace tfb
