// The link rate that a receiver reports, from which the leader predicts its attempts.
#include <gtest/gtest.h>

#include "receiver/progress_forecaster.h"

namespace tfb {
namespace {

constexpr std::uint64_t kLinkFrameBytes = 500'000;

class LinkRateTest : public testing::Test {
 protected:
  // Ends the attempt when it is complete, or revokes it after `timeout`.
  void run_attempt(ListedFrame frame, std::uint64_t bytes_per_ms, Duration timeout = 1s) {
    frame.attempt = AttemptId{++attempt_count_};
    if (!frame.source) frame.senders = {SenderId{0}};
    std::vector<SlotReport> slots{{{}, frame.attempt, SlotStatus::kBuilding, 0, frame.senders}};
    forecaster_.apply_view({frame}, now_);
    for (const TimePoint end_time = now_ + timeout; now_ < end_time;) {
      now_ += 1ms;
      slots[0].received_bytes += bytes_per_ms;
      if (slots[0].received_bytes >= frame.frame_bytes) {
        slots[0] = {{}, frame.attempt, SlotStatus::kComplete};
        forecaster_.add_forecasts(slots, now_);
        break;
      }
      if (now_ >= forecaster_.get_next_deadline()) forecaster_.check_progress(slots, now_);
    }
    forecaster_.apply_view({}, now_ += 1s);
  }

  ProgressForecaster forecaster_{Timing{}, 0};
  TimePoint now_{1h};
  std::uint64_t attempt_count_ = 0;
};

TEST_F(LinkRateTest, ACopyFromAnotherReceiverDoesNotChangeTheRate) {
  run_attempt({.frame_bytes = kLinkFrameBytes}, 1000);
  for (const std::uint64_t bytes_per_ms : {1000, 100'000}) {
    run_attempt({.frame_bytes = kLinkFrameBytes, .source = CopySource{}}, bytes_per_ms);
    EXPECT_NEAR(forecaster_.get_peak_bytes_per_s(), 1e6, 1e4);
  }
}

TEST_F(LinkRateTest, TheRateHoldsOnlyForFramesThatHaveArrived) {
  run_attempt({.frame_bytes = 64}, 1000);
  EXPECT_EQ(forecaster_.get_measured_frame_bytes(), 64);
  run_attempt({.frame_bytes = kLinkFrameBytes}, 0);
  EXPECT_EQ(forecaster_.get_measured_frame_bytes(), 64);
  run_attempt({.frame_bytes = kLinkFrameBytes}, 1000);
  EXPECT_EQ(forecaster_.get_measured_frame_bytes(), kLinkFrameBytes);
}

TEST_F(LinkRateTest, FramesThatFitABurstDoNotSetTheRateOfLargeOnes) {
  const ListedFrame small_frame{.frame_bytes = kLinkFrameBytes / 100};
  run_attempt(small_frame, kLinkFrameBytes);
  run_attempt({.frame_bytes = kLinkFrameBytes}, 1000);
  run_attempt(small_frame, kLinkFrameBytes);
  EXPECT_NEAR(forecaster_.get_peak_bytes_per_s(), 1e6, 1e4);
}

TEST_F(LinkRateTest, SmallerFramesCorrectARateThatMispredictsThem) {
  run_attempt({.frame_bytes = kLinkFrameBytes}, 100);  // During a fault.
  run_attempt({.frame_bytes = kLinkFrameBytes / 5}, kLinkFrameBytes);
  EXPECT_GT(forecaster_.get_peak_bytes_per_s(), 1e7);
}

TEST_F(LinkRateTest, ARateThatIsTooHighFallsAfterTwoRevocationsInARow) {
  run_attempt({.frame_bytes = kLinkFrameBytes}, kLinkFrameBytes);  // It had waited in the sockets.
  run_attempt({.frame_bytes = kLinkFrameBytes}, 1000, 100ms);
  EXPECT_GT(forecaster_.get_peak_bytes_per_s(), 1e8);
  run_attempt({.frame_bytes = kLinkFrameBytes}, 1000, 100ms);
  EXPECT_NEAR(forecaster_.get_peak_bytes_per_s(), 1e6, 1e4);
}

}  // namespace
}  // namespace tfb
