// P5 across changes of the leader.
#include <gtest/gtest.h>

#include "simulation.h"

namespace tfb::simulation {
namespace {

// The third leader has restarted within the window, and has its saves only from the log.
TEST(FailoverBalanceTest, SmallSharesStayWithinTheirBoundThroughFailovers) {
  Scenario scenario{.profile = Profile::kBalance, .frame_period = 804ms, .fault_period = 90s};
  for (const double weight : {2.6, 2.5, 1.4, 2.4, 2.2, 1.6, 2.4, 3.0})
    scenario.receivers.push_back({.slot_count = 6, .processing_time = convert_seconds(7 / weight)});
  for (const Duration time : {25s, 50s, 75s})
    scenario.faults.push_back({FaultKind::kKill, time, 1s, {TargetRole::kLeader}});
  // The seed sets the order of the registrations, and thus the first turns.
  for (std::uint64_t seed = 1; seed <= 6; ++seed)
    ASSERT_EQ(run_simulation(scenario, seed, TraceLevel::kNone).violation, std::nullopt) << seed;
}

}  // namespace
}  // namespace tfb::simulation
