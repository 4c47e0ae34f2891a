// All replicas stall repeatedly, and run only for a few ms in between.
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tfb::simulation
