#include "transfer/pacing/echo_prober.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

namespace tfb {
namespace {

constexpr std::uint32_t kReceiverCount = 100;

bool accept_receiver(ReceiverId /*receiver_id*/) { return true; }
bool reject_receiver(ReceiverId /*receiver_id*/) { return false; }

class EchoProberTest : public testing::Test {
 protected:
  EchoProberTest() {
    for (std::uint32_t index = 0; index < kReceiverCount; ++index)
      prober_.record_connection(ReceiverId{index}, Incarnation{1}, 5ms);
  }

  // The first `slow_count` receivers answer after 15 ms, and the others after 5 ms. The receivers
  // with an odd id have an attempt.
  DataPathDelay measure_delay(std::uint32_t slow_count) {
    prober_.record_piece_age(1s, true, now_);
    const auto is_idle = [](ReceiverId id) { return to_integer(id) % 2 == 0; };
    for (std::size_t count = 0; count < EchoProber::kSampleCount; ++count) {
      now_ = prober_.get_next_deadline();
      const EchoRequest request = prober_.take_requests(is_idle, reject_receiver, now_).at(0);
      EXPECT_TRUE(is_idle(request.receiver_id));
      now_ += to_integer(request.receiver_id) < slow_count ? 15ms : 5ms;
      EXPECT_TRUE(prober_.record_echo(request.receiver_id, request.timestamp, 0ms, now_));
    }
    return prober_.create_report(now_).data_path_delay.value();
  }

  // Runs for 3 s. `get_delay` returns what an echo needs beyond 5 ms, of which answer_delay_ is in
  // the sockets of the receivers that have an attempt. Returns the receivers that were stated.
  std::set<ReceiverId> collect_queued_receivers(
      const std::function<Duration(ReceiverId)>& get_delay, const EchoProber::Filter& is_idle,
      const EchoProber::Filter& is_drained = accept_receiver) {
    std::set<ReceiverId> receivers;
    std::multimap<TimePoint, EchoRequest> echoes;
    for (const TimePoint end_time = now_ + 3s; now_ < end_time; now_ += 1ms) {
      prober_.record_piece_age(1s, true, now_);
      for (const EchoRequest& request : prober_.take_requests(is_idle, is_drained, now_))
        echoes.emplace(now_ + 5ms + get_delay(request.receiver_id), request);
      while (const auto echo = echoes.extract(now_)) {
        const auto [id, timestamp] = echo.mapped();
        EXPECT_TRUE(prober_.record_echo(id, timestamp, is_idle(id) ? 0ms : answer_delay_, now_));
      }
      if (const auto id = prober_.create_report(now_).queued_receiver_id) {
        receivers.insert(*id);
        statement_time_ = std::min(statement_time_, now_);
      }
    }
    return receivers;
  }

  EchoProber prober_;
  Duration answer_delay_{};
  TimePoint statement_time_ = kNever;  // The first in collect_queued_receivers.
  TimePoint now_{1h};
};

TEST_F(EchoProberTest, RequestsEchoesOnlyWhileFramesAreLate) {
  prober_.record_piece_age(400ms, true, now_);
  EXPECT_EQ(prober_.get_next_deadline(), kNever);
  prober_.record_piece_age(600ms, true, now_);
  EXPECT_EQ(prober_.get_next_deadline(), now_ + EchoProber::kPeriod);
  prober_.take_requests(accept_receiver, accept_receiver, now_ + 2s);
  EXPECT_EQ(prober_.get_next_deadline(), kNever);
}

TEST_F(EchoProberTest, AQueueOnEveryPathRaisesTheLeastDelayForOneWindow) {
  EXPECT_EQ(measure_delay(kReceiverCount).minimum, 10ms);
  EXPECT_FALSE(prober_.create_report(now_ + kQueueWindow + 1ms).data_path_delay);
}

TEST_F(EchoProberTest, AQueueBeforeMostReceiversRaisesOnlyTheMedian) {
  const DataPathDelay delay = measure_delay(85);
  EXPECT_EQ(delay.minimum, 0ms);
  EXPECT_EQ(delay.median, 10ms);
}

TEST_F(EchoProberTest, ReportsTheLatenessOfItsTimerAndThenRequestsNoEcho) {
  prober_.record_piece_age(1s, true, now_);
  for (std::size_t count = 1; count <= kMinDelaySampleCount; ++count) {
    now_ = prober_.get_next_deadline() + 30ms;
    EXPECT_EQ(prober_.take_requests(accept_receiver, accept_receiver, now_).empty(),
              count == kMinDelaySampleCount);
  }
  EXPECT_EQ(prober_.create_report(now_).timer_lateness, 30ms);
}

bool is_idle_receiver(ReceiverId id) { return to_integer(id) >= 4; }

TEST_F(EchoProberTest, StatesTheReceiverWhoseEchoesAreSlowerThanOthers) {
  const auto get_delay = [](ReceiverId id) { return id == ReceiverId{0} ? 90ms : 40ms; };
  EXPECT_EQ(collect_queued_receivers(get_delay, is_idle_receiver), std::set{ReceiverId{0}});
  EXPECT_EQ(prober_.create_report(now_).data_path_delay.value().median, 40ms);
  EXPECT_FALSE(prober_.create_report(now_ + kQueueWindow + 1ms).queued_receiver_id);
}

TEST_F(EchoProberTest, ComparesReceiversThatAllHaveAnAttempt) {
  const auto get_delay = [](ReceiverId id) { return to_integer(id) % 4 == 0 ? 90ms : 40ms; };
  const auto receivers = collect_queued_receivers(get_delay, reject_receiver);
  EXPECT_FALSE(receivers.empty());
  for (const ReceiverId id : receivers) EXPECT_EQ(get_delay(id), 90ms);
  EXPECT_FALSE(prober_.create_report(now_).data_path_delay);
}

TEST_F(EchoProberTest, ThreeEchoesStateALongQueue) {
  const TimePoint start_time = now_;
  collect_queued_receivers([](ReceiverId id) { return is_idle_receiver(id) ? 0ms : 300ms; },
                           is_idle_receiver);
  EXPECT_LT(statement_time_ - start_time, 1s);
}

// The comparisons begin at a frame's age of 0.5 s, and it is dropped at 1.7 s.
TEST_F(EchoProberTest, KnownIssueQueuesBeforeAllReceiversAreStatedAfterTheFirstDrops) {
  const TimePoint start_time = now_;
  collect_queued_receivers([](ReceiverId id) { return to_integer(id) % 2 == 0 ? 390ms : 300ms; },
                           reject_receiver);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(statement_time_ - start_time, 1200ms), "statement_time_");
}

TEST_F(EchoProberTest, DrainedConnectionsShowAClearPathButNoQueueIfNoReceiverIsIdle) {
  for (const Duration delay : {0ms, 20ms}) {
    prober_.record_piece_age(1s, /*starts_comparisons=*/false, now_);
    for (std::size_t count = 0; count < 2 * EchoProber::kSampleCount; ++count) {
      now_ = prober_.get_next_deadline();
      const EchoRequest request =
          prober_.take_requests(reject_receiver, accept_receiver, now_).at(0);
      now_ += 5ms + delay;
      EXPECT_TRUE(prober_.record_echo(request.receiver_id, request.timestamp, 0ms, now_));
    }
    EXPECT_EQ(prober_.create_report(now_).data_path_delay.value().median, delay);
    EXPECT_EQ(prober_.create_report(now_).data_path_delay.value().minimum, 0ms);
  }
}

TEST_F(EchoProberTest, AChangingQueueOnEveryPathNamesNoReceiver) {
  const auto get_delay = [&](ReceiverId) { return now_.time_since_epoch() % 170ms; };
  EXPECT_TRUE(collect_queued_receivers(get_delay, is_idle_receiver).empty());
}

TEST_F(EchoProberTest, TheQueueOfAPacedTransferNamesNoReceiver) {
  const auto get_delay = [](ReceiverId id) { return is_idle_receiver(id) ? 0ms : 20ms; };
  EXPECT_TRUE(collect_queued_receivers(get_delay, is_idle_receiver).empty());
}

TEST_F(EchoProberTest, NeitherALateAnswerNorTheConnectionsOwnBytesAreAQueue) {
  const auto get_delay = [](ReceiverId id) { return is_idle_receiver(id) ? 0ms : 50ms; };
  EXPECT_TRUE(collect_queued_receivers(get_delay, is_idle_receiver, is_idle_receiver).empty());
  answer_delay_ = 50ms;
  EXPECT_TRUE(collect_queued_receivers(get_delay, is_idle_receiver).empty());
}

TEST_F(EchoProberTest, AnotherIncarnationInheritsNoRoundTrip) {
  prober_.record_connection(ReceiverId{0}, Incarnation{1}, 50ms);
  EXPECT_EQ(prober_.get_min_round_trip(ReceiverId{0}), 5ms);
  prober_.record_connection(ReceiverId{0}, Incarnation{2}, 50ms);
  EXPECT_EQ(prober_.get_min_round_trip(ReceiverId{0}), 50ms);
}

TEST_F(EchoProberTest, RejectsAnEchoFromTheFuture) {
  EXPECT_FALSE(prober_.record_echo(ReceiverId{0}, UINT64_MAX, 0ms, now_));
}

}  // namespace
}  // namespace tfb
