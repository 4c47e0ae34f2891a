// Faults that take committed decisions from a majority of the replicas.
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

}  // namespace
}  // namespace tfb::simulation
