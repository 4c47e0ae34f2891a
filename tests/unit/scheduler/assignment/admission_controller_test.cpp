#include "scheduler/assignment/admission_controller.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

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

  // Offers frames to a path with a bottleneck. Returns the attempts' durations in the steady state.
  std::vector<double> run_path(double base_s, double capacity_hz,
                               std::uint64_t frame_bytes = 1 << 20) {
    std::vector<double> durations_s;
    for (int count = 0; count < 2000; ++count) {
      std::size_t open_count = get_window_count();
      if (capacity_hz > kOfferedRateHz)
        open_count = std::min(open_count, static_cast<std::size_t>(base_s * kOfferedRateHz));
      const double duration_s = std::max(base_s, static_cast<double>(open_count) / capacity_hz);
      if (count >= 1000) durations_s.push_back(duration_s);
      controller_.record_sample({open_count, convert_seconds(duration_s), {}, frame_bytes});
    }
    return durations_s;
  }

  AdmissionController controller_{{}, Timing{}};
};

TEST_F(AdmissionControllerTest, ABottleneckKeepsAQueueOfThreeQuartersOfTheAllowance) {
  for (const std::uint64_t frame_bytes : {1ULL << 10, 1ULL << 31}) {
    controller_ = {{}, Timing{}};
    controller_.set_offered_rate(kOfferedRateHz);
    run_path(0.7, 1000, frame_bytes);
    // The allowance is 0.25 s. A steady duration lowers the target to three quarters of it.
    const auto [min_s, max_s] = std::ranges::minmax(run_path(0.7, 200, frame_bytes));
    EXPECT_NEAR(max_s, 0.7 + 0.75 * 0.25, 0.01);
    EXPECT_NEAR(min_s, 0.7 + 0.75 * 0.25, 0.01);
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

TEST_F(AdmissionControllerTest, AnExpiryBesideSavesBeginsNoOverload) {
  run_path(0.02, 1000);
  for (int count = 0; count < 100; ++count)
    controller_.record_expiry({10, 1s, {}, 1 << 20}, /*has_later_save=*/true);
  EXPECT_FALSE(controller_.is_overloaded());
  controller_.record_expiry({10, 1s, {}, 1 << 20}, /*has_later_save=*/false);
  controller_.record_expiry({10, 1s, {}, 1 << 20}, /*has_later_save=*/false);
  EXPECT_TRUE(controller_.is_overloaded());
}

}  // namespace
}  // namespace tfb
