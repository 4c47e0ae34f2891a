#include "scheduler/policy/admission_controller.h"

#include <gtest/gtest.h>

namespace tfb {
namespace {

constexpr double kOfferedRateHz = 400;

class AdmissionControllerTest : public testing::Test {
 protected:
  AdmissionControllerTest() { controller_.set_offered_rate(kOfferedRateHz); }

  std::size_t get_window_count() const {
    std::size_t count = 0;
    while (controller_.has_room(count)) ++count;
    return count;
  }

  // Offers frames to a path with a bottleneck, and returns the final duration of an attempt.
  double run_path(double base_s, double capacity_hz, std::uint64_t frame_bytes = 1 << 20) {
    double duration_s = 0;
    for (int count = 0; count < 2000; ++count) {
      std::size_t open_count = get_window_count();
      if (capacity_hz > kOfferedRateHz)
        open_count = std::min(open_count, static_cast<std::size_t>(base_s * kOfferedRateHz));
      duration_s = std::max(base_s, static_cast<double>(open_count) / capacity_hz);
      controller_.record_sample({open_count, convert_seconds(duration_s), {}, frame_bytes});
    }
    return duration_s;
  }

  AdmissionController controller_{{}, Timing{}};
};

TEST_F(AdmissionControllerTest, ABottleneckKeepsAQueueOfAQuarterOfTheSlackAtEverySize) {
  for (const std::uint64_t frame_bytes : {1ULL << 10, 1ULL << 31}) {
    controller_ = {{}, Timing{}};
    controller_.set_offered_rate(kOfferedRateHz);
    run_path(0.7, 1000, frame_bytes);
    // The queue alternates between its allowance and three quarters of it.
    EXPECT_NEAR(run_path(0.7, 200, frame_bytes), 0.92, 0.04);
    EXPECT_NEAR(get_window_count(), 184, 8);
  }
}

TEST_F(AdmissionControllerTest, TheWindowReopensAfterAnOverload) {
  run_path(0.2, 1000);
  run_path(0.2, 10);
  EXPECT_LT(get_window_count(), 10);
  run_path(0.2, 1000);
  EXPECT_GT(get_window_count(), 0.5 * kOfferedRateHz);
}

TEST_F(AdmissionControllerTest, APathThatHasBecomeLongCarriesTheRateAgain) {
  run_path(0.02, 1000);
  run_path(0.7, 1000);
  EXPECT_GT(get_window_count(), 0.7 * kOfferedRateHz);
}

}  // namespace
}  // namespace tfb
