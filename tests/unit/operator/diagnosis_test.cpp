#include "operator/diagnosis/diagnosis.h"

#include <gtest/gtest-spi.h>

#include "consensus/membership.h"
#include "history_fixture.h"
#include "ledger/archive.h"
#include "ledger/store.h"
#include "support/temporary_directory.h"

namespace tfb {
namespace {

class DiagnosisTest : public HistoryTest {
 public:
  Json find_faults(std::chrono::microseconds now, const std::optional<ClusterView>& view = {}) {
    const RecordFilter period{.min_unix_time = 2s, .max_unix_time = now};
    LedgerSession ledger = open_ledger();
    LedgerEvidence evidence = collect_ledger_evidence(ledger, period);
    if (view) add_current_symptoms({}, *view, period.min_unix_time, now, nodes, evidence.symptoms);
    return describe_diagnosis(evidence, nodes, period, 10)["findings"];
  }

  void add_revocation(std::chrono::microseconds time, std::uint32_t receiver_index,
                      std::vector<SenderId> senders) {
    add_event(time, AttemptRevoked{{},
                                   {},
                                   ReceiverId{receiver_index},
                                   RevocationCause::kMissingSenders,
                                   std::move(senders)});
  }

  void add_drop(std::chrono::microseconds time, Outcome reason, std::vector<SenderId> senders) {
    add_event(time, FramesDropped{1, {100, 104}, reason, std::move(senders)});
  }
};

TEST_F(DiagnosisTest, AHealthyClusterHasNoFinding) { EXPECT_EQ(find_faults(60s).size(), 0); }

TEST_F(DiagnosisTest, MissingPiecesOfASenderThatIsUpAreTheReadouts) {
  add_drop(10s, Outcome::kMissingPiece, {SenderId{2}});
  expect_members(find_faults(11s)[0],
                 R"({"category": "readout", "nodes": ["s2"], "drop_count": 5})");
}

TEST_F(DiagnosisTest, ASilentSenderExplainsItsDropsAndRetries) {
  add_revocation(9900ms, 1, {SenderId{2}});
  add_condition(10s, NodeRole::kSender, 2, NodeCondition::kSilent);
  add_drop(11700ms, Outcome::kMissingPiece, {SenderId{2}});
  const Json findings = find_faults(12s);
  ASSERT_EQ(findings.size(), 1);
  expect_members(findings[0], R"({"cause": "sender_silent", "nodes": ["s2"], "drop_count": 5,
      "retry_count": 1, "is_active": true})");
}

TEST_F(DiagnosisTest, DropsAreActiveWhileTheyLast) {
  add_drop(10s, Outcome::kNoBandwidth, {SenderId{2}});
  expect_members(find_faults(11s)[0],
                 R"({"cause": "no_bandwidth", "nodes": ["s2"], "is_active": true})");
  expect_members(find_faults(13s)[0], R"({"is_active": false})");
}

TEST_F(DiagnosisTest, ABriefSilenceDoesNotShareTheBlameForDrops) {
  add_condition(10s, NodeRole::kSender, 2, NodeCondition::kSilent);
  add_condition(11s, NodeRole::kSender, 0, NodeCondition::kSilent);
  add_condition(11200ms, NodeRole::kSender, 0, NodeCondition::kRecovered);
  add_drop(11700ms, Outcome::kSchedulerUnavailable, {SenderId{2}});
  expect_members(find_faults(12s)[0], R"({"nodes": ["s2"], "drop_count": 5})");
  expect_members(find_faults(12s)[1], R"({"nodes": ["s0"], "is_active": false})");
}

// An expected failure: the run report counts these seven frames as `unknown`.
TEST_F(DiagnosisTest, KnownIssueSavedFramesWithAnUnknownResultHaveNoCost) {
  add_event(10s, FrameRecordsLost{1, {100, 106}, Outcome::kSaved});
  const Json findings = find_faults(11s);
  ASSERT_EQ(findings.size(), 1);
  expect_members(findings[0], R"({"cause": "decisions_lost"})");
  EXPECT_NONFATAL_FAILURE(expect_members(findings[0], R"({"unreconstructed_count": 7})"),
                          "unreconstructed_count");
}

TEST_F(DiagnosisTest, AQuickSenderRestartIsFound) {
  add_event(10s, SenderRegistered{SenderId{1}, {}, {"s1"}});
  expect_members(find_faults(11s)[0], R"({"cause": "sender_down", "nodes": ["s1"]})");
}

TEST_F(DiagnosisTest, AReceiverRestartDuringAReconnectionIsFound) {
  add_event(10s, LeaderElected{2, 1});
  add_drop(10s, Outcome::kSchedulerUnavailable, {});
  add_event(12s, ReceiverRegistered{ReceiverId{3}, {}, {"r3"}});
  const Json findings = find_faults(15s);
  ASSERT_EQ(findings.size(), 3) << findings;
  expect_members(findings[1], R"({"cause": "receiver_down", "nodes": ["r3"], "is_active": false})");
}

class ArchivedDiagnosisTest : public DiagnosisTest {
 public:
  // Archives the records before the run's start.
  Json find_faults_after_archive(RunId run_id) {
    const TemporaryDirectory temporary;
    const std::filesystem::path data_directory = temporary.get_path() / "data";
    {
      LedgerStore store(get_ledger_directory(data_directory), 100);
      store.write_records(0, records);
      store.sync_segments();
    }
    archive_ledger(data_directory, run_id, temporary.get_path() / "archive");
    LedgerSession ledger = open_stored_ledger(data_directory);
    const RecordFilter period{.min_unix_time = 0s, .max_unix_time = 15s};
    return describe_diagnosis(collect_ledger_evidence(ledger, period), nodes, period,
                              10)["findings"];
  }
};

TEST_F(ArchivedDiagnosisTest, AReceiverRestartIsFound) {
  add_event(12s, ReceiverRegistered{ReceiverId{3}, Incarnation{2}, {"r3"}});
  ASSERT_EQ(find_faults(15s).size(), 1);
  const Json findings = find_faults_after_archive(1);
  ASSERT_EQ(findings.size(), 1) << findings;
  expect_members(findings[0], R"({"cause": "receiver_down", "nodes": ["r3"]})");
}

TEST_F(ArchivedDiagnosisTest, ANewOrRetiredReceiverRegistersWithoutAFinding) {
  add_event(3s, ReceiverChanged{.receiver_id = ReceiverId{2}, .is_retired = true});
  add_event(3s, ReceiverChanged{.receiver_id = ReceiverId{3}, .is_retired = true});
  add_event(4s, ReceiverRegistered{ReceiverId{2}, {}, {"r2"}});
  add_event(5s, RunChanged{{1, RunState::kStopped, 100, 100}});
  add_event(6s, RunChanged{{2, RunState::kRunning, 100}});
  add_event(10s, ReceiverRegistered{ReceiverId{3}, {}, {"r3"}});
  add_event(10s, ReceiverRegistered{ReceiverId{8}, {}, {"r8"}});
  EXPECT_EQ(find_faults_after_archive(2).size(), 0);
  add_event(12s, ReceiverRegistered{ReceiverId{2}, {}, {"r2"}});
  EXPECT_EQ(find_faults_after_archive(2).size(), 1);
}

class RecoveryDiagnosisTest : public DiagnosisTest {
 public:
  void add_recovery() {
    add_event(9s, LeaderElected{2, 0});
    add_condition(10s, NodeRole::kScheduler, 0, NodeCondition::kDecisionsLost);
  }

  // The recovered log ends before the start of the run, which is restored.
  void add_recovery_with_lost_start() {
    records.pop_back();
    add_recovery();
    add_event(10s, RunChanged{run});
  }

  void add_registration(std::chrono::microseconds time, std::uint32_t index) {
    add_event(time,
              ReceiverRegistered{ReceiverId{index}, Incarnation{2}, {"r" + std::to_string(index)}});
  }

  void add_repeated_registration(std::chrono::microseconds time, std::uint32_t index) {
    add_condition(time, NodeRole::kReceiver, index, NodeCondition::kRegistrationLost);
    add_registration(time, index);
  }

  void add_saved_frame(std::chrono::microseconds time, std::uint32_t index) {
    add_event(time, FrameAssigned{{1, 100 + index}, AttemptId{index}, ReceiverId{index}});
    add_event(time, FrameSaved{{1, 100 + index}, AttemptId{index}, ReceiverId{index}});
  }

  std::set<std::string> list_faulty_receivers() {
    std::set<std::string> names;
    for (const Json& finding : find_faults(30s)) {
      if (finding["category"] != "receiver") continue;
      for (const Json& name : finding["nodes"]) names.insert(name.get<std::string>());
    }
    return names;
  }
};

TEST_F(RecoveryDiagnosisTest, ARepeatedRegistrationIsNoRestart) {
  add_recovery_with_lost_start();
  add_saved_frame(10s, 3);
  for (std::uint32_t index = 0; index < 8; ++index)
    add_repeated_registration(10100ms + index * 900ms, index);
  EXPECT_THAT(list_faulty_receivers(), testing::IsEmpty());
}

TEST_F(RecoveryDiagnosisTest, RetriesBeforeARepeatedRegistrationCountForTheRecovery) {
  add_recovery_with_lost_start();
  add_event(10050ms, AttemptRevoked{{}, {}, ReceiverId{3}, RevocationCause::kReceiverSilent});
  add_condition(10100ms, NodeRole::kReceiver, 3, NodeCondition::kRegistrationLost);
  add_event(10100ms, AttemptRevoked{{}, {}, ReceiverId{3}, RevocationCause::kReceiverRestarted});
  add_registration(10100ms, 3);
  EXPECT_THAT(list_faulty_receivers(), testing::IsEmpty());
  expect_members(find_faults(15s)[0], R"({"cause": "decisions_lost", "retry_count": 2})");
}

TEST_F(RecoveryDiagnosisTest, RestartsAfterTheRecoveryAreFound) {
  add_recovery_with_lost_start();
  add_repeated_registration(10100ms, 0);
  add_saved_frame(10200ms, 1);
  add_condition(10300ms, NodeRole::kReceiver, 2, NodeCondition::kDisconnected);
  add_event(10400ms, AttemptRevoked{{}, {}, ReceiverId{3}, RevocationCause::kReceiverDisconnected});
  for (std::uint32_t index = 0; index < 4; ++index) add_registration(11s, index);
  add_registration(15s, 4);
  EXPECT_THAT(list_faulty_receivers(), testing::ElementsAre("r0", "r1", "r2", "r3", "r4"));
}

TEST_F(RecoveryDiagnosisTest, ARepeatIsNoRestartIfTheRecoveredLogHasTheStartOfTheRun) {
  add_event(10s, LeaderElected{2, 0});
  add_condition(10s, NodeRole::kScheduler, 0, NodeCondition::kDecisionsLost);
  add_repeated_registration(10100ms, 3);
  EXPECT_THAT(list_faulty_receivers(), testing::IsEmpty());
}

TEST_F(RecoveryDiagnosisTest, ARestartDuringTheOutageIsFound) {
  add_recovery_with_lost_start();
  add_repeated_registration(10100ms, 2);
  add_registration(10100ms, 3);
  EXPECT_THAT(list_faulty_receivers(), testing::ElementsAre("r3"));
}

TEST_F(RecoveryDiagnosisTest, ARestartIsFoundIfTheRecoveredLogHasTheStartOfTheRun) {
  add_recovery();
  add_registration(10100ms, 3);
  add_event(11s, RunChanged{{2, RunState::kRunning, 200}});
  EXPECT_THAT(list_faulty_receivers(), testing::ElementsAre("r3"));
}

TEST_F(DiagnosisTest, ANewOrRetiredReceiverRegistersWithoutAFinding) {
  add_event(9s, ReceiverChanged{.receiver_id = ReceiverId{3}, .is_retired = true});
  add_event(10s, ReceiverRegistered{ReceiverId{3}, {}, {"r3"}});
  add_event(10s, ReceiverRegistered{ReceiverId{8}, {}, {"r8"}});
  EXPECT_EQ(find_faults(11s).size(), 0);
}

TEST_F(DiagnosisTest, BrokenPathsNameTheirCommonEnd) {
  for (std::uint32_t index = 0; index < 3; ++index)
    add_revocation(10s + index * 1s, index, {SenderId{3}});
  expect_members(find_faults(13s)[0],
                 R"({"category": "network", "nodes": ["s3"], "peers": ["r0", "r1", "r2"]})");
  add_condition(30s, NodeRole::kReceiver, 6, NodeCondition::kBrokenPath,
                {SenderId{0}, SenderId{1}});
  expect_members(find_faults(31s)[0], R"({"cause": "broken_path", "nodes": ["r6"]})");
}

TEST_F(DiagnosisTest, ReceiversAreGroupedByTheLabelThatSetsThemApart) {
  for (std::uint32_t index = 4; index < 7; ++index)
    add_condition(10s, NodeRole::kReceiver, index, NodeCondition::kDisconnected);
  expect_members(find_faults(11s)[0], R"({"category": "receiver", "labels": {"rack": "b"}})");
}

TEST_F(DiagnosisTest, AFailoverNamesTheOldLeaderBeforeItsSideEffects) {
  add_event(10s, LeaderElected{2, 1});
  add_condition(10200ms, NodeRole::kScheduler, 0, NodeCondition::kSilent);
  add_condition(10400ms, NodeRole::kReceiver, 3, NodeCondition::kSilent);
  add_condition(10600ms, NodeRole::kReceiver, 3, NodeCondition::kRecovered);
  add_condition(11s, NodeRole::kReceiver, 5, NodeCondition::kFull);
  expect_members(find_faults(12s)[0],
                 R"({"cause": "replica_unreachable", "nodes": ["scheduler#0"]})");
}

TEST_F(DiagnosisTest, ANewFaultPrecedesAnOldOneUntilItIsHistory) {
  add_condition(10s, NodeRole::kReceiver, 0, NodeCondition::kDisconnected);
  add_condition(50s, NodeRole::kReceiver, 7, NodeCondition::kDisconnected);
  add_condition(55s, NodeRole::kReceiver, 7, NodeCondition::kRecovered);
  expect_members(find_faults(56s)[0], R"({"nodes": ["r7"], "is_active": false})");
  expect_members(find_faults(100s)[0], R"({"nodes": ["r0"], "is_active": true})");
}

TEST_F(DiagnosisTest, AConnectionThatTimesOutAtTheEndOfASilenceIsNoExit) {
  const auto add_retry = [&](std::chrono::microseconds time, RevocationCause cause) {
    add_event(time, AttemptRevoked{{}, {}, ReceiverId{2}, cause});
  };
  add_retry(10s, RevocationCause::kReceiverSilent);
  add_retry(13100ms, RevocationCause::kReceiverDisconnected);
  for (const Json& finding : find_faults(14s)) EXPECT_EQ(finding["cause"], "receiver_silent");
  add_retry(60s, RevocationCause::kReceiverDisconnected);
  expect_members(find_faults(61s)[0], R"({"cause": "receiver_down", "nodes": ["r2"]})");
}

TEST_F(DiagnosisTest, AnIsolatedReceiverIsOneFinding) {
  add_condition(10s, NodeRole::kReceiver, 2, NodeCondition::kSilent);
  add_condition(13s, NodeRole::kReceiver, 2, NodeCondition::kDisconnected);
  add_condition(20s, NodeRole::kReceiver, 2, NodeCondition::kLeaderPath);
  const Json findings = find_faults(21s);
  ASSERT_EQ(findings.size(), 1);
  expect_members(findings[0], R"({"cause": "receiver_silent", "nodes": ["r2"]})");
}

TEST_F(DiagnosisTest, AnUnreachableReplicaThatAnswersHasANetworkFault) {
  add_condition(10s, NodeRole::kScheduler, 2, NodeCondition::kSilent);
  ClusterStatus status{.is_caught_up = true, .leader_index = 0};
  status.replicas = {{true, true}, {true, true}, {true, false}};
  const ReplicaView replica{.status = ReplicaStatus{status}};
  expect_members(find_faults(12s, ClusterView{{replica, replica, replica}})[0],
                 R"({"category": "network", "nodes": ["scheduler#0", "scheduler#2"]})");
  expect_members(find_faults(12s, ClusterView{{replica, replica, {}}})[0],
                 R"({"category": "scheduler", "nodes": ["scheduler#2"]})");
}

TEST_F(DiagnosisTest, RefusalsNameTheFullReceivers) {
  add_condition(10s, NodeRole::kReceiver, 0, NodeCondition::kFull);
  add_condition(15s, NodeRole::kReceiver, 1, NodeCondition::kFull);
  add_drop(20s, Outcome::kNoCredit, {});
  expect_members(find_faults(21s)[0],
                 R"({"category": "reconstruction", "nodes": ["r0", "r1"], "drop_count": 5})");
}

TEST_F(DiagnosisTest, OneReplicaTellsTheFaultsApartWithoutAMajority) {
  ClusterStatus status{.replica_index = 1, .is_caught_up = true};
  status.receivers = {{.is_up = true, .disconnected_senders = {SenderId{0}, SenderId{1}}},
                      {.is_up = true, .disconnected_senders = {SenderId{0}}},
                      {.is_up = false}};
  const Json findings = find_faults(20s, ClusterView{{{}, {.status = ReplicaStatus{status}}, {}}});
  ASSERT_EQ(findings.size(), 4);
  expect_members(findings[0],
                 R"({"cause": "no_majority", "nodes": ["scheduler#0", "scheduler#2"]})");
  expect_members(findings[1], R"({"cause": "sender_down", "nodes": ["s0"]})");
  expect_members(findings[2], R"({"cause": "receiver_down", "nodes": ["r2"]})");
  expect_members(findings[3], R"({"cause": "broken_path", "nodes": ["s1"], "peers": ["r0"]})");
}

TEST_F(DiagnosisTest, StoppingADrainedReceiverIsAFaultOnlyIfItHoldsFrames) {
  add_condition(10s, NodeRole::kReceiver, 0, NodeCondition::kDisconnected);
  ClusterStatus status{.is_caught_up = true, .leader_index = 0, .term = 1};
  status.receivers = {{.is_draining = true, .condition = NodeCondition::kDisconnected}};
  const auto count_faults = [&] {
    return find_faults(20s, ClusterView{{{.status = ReplicaStatus{status}}}}).size();
  };
  EXPECT_EQ(count_faults(), 0);
  status.receivers[0].backup_count = 1;
  EXPECT_EQ(count_faults(), 1);
  status.receivers[0] = {.condition = NodeCondition::kDisconnected};
  EXPECT_EQ(count_faults(), 1);
}

TEST_F(DiagnosisTest, WithoutAMajorityASenderThatEveryReceiverLostIsDown) {
  ClusterStatus status{.replica_index = 1, .is_caught_up = true};
  status.receivers = {{.is_up = true, .closed_senders = {SenderId{0}, SenderId{1}}},
                      {.is_up = true, .closed_senders = {SenderId{0}}}};
  const Json findings = find_faults(20s, ClusterView{{{}, {.status = ReplicaStatus{status}}, {}}});
  ASSERT_EQ(findings.size(), 2);
  expect_members(findings[1], R"({"cause": "sender_down", "nodes": ["s0"]})");
}

TEST_F(DiagnosisTest, LostDecisionsAreNoFaultOfTheLeadersPath) {
  add_condition(10s, NodeRole::kScheduler, 0, NodeCondition::kDecisionsLost);
  const Json findings = find_faults(60s);
  ASSERT_EQ(findings.size(), 1);
  expect_members(findings[0], R"({"cause": "decisions_lost", "is_active": false})");
}

TEST_F(DiagnosisTest, AnElectionEndsTheConditionOfEveryReplica) {
  add_condition(10s, NodeRole::kScheduler, kMaxReplicaCount - 1, NodeCondition::kSilent);
  add_event(11s, LeaderElected{2, 0});
  expect_members(find_faults(60s)[0], R"({"cause": "replica_unreachable", "is_active": false})");
}

TEST_F(DiagnosisTest, ReplicasThatAllRunWithoutALogAreNotCalledAbsent) {
  ClusterView view{{3, {.status = ReplicaStatus{}}}};
  expect_members(find_faults(20s, view)[0], R"({"cause": "logs_empty"})");
  view.replicas[1].status->cluster.term = 1;
  expect_members(find_faults(20s, view)[0], R"({"cause": "no_majority"})");
}

TEST_F(DiagnosisTest, RetriesInAnOverloadAreNoBrokenPath) {
  add_revocation(9s, 1, {SenderId{3}});
  add_drop(10s, Outcome::kNoBandwidth, {SenderId{2}});
  add_revocation(10500ms, 2, {SenderId{1}});
  const Json findings = find_faults(11s);
  ASSERT_EQ(findings.size(), 1);
  expect_members(findings[0], R"({"cause": "no_bandwidth", "nodes": ["s2"], "drop_count": 5,
      "retry_count": 2})");
}

TEST_F(DiagnosisTest, OverloadedLinkThatLosesAConnectionIsNoBrokenPath) {
  add_revocation(9s, 1, {SenderId{2}});
  add_condition(9500ms, NodeRole::kReceiver, 1, NodeCondition::kBrokenPath, {SenderId{2}});
  add_condition(9800ms, NodeRole::kReceiver, 1, NodeCondition::kRecovered);
  add_event(10s, FramesDropped{
                     1, {100, 104}, Outcome::kNoBandwidth, {SenderId{2}}, {}, Attribution::kLink});
  const Json findings = find_faults(11s);
  ASSERT_EQ(findings.size(), 1);
  expect_members(findings[0], R"({"cause": "no_bandwidth", "nodes": ["s2"], "retry_count": 1,
      "drops_by_attribution": {"link": 5}})");
}

TEST_F(DiagnosisTest, ConnectionThatStaysLostAfterAnOverloadIsABrokenPath) {
  add_condition(9500ms, NodeRole::kReceiver, 1, NodeCondition::kBrokenPath, {SenderId{2}});
  add_event(10s, FramesDropped{
                     1, {100, 104}, Outcome::kNoBandwidth, {SenderId{2}}, {}, Attribution::kLink});
  const Json findings = find_faults(30s);
  ASSERT_EQ(findings.size(), 2);
  expect_members(findings[0], R"({"cause": "broken_path", "is_active": true})");
}

TEST_F(DiagnosisTest, UndeterminedTimeoutsNameNoNode) {
  add_event(10s, FramesDropped{
                     1, {100, 104}, Outcome::kTransferTimeout, {}, {}, Attribution::kUndetermined});
  expect_members(find_faults(11s)[0], R"({"cause": "transfer_timeout", "nodes": [],
      "drops_by_attribution": {"undetermined": 5}})");
}

TEST_F(DiagnosisTest, ReceiversThatReconnectAfterASchedulerOutageAreNotAtFault) {
  add_event(10s, LeaderElected{2, 1});
  add_drop(10s, Outcome::kSchedulerUnavailable, {});
  add_event(10s, AttemptRevoked{{}, {}, ReceiverId{0}, RevocationCause::kReceiverDisconnected});
  const Json findings = find_faults(14s);
  ASSERT_EQ(findings.size(), 2) << findings;
  expect_members(findings[0], R"({"cause": "no_majority", "nodes": [], "retry_count": 1})");
  expect_members(findings[1], R"({"cause": "leader_changed"})");
}

TEST_F(DiagnosisTest, RetriesAfterASchedulerOutageWithoutDropsCountForTheElection) {
  add_event(9s, FrameSaved{{1, 99}});
  add_event(10s, LeaderElected{2, 1});
  add_event(10100ms, AttemptRevoked{{}, {}, ReceiverId{0}, RevocationCause::kReceiverSilent});
  const Json findings = find_faults(15s);
  ASSERT_EQ(findings.size(), 1) << findings;
  expect_members(findings[0], R"({"cause": "leader_changed", "retry_count": 1})");
}

TEST_F(DiagnosisTest, AReceiverThatReconnectsToAFollowerFirstIsNotAtFault) {
  add_event(10s, LeaderElected{2, 1});
  add_drop(10s, Outcome::kSchedulerUnavailable, {});
  add_event(10s, AttemptRevoked{{}, {}, ReceiverId{0}, RevocationCause::kReceiverDisconnected});
  add_event(10100ms, FrameAssigned{{1, 105}, AttemptId{2}, ReceiverId{0}});
  add_event(10150ms, FrameSaved{{1, 105}, AttemptId{2}, ReceiverId{0}});
  add_condition(10200ms, NodeRole::kReceiver, 0, NodeCondition::kLeaderPath);
  add_condition(10400ms, NodeRole::kReceiver, 0, NodeCondition::kRecovered);
  const Json findings = find_faults(15s);
  ASSERT_EQ(findings.size(), 2) << findings;
  expect_members(findings[0], R"({"cause": "no_majority", "retry_count": 1})");
  expect_members(findings[1], R"({"cause": "leader_changed"})");
}

TEST_F(DiagnosisTest, ARetryAfterAQuickFailoverCountsForItsReceiver) {
  add_event(9900ms, FrameSaved{{1, 99}});
  add_event(10s, LeaderElected{2, 1});
  add_event(10100ms, AttemptRevoked{{}, {}, ReceiverId{0}, RevocationCause::kReceiverSilent});
  expect_members(find_faults(15s)[0], R"({"cause": "receiver_silent", "nodes": ["r0"]})");
}

TEST_F(DiagnosisTest, ASchedulerOutageDoesNotHideALaterPauseOfAReceiver) {
  add_event(10s, LeaderElected{2, 1});
  add_drop(10s, Outcome::kSchedulerUnavailable, {});
  add_event(10600ms, AttemptRevoked{{}, {}, ReceiverId{1}, RevocationCause::kReceiverSilent});
  add_condition(10700ms, NodeRole::kReceiver, 1, NodeCondition::kSilent);
  add_condition(11700ms, NodeRole::kReceiver, 1, NodeCondition::kRecovered);
  expect_members(find_faults(15s)[1],
                 R"({"cause": "receiver_silent", "nodes": ["r1"], "retry_count": 1})");
}

// A receiver that is not probed during its pause gets no condition.
TEST_F(DiagnosisTest, ARetryAfterAnOutageCountsForAReceiverThatHasSavedANewFrame) {
  add_event(7s, FrameAssigned{{1, 98}, AttemptId{1}, ReceiverId{0}});
  add_event(10s, LeaderElected{2, 1});
  add_drop(10s, Outcome::kSchedulerUnavailable, {});
  add_event(10100ms, FrameSaved{{1, 98}, AttemptId{1}, ReceiverId{0}});
  add_event(10200ms, FrameAssigned{{1, 105}, AttemptId{2}, ReceiverId{1}});
  add_event(10300ms, FrameSaved{{1, 105}, AttemptId{2}, ReceiverId{1}});
  for (const std::uint32_t index : {0U, 1U}) {
    add_event(10600ms, AttemptRevoked{{}, {}, ReceiverId{index}, RevocationCause::kReceiverSilent});
  }
  expect_members(find_faults(15s)[1],
                 R"({"cause": "receiver_silent", "nodes": ["r1"], "retry_count": 1})");
}

TEST_F(DiagnosisTest, ARetryAfterAnOutageCountsForAReceiverThatHasMeasuredAPause) {
  add_event(10s, LeaderElected{2, 1});
  add_drop(10s, Outcome::kSchedulerUnavailable, {});
  add_event(10600ms, AttemptRevoked{{}, {}, ReceiverId{1}, RevocationCause::kReceiverSilent});
  add_event(11s,
            ConditionObserved{NodeRole::kReceiver, 1, NodeCondition::kPaused, {}, 100ms, 400ms});
  expect_members(find_faults(15s)[1],
                 R"({"cause": "receiver_silent", "nodes": ["r1"], "retry_count": 1})");
}

TEST_F(DiagnosisTest, AnotherConditionDoesNotHideASenderRestart) {
  add_condition(9s, NodeRole::kSender, 0, NodeCondition::kSilent);
  add_condition(9s, NodeRole::kSender, 1, NodeCondition::kConnectionsReset);
  add_event(10s, SenderRegistered{SenderId{0}, {}, {"s0"}});
  add_event(10s, SenderRegistered{SenderId{1}, {}, {"s1"}});
  const Json findings = find_faults(11s);
  const auto restart = std::find_if(findings.begin(), findings.end(), [](const Json& finding) {
    return finding["cause"] == "sender_down";
  });
  ASSERT_NE(restart, findings.end()) << findings;
  expect_members(*restart, R"({"nodes": ["s0", "s1"]})");
}

TEST_F(DiagnosisTest, ASchedulerOutageDoesNotHideAReceiverOutage) {
  add_condition(5s, NodeRole::kReceiver, 0, NodeCondition::kDisconnected);
  add_event(10s, LeaderElected{2, 1});
  add_drop(10s, Outcome::kSchedulerUnavailable, {});
  for (const std::uint32_t index : {1U, 2U, 3U}) {
    add_condition(10200ms, NodeRole::kReceiver, index, NodeCondition::kDisconnected);
  }
  add_condition(10400ms, NodeRole::kReceiver, 0, NodeCondition::kRecovered);
  add_event(10600ms, ReceiverRegistered{ReceiverId{1}, {}, {"r1"}});
  add_condition(10800ms, NodeRole::kReceiver, 1, NodeCondition::kRecovered);
  add_condition(11800ms, NodeRole::kReceiver, 4, NodeCondition::kDisconnected);
  add_condition(12s, NodeRole::kReceiver, 4, NodeCondition::kRecovered);
  add_condition(15s, NodeRole::kReceiver, 2, NodeCondition::kRecovered);
  std::vector<Json> names;
  for (const Json& finding : find_faults(16s)) {
    if (finding["cause"] != "receiver_down") continue;
    names.insert(names.end(), finding["nodes"].begin(), finding["nodes"].end());
  }
  std::sort(names.begin(), names.end());
  EXPECT_EQ(names, (std::vector<Json>{"r0", "r1", "r2", "r3", "r4"}));
}

TEST_F(DiagnosisTest, AnOverloadDoesNotHideABrokenPath) {
  add_revocation(3s, 1, {SenderId{1}});
  add_revocation(20s, 1, {SenderId{3}});
  add_drop(21s, Outcome::kNoBandwidth, {});
  add_condition(21500ms, NodeRole::kReceiver, 1, NodeCondition::kBrokenPath, {SenderId{3}});
  std::vector<Json> nodes;
  for (const Json& finding : find_faults(22s)) {
    if (finding["cause"] == "broken_path" && finding["retry_count"] == 1)
      nodes.push_back(finding["nodes"][0]);
  }
  EXPECT_EQ(nodes, (std::vector<Json>{"s3", "s1"}));
}

TEST_F(DiagnosisTest, AChangeOfACopysSourceIsNoOutageOfItsReceiver) {
  add_event(10s, AttemptRevoked{{}, {}, ReceiverId{1}, RevocationCause::kSourceChanged});
  EXPECT_EQ(find_faults(11s).size(), 0);
}

TEST_F(DiagnosisTest, ALateRunStartNamesNoNode) {
  add_drop(10s, Outcome::kOutsideRun, {});
  expect_members(find_faults(11s)[0],
                 R"({"cause": "run_started_late", "nodes": [], "drop_count": 5})");
}

TEST_F(DiagnosisTest, AnOutageThatBeganBeforeThePeriodExplainsItsDrops) {
  add_condition(1500ms, NodeRole::kSender, 2, NodeCondition::kDisconnected);
  add_condition(1500ms, NodeRole::kSender, 3, NodeCondition::kDisconnected);
  add_condition(1600ms, NodeRole::kSender, 3, NodeCondition::kRecovered);
  add_drop(30s, Outcome::kMissingPiece, {SenderId{2}});
  const Json findings = find_faults(31s);
  ASSERT_EQ(findings.size(), 1);
  expect_members(findings[0], R"({"cause": "sender_down", "nodes": ["s2"], "drop_count": 5,
      "start_time": "1970-01-01T00:00:02.000Z"})");
}

TEST_F(DiagnosisTest, AnActiveFindingLacksTheNodesThatReturned) {
  for (std::uint32_t index = 0; index < 3; ++index)
    add_condition(10s, NodeRole::kReceiver, index, NodeCondition::kDisconnected);
  add_condition(11s, NodeRole::kReceiver, 0, NodeCondition::kRecovered);
  add_condition(11s, NodeRole::kReceiver, 2, NodeCondition::kRecovered);
  const Json findings = find_faults(12s);
  ASSERT_EQ(findings.size(), 2);
  expect_members(findings[0], R"({"nodes": ["r1"], "is_active": true})");
  expect_members(findings[1], R"({"nodes": ["r0", "r2"], "is_active": false})");
}

TEST_F(DiagnosisTest, ARetiredReceiverIsNotDownUntilItHasReturned) {
  add_event(10s, ReceiverChanged{.receiver_id = ReceiverId{1}, .is_retired = true});
  add_condition(11s, NodeRole::kReceiver, 1, NodeCondition::kDisconnected);
  EXPECT_EQ(find_faults(12s).size(), 0);
  add_event(20s, ReceiverRegistered{ReceiverId{1}, {}, {"r1"}});
  add_condition(21s, NodeRole::kReceiver, 1, NodeCondition::kDisconnected);
  expect_members(find_faults(22s)[0], R"({"nodes": ["r1"], "is_active": true})");
}

TEST_F(DiagnosisTest, AnOutageWithoutAnElectionBeginsAtTheLastRecordBeforeIt) {
  add_event(5s, LeaderElected{2, 0});
  add_event(30s, FrameSaved{{1, 98}});
  add_event(33s, FrameSaved{{1, 99}});
  add_drop(33030ms, Outcome::kSchedulerUnavailable, {});
  expect_members(find_faults(40s)[0],
                 R"({"cause": "no_majority", "start_time": "1970-01-01T00:00:30.000Z"})");
}

TEST_F(DiagnosisTest, AnOutageDoesNotBeginAtAnElectionWhoseLeaderHasOnlyDroppedFrames) {
  add_event(4s, FrameSaved{{1, 98}});
  add_event(5s, LeaderElected{2, 0});
  add_drop(30s, Outcome::kNoCredit, {});
  add_drop(33030ms, Outcome::kSchedulerUnavailable, {});
  const Json findings = find_faults(40s);
  const auto outage = std::find_if(findings.begin(), findings.end(), [](const Json& finding) {
    return finding["cause"] == "no_majority";
  });
  ASSERT_NE(outage, findings.end());
  expect_members(*outage, R"({"start_time": "1970-01-01T00:00:30.000Z"})");
}

TEST_F(DiagnosisTest, AnOutageBeginsBeforeItsElectionIfNoFrameIsSavedUntilItsDrops) {
  add_event(10s, FrameSaved{{1, 98}});
  add_event(17s, LeaderElected{2, 0});
  add_event(30s, FrameSaved{{1, 99}});
  add_drop(30030ms, Outcome::kSchedulerUnavailable, {});
  expect_members(find_faults(40s)[0],
                 R"({"cause": "no_majority", "start_time": "1970-01-01T00:00:10.000Z"})");
}

TEST_F(DiagnosisTest, APastLossOfTheMajorityBeginsAtTheLastRecordAndBlamesNoReplica) {
  add_event(10s, FrameSaved{{1, 99}});
  add_event(17s, LeaderElected{2, 0});
  add_drop(17030ms, Outcome::kSchedulerUnavailable, {});
  expect_members(find_faults(20s)[0], R"({"cause": "no_majority", "nodes": [],
      "start_time": "1970-01-01T00:00:10.000Z"})");
}

}  // namespace
}  // namespace tfb
