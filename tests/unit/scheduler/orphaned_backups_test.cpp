#include "scheduler/orphaned_backups.h"

#include <gtest/gtest-spi.h>

#include "cluster_fixture.h"
#include "scheduler/cluster_summary.h"

namespace tfb {
namespace {

// The file of `attempt_` was written under decisions that a recovery has lost.
class OrphanedBackupsTest : public testing::Test {
 protected:
  OrphanedBackupsTest() { apply_to_state(RecordLoss{.min_position = 100, .is_uncertain = true}); }

  void apply_to_state(const Command& command) {
    Effects effects;
    ASSERT_TRUE(apply_command(state_, command, effects));
  }

  void save_frame(FrameKey key) {
    apply_to_state(AssignFrame{key, ReceiverId{0}, state_.receivers[0].incarnation, 1, 1});
    apply_to_state(SaveFrame{key, state_.frames.at(key).attempt});
  }

  bool is_orphaned(FrameKey key) const {
    const ReceiverReport report{.backups = {{key, attempt_, SlotStatus::kComplete}}};
    return !find_orphaned_backups(report, state_).attempts.empty();
  }

  ClusterState state_ = make_running_cluster(1, {1});
  AttemptId attempt_{50};
};

TEST_F(OrphanedBackupsTest, FrameWaitsUntilItsRecordsAreSettledAsLost) {
  EXPECT_FALSE(is_orphaned({kRunId, 3}));
  apply_to_state(SettleFrames{kRunId, {0, 5}});
  EXPECT_TRUE(is_orphaned({kRunId, 3}));
  EXPECT_FALSE(is_orphaned({kRunId, 6}));
}

TEST_F(OrphanedBackupsTest, FramesWithLostRecordsCountAsUnknownForTheAlert) {
  apply_to_state(SettleFrames{kRunId, {0, 5}, /*is_saved=*/true});
  apply_to_state(SettleFrames{kRunId, {0, 7}});
  EXPECT_EQ(state_.total_release_counts[to_integer(ReleaseResult::kUnknown)], 8);
  EXPECT_EQ(state_.counters.release_counts[to_integer(ReleaseResult::kUnknown)], 6);
}

TEST_F(OrphanedBackupsTest, HolderIsNotEmptyAndWaitsForTheSenders) {
  apply_to_state(RecordLostRun{kRunId + 1});
  apply_to_state(RegisterSender{SenderId{2}, {"unused-sender"}, 1});
  const TimePoint now{1h};
  FarmMonitor farm{Timing{}};
  ReceiverReport report{ReceiverId{0}, state_.receivers[0].incarnation, 1};
  report.backups = {{{kRunId + 1, 0}, attempt_, SlotStatus::kComplete}};
  farm.record_report(report, true, now);
  EXPECT_EQ(summarize_cluster(state_, farm, {}, now).receivers.at(0).backup_count, 1);
  EXPECT_FALSE(have_senders_returned(state_, farm, now));
  farm.record_status({}, now);
  EXPECT_TRUE(have_senders_returned(state_, farm, now));
}

TEST_F(OrphanedBackupsTest, FrameBeyondThePresumedEndOfTheRunIsOrphaned) {
  apply_to_state(RunChanged{{.run_id = kRunId, .state = RunState::kStopping, .end_frame_id = 0}});
  EXPECT_TRUE(is_orphaned({kRunId, 3}));
}

TEST_F(OrphanedBackupsTest, ReconstructedOrDroppedFrameIsNotDeliveredAgain) {
  apply_to_state(DropFrames{kRunId, {1, 1}, Outcome::kNoCredit});
  EXPECT_FALSE(is_orphaned({kRunId, 1}));
  save_frame({kRunId, 2});
  EXPECT_FALSE(is_orphaned({kRunId, 2}));
  apply_to_state(ReleaseFrame{{kRunId, 2}, state_.receivers[0].incarnation});
  EXPECT_FALSE(is_orphaned({kRunId, 2}));
}

TEST_F(OrphanedBackupsTest, FrameWhoseKnownCopiesAreGoneIsOrphaned) {
  save_frame({kRunId, 2});
  apply_to_state(RecordLoss{.is_uncertain = true});
  apply_to_state(ReleaseFrame{{kRunId, 2}, state_.receivers[0].incarnation, ReleaseResult::kLost});
  EXPECT_TRUE(is_orphaned({kRunId, 2}));
}

TEST_F(OrphanedBackupsTest, FrameOfALostRunIsOrphanedUnlessItsRunIdWasUsedAgain) {
  apply_to_state(RecordLostRun{kRunId + 1});
  EXPECT_TRUE(is_orphaned({kRunId + 1, 0}));
  for (const RunState state : {RunState::kStopping, RunState::kStopped}) {
    apply_to_state(RunChanged{{.run_id = kRunId, .state = state, .end_frame_id = 0}});
  }
  apply_to_state(
      RunChanged{{.run_id = kRunId + 2, .state = RunState::kRunning, .senders = {SenderId{0}}}});
  Effects effects;
  EXPECT_FALSE(apply_command(state_, RecordLostRun{kRunId + 2}, effects));
  EXPECT_FALSE(is_orphaned({kRunId + 2, 0}));
}

// An expected failure: the file may also be of another frame with the same ids.
TEST_F(OrphanedBackupsTest, KnownIssueBackupThatMissedTwoRecoveriesIsNotDelivered) {
  apply_to_state(RecordLoss{.min_position = 120, .known_position = 50});
  apply_to_state(SettleFrames{kRunId, {0, 5}});
  const bool was_delivered = is_orphaned({kRunId, 3});
  ASSERT_TRUE(was_delivered);
  apply_to_state(RecordLoss{.min_position = 200, .known_position = 150});
  const bool is_delivered = is_orphaned({kRunId, 3});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_delivered), "is_delivered");
}

TEST_F(OrphanedBackupsTest, FileFromBeforeAnEarlierRecoveryIsNotOrphaned) {
  apply_to_state(RecordLoss{.min_position = 200, .known_position = 150});
  apply_to_state(SettleFrames{kRunId, {0, 5}});
  EXPECT_FALSE(is_orphaned({kRunId, 3}));
  attempt_ = AttemptId{150};
  EXPECT_TRUE(is_orphaned({kRunId, 3}));
}

}  // namespace
}  // namespace tfb
