// A queue on a path of one follower grows too slowly to leave a gap between its batches.
#include <gtest/gtest.h>

#include "simulation.h"

namespace tfb::simulation {
namespace {

void expect_no_drop_with_growing_delay(Target peer) {
  Scenario scenario{
      .profile = Profile::kSevere,
      .sender_count = 3,
      .receivers = std::vector<ReceiverShape>(8, {.slot_count = 32, .processing_time = 20ms}),
      .frame_period = 10ms,
      .fault_period = 12s};
  // By then, each sender follows its preferred replica. The delays add up, to 1 s each way.
  for (Duration time = 2s; time < 10s; time += 40ms) {
    scenario.faults.push_back(
        {FaultKind::kDelay, time, 12s - time, {TargetRole::kFollowers}, peer, 5ms});
  }
  auto result = run_simulation(scenario, 1, TraceLevel::kNone);
  EXPECT_EQ(result.violation, std::nullopt);
  EXPECT_EQ(result.event_counts["fault.delay"], scenario.faults.size());
  EXPECT_GE(result.event_counts["saved"], scenario.fault_period / scenario.frame_period);
}

TEST(ReplicaQueueTest, SendersLeaveAFollowerThatLagsTheLeader) {
  expect_no_drop_with_growing_delay({TargetRole::kLeader});
}

TEST(ReplicaQueueTest, SendersLeaveAFollowerThatTheyReachLate) {
  expect_no_drop_with_growing_delay({TargetRole::kSenders, 0, 3});
}

}  // namespace
}  // namespace tfb::simulation
