// Long faults of reconstruction workers, and stray processes. The simulator checks each promise.
#include <gtest/gtest.h>

#include "simulation.h"

namespace tfb::simulation {
namespace {

constexpr std::uint64_t kSeedCount = 2;

// Eight receivers at 40 Hz.
Scenario make_scenario(double utilisation, std::vector<Fault> faults) {
  const ReceiverShape shape{.slot_count = 6, .processing_time = scale_duration(200ms, utilisation)};
  return {.profile = Profile::kTolerated,
          .sender_count = 2,
          .receivers = std::vector(8, shape),
          .frame_period = 25ms,
          .publish_jitter = 1ms,
          .fault_period = 30s,
          .faults = std::move(faults)};
}

auto count_events(const Scenario& scenario, std::uint64_t seed) {
  SimulationResult result = run_simulation(scenario, seed, TraceLevel::kNone);
  EXPECT_EQ(result.violation, std::nullopt) << "seed " << seed;
  return result.event_counts;
}

TEST(WorkerFaultTest, QueuesLeaveHungWorkersWithoutTheSendersCopy) {
  Scenario scenario =
      make_scenario(0.5, {{FaultKind::kHangWorkers, 1s, 20s, {TargetRole::kReceivers, 2, 3}}});
  scenario.release_on_saved = true;
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    auto counts = count_events(scenario, seed);
    EXPECT_EQ(counts["checked.hung_queue"], 3);
    EXPECT_GE(counts["moved"], 15);
    EXPECT_EQ(counts["redelivery"], 0);
    EXPECT_EQ(counts["released.reconstructed"], counts["saved"]);
  }
}

TEST(WorkerFaultTest, StallOfTheFarmMovesNoFrame) {
  const Scenario scenario =
      make_scenario(0.5, {{FaultKind::kHangWorkers, 1s, 20s, {TargetRole::kReceivers, 0, 8}},
                          {FaultKind::kKill, 12s, 1s, {TargetRole::kLeader}}});
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    EXPECT_EQ(count_events(scenario, seed)["returned.queued"], 0);
  }
}

TEST(WorkerFaultTest, CrashingReceiversFailNoFrameAndAreDrained) {
  const Scenario scenario =
      make_scenario(0.5, {{FaultKind::kCrashWorkers, 1s, 25s, {TargetRole::kReceivers, 2, 3}}});
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    auto counts = count_events(scenario, seed);
    EXPECT_EQ(counts["drained"], 3);
    EXPECT_EQ(counts["released.reconstructed"], counts["saved"]);
  }
}

TEST(WorkerFaultTest, AutomaticDrainsCauseNoRefusal) {
  const Scenario scenario =
      make_scenario(0.8, {{FaultKind::kCrashWorkers, 1s, 25s, {TargetRole::kReceivers, 2, 3}}});
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    auto counts = count_events(scenario, seed);
    EXPECT_GE(counts["drained"], 1);
    EXPECT_EQ(counts["released.reconstructed"], counts["saved"]);
  }
}

TEST(WorkerFaultTest, StrayProcessesDisplaceNoNode) {
  const Scenario scenario =
      make_scenario(0.5, {{FaultKind::kDuplicateName, 1s, 5s, {TargetRole::kReceivers, 0, 4}},
                          {FaultKind::kDuplicateName, 20s, 5s, {TargetRole::kSenders, 0, 2}}});
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    auto counts = count_events(scenario, seed);
    EXPECT_EQ(counts["checked.stray_process"], 6);
    EXPECT_EQ(counts["redelivery"], 0);
  }
}

}  // namespace
}  // namespace tfb::simulation
