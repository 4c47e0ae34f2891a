#include "scheduler/health/queue_monitor.h"

#include <gmock/gmock.h>

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

class QueueMonitorTest : public testing::Test {
 protected:
  // The replica iterates once per iteration_period_. Each node answers once in 20 ms.
  void run_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += iteration_period_) {
      if (now_.time_since_epoch() % 20ms == 0ms) receive_echoes();
      monitor_.advance_time(now_);
    }
  }

  QueueMonitor monitor_{Timing{}};
  TimePoint now_{1h};
  Duration iteration_period_ = 1ms;
  std::array<Duration, 4> sender_round_trips_{1ms, 1ms, 1ms, 1ms};
  std::array<std::optional<DataPathDelay>, 4> data_path_delays_;
  Duration receiver_round_trip_ = 1ms;
  Duration answer_delay_{};       // Of the receiver.
  SampleMask stall_samples_ = 0;  // Of sender 2 and the receiver.

 private:
  void receive_echoes() {
    for (std::size_t index = 0; index < sender_round_trips_.size(); ++index) {
      SenderStatus status{static_cast<SenderId>(index)};
      status.queues.data_path_delay = data_path_delays_.at(index);
      if (index == 2) status.queues.stall_samples = stall_samples_;
      status.has_control_delay =
          monitor_.time_batch_echo(status, now_ - sender_round_trips_.at(index), now_);
      monitor_.record_status(status, now_);
    }
    monitor_.time_view_echo({.queues = {.stall_samples = stall_samples_}},
                            now_ - receiver_round_trip_ - answer_delay_, answer_delay_, now_);
  }
};

TEST_F(QueueMonitorTest, AStandingControlDelayIsAQueueUntilItsFramesHaveGone) {
  run_for(1s);
  sender_round_trips_[2] = receiver_round_trip_ = 30ms;
  run_for(1s);
  EXPECT_THAT(monitor_.get_senders(), ElementsAre(Key(SenderId{2})));
  EXPECT_THAT(monitor_.get_receivers(), ElementsAre(Key(ReceiverId{0})));
  sender_round_trips_[2] = receiver_round_trip_ = 1ms;
  run_for(2100ms);
  EXPECT_THAT(monitor_.get_senders(), IsEmpty());
  EXPECT_THAT(monitor_.get_receivers(), IsEmpty());
}

TEST_F(QueueMonitorTest, ADistanceOrABurstIsNoQueue) {
  sender_round_trips_[0] = receiver_round_trip_ = 50ms;
  run_for(1s);
  sender_round_trips_[1] = 100ms;
  run_for(200ms);
  EXPECT_THAT(monitor_.get_senders(), IsEmpty());
  EXPECT_THAT(monitor_.get_receivers(), IsEmpty());
}

TEST_F(QueueMonitorTest, EchoesThatWaitForAStalledProcessAreNoQueueOnItsLink) {
  run_for(1s);
  stall_samples_ = 0x0f0f0f0f0f0f0f0f;
  sender_round_trips_[2] = receiver_round_trip_ = 100ms;
  run_for(1s);
  EXPECT_EQ(monitor_.get_senders().at(SenderId{2}).link.get_samples({Timing{}, now_}), 0);
  EXPECT_THAT(monitor_.get_receivers(), IsEmpty());
}

TEST_F(QueueMonitorTest, AnAnswerDelayIsNoQueue) {
  run_for(1s);
  answer_delay_ = 300ms;
  run_for(1s);
  EXPECT_THAT(monitor_.get_receivers(), IsEmpty());
}

TEST_F(QueueMonitorTest, AQueueAtTheReplicaIsNoQueueOfItsNodes) {
  run_for(1s);
  receiver_round_trip_ = 60ms;
  sender_round_trips_.fill(60ms);
  run_for(1s);
  EXPECT_THAT(monitor_.get_senders(), IsEmpty());
  EXPECT_THAT(monitor_.get_receivers(), IsEmpty());
}

TEST_F(QueueMonitorTest, SlowIterationsOfTheReplicaAreNoQueueOfItsNodes) {
  run_for(1s);
  iteration_period_ = 20ms;
  sender_round_trips_[0] = 40ms;
  run_for(1s);
  EXPECT_THAT(monitor_.get_senders(), IsEmpty());
}

TEST_F(QueueMonitorTest, ADataPathDelayCountsOnlyIfOtherSendersHaveNone) {
  data_path_delays_.fill(DataPathDelay{20ms, 40ms});
  data_path_delays_[0] = {0ms, 40ms};
  run_for(1s);
  EXPECT_THAT(monitor_.get_senders(), IsEmpty());
  data_path_delays_[1] = {0ms, 1ms};
  run_for(100ms);
  EXPECT_THAT(monitor_.get_senders(), ElementsAre(Key(SenderId{2}), Key(SenderId{3})));
}

}  // namespace
}  // namespace tfb
