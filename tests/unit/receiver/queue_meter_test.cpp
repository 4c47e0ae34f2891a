#include "receiver/queue_meter.h"

#include <gtest/gtest.h>

namespace tfb {
namespace {

class QueueMeterTest : public testing::Test {
 protected:
  // Sets a timer of 50 ms, and runs after `delay`.
  void wake_after(Duration delay) {
    meter_.watch_deadline(now_ + 50ms);
    now_ += delay;
    meter_.advance_time(now_);
  }

  QueueMeter meter_{Timing{}};
  TimePoint now_{1h};
};

TEST_F(QueueMeterTest, OnlyLastingLatenessIsACpuQueue) {
  for (int count = 1; count <= 50; ++count) {
    wake_after(count % 5 == 0 ? 500ms : 20ms);
    ASSERT_FALSE(meter_.create_report().has_cpu_queue()) << count;
  }
  for (int count = 0; count < 5; ++count) wake_after(80ms);
  EXPECT_EQ(meter_.create_report().timer_lateness, 30ms);
}

TEST_F(QueueMeterTest, AStallIsDeclaredForOneFrameDeadline) {
  wake_after(55ms);
  EXPECT_EQ(meter_.create_report().stall_samples, 0);
  wake_after(550ms);
  EXPECT_EQ(meter_.create_report().stall_samples, 0xffff);
  for (int count = 0; count < 20; ++count) wake_after(50ms);
  EXPECT_EQ(meter_.create_report().stall_samples, 0xffff'0000'0000);
  for (int count = 0; count < 20; ++count) wake_after(50ms);
  EXPECT_EQ(meter_.create_report().stall_samples, 0);
}

TEST_F(QueueMeterTest, OnlyConsecutiveFramesMakeTheLinkBusy) {
  meter_.record_frame(1000, 1000);
  wake_after(1s);
  EXPECT_FALSE(meter_.create_report().is_link_busy());
  meter_.record_frame(1000, 1000);
  wake_after(1s);
  EXPECT_TRUE(meter_.create_report().is_link_busy());
  wake_after(850ms);
  EXPECT_EQ(meter_.create_report().link_busy_percent, 50);
}

TEST_F(QueueMeterTest, EchoesEachReplicasLatestViewOnce) {
  meter_.record_view({1, 7}, now_);
  meter_.record_view({1, 8}, now_ + 10ms);
  meter_.record_view({2, 9}, now_ + 20ms);
  wake_after(30ms);
  const std::vector<ViewEcho> echoes = meter_.take_echoes();
  ASSERT_EQ(echoes.size(), 2);
  EXPECT_EQ(echoes[0].timestamp.value, 8);
  EXPECT_EQ(echoes[0].answer_delay, 20ms);
  EXPECT_TRUE(meter_.take_echoes().empty());
}

}  // namespace
}  // namespace tfb
