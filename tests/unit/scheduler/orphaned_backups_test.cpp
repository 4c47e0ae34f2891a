#include "scheduler/orphaned_backups.h"

#include <gtest/gtest-spi.h>

#include "cluster_fixture.h"
#include "recorded_output.h"
#include "scheduler/cluster_summary.h"
#include "scheduler/decision_restorer.h"
#include "scheduler/restoration_plan.h"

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

TEST_F(OrphanedBackupsTest, FrameThatWasDroppedAfterTheLossOfItsSaveIsOrphaned) {
  apply_to_state(DropFrames{kRunId, {1, 1}, Outcome::kNoCredit});
  EXPECT_TRUE(is_orphaned({kRunId, 1}));
  attempt_ = AttemptId{state_.position};
  EXPECT_FALSE(is_orphaned({kRunId, 1}));
}

// An expected failure: the run has stopped before any node has shown that decisions are lost.
TEST(OrphanedBackups, KnownIssueStopBeforeALossIsNoticedOmitsTheLostFrames) {
  ClusterState state = make_running_cluster(1, {1});
  Effects effects;
  for (const RunState run_state : {RunState::kStopping, RunState::kStopped}) {
    ASSERT_TRUE(apply_command(state, RunChanged{{kRunId, run_state, 0, 0}}, effects));
  }
  for (const Command& command :
       plan_restoration(state, {.kept_position = state.position, .known_position = 100}, 0)) {
    ASSERT_TRUE(apply_command(state, command, effects));
  }
  apply_command(state, RecordLostRun{kRunId, /*is_lost=*/true, 5}, effects);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(state.run.end_frame_id, 5), "end_frame_id");
}

// An expected failure: the late receiver's frame is a stray, or the first one of an open start.
TEST_F(OrphanedBackupsTest, KnownIssueRaisedEndCountsUnpublishedIdsAsUnknown) {
  constexpr FrameId kLateFrameId = 1'000'000'000;
  apply_to_state(SetRunStart{kRunId});
  apply_to_state(RecordLoss{.presumed_ends = {{kRunId, 0}}});
  for (const RunState state : {RunState::kStopping, RunState::kStopped}) {
    apply_to_state(RunChanged{{.run_id = kRunId, .state = state, .end_frame_id = 0}});
  }
  const NodeKnowledge knowledge{.position = 50,
                                .frames = {{{kRunId, kLateFrameId}, /*is_saved=*/true}}};
  for (const RecordLostRun& command : list_lost_runs(knowledge, state_)) apply_to_state(command);
  ASSERT_EQ(state_.history.find_outcome({kRunId, kLateFrameId}), Outcome::kUnknown);
  const auto outcome = state_.history.ranges.find_outcome({kRunId, kLateFrameId / 2});
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(outcome, Outcome::kUnknown), "outcome");
}

TEST_F(OrphanedBackupsTest, ReconstructedFrameIsNotDeliveredAgain) {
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

TEST_F(OrphanedBackupsTest, BackupThatMissedTwoRecoveriesIsOrphaned) {
  apply_to_state(RecordLoss{.min_position = 120, .known_position = 50});
  apply_to_state(SettleFrames{kRunId, {0, 5}});
  apply_to_state(RecordLoss{.min_position = 200, .known_position = 150});
  EXPECT_TRUE(is_orphaned({kRunId, 3}));
  apply_to_state(RunChanged{{.run_id = kRunId, .state = RunState::kStopping, .end_frame_id = 6}});
  EXPECT_TRUE(is_orphaned({kRunId, 6}));
}

// The other run takes the id of the file's run, and has the frames 3 and 4.
TEST_F(OrphanedBackupsTest, BackupWithAReusedRunIdIsOrphanedUnlessTheOtherRunHasItsFrameId) {
  apply_to_state(RecordLoss{});
  for (const RunState state : {RunState::kStopping, RunState::kStopped}) {
    apply_to_state(RunChanged{{.run_id = kRunId, .state = state, .end_frame_id = 0}});
  }
  const RunId run_id = kRunId + 1;
  apply_to_state(RunChanged{{run_id, RunState::kRunning, 3, {}, {SenderId{0}}}});
  EXPECT_TRUE(is_orphaned({run_id, 2}));
  EXPECT_FALSE(is_orphaned({run_id, 5}));
  apply_to_state(SettleFrames{run_id, {3, 3}});
  save_frame({run_id, 4});
  apply_to_state(DropFrames{run_id, {6, 6}, Outcome::kNoCredit});
  EXPECT_FALSE(is_orphaned({run_id, 6}));
  apply_to_state(RunChanged{{run_id, RunState::kStopping, 3, 5}});
  EXPECT_FALSE(is_orphaned({run_id, 3}));
  EXPECT_FALSE(is_orphaned({run_id, 4}));
  EXPECT_TRUE(is_orphaned({run_id, 5}));
}

TEST_F(OrphanedBackupsTest, RunOfALateReceiversSlotCountsAsUsed) {
  NodeKnowledge knowledge{.position = 50, .frames = {{{kRunId + 1, 3}, /*is_saved=*/true}}};
  for (const RecordLostRun& command : list_lost_runs(knowledge, state_)) apply_to_state(command);
  EXPECT_EQ(state_.run_catalog.find_unused_run_id(kRunId), kRunId + 2);
  knowledge.position = state_.position;
  EXPECT_TRUE(list_lost_runs(knowledge, state_).empty());
}

TEST_F(OrphanedBackupsTest, RunOfAnOrphanedFrameCountsAsUsed) {
  const NodeKnowledge knowledge{.position = state_.position,
                                .orphaned_frames = {{kRunId, 9}, {kRunId + 1, 3}}};
  const std::vector<RecordLostRun> commands = list_lost_runs(knowledge, state_);
  ASSERT_EQ(commands.size(), 1);
  apply_to_state(commands.front());
  EXPECT_EQ(state_.run_catalog.find_unused_run_id(kRunId), kRunId + 2);
}

// An expected failure: a follower's view has orphaned the frame before the leader's subscription.
TEST_F(OrphanedBackupsTest, KnownIssueOrphanedFrameDoesNotRaiseAPresumedEnd) {
  apply_to_state(RecordLoss{.presumed_ends = {{kRunId, 0}}});
  for (const RunState state : {RunState::kStopping, RunState::kStopped}) {
    apply_to_state(RunChanged{{.run_id = kRunId, .state = state, .end_frame_id = 0}});
  }
  const NodeKnowledge knowledge{
      .position = state_.position, .journal_position = 50, .orphaned_frames = {{kRunId, 8}}};
  for (const RecordLostRun& command : list_lost_runs(knowledge, state_)) apply_to_state(command);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(state_.run.end_frame_id, 9), "end_frame_id");
}

// A receiver subscribes with a lost position, and keeps its connection across leader terms.
class LostSubscriptionTest : public OrphanedBackupsTest {
 protected:
  void subscribe_receiver(FrameKey saved_key) {
    const NodeKnowledge knowledge{.position = 50, .frames = {{saved_key, /*is_saved=*/true}}};
    restorer_.add_node(ConnectionId{1}, "receiver-0", knowledge);
  }

  void stop_run(FrameId end_frame_id) {
    for (const RunState state : {RunState::kStopping, RunState::kStopped}) {
      apply_to_state(RunChanged{{.run_id = kRunId, .state = state, .end_frame_id = end_frame_id}});
    }
  }

  // Applies the commands with which Replica::update_term begins a term. They may have no effect.
  void begin_term() {
    Effects effects;
    for (const RecordLostRun& command : restorer_.list_subscribers_lost_runs()) {
      apply_command(state_, command, effects);
    }
    restorer_.mark_subscriptions_handled();  // As in Replica::serve_nodes.
  }

  ReplicaOptions options_;
  RecordedOutput output_;
  DecisionRestorer restorer_{state_, options_, output_};
};

TEST_F(LostSubscriptionTest, SubscriptionWithoutALeaderRaisesTheEndInTheNextTerm) {
  apply_to_state(RecordLoss{.presumed_ends = {{kRunId, 0}}});
  stop_run(0);
  begin_term();
  subscribe_receiver({kRunId, 8});
  begin_term();
  EXPECT_EQ(state_.run.end_frame_id, 9);
}

TEST_F(LostSubscriptionTest, FollowerReservesALostRunIdThatTheLeaderHasMissed) {
  subscribe_receiver({kRunId + 1, 8});
  restorer_.mark_subscriptions_handled();
  begin_term();
  EXPECT_EQ(state_.run_catalog.find_unused_run_id(kRunId), kRunId + 2);
}

// The subscription has no effect on the active run.
TEST_F(LostSubscriptionTest, ElectionKeepsTheEndOfAStoppedRun) {
  apply_to_state(RecordLoss{.presumed_ends = {{kRunId, 0}}});
  subscribe_receiver({kRunId, 8});
  begin_term();
  stop_run(0);
  const auto final_end_frame_id = state_.run.end_frame_id;
  begin_term();
  EXPECT_EQ(state_.run.end_frame_id, final_end_frame_id);
}

// An expected failure: this replica does not serve between the subscription and its election.
TEST_F(LostSubscriptionTest, KnownIssueReplicaThatHasNotServedChangesTheEndOfAStoppedRun) {
  apply_to_state(RecordLoss{.presumed_ends = {{kRunId, 0}}});
  subscribe_receiver({kRunId, 8});
  stop_run(0);
  const auto final_end_frame_id = state_.run.end_frame_id;
  begin_term();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(state_.run.end_frame_id, final_end_frame_id), "end_frame_id");
}

// An expected failure: this replica serves as a follower, and its leader fails before the commit.
TEST_F(LostSubscriptionTest, KnownIssueSuccessorOmitsAnEndThatTheLeaderHasNotCommitted) {
  apply_to_state(RecordLoss{.presumed_ends = {{kRunId, 0}}});
  stop_run(0);
  subscribe_receiver({kRunId, 8});
  restorer_.mark_subscriptions_handled();
  begin_term();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(state_.run.end_frame_id, 9), "end_frame_id");
}

// Only the bounded outcome history shows that the stray is recorded.
TEST_F(LostSubscriptionTest, ElectionRaisesNoEndToAForgottenStray) {
  constexpr FrameKey kStrayKey{kRunId, 1'000'000};
  constexpr FrameId kEndFrameId = 40;
  save_frame(kStrayKey);
  apply_to_state(ReleaseFrame{kStrayKey, state_.receivers[0].incarnation});
  apply_to_state(RecordLoss{.presumed_ends = {{kRunId, kEndFrameId}}});
  apply_to_state(SettleFrames{kRunId, {0, kEndFrameId - 1}});
  subscribe_receiver(kStrayKey);
  stop_run(kEndFrameId);
  begin_term();
  ASSERT_EQ(state_.run.end_frame_id, kEndFrameId);
  for (FrameId frame_id = 0; frame_id < OutcomeHistory::kMaxSpanCount; ++frame_id) {
    const Outcome outcome = frame_id % 2 == 0 ? Outcome::kSaved : Outcome::kNoCredit;
    state_.history.record_outcome(kRunId + 1, {frame_id, frame_id}, outcome);
  }
  begin_term();
  EXPECT_EQ(state_.run.end_frame_id, kEndFrameId);
}

TEST(CopyToken, ReplicasCountReleasesFromTheFirstTermAfterAnUpgrade) {
  Effects effects;
  ClusterState state;
  for (const std::uint64_t term : {1, 2}) {
    state.total_release_counts[0] = 5;
    ASSERT_TRUE(apply_command(state, BeginTerm{.term = term, .copy_token = 7}, effects));
    EXPECT_EQ(state.total_release_counts[0], term == 1 ? 0 : 5);
  }
}

TEST(CopyToken, ReceiverWhoseRegistrationIsLostGetsItsTokenAgain) {
  Effects effects;
  ClusterState kept;
  ASSERT_TRUE(apply_command(kept, BeginTerm{.term = 1, .copy_token = 7}, effects));
  ClusterState lost = kept;
  ASSERT_TRUE(apply_command(lost, make_registration(0), effects));
  ASSERT_TRUE(apply_command(kept, BeginTerm{.term = 2, .copy_token = 8}, effects));
  ASSERT_TRUE(apply_command(kept, make_registration(0), effects));
  EXPECT_EQ(lost.receivers.at(0).copy_token, 7);
  EXPECT_EQ(kept.receivers.at(0).copy_token, 7);
}

class StoredCopyTokenTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kNewToken = 9;

  void commit_command(const Command& command) {
    Effects effects;
    ASSERT_TRUE(apply_command(state_, command, effects));
  }

  void begin_term() { commit_command(BeginTerm{.term = ++term_, .copy_token = kNewToken}); }

  // Each of `stored_tokens` is that of one subscribed receiver.
  void force_recovery(const std::vector<std::uint64_t>& stored_tokens) {
    LossEvidence evidence;
    evidence.forced_recovery_term = ++term_;
    for (const std::uint64_t token : stored_tokens) {
      evidence.receivers[std::to_string(token)].copy_token = token;
    }
    for (const Command& command : plan_restoration(state_, evidence, 0)) commit_command(command);
    begin_term();
  }

  // Returns the token that the receiver gets.
  std::uint64_t register_receiver(std::size_t index, std::uint64_t stored_token) {
    RegisterReceiver registration = make_registration(index);
    registration.stored_copy_token = stored_token;
    if (index < state_.receivers.size()) {
      registration.previous_incarnation = state_.receivers[index].incarnation;
      registration.process_token = state_.receivers[index].process_token + 1;
    }
    commit_command(registration);
    return state_.receivers.at(index).copy_token;
  }

  ClusterState state_;
  std::uint64_t term_ = 0;
};

TEST_F(StoredCopyTokenTest, NewClusterIgnoresItAlsoAfterAForcedRecovery) {
  begin_term();
  EXPECT_EQ(register_receiver(0, 7), kNewToken);
  EXPECT_EQ(register_receiver(0, 7), kNewToken);
  force_recovery({7});
  EXPECT_EQ(register_receiver(1, 7), kNewToken);
}

TEST_F(StoredCopyTokenTest, ReceiverThatMissedARecoveryFromEmptyLogsKeepsIt) {
  force_recovery({});
  EXPECT_EQ(register_receiver(0, 7), 7);
}

TEST_F(StoredCopyTokenTest, ReceiverWithoutAJournalGetsThatOfTheOthers) {
  force_recovery({0, 7});
  EXPECT_EQ(register_receiver(0, 0), 7);
}

TEST_F(StoredCopyTokenTest, LogAdoptsNoneOfSeveral) {
  force_recovery({7, 8});
  EXPECT_EQ(register_receiver(0, 0), kNewToken);
}

TEST_F(StoredCopyTokenTest, ReceiverOfARestoredVersion2LogKeepsIt) {
  ASSERT_EQ(register_receiver(0, 0), 0);
  begin_term();
  EXPECT_EQ(register_receiver(0, 7), 7);
}

}  // namespace
}  // namespace tfb
