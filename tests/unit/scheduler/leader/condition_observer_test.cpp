// The conditions that a leader records for receivers after an outage of the schedulers.
#include <gmock/gmock.h>

#include <set>

#include "base/codec.h"
#include "scheduler/replica.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint32_t kObservedReceiverCount = 8;

// A cluster of one replica. The receivers below up_receiver_count_ report every 10 ms.
class ConditionObserverTest : public testing::Test, ReplicaOutput {
 protected:
  ConditionObserverTest() {
    start_replica();
    for (std::uint32_t index = 0; index < kObservedReceiverCount; ++index) {
      send_message(RegisterReceiver{{std::to_string(index), {}, 2, 1024, 1}, index + 1});
    }
    advance_by(10s);
  }

  void start_replica(const std::optional<NodeMessage>& message_before_election = {}) {
    written_sequence_ = 0;
    replica_.emplace(ReplicaOptions{.consensus = {.replica_count = 1}, .senders = {{"0"}}},
                     stored_state_, static_cast<ReplicaOutput&>(*this), now_);
    if (message_before_election) {
      ASSERT_FALSE(replica_->is_leader());
      send_message(*message_before_election);
    }
    while (!replica_->is_leader()) advance_by(10ms);
  }

  void send_message(const NodeMessage& message, ConnectionId connection = {}) {
    ASSERT_TRUE(replica_->receive_node_message(connection, encode(message), now_));
  }

  void advance_by(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      const auto receivers = replica_->get_status(now_).receivers;
      for (std::uint32_t index = 0; index < receivers.size() && index < up_receiver_count_;
           ++index) {
        const ReceiverReport report{ReceiverId{index}, receivers[index].incarnation, ++sequence_,
                                    2};
        if (forwards_reports_) {
          const ReplicaMessage message = ForwardedReports{{report}};
          ASSERT_TRUE(replica_->receive_replica_message(0, encode(message), now_));
        } else {
          send_message(report);
        }
      }
      replica_->advance_time(now_, {});
      replica_->complete_writes(written_sequence_, now_);
    }
  }

  void close_connection(std::uint32_t index) {
    const ConnectionId connection{index + 1};
    send_message(SubscribeReceiver{.name = std::to_string(index), .process_token = index + 1},
                 connection);
    replica_->handle_node_disconnect(connection, now_);
  }

  TimePoint now_{1h};
  std::uint32_t up_receiver_count_ = kObservedReceiverCount;
  std::set<std::uint32_t> absent_indexes_;  // Of the receivers recorded as silent or disconnected.
  bool forwards_reports_ = false;           // As a follower would.
  std::uint32_t leader_path_count_ = 0;
  std::uint64_t sequence_ = 0;
  std::uint64_t written_sequence_ = 0;
  StoredConsensusState stored_state_ = make_bootstrap_state();
  std::optional<Replica> replica_;

 private:
  void send_to_node(ConnectionId /*connection*/, ByteView /*message*/) override {}
  void send_to_replica(ReplicaIndex /*peer*/, ByteView /*message*/) override {}
  void write_storage(std::uint64_t sequence, StorageWrite write) override {
    apply_storage_write(stored_state_, std::move(write));
    written_sequence_ = sequence;
  }
  void append_to_ledger(std::uint64_t /*first_record_index*/,
                        std::span<const LedgerRecord> records) override {
    for (const LedgerRecord& record : records) {
      const auto* event = std::get_if<ConditionObserved>(&record.event);
      if (event != nullptr && event->condition == NodeCondition::kLeaderPath) ++leader_path_count_;
      if (event != nullptr && event->role == NodeRole::kReceiver &&
          (event->condition == NodeCondition::kSilent ||
           event->condition == NodeCondition::kDisconnected)) {
        absent_indexes_.insert(event->node_index);
      }
    }
  }
  void complete_command(std::uint64_t /*request_id*/, const CommandResult& /*result*/) override {}
};

TEST_F(ConditionObserverTest, ReceiversAreNotAbsentWhileTheFarmReconnects) {
  now_ += 7s;
  close_connection(2);
  // The last receiver reconnects after 5.6 s.
  for (up_receiver_count_ = 1; up_receiver_count_ <= kObservedReceiverCount; ++up_receiver_count_) {
    advance_by(800ms);
  }
  advance_by(5s);
  EXPECT_THAT(absent_indexes_, IsEmpty());
}

TEST_F(ConditionObserverTest, ReceiversAreNotAbsentWhileTheyReconnectToARestartedReplica) {
  up_receiver_count_ = 0;
  start_replica();
  for (; up_receiver_count_ <= kObservedReceiverCount; ++up_receiver_count_) advance_by(800ms);
  advance_by(5s);
  EXPECT_THAT(absent_indexes_, IsEmpty());
}

TEST_F(ConditionObserverTest, ForwardedReportsAreALeaderPathFaultOnlyAfterTheReconnection) {
  forwards_reports_ = true;
  start_replica();
  advance_by(2s);
  EXPECT_EQ(leader_path_count_, 0U);
  advance_by(3s);
  EXPECT_EQ(leader_path_count_, kObservedReceiverCount);
}

TEST_F(ConditionObserverTest, ReceiverThatDoesNotReconnectIsAbsent) {
  now_ += 7s;
  --up_receiver_count_;
  advance_by(3300ms);
  EXPECT_THAT(absent_indexes_, ElementsAre(kObservedReceiverCount - 1));
}

TEST_F(ConditionObserverTest, ReceiverThatFailsAfterItsReconnectionIsAbsentAtOnce) {
  now_ += 7s;
  advance_by(100ms);
  close_connection(--up_receiver_count_);
  advance_by(300ms);
  EXPECT_THAT(absent_indexes_, ElementsAre(kObservedReceiverCount - 1));
}

TEST_F(ConditionObserverTest, OutageBeginsNoWaitForAReceiverThatWasAlreadyOverdue) {
  --up_receiver_count_;
  // The receiver becomes overdue after the last search before the outage.
  advance_by(2900ms);
  now_ += 1s;
  advance_by(150ms);
  now_ += 1s;
  ASSERT_THAT(absent_indexes_, IsEmpty());
  advance_by(500ms);
  EXPECT_THAT(absent_indexes_, ElementsAre(kObservedReceiverCount - 1));
}

TEST_F(ConditionObserverTest, RepeatedStallsDoNotHideAnAbsentReceiver) {
  --up_receiver_count_;
  for (int stall_count = 0; stall_count < 8; ++stall_count) {
    now_ += 500ms;
    advance_by(400ms);
  }
  EXPECT_THAT(absent_indexes_, ElementsAre(kObservedReceiverCount - 1));
}

}  // namespace
}  // namespace tfb
