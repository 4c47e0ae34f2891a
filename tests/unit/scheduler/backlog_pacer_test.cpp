#include "scheduler/policy/backlog_pacer.h"

#include <gtest/gtest.h>

namespace tfb {
namespace {

constexpr TimePoint kStartTime{1h};

TEST(BacklogPacerTest, RequiresTwiceTheTimeOfAnExpiredAttemptForOneSecond) {
  BacklogPacer pacer;
  pacer.record_expiry(100ms, kStartTime);
  EXPECT_EQ(pacer.get_required_time(kStartTime + 999ms), 200ms);
  EXPECT_EQ(pacer.get_required_time(kStartTime + 1s), 0ms);
}

TEST(BacklogPacerTest, IgnoresAnIsolatedExpiryWithAmpleTime) {
  BacklogPacer pacer;
  pacer.record_expiry(301ms, kStartTime);
  EXPECT_EQ(pacer.get_required_time(kStartTime), 0ms);
}

TEST(BacklogPacerTest, CountsAnExpiryWithAmpleTimeDuringSaturation) {
  BacklogPacer pacer;
  pacer.record_expiry(100ms, kStartTime);
  pacer.record_expiry(1s, kStartTime + 900ms);
  EXPECT_EQ(pacer.get_required_time(kStartTime + 1500ms), 300ms);
}

}  // namespace
}  // namespace tfb
