// Restarts and lost decisions that the random fault plans rarely produce.
#include <gmock/gmock.h>

#include "simulation.h"

namespace tfb::simulation {
namespace {

constexpr Target kFirstReplica{TargetRole::kReplicas, 0, 1};
constexpr Target kOtherReplicas{TargetRole::kReplicas, 1, 2};
constexpr Target kAllReplicas{TargetRole::kReplicas, 0, 3};
constexpr Target kAllSenders{TargetRole::kSenders, 0, 2};
constexpr Target kAllReceivers{TargetRole::kReceivers, 0, 3};

// Expects `violation` in each of several seeds. An empty one means a complete recovery.
void expect_result(const std::vector<Fault>& faults, const std::string& violation) {
  const Scenario scenario{
      .profile = Profile::kSevere,
      .sender_count = 2,
      .receivers = std::vector<ReceiverShape>(3, {.slot_count = 4, .processing_time = 10ms}),
      .frame_period = 20ms,
      .fault_period = 3s,
      .faults = faults,
      .may_replace_all_disks = true};
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    const std::string result =
        run_simulation(scenario, seed, TraceLevel::kNone).violation.value_or("");
    EXPECT_EQ(result.substr(0, result.find(" (at ")), violation) << "seed=" << seed;
  }
}

constexpr const char* kRefusal = "liveness: the recovery waits with reason=log_incomplete";
constexpr Fault kReplicaLag{FaultKind::kIsolate, 1s, 1200ms, kFirstReplica};
constexpr Fault kMajorityWipe{FaultKind::kWipe, 2s, 300ms, kOtherReplicas};

TEST(RecoverySurveyTest, CompleteLogContinuesAfterAMajorityIsWiped) {
  expect_result({{FaultKind::kSilence, 1s, 2s}, kMajorityWipe}, "");
}

TEST(RecoverySurveyTest, LaggingSurvivorDoesNotContinue) {
  expect_result({kReplicaLag, kMajorityWipe}, kRefusal);
}

TEST(RecoverySurveyTest, SendersAloneStopTheRecovery) {
  expect_result({kReplicaLag, kMajorityWipe, {FaultKind::kKill, 2s, 100ms, kAllReceivers}},
                kRefusal);
}

TEST(RecoverySurveyTest, ReceiversAloneStopTheRecovery) {
  expect_result({kReplicaLag, kMajorityWipe, {FaultKind::kKill, 2s, 100ms, kAllSenders}}, kRefusal);
}

TEST(RecoverySurveyTest, RestartedNodesStopTheRecovery) {
  expect_result({kReplicaLag,
                 kMajorityWipe,
                 {FaultKind::kKill, 2s, 100ms, kAllSenders},
                 {FaultKind::kKill, 2s, 100ms, kAllReceivers}},
                kRefusal);
}

TEST(RecoverySurveyTest, RecoveryWaitsForNodesThatAreCutOff) {
  const Fault senders_cut{FaultKind::kIsolate, 2s, 4s, kAllSenders};
  const Fault receivers_cut{FaultKind::kIsolate, 2s, 4s, kAllReceivers};
  expect_result({kReplicaLag, kMajorityWipe, senders_cut, receivers_cut}, kRefusal);
  expect_result({{FaultKind::kKill, 2s, 300ms, kAllReplicas}, senders_cut, receivers_cut}, "");
}

TEST(RestartTest, PowerLossOfAllReplicasWithSlowDisksLosesNoDecision) {
  expect_result({{FaultKind::kSlowDisk, 500ms, 3s, kAllReplicas},
                 {FaultKind::kPowerLoss, 1s, 100ms, kAllReplicas},
                 {FaultKind::kPowerLoss, 3s, 100ms, kAllReplicas}},
                "");
}

// A process reaches only a replica without a leader, so it repeats its request. One repeat arrives
// after its exit, while its successor is paused and disconnected.
TEST(RestartTest, DelayedRegistrationDoesNotSupersedeANewerProcess) {
  const Target receiver{TargetRole::kReceivers};
  expect_result({{FaultKind::kPartition, 900ms, 500ms, kFirstReplica, kOtherReplicas},
                 {FaultKind::kPartition, 1020ms, 730ms, receiver, kOtherReplicas},
                 {FaultKind::kKill, 1s, 50ms, receiver},
                 {FaultKind::kDelay, 1300ms, 480ms, receiver, kFirstReplica, 1s},
                 {FaultKind::kKill, 1750ms, 50ms, receiver},
                 {FaultKind::kPause, 2200ms, 1s, receiver},
                 {FaultKind::kResetConnections, 2300ms, 0s, receiver, kOtherReplicas}},
                "");
}

}  // namespace
}  // namespace tfb::simulation
