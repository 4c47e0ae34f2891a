#include "scheduler/distribution/batch_pacer.h"

#include <gtest/gtest.h>

namespace tfb {
namespace {

class BatchPacerTest : public testing::Test {
 protected:
  // The rounds span several wraps of the timestamp.
  void run_rounds(Duration round_trip_time, Duration first_sender_round_trip_time) {
    for (int round = 0; round < 100; ++round, now_ += 200ms) {
      const std::uint16_t timestamp = BatchPacer::create_timestamp(now_);
      pacer_.record_echo(timestamp, now_ + first_sender_round_trip_time);
      for (int sender = 1; sender < 80; ++sender) {
        pacer_.record_echo(timestamp, now_ + round_trip_time);
      }
    }
  }

  void record_assignments(Duration wire_time) {
    for (int count = 0; count < 500; ++count) pacer_.record_wire_time(wire_time);
  }

  BatchPacer pacer_{10ms};
  TimePoint now_{1s};
};

TEST_F(BatchPacerTest, ScalesWithSenderCountOnFastNetwork) {
  run_rounds(300us, 300us);
  EXPECT_EQ(pacer_.get_period(8), 1ms);
  EXPECT_EQ(pacer_.get_period(100), 4200us);
  EXPECT_EQ(pacer_.get_period(240), 10ms);
}

TEST_F(BatchPacerTest, FollowsRoundTripTimeUpToLimitAndReturns) {
  run_rounds(6ms, 6ms);
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(pacer_.get_period(240)), 12ms);
  run_rounds(150ms, 150ms);
  EXPECT_EQ(pacer_.get_period(240), 20ms);
  EXPECT_EQ(pacer_.get_period(8), 20ms);
  run_rounds(1ms, 1ms);
  EXPECT_EQ(pacer_.get_period(240), 10ms);
}

TEST_F(BatchPacerTest, FollowsWireTimeAndDelaysTheStatusByTheExcess) {
  run_rounds(300us, 300us);
  record_assignments(50ms);
  EXPECT_EQ(pacer_.get_period(8) / 1ms, 5);
  EXPECT_EQ(pacer_.get_period(240), 10ms);
  EXPECT_EQ(pacer_.get_status_delay(240), 0ms);
  record_assignments(175ms);
  EXPECT_EQ(pacer_.get_period(240) / 1ms, 19);
  EXPECT_EQ(pacer_.get_status_delay(240), 9ms);
  EXPECT_EQ(pacer_.get_collection_duration(240) / 1ms, 14);
  record_assignments(1h);
  EXPECT_LE(pacer_.get_period(240), 20ms);
  record_assignments(0ms);
  EXPECT_EQ(pacer_.get_period(8), 1ms);
}

TEST_F(BatchPacerTest, RoundTripTimeShortensTheStatusDelay) {
  record_assignments(700ms);
  run_rounds(8200us, 8200us);
  EXPECT_EQ(pacer_.get_status_delay(240), 3ms);
  run_rounds(150ms, 150ms);
  EXPECT_EQ(pacer_.get_status_delay(240), 0ms);
  EXPECT_EQ(pacer_.get_collection_duration(240), 10ms);
}

TEST_F(BatchPacerTest, IgnoresOneSlowSender) {
  run_rounds(1ms, 3s);
  EXPECT_EQ(pacer_.get_period(240), 10ms);
}

TEST(BatchPacer, LoadLengthensTheRoundsBeyondTheBatchPeriodOnlyWithManySenders) {
  BatchPacer pacer(10ms);
  pacer.set_load_period(20ms);
  EXPECT_EQ(pacer.get_period(16), 10ms);
  EXPECT_EQ(pacer.get_period(256), 20ms);
}

}  // namespace
}  // namespace tfb
