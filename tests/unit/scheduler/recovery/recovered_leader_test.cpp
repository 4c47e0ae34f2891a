// After lost decisions, the state turns some commands into other records. The leader must follow.
#include "leader_fixture.h"

namespace tfb {
namespace {

class RecoveredLeaderTest : public LeaderTest {
 protected:
  void record_loss() {
    ASSERT_TRUE(proposer_->propose_command(BeginRestoration{EpochId{1}}, now_));
    ASSERT_TRUE(proposer_->propose_command(EndRestoration{}, now_));
  }
};

TEST_F(RecoveredLeaderTest, AFrameThatIsAbandonedAsUnknownLeavesTheQueue) {
  start_leader({1});
  is_reconstruction_stalled_ = true;
  publish_frames(1, 20ms);
  record_loss();
  ASSERT_TRUE(proposer_->propose_command(ReceiverChanged{ReceiverId{0}, false, true, 1}, now_));
  ASSERT_TRUE(proposer_->propose_command(AbandonFrame{{kRunId, 0}, ReceiverId{0}}, now_));
  EXPECT_EQ(proposer_->get_state()
                .partitions[0]
                .counters.release_counts[to_integer(ReleaseResult::kUnknown)],
            1);
  EXPECT_NO_THROW(advance_by(100ms));
}

TEST_F(RecoveredLeaderTest, AFrameThatIsSettledAsUnknownLeavesEveryTable) {
  start_leader({1});
  record_loss();
  publish_frame(0);
  ASSERT_TRUE(proposer_->propose_command(
      DropFrames{
          kRunId, {0, 0}, Outcome::kMissingPiece, proposer_->get_state().partitions[0].run.senders},
      now_));
  ASSERT_EQ(count_outcomes(Outcome::kUnknown), 1);
  ASSERT_TRUE(proposer_->get_tracker().get_frames().empty());
  advance_by(100ms);
  EXPECT_EQ(count_assignments(0), 0);
}

// Frame 0 is in transfer at a restoration, and frame 1 is assigned after it.
class OpenFramesAtRestorationTest : public RecoveredLeaderTest {
 protected:
  void restore_during_transfers() {
    start_leader({1, 1, 1});
    receivers_missing_a_piece_ = {ReceiverId{0}, ReceiverId{1}, ReceiverId{2}};
    publish_frames(1, 5ms);
    ASSERT_EQ(proposer_->get_state().frames.size(), 1);
    record_loss();
    publish_frames(1, 5ms);
    ASSERT_EQ(proposer_->get_state().frames.size(), 2);
  }
};

TEST_F(OpenFramesAtRestorationTest, ExpireAsUnknownIfLostDecisionsMayHaveSavedThem) {
  restore_during_transfers();
  advance_by(2 * timing_.frame_deadline);
  EXPECT_EQ(count_outcomes(Outcome::kUnknown), 1);
  EXPECT_EQ(count_outcomes(Outcome::kTransferTimeout), 1);
}

TEST_F(OpenFramesAtRestorationTest, AreUnknownWithinTheRangeOfAnyDrop) {
  restore_during_transfers();
  ASSERT_TRUE(proposer_->propose_command(
      DropFrames{kRunId, {0, 2}, Outcome::kMissingPiece, {SenderId{1}}}, now_));
  EXPECT_EQ(count_outcomes(Outcome::kUnknown), 1);
  EXPECT_EQ(count_outcomes(Outcome::kMissingPiece), 2);
}

TEST_F(OpenFramesAtRestorationTest, AreSavedIfTheSendersHaveTheirPieces) {
  restore_during_transfers();
  receivers_missing_a_piece_.clear();
  advance_by(100ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 2);
}

TEST_F(RecoveredLeaderTest, ARevokedFrameBeyondABoundaryIsBuiltInTheNextRun) {
  start_leader({1});
  publish_frame(0);
  proposer_->advance_time(now_ += 1ms);
  const FrameKey key{kRunId, 0};
  ASSERT_TRUE(proposer_->propose_command(
      RevokeAttempt{key, proposer_->get_state().frames.at(key).attempt}, now_));
  RunInfo next = proposer_->get_state().partitions[0].run;
  ++next.run_id;
  ASSERT_TRUE(proposer_->propose_command(ContinueRun{kRunId, next}, now_));
  ASSERT_NO_THROW(advance_by(10ms));
  publish_frame(0);  // The senders report their pieces again after a run change.
  advance_by(100ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 1);
}

}  // namespace
}  // namespace tfb
