#include "receiver/speed_meter.h"

#include <gtest/gtest.h>

#include <random>

namespace tfb {
namespace {

constexpr double kDeclaredCapacityHz = 1 / 3.5;

// Each of `worker_count` workers starts a frame every `period`, from `start_time` until `end_time`.
void run_workers(SpeedMeter& meter, int worker_count, Duration period, Duration processing_time,
                 Duration start_time, Duration end_time) {
  for (TimePoint time{start_time}; time < TimePoint{end_time}; time += period / worker_count) {
    meter.record_frame({time, time + processing_time});
  }
}

TEST(SpeedMeterTest, CapacityIsUnknownBeforeTheFirstRelease) {
  EXPECT_EQ(SpeedMeter(1, kDeclaredCapacityHz).get_capacity_hz(), std::nullopt);
}

TEST(SpeedMeterTest, CapacityDoesNotDependOnTheLoad) {
  for (const Duration period : {2s, 3s, 40s}) {
    SpeedMeter meter(8, kDeclaredCapacityHz);
    run_workers(meter, 8, period, 2s, 1s, 100s);
    EXPECT_NEAR(meter.get_capacity_hz().value_or(0), 4, 1e-6);
  }
}

TEST(SpeedMeterTest, CapacityIsUnknownWhileMoreWorkersRunThanDeclared) {
  SpeedMeter meter(2, kDeclaredCapacityHz);
  run_workers(meter, 3, 3s, 2500ms, 1s, 30s);
  EXPECT_EQ(meter.get_capacity_hz(), std::nullopt);
  run_workers(meter, 2, 3s, 2500ms, 40s, 110s);
  EXPECT_NEAR(meter.get_capacity_hz().value_or(0), 0.8, 1e-6);
}

TEST(SpeedMeterTest, CapacityFollowsASlowdownWithinAboutAMinute) {
  SpeedMeter meter(1, kDeclaredCapacityHz);
  run_workers(meter, 1, 4s, 2s, 1s, 100s);
  run_workers(meter, 1, 4s, 4s, 101s, 170s);
  EXPECT_NEAR(meter.get_capacity_hz().value_or(0), 0.25, 1e-6);
}

TEST(SpeedMeterTest, SumOverAFarmWithExponentialProcessingTimesIsUnbiased) {
  constexpr int kReceiverCount = 4000;
  std::mt19937_64 generator(1);
  std::exponential_distribution<double> distribution(1 / 3.5);
  double total_hz = 0;
  for (int index = 0; index < kReceiverCount; ++index) {
    SpeedMeter meter(1, kDeclaredCapacityHz);
    for (TimePoint time{1s}; time < TimePoint{200s};) {
      const TimePoint end_time = time + scale_duration(1s, distribution(generator));
      if (end_time < TimePoint{200s}) meter.record_frame({time, end_time});
      time = end_time;
    }
    total_hz += meter.get_capacity_hz().value_or(0);
  }
  EXPECT_NEAR(total_hz * 3.5 / kReceiverCount, 1, 0.02);
}

}  // namespace
}  // namespace tfb
