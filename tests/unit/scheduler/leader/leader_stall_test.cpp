// A leader that runs only briefly between long stalls.
#include "leader_fixture.h"

namespace tfb {
namespace {

class LeaderStallTest : public LeaderTest {
 protected:
  LeaderStallTest() {
    start_leader({100, 100, 100});
    publish_frames(20, 10ms);
  }

  void stall_leader(Duration duration) {
    farm_.restart_timers(now_, now_ + duration);
    now_ += duration;
  }
};

TEST_F(LeaderStallTest, QueuedReportStillCountsAfterEachSingleStall) {
  for (int count = 0; count < 2; ++count) {
    const FrameId frame_id = next_frame_id_++;
    publish_frame(frame_id, kSenderCount - 1);
    stall_leader(timing_.get_drop_age());
    advance_by(timing_.replica_timeout - 1ms);
    EXPECT_EQ(proposer_->get_state().history.find_outcome({kRunId, frame_id}), std::nullopt);
    advance_by(100ms);
  }
}

TEST_F(LeaderStallTest, SecondStallDoesNotShortenTheWaitForQueuedReports) {
  publish_frame(next_frame_id_, kSenderCount - 1);
  stall_leader(timing_.get_drop_age());
  advance_by(2ms);
  stall_leader(100ms);
  advance_by(timing_.replica_timeout - 1ms);
  EXPECT_EQ(proposer_->get_state().history.find_outcome({kRunId, next_frame_id_}), std::nullopt);
}

TEST_F(LeaderStallTest, ShortStallDoesNotHideTheLongOneBeforeIt) {
  publish_frame(next_frame_id_, kSenderCount - 1);
  stall_leader(timing_.get_drop_age());
  advance_by(2ms);
  stall_leader(100ms);
  advance_by(100ms);
  EXPECT_EQ(count_outcomes(Outcome::kSchedulerUnavailable), 1);
}

TEST_F(LeaderStallTest, QueuedSaveStillCountsAfterASecondStall) {
  stall_leader(250ms);
  publish_frame(next_frame_id_);
  silent_receivers_ = {ReceiverId{0}, ReceiverId{1}, ReceiverId{2}};
  advance_by(10ms);
  stall_leader(timing_.get_drop_age());
  silent_receivers_.clear();
  advance_by(20ms);
  EXPECT_EQ(proposer_->get_state().history.find_outcome({kRunId, next_frame_id_}), Outcome::kSaved);
}

TEST_F(LeaderStallTest, ReceiversWhoseReportsAreQueuedBehindTwoStallsKeepTheirAttempts) {
  silent_receivers_ = {ReceiverId{0}, ReceiverId{1}, ReceiverId{2}};
  publish_frames(3, 1ms);
  for (int count = 0; count < 2; ++count) {
    stall_leader(250ms);
    advance_by(1ms);
  }
  // The leader reads the report of the latest attempt first.
  silent_receivers_.erase(list_commands<AssignFrame>().back().receiver_id);
  advance_by(10ms);
  silent_receivers_.clear();
  advance_by(100ms);
  EXPECT_THAT(list_commands<RevokeAttempt>(), testing::IsEmpty());
}

TEST_F(LeaderStallTest, DropAfterSeveralMediumStallsNamesNoSender) {
  publish_frame(next_frame_id_, kSenderCount - 1);
  for (int count = 0; count < 3; ++count) {
    stall_leader(700ms);
    advance_by(4ms);
  }
  advance_by(100ms);
  const auto outcome = proposer_->get_state().history.find_outcome({kRunId, next_frame_id_});
  EXPECT_EQ(outcome, Outcome::kSchedulerUnavailable);
}

TEST_F(LeaderStallTest, DropAfterSeveralShortStallsNamesTheSenderThatHasExited) {
  const auto sender_id = static_cast<SenderId>(--up_sender_count_);
  farm_.record_sender_disconnect(sender_id, now_);
  publish_frame(next_frame_id_, up_sender_count_);
  for (int count = 0; count < 4; ++count) {
    stall_leader(300ms);
    advance_by(200ms);
  }
  const auto drops = list_commands<DropFrames>();
  ASSERT_EQ(drops.size(), 1);
  EXPECT_EQ(drops[0].reason, Outcome::kMissingPiece);
  EXPECT_THAT(drops[0].senders, testing::ElementsAre(sender_id));
}

TEST_F(LeaderStallTest, OverlappingStallsCountOnce) {
  const TimePoint start_time = now_;
  stall_leader(300ms);
  advance_by(10ms);
  stall_leader(100ms);
  EXPECT_EQ(farm_.get_stall_overlap(start_time + 100ms), 300ms);
  farm_.restart_timers(start_time + 200ms, now_);
  EXPECT_EQ(farm_.get_stall_overlap(start_time), 410ms);
}

TEST_F(LeaderStallTest, FrameOfASilentReceiverIsRetriedBetweenStalls) {
  const FrameKey key{kRunId, next_frame_id_};
  silent_receivers_ = {ReceiverId{0}, ReceiverId{1}, ReceiverId{2}};
  publish_frames(1, 1ms);
  silent_receivers_ = {list_commands<AssignFrame>().back().receiver_id};
  for (int count = 0; count < 8; ++count) {
    stall_leader(250ms);
    publish_frames(2, 10ms);
  }
  EXPECT_EQ(proposer_->get_state().history.find_outcome(key), Outcome::kSaved);
}

}  // namespace
}  // namespace tfb
