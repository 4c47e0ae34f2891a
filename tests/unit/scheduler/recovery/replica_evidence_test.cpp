// What a replica concludes from late messages and closed connections.
#include <gtest/gtest.h>

#include "base/codec.h"
#include "scheduler/replica.h"

namespace tfb {
namespace {

constexpr std::uint8_t kEvidenceSenderCount = 3;
constexpr std::uint64_t kToken = 1;

// A cluster of one replica and one receiver.
class ReplicaEvidenceTest : public testing::Test, ReplicaOutput {
 protected:
  ReplicaEvidenceTest() {
    while (!replica_.is_leader()) advance_by(5ms);
    for (std::uint8_t index = 0; index < kEvidenceSenderCount; ++index) {
      send_message(RegisterSender{SenderId{index}, {std::to_string(index)}, kToken});
    }
    send_message(RegisterReceiver{{"receiver", {}, 2, 1024, 1}, kToken});
    advance_by(5ms);
    up_sender_count_ = kEvidenceSenderCount;
    advance_by(1s);
  }

  void send_message(const NodeMessage& message, ConnectionId connection = {}) {
    ASSERT_TRUE(replica_.receive_node_message(connection, encode(message), now_));
  }

  SenderStatus make_status(std::uint8_t index, std::vector<PieceRange> pieces = {}) {
    const ClusterStatus cluster = get_status();
    SenderStatus status{SenderId{index}, cluster.senders.at(index).incarnation, cluster.run.run_id,
                        std::move(pieces)};
    status.sequence = ++sequence_;
    return status;
  }

  void advance_by(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (std::uint8_t index = 0; index < up_sender_count_; ++index) {
        send_message(make_status(index));
      }
      for (const ReceiverSummary& receiver : get_status().receivers) {
        send_message(ReceiverReport{ReceiverId{0}, receiver.incarnation, ++sequence_, 2});
      }
      replica_.advance_time(now_, {});
      replica_.complete_writes(written_sequence_, now_);
    }
  }

  ClusterStatus get_status() const { return replica_.get_status(now_); }

  TimePoint now_{1h};
  std::uint8_t up_sender_count_ = 0;
  std::vector<FrameAssigned> assignments_;
  std::size_t drop_count_ = 0;
  std::size_t silent_count_ = 0;
  std::uint64_t sequence_ = 0;
  std::uint64_t written_sequence_ = 0;
  Replica replica_{{.consensus = {.replica_count = 1}, .senders = {{"0"}, {"1"}, {"2"}}},
                   make_bootstrap_state(),
                   *this,
                   now_};

 private:
  void send_to_node(ConnectionId /*connection*/, ByteView /*message*/) override {}
  void send_to_replica(ReplicaIndex /*peer*/, ByteView /*message*/) override {}
  void write_storage(std::uint64_t sequence, StorageWrite /*write*/) override {
    written_sequence_ = sequence;
  }
  void append_to_ledger(std::uint64_t /*first_record_index*/,
                        std::span<const LedgerRecord> records) override {
    for (const LedgerRecord& record : records) {
      drop_count_ += std::holds_alternative<FramesDropped>(record.event);
      const auto* observation = std::get_if<ConditionObserved>(&record.event);
      silent_count_ += observation != nullptr && observation->condition == NodeCondition::kSilent;
      if (const auto* assignment = std::get_if<FrameAssigned>(&record.event)) {
        assignments_.push_back(*assignment);
      }
    }
  }
  void complete_command(std::uint64_t /*request_id*/, const CommandResult& /*result*/) override {}
};

TEST_F(ReplicaEvidenceTest, OvertakenStatusDropsNoFrame) {
  replica_.submit_command(0, {"start", StartRunRequest{}}, now_);
  advance_by(50ms);
  up_sender_count_ = 2;
  for (const std::uint8_t index : {0, 1}) send_message(make_status(index, {{0, 100}}));
  advance_by(400ms);
  ASSERT_EQ(assignments_.size(), 1);
  SenderStatus late_status = make_status(2);
  late_status.unserved_attempts = {{assignments_[0].key, assignments_[0].attempt}};
  send_message(make_status(2, {{0, 100}}));
  send_message(late_status);
  advance_by(20ms);
  EXPECT_EQ(drop_count_, 0);
  late_status.sequence = ++sequence_;  // Now the sender has lost its piece.
  send_message(late_status);
  advance_by(20ms);
  EXPECT_EQ(drop_count_, 1);
}

TEST_F(ReplicaEvidenceTest, LeaderThatKeepsStallingStillDropsAFrameInTime) {
  replica_.submit_command(0, {"start", StartRunRequest{}}, now_);
  advance_by(50ms);
  send_message(make_status(0, {{0, 100}}));
  for (const TimePoint deadline = now_ + Timing().frame_deadline; now_ < deadline;) {
    now_ += 80ms;
    advance_by(20ms);
  }
  EXPECT_EQ(drop_count_, 1);
}

// Each stall above the longest usual one restarts the timers.
TEST_F(ReplicaEvidenceTest, LeaderWithRepeatedLongStallsDropsAFrameInTime) {
  replica_.submit_command(0, {"start", StartRunRequest{}}, now_);
  advance_by(50ms);
  send_message(make_status(0, {{0, 100}}));
  for (const TimePoint deadline = now_ + Timing().frame_deadline; now_ + 270ms < deadline;) {
    now_ += 250ms;
    advance_by(20ms);
  }
  EXPECT_EQ(drop_count_, 1);
}

// Senders answer the leader's batches, so its stall plus a round trip is their silence too.
TEST_F(ReplicaEvidenceTest, LeaderThatKeepsStallingCallsOnlyADeadSenderSilent) {
  for (const std::uint8_t up_count : {3, 2}) {
    for (int stall_count = 0; stall_count < 30; ++stall_count) {
      now_ += 170ms;
      up_sender_count_ = 0;
      advance_by(15ms);
      up_sender_count_ = up_count;
      advance_by(3ms);
    }
    EXPECT_EQ(silent_count_, kEvidenceSenderCount - up_count);
  }
}

TEST_F(ReplicaEvidenceTest, ReplacedConnectionThatTimesOutAfterAnOutageIsNoExit) {
  advance_by(3s);
  now_ += 2s;
  for (std::uint64_t step = 1; step <= 500; ++step) {
    advance_by(1ms);
    send_message(SubscribeSender{.process_token = kToken}, ConnectionId{step});
    replica_.handle_node_disconnect(ConnectionId{step}, now_);
    replica_.advance_time(now_, {});
    replica_.complete_writes(written_sequence_, now_);
    ASSERT_EQ(get_status().senders[0].condition, NodeCondition::kRecovered);
  }
  up_sender_count_ = 0;
  advance_by(300ms);
  EXPECT_EQ(get_status().senders[0].condition, NodeCondition::kDisconnected);
}

TEST_F(ReplicaEvidenceTest, OnlyTheRegisteredSendersExitAdmitsASuccessor) {
  const Incarnation incarnation = get_status().senders[0].incarnation;
  for (const std::uint64_t exiting_token : {kToken + 1, kToken}) {
    const ConnectionId connection{exiting_token};
    send_message(SubscribeSender{.process_token = exiting_token}, connection);
    replica_.handle_node_disconnect(connection, now_);
    send_message(RegisterSender{SenderId{0}, {"0"}, exiting_token + 10, incarnation});
    advance_by(20ms);
    EXPECT_EQ(get_status().senders[0].incarnation != incarnation, exiting_token == kToken);
  }
}

}  // namespace
}  // namespace tfb
