#include "consensus/active_clock.h"

#include <gtest/gtest.h>

namespace tfb {
namespace {

TEST(ActiveClockTest, ShortStepsCountInFull) {
  ActiveClock clock({}, 12ms);
  for (int step = 1; step <= 10; ++step) {
    clock.advance_to(TimePoint{} + step * 10ms);
    clock.end_step();
  }
  EXPECT_EQ(clock.get_time(), 100ms);
}

TEST(ActiveClockTest, AllInputsOfALongStepCountAsOneStall) {
  ActiveClock clock({}, 12ms);
  for (int input = 1; input <= 100; ++input) clock.advance_to(TimePoint{} + input * 1ms);
  EXPECT_EQ(clock.get_time(), 12ms);
  clock.end_step();
  clock.advance_to(TimePoint{} + 105ms);
  EXPECT_EQ(clock.get_time(), 17ms);
}

}  // namespace
}  // namespace tfb
