// Arbitrary messages of authenticated nodes, and arbitrary operator commands, for a leader.
#include "base/check.h"
#include "protocol/messages.h"
#include "scheduler/replica.h"
#include "targets.h"

namespace tfb::fuzz {

namespace {

constexpr std::uint8_t kNodeCount = 2;

// A cluster of one replica, with a running run.
class SingleReplica : private ReplicaOutput {
 public:
  SingleReplica()
      : replica_({.consensus = {.replica_count = 1, .snapshot_interval_entries = 16},
                  .senders = {{"0"}, {"1"}}},
                 make_bootstrap_state(), *this, now_) {
    while (!replica_.is_leader()) advance_by(5ms);
    for (std::uint8_t index = 0; index < kNodeCount; ++index) {
      const std::string name(1, static_cast<char>(index));
      send_message(
          encode(NodeMessage{RegisterSender{SenderId{index}, {std::to_string(index)}, 1}}));
      send_message(encode(NodeMessage{RegisterReceiver{{name, {}, 2, 1024, 1}, 1}}));
    }
    const ClusterStatus status = replica_.get_status(now_);
    first_incarnation_ = status.senders.at(0).incarnation;
    for (std::uint8_t index = 0; index < kNodeCount; ++index) {
      const Incarnation incarnation = status.receivers.at(index).incarnation;
      send_message(encode(NodeMessage{ReceiverReport{ReceiverId{index}, incarnation, 0, 2}}));
      send_message(
          encode(NodeMessage{SenderStatus{SenderId{index}, status.senders[index].incarnation}}));
    }
    advance_by(50ms);
    submit_command({"start", StartRunRequest{}});
    check_invariant(replica_.get_status(now_).run.is_active(), "the run has started");
  }

  Incarnation get_first_incarnation() const { return first_incarnation_; }

  void send_message(ByteView message) {
    if (!replica_.receive_node_message(connection_, message, now_)) close_connection();
    advance_by(1ms);
  }

  void close_connection() {
    replica_.handle_node_disconnect(connection_, now_);
    connection_ = ConnectionId{to_integer(connection_) + 1};
  }

  void submit_command(const OperatorCommand& command) {
    replica_.submit_command(0, command, now_);
    advance_by(1ms);
  }

  void publish_frame(FrameId frame_id, std::uint64_t size_bytes) {
    const ClusterStatus status = replica_.get_status(now_);
    for (std::uint8_t index = 0; index < kNodeCount; ++index) {
      send_message(encode(NodeMessage{SenderStatus{SenderId{index},
                                                   status.senders[index].incarnation,
                                                   status.run.run_id,
                                                   {{frame_id, size_bytes}}}}));
    }
  }

  // A long step looks like a stall of the replica, so the last 100 ms pass in short ones.
  void advance_by(Duration duration) {
    const TimePoint end_time = now_ + duration;
    now_ = std::max(now_, end_time - 100ms);
    while (now_ < end_time) {
      now_ = std::min(end_time, now_ + 10ms);
      replica_.advance_time(now_, {});
      replica_.complete_writes(written_sequence_, now_);
      replica_.set_durable_record_count(UINT64_MAX);
    }
  }

 private:
  void send_to_node(ConnectionId, ByteView) override {}
  void send_to_replica(ReplicaIndex, ByteView) override {}
  void write_storage(std::uint64_t sequence, StorageWrite) override {
    written_sequence_ = sequence;
  }
  void append_to_ledger(std::uint64_t, std::span<const LedgerRecord>) override {}
  void complete_command(std::uint64_t, const CommandResult&) override {}

  TimePoint now_{1h};
  Replica replica_;
  std::uint64_t written_sequence_ = 0;
  ConnectionId connection_{};
  Incarnation first_incarnation_{};
};

}  // namespace

void fuzz_replica(FuzzInput& input) {
  SingleReplica replica;
  input.integer_base = to_integer(replica.get_first_incarnation());
  while (!input.is_empty()) {
    switch (input.take_byte() % 8) {
      case 0:
        replica.advance_by(input.take_byte() * 10ms);
        break;
      case 1:
        replica.close_connection();
        break;
      case 2:
        replica.submit_command(input.take_value<OperatorCommand>());
        break;
      case 3: {
        const FrameId frame_id = input.take_integer();
        replica.publish_frame(frame_id, input.take_integer());
        break;
      }
      case 4:
        replica.send_message(input.encode_with_damage(input.take_value<NodeMessage>()));
        break;
      default:
        replica.send_message(encode(NodeMessage{input.take_value<NodeReport>()}));
    }
  }
}

}  // namespace tfb::fuzz
