#include "scheduler/health/position_clock.h"

#include <gtest/gtest.h>

namespace tfb {
namespace {

// The log advances by 100 positions per second.
TimePoint get_time(LogPosition position) { return TimePoint() + 1h + position * 10ms; }

void follow_log(PositionClock& clock, LogPosition first, LogPosition last) {
  for (LogPosition position = first; position <= last; ++position) {
    clock.record_position(position, get_time(position));
  }
}

void expect_true_ages(const PositionClock& clock, LogPosition last) {
  for (LogPosition position = 1; position <= last; ++position) {
    const Duration expected_age = get_time(last) - get_time(position);
    const Duration age = clock.get_age(position, get_time(last));
    ASSERT_LE(age, expected_age + 500ms) << position;
    ASSERT_GE(age, expected_age * 7 / 8 - 500ms) << position;
  }
}

TEST(PositionClockTest, ARestartedReplicaTakesTheAgesFromTheLeader) {
  PositionClock leader;
  follow_log(leader, 1, 3000);
  PositionClock follower;
  follower.record_position(3000, get_time(3000));
  follower.merge_ages(leader.list_ages(get_time(3000)), get_time(3000));
  follow_log(follower, 3001, 3100);
  expect_true_ages(follower, 3100);
}

TEST(PositionClockTest, CatchingUpDoesNotResetTheAges) {
  PositionClock leader;
  follow_log(leader, 1, 3000);
  PositionClock follower;
  follow_log(follower, 1, 1000);
  follower.merge_ages(leader.list_ages(get_time(3000)), get_time(3000));
  follower.record_position(2000, get_time(3000));
  follower.record_position(3000, get_time(3000));
  expect_true_ages(follower, 3000);
}

TEST(PositionClockTest, ALeaderWithAShortHistoryMakesNoPositionYounger) {
  PositionClock leader;
  follow_log(leader, 2500, 3000);
  PositionClock follower;
  follow_log(follower, 1, 2700);
  follower.merge_ages(leader.list_ages(get_time(3000)), get_time(3000));
  expect_true_ages(follower, 3000);
}

TEST(PositionClockTest, AnHourOfHistoryFitsInAHundredAges) {
  PositionClock clock;
  follow_log(clock, 1, 400'000);
  EXPECT_LT(clock.list_ages(get_time(400'000)).size(), 100U);
}

}  // namespace
}  // namespace tfb
