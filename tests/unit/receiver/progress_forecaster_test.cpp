#include "receiver/progress_forecaster.h"

#include <gtest/gtest.h>

namespace tfb {
namespace {

constexpr std::uint64_t kFrameBytes = 800'000;

class ProgressForecasterTest : public testing::Test {
 protected:
  void list_attempts(const std::vector<AttemptId>& attempts) {
    std::vector<ListedFrame> frames;
    slots_.clear();
    for (const AttemptId attempt : attempts) {
      frames.push_back({.attempt = attempt, .frame_bytes = kFrameBytes, .senders = {SenderId{0}}});
      slots_.push_back({{}, attempt, SlotStatus::kBuilding, 0, {SenderId{0}}});
    }
    forecaster_.apply_view(frames, now_);
  }

  // Returns the reported forecasts of the oldest attempt, which gets the bytes.
  std::vector<ProgressForecast> receive_bytes(Duration duration, std::uint64_t bytes_per_ms) {
    std::vector<ProgressForecast> forecasts;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += 1ms;
      slots_.front().received_bytes += bytes_per_ms;
      if (now_ < forecaster_.get_next_deadline() || !forecaster_.check_progress(slots_, now_))
        continue;
      forecaster_.add_forecasts(slots_, now_);
      forecasts.push_back(slots_.front().forecast.value());
    }
    return forecasts;
  }

  ProgressForecaster forecaster_{Timing{}, 0};
  std::vector<SlotReport> slots_;
  TimePoint now_{1h};
};

TEST_F(ProgressForecasterTest, MeasuresAnUndeclaredLinkWithFewEvenlySpacedReports) {
  list_attempts({AttemptId{1}});
  const auto forecasts = receive_bytes(790ms, 1000);
  EXPECT_NEAR(forecasts.size(), 8, 2);
  for (const ProgressForecast& forecast : forecasts) EXPECT_LE(forecast.milestone_delay, 120ms);
  EXPECT_NEAR(forecaster_.get_peak_bytes_per_s(), 1e6, 1e3);
}

TEST_F(ProgressForecasterTest, ReportsALateStallAtTheNextMilestoneAndThenAsPromised) {
  list_attempts({AttemptId{1}});
  receive_bytes(600ms, 1000);
  const auto forecasts = receive_bytes(140ms, 0);
  ASSERT_EQ(forecasts.size(), 1);
  EXPECT_TRUE(forecasts[0].is_stalled);
  const auto repeats = receive_bytes(1s, 0);
  EXPECT_NEAR(repeats.size(), 1s / forecasts[0].milestone_delay, 1);
  EXPECT_LE(repeats.size(), 8);
  for (const ProgressForecast& repeat : repeats) EXPECT_EQ(repeat.milestone_delay, 160ms);
}

// A saved frame can wait for an absent sender indefinitely.
TEST_F(ProgressForecasterTest, RepeatsAStallEverMoreRarelyAfterTheDeadline) {
  list_attempts({AttemptId{1}});
  receive_bytes(Timing{}.frame_deadline, 0);
  EXPECT_LE(receive_bytes(60s, 0).size(), 12);
}

// The link is ten times as fast as declared.
TEST_F(ProgressForecasterTest, ASlowSyncIsAStallWhileTheDeclaredWireTimeStillRuns) {
  forecaster_ = {Timing{}, kFrameBytes / 2};
  list_attempts({AttemptId{1}});
  receive_bytes(200ms, kFrameBytes / 200);
  slots_.front().missing_senders.clear();
  EXPECT_TRUE(receive_bytes(300ms, 0).back().is_stalled);
}

TEST_F(ProgressForecasterTest, ReportsTheProgressingSendersOnlyWithAStall) {
  list_attempts({AttemptId{1}});
  for (Duration time{}; time < 400ms; time += 1ms) {
    slots_.front().overdue_senders = {SenderId{0}};
    receive_bytes(1ms, 1000);
    std::vector<SlotReport> slots = slots_;
    slots.front().overdue_senders = {SenderId{0}};
    slots.front().progressing_senders = {SenderId{1}};
    forecaster_.add_forecasts(slots, now_);
    ASSERT_EQ(slots.front().progressing_senders.size(), slots.front().forecast->is_stalled);
    if (slots.front().forecast->is_stalled) return;
  }
  FAIL() << "the attempt did not stall";
}

TEST_F(ProgressForecasterTest, ReportsACutPathWhileOtherPiecesArrive) {
  list_attempts({AttemptId{1}});
  int stall_count = 0;
  for (Duration time{}; time < 400ms; time += 1ms) {
    slots_.front().overdue_senders = {SenderId{0}};
    for (const ProgressForecast& forecast : receive_bytes(1ms, 1000)) {
      EXPECT_EQ(forecast.is_stalled, time >= Timing{}.get_cut_path_timeout() + 10ms);
      stall_count += forecast.is_stalled;
    }
  }
  EXPECT_EQ(stall_count, 2);
}

TEST_F(ProgressForecasterTest, TheForecastFollowsALinkThatBecomesSlow) {
  list_attempts({AttemptId{1}});
  receive_bytes(600ms, 1000);
  EXPECT_GT(receive_bytes(500ms, 100).back().end_delay, 1400ms);
}

TEST_F(ProgressForecasterTest, APieceThatIsResentAfterAReconnectionIsNoStall) {
  list_attempts({AttemptId{1}});
  receive_bytes(200ms, 1000);
  ASSERT_TRUE(receive_bytes(400ms, 0).back().is_stalled);
  slots_.front().received_bytes = 0;
  const auto forecasts = receive_bytes(Timing{}.progress_period, 1000);
  ASSERT_EQ(forecasts.size(), 1);
  EXPECT_FALSE(forecasts[0].is_stalled);
}

TEST_F(ProgressForecasterTest, TheRevocationOfAnOlderAttemptIsNoProgress) {
  list_attempts({AttemptId{1}, AttemptId{2}});
  ASSERT_EQ(receive_bytes(100ms, 0).size(), 1);
  list_attempts({AttemptId{2}});
  const auto forecasts = receive_bytes(100ms, 0);
  ASSERT_EQ(forecasts.size(), 1);
  EXPECT_TRUE(forecasts[0].is_stalled);
}

}  // namespace
}  // namespace tfb
