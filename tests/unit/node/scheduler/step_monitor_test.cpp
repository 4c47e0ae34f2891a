#include "node/scheduler/step_monitor.h"

#include <gtest/gtest.h>

namespace tfb {
namespace {

using Clock = std::chrono::steady_clock;

class StepMonitorTest : public testing::Test {
 protected:
  // Returns early after `call_count` calls.
  void compute_for(Duration duration, int call_count = 1) const {
    const TimePoint end_time = Clock::now() + duration;
    while (Clock::now() < end_time && call_count_ < call_count) {
    }
  }

  std::atomic<int> call_count_ = 0;
  StepMonitor monitor_{6ms, [this] { ++call_count_; }};
};

TEST_F(StepMonitorTest, ComputingThreadCausesRepeatedCalls) {
  monitor_.record_heartbeat(Clock::now(), 1h);
  compute_for(30s, 3);
  EXPECT_GE(call_count_, 3);
}

TEST_F(StepMonitorTest, BlockedThreadCausesNoCall) {
  monitor_.record_heartbeat(Clock::now(), 1h);
  std::this_thread::sleep_for(100ms);
  EXPECT_EQ(call_count_, 0);
}

TEST_F(StepMonitorTest, ThreadThatComputesBeyondTheMaxStepTimeCausesNoCall) {
  const TimePoint heartbeat_time = Clock::now() - 1s;
  monitor_.record_heartbeat(heartbeat_time, 1s);
  monitor_.record_heartbeat(heartbeat_time, 1h);
  compute_for(100ms);
  EXPECT_EQ(call_count_, 0);
}

}  // namespace
}  // namespace tfb
