#include "scheduler/policy/attempt_window.h"

#include <gtest/gtest.h>

#include <deque>

namespace tfb {
namespace {

constexpr double kFrameRateHz = 500;  // The least window is then 60 attempts.

class AttemptWindowTest : public testing::Test {
 protected:
  void SetUp() override {
    add_attempt();
    save_attempt(10ms);
  }

  bool has_room() const { return window_.has_room(1 << 20, kFrameRateHz, now_); }

  void add_attempt() {
    open_attempts_.push_back(AttemptId{++position_});
    window_.add_attempt(open_attempts_.back(), false, now_);
  }

  // Saves the oldest open attempt after `delay`.
  void save_attempt(Duration delay = {}) {
    now_ += delay;
    window_.remove_attempt(open_attempts_.front(), true, now_);
    open_attempts_.pop_front();
  }

  std::size_t fill_window() {
    const std::size_t initial_count = open_attempts_.size();
    while (has_room() && open_attempts_.size() < 1000) add_attempt();
    return open_attempts_.size() - initial_count;
  }

  AttemptWindow window_;
  std::deque<AttemptId> open_attempts_;
  LogPosition position_ = 0;
  TimePoint now_ = TimePoint() + 1h;
};

TEST_F(AttemptWindowTest, StaysSmallBehindAQueueThatDrainsFasterThanFramesArrive) {
  for (int count = 0; count < 5000; ++count) {
    fill_window();
    save_attempt(1200us);
  }
  EXPECT_EQ(open_attempts_.size(), 59);
}

TEST_F(AttemptWindowTest, HoldsTheRecentSavesUpToALimit) {
  for (const auto& [gap, expected_count] : {std::pair(2000us, 55), std::pair(1000us, 60)}) {
    for (int count = 0; count < 200; ++count) {
      while (window_.has_room(1 << 20, 100, now_)) add_attempt();
      save_attempt(gap);
    }
    EXPECT_EQ(open_attempts_.size(), expected_count - 1);
    EXPECT_TRUE(window_.is_below_save_rate(now_));
  }
  EXPECT_FALSE(window_.is_below_save_rate(now_ + 60ms));
}

TEST_F(AttemptWindowTest, GrowsToWhatALongPathNeeds) {
  for (int round = 0; round < 4; ++round) {
    fill_window();
    now_ += 200ms;
    while (!open_attempts_.empty()) save_attempt();
  }
  EXPECT_NEAR(fill_window(), 110, 2);
}

// The window of a new leader.
class NewAttemptWindowTest : public AttemptWindowTest {
 protected:
  void SetUp() override {}
};

TEST_F(NewAttemptWindowTest, DrainsABacklogOnALongPathFromTheFirstSave) {
  add_attempt();
  save_attempt(200ms);
  EXPECT_NEAR(fill_window(), 125, 1);
}

TEST_F(NewAttemptWindowTest, FollowsTheMeanOfItsFirstSamples) {
  for (const Duration duration : {100ms, 200ms, 300ms}) {
    add_attempt();
    save_attempt(duration);
  }
  EXPECT_NEAR(fill_window(), 110, 1);
}

TEST_F(NewAttemptWindowTest, KeepsWhatALongPathNeedsAfterAnExpiry) {
  add_attempt();
  add_attempt();
  save_attempt(300ms);
  window_.record_expiry(open_attempts_.front(), now_);
  EXPECT_NEAR(fill_window(), 209, 1);
}

TEST_F(NewAttemptWindowTest, TakesNoSampleFromAResumedAttempt) {
  window_.add_attempt(AttemptId{++position_}, true, now_);
  window_.remove_attempt(AttemptId{position_}, true, now_);
  for (int count = 0; count < 4; ++count) {
    EXPECT_EQ(window_.get_min_duration(), 0ms);
    add_attempt();
    save_attempt(200ms);
  }
  EXPECT_EQ(window_.get_min_duration(), 200ms);
}

TEST_F(AttemptWindowTest, OpensWhileNothingIsSaved) {
  fill_window();
  now_ += 239ms;
  EXPECT_FALSE(has_room());
  now_ += 1ms;
  EXPECT_TRUE(has_room());
}

TEST_F(AttemptWindowTest, ForgetsTheStalledAttemptsOnceALaterOneIsSaved) {
  fill_window();
  now_ += 240ms;
  open_attempts_.clear();
  add_attempt();
  save_attempt(10ms);
  EXPECT_EQ(fill_window(), 60);
}

TEST_F(AttemptWindowTest, KeepsAttemptsThatAnOnlySomewhatFasterOneHasOvertaken) {
  for (int count = 0; count < 50; ++count) add_attempt();
  open_attempts_.clear();
  now_ += 100ms;
  add_attempt();
  save_attempt(50ms);
  EXPECT_EQ(fill_window(), 10);
}

TEST_F(AttemptWindowTest, ShrinksAndStaysShutAfterAnExpiryAmongSaves) {
  fill_window();
  now_ += 400ms;
  for (int count = 0; count < 50; ++count) save_attempt();
  window_.record_expiry(open_attempts_.front(), now_);
  EXPECT_EQ(fill_window(), 50);
  now_ += 1999ms;
  EXPECT_FALSE(has_room());
  now_ += 1ms;
  EXPECT_TRUE(has_room());
}

TEST_F(AttemptWindowTest, FollowsTheShortestDurationAfterAnExpiry) {
  now_ += 2s;
  add_attempt();
  save_attempt(300ms);
  now_ += 2s;
  fill_window();
  save_attempt(300ms);
  window_.record_expiry(open_attempts_.front(), now_);
  save_attempt();
  save_attempt(100ms);
  fill_window();
  EXPECT_NEAR(open_attempts_.size(), 210, 1);
}

TEST_F(AttemptWindowTest, CollapsesAfterManyExpiriesAndReopensWithEachSave) {
  fill_window();
  save_attempt(400ms);
  for (; !open_attempts_.empty(); open_attempts_.pop_front()) {
    EXPECT_EQ(window_.is_collapsed(now_), open_attempts_.size() <= 59 - 32);
    window_.record_expiry(open_attempts_.front(), now_);
    window_.remove_attempt(open_attempts_.front(), false, now_);
  }
  EXPECT_EQ(fill_window(), 8);
  save_attempt();
  EXPECT_EQ(fill_window(), 2);
  EXPECT_FALSE(window_.is_collapsed(now_ + 2s));
}

TEST_F(AttemptWindowTest, StaysOpenAfterAnExpiryInAnOutage) {
  fill_window();
  now_ += 1700ms;
  window_.record_expiry(open_attempts_.front(), now_);
  EXPECT_TRUE(has_room());
}

TEST_F(AttemptWindowTest, DoesNotHoldLargeFrames) {
  fill_window();
  EXPECT_TRUE(window_.has_room(64 << 20, kFrameRateHz, now_));
}

}  // namespace
}  // namespace tfb
