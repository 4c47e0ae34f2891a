#include <gtest/gtest.h>

#include "simulation.h"

namespace tfb::simulation {
namespace {

// Pauses the leader for three election timeouts.
std::uint64_t count_elections(std::vector<Fault> faults) {
  faults.push_back({FaultKind::kPause, 1s, 90ms, {TargetRole::kLeader}});
  const Scenario scenario{.profile = Profile::kSevere,
                          .receivers = {{.slot_count = 4, .processing_time = 10ms}},
                          .frame_period = 20ms,
                          .fault_period = 2s,
                          .faults = faults};
  const SimulationResult result = run_simulation(scenario, 1, TraceLevel::kNone);
  EXPECT_EQ(result.violation, std::nullopt);
  return result.event_counts.at("election");
}

TEST(ElectionTest, StalledLeaderIsReplacedDuringARun) { EXPECT_EQ(count_elections({}), 2U); }

TEST(ElectionTest, StalledLeaderKeepsItsTermBetweenRuns) {
  EXPECT_EQ(count_elections({{FaultKind::kRestartRun, 100ms, 8s}}), 1U);
}

}  // namespace
}  // namespace tfb::simulation
