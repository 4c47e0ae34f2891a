// All replicas stall at the same time.
#include <gtest/gtest.h>

#include "farm_scenario.h"
#include "simulation.h"

namespace tfb::simulation {
namespace {

TEST(ReplicaStallTest, BacklogIsAssignedBetweenStallsThatTogetherExceedTheDeadline) {
  constexpr Duration kStall = 700ms;
  for (const Duration gap : {2ms, 4ms}) {
    Scenario scenario{
        .profile = Profile::kSevere,
        .sender_count = 4,
        .receivers = std::vector<ReceiverShape>(12, {.slot_count = 32, .processing_time = 20ms}),
        .frame_period = 10ms,
        .fault_period = 5s};
    for (int index = 0; index < 3; ++index) {
      scenario.faults.push_back(
          {FaultKind::kPause, 2s + index * (kStall + gap), kStall, {TargetRole::kReplicas, 0, 3}});
    }
    auto result = run_simulation(scenario, 1, TraceLevel::kNone);
    EXPECT_EQ(result.violation, std::nullopt);
    EXPECT_EQ(result.event_counts["fault.pause"], scenario.faults.size());
    for (const auto& [name, count] : result.event_counts)
      EXPECT_FALSE(name.starts_with("dropped.")) << name << ": " << count;
  }
}

// The senders' uplink carries two thirds of its load for the first 10 s.
Scenario make_sender_overload_scenario() {
  Scenario scenario =
      make_farm_scenario({.sender_count = 4,
                          .receiver_count = 12,
                          .rate_hz = 100,
                          .utilisation = 0.3,
                          .piece_bytes = 1e4,
                          .sender_load = 0.25,
                          .declared_ratio = 0,
                          .bottleneck = Bottleneck{.kind = BottleneckKind::kSenderUplink,
                                                   .capacity_ratio = 2.0 / 3,
                                                   .start_time = 0s},
                          .duration_s = 12});
  scenario.profile = Profile::kSevere;
  scenario.links->senders_per_rack = scenario.sender_count;
  for (ReceiverShape& receiver : scenario.receivers) receiver.slot_count = 32;
  return scenario;
}

Fault make_replica_stall(Duration start_time = 2500ms) {
  return {FaultKind::kPause, start_time, 800ms, {TargetRole::kReplicas, 0, 3}};
}

bool names_healthy_node(const SimulationResult& result) {
  return result.event_counts.contains("drop_attribution.wrong");
}

// See journal/bugs/replica-stall-in-sender-overload.md.
TEST(ReplicaStallTest, StallInASenderOverloadKeepsGoodputAndNamesNoReceiver) {
  constexpr std::uint64_t kSeedCount = 4;
  // 95% of the capacity, for the 7.2 s of the measured 8 s in which the replicas run.
  constexpr double kMinGoodput = 0.95 * 7.2 / 8;
  Scenario scenario = make_sender_overload_scenario();
  ASSERT_EQ(run_simulation(scenario, 1, TraceLevel::kNone).violation, std::nullopt);

  scenario.faults = {make_replica_stall()};
  double mean_goodput = 0;
  int misattributed_run_count = 0;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const SimulationResult result = run_simulation(scenario, seed, TraceLevel::kNone);
    const auto goodput =
        std::ranges::find(result.measurements, "goodput", &Measurements::value_type::first);
    ASSERT_NE(goodput, result.measurements.end()) << result.violation.value_or("");
    mean_goodput += goodput->second / kSeedCount;
    misattributed_run_count += names_healthy_node(result);
  }
  EXPECT_GE(mean_goodput, kMinGoodput);
  EXPECT_EQ(misattributed_run_count, 0);
}

TEST(ReplicaStallTest, ReportsThatWaitForAStalledLeaderShowNoQueueOnTheReceiverLinks) {
  Scenario scenario = make_sender_overload_scenario();
  scenario.faults = {make_replica_stall()};
  for (std::uint64_t seed = 5; seed <= 13; ++seed)
    EXPECT_FALSE(names_healthy_node(run_simulation(scenario, seed, TraceLevel::kNone))) << seed;
}

TEST(ReplicaStallTest, StallEarlyInASenderOverloadNamesNoHealthyNode) {
  Scenario scenario = make_sender_overload_scenario();
  scenario.faults = {make_replica_stall(2s)};
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    const SimulationResult result = run_simulation(scenario, seed, TraceLevel::kNone);
    ASSERT_TRUE(result.event_counts.contains("dropped.no_bandwidth")) << seed;
    EXPECT_FALSE(names_healthy_node(result)) << seed;
  }
}

}  // namespace
}  // namespace tfb::simulation
