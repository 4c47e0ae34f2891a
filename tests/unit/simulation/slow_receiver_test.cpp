// Receivers whose paths are long, or whose hosts stall.
#include <gmock/gmock.h>

#include "simulation.h"

namespace tfb::simulation {
namespace {

// An attempt on one of the distant receivers takes 560 ms, and the others have free slots.
TEST(SlowReceiverTest, DistantThirdOfTheFarmCostsNoFrame) {
  const Scenario scenario{
      .profile = Profile::kSevere,
      .sender_count = 2,
      .receivers = std::vector<ReceiverShape>(300, {.slot_count = 6, .processing_time = 1300ms}),
      .frame_period = 5ms,
      .fault_period = 12s,
      .faults = {{FaultKind::kDelay,
                  2s,
                  10s,
                  {TargetRole::kReceivers, 0, 100},
                  {TargetRole::kReplicas, 0, 3},
                  280ms}}};
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    auto result = run_simulation(scenario, seed, TraceLevel::kNone);
    EXPECT_EQ(result.violation, std::nullopt) << "seed=" << seed;
    EXPECT_GT(result.event_counts["revoked.receiver_silent"], 0) << "seed=" << seed;
    for (const char* name :
         {"dropped.transfer_timeout", "dropped.no_bandwidth", "dropped.no_credit"})
      EXPECT_EQ(result.event_counts[name], 0) << name << ", seed=" << seed;
  }
}

// In this profile, the balance check counts a paused receiver as healthy.
void expect_share_despite_stalls(Duration stall_duration, Duration period) {
  Scenario scenario{
      .profile = Profile::kSlowHosts,
      .sender_count = 1,
      .receivers = std::vector<ReceiverShape>(8, {.slot_count = 16, .processing_time = 32ms}),
      .frame_period = 10ms,
      .fault_period = 61s};
  for (Duration time{}; time + period < scenario.fault_period; time += period) {
    scenario.faults.push_back({FaultKind::kPause, time, stall_duration, {TargetRole::kReceivers}});
  }
  EXPECT_EQ(run_simulation(scenario, 1, TraceLevel::kNone).violation, std::nullopt);
}

TEST(SlowReceiverTest, HostThatRunsAFifthOfTheTimeKeepsItsShare) {
  expect_share_despite_stalls(200ms, 250ms);
}

TEST(SlowReceiverTest, HostThatStallsOnceASecondKeepsItsShare) {
  expect_share_despite_stalls(230ms, 1s);
}

TEST(SlowReceiverTest, HostWithLongStallsKeepsItsShare) { expect_share_despite_stalls(700ms, 1s); }

TEST(SlowReceiverTest, HostWithRareStallsOfOneSecondKeepsItsShare) {
  expect_share_despite_stalls(1s, 8s);
}

}  // namespace
}  // namespace tfb::simulation
