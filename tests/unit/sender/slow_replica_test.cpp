#include <gtest/gtest.h>

#include "base/codec.h"
#include "protocol/messages.h"
#include "sender/sender.h"

namespace tfb {
namespace {

constexpr std::uint64_t kSenderToken = 9;

// Three replicas, which send a batch every 10 ms to a sender that has subscribed.
class SlowReplicaTest : public testing::Test, public SenderOutput {
 protected:
  void start_sender(const Timing& timing = {}) {
    sender_.emplace(SenderOptions{.process_token = kSenderToken, .timing = timing}, *this);
    for (ReplicaIndex replica = 0; replica < 3; ++replica)
      sender_->set_replica_connected(replica, true);
    sender_->advance_time(now_);
    receive_message(0, SenderSnapshot{1, Incarnation{1}, kSenderToken});
  }

  void receive_message(ReplicaIndex replica, const SenderMessage& message) {
    ASSERT_TRUE(sender_->receive_message(replica, encode(message), now_));
  }

  // The first `slow_count` replicas send a notice with every 20th batch.
  void advance_by(Duration duration, ReplicaIndex slow_count) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += 10ms;
      for (ReplicaIndex replica = 0; replica < 3; ++replica) {
        if (!batch_counts_[replica]) continue;
        const bool is_notice_due = ++*batch_counts_[replica] % 20 == 0 && replica < slow_count;
        receive_message(replica, DecisionBatch{1, 1, 1});
        if (is_notice_due) receive_message(replica, StatusOverdue{});
      }
      sender_->advance_time(now_);
    }
  }

  void send_to_replica(ReplicaIndex replica, ByteView message) override {
    const auto decoded = decode<NodeMessage>(message).value();
    if (std::holds_alternative<SubscribeSender>(decoded)) batch_counts_[replica] = 0;
    if (std::holds_alternative<UnsubscribeSender>(decoded)) batch_counts_[replica].reset();
    if (std::get_if<SenderStatus>(std::get_if<NodeReport>(&decoded)) != nullptr)
      status_times_[replica].push_back(now_);
  }
  void start_transfer(const Transfer& /*transfer*/) override {}
  void end_transfer(AttemptId /*attempt*/) override {}
  void report_outcome(PieceHandle /*piece*/, Outcome /*outcome*/) override {}
  void release_piece(PieceHandle /*piece*/) override {}
  void announce_run(const RunInfo& /*run*/) override {}
  void store_state(ByteView /*state*/) override {}

  TimePoint now_{1h};
  std::optional<Sender> sender_;
  std::array<std::optional<int>, 3> batch_counts_;  // Since the subscription, if there is one.
  std::array<std::vector<TimePoint>, 3> status_times_;
};

TEST_F(SlowReplicaTest, LeavesASlowReplicaAndReturnsWhenItHasRecovered) {
  start_sender();
  advance_by(30s, 1);
  ASSERT_LT(20 * status_times_[0].size(), status_times_[1].size());
  advance_by(1min, 0);
  EXPECT_GT(status_times_[0].back(), status_times_[1].back());
}

TEST_F(SlowReplicaTest, ChangesAtMostTwiceASecondIfEveryPathIsSlow) {
  start_sender();
  advance_by(10s, 3);
  EXPECT_LE(sender_->get_counters().replica_change_count, 20);
}

TEST_F(SlowReplicaTest, ItsOwnPauseIsNoReasonToLeave) {
  start_sender();
  advance_by(1s, 0);
  now_ += 1s;
  receive_message(0, StatusOverdue{});
  advance_by(10ms, 0);
  receive_message(0, StatusOverdue{});
  advance_by(100ms, 0);
  EXPECT_EQ(sender_->get_counters().replica_change_count, 1);
}

TEST_F(SlowReplicaTest, AnIdleSenderReportsWithinTheLeadersTimeoutAtAnyStallTimeout) {
  const Timing timing{.stall_timeout = 1500ms};
  start_sender(timing);
  advance_by(2s, 0);
  const std::vector<TimePoint>& times = status_times_[0];
  ASSERT_GT(times.size(), 1);
  for (std::size_t index = 1; index < times.size(); ++index)
    EXPECT_LT(times[index] - times[index - 1], timing.get_sender_timeout() / 2);
}

}  // namespace
}  // namespace tfb
