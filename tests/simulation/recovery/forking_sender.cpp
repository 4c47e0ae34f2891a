#include "recovery/node_machine.h"
#include "recovery/verdict_checker.h"
#include "sender/sender.h"

namespace tfb::simulation {
namespace {

class SenderMachine final : public NodeMachine, SenderOutput {
 public:
  explicit SenderMachine(ForkingSender& host)
      : NodeMachine(host),
        sender({.sender_id = host.cluster.get_sender_id(host),
                .profile = {host.get_name()},
                .process_token = host.cluster.draw_token(),
                .stored_state = host.stored_state,
                .journal_memory = host.journal,
                .sender_names = host.cluster.list_sender_names()},
               *this),
        host_(host) {
    for (auto [handle, piece] : std::map(host.pieces)) {
      piece.is_recovered = true;
      sender.add_piece(piece, get_local_time());
    }
  }

  Sender sender;
  std::map<AttemptId, Transfer> transfers;

 private:
  void set_connected(ReplicaIndex replica, bool is_connected) override {
    sender.set_replica_connected(replica, is_connected);
  }
  bool receive_message(ReplicaIndex replica, ByteView message) override {
    return sender.receive_message(replica, message, get_local_time());
  }
  TimePoint advance_state_machine() override {
    sender.advance_time(get_local_time());
    require_property(!sender.is_superseded(), "{} is superseded", host_.get_name());
    return sender.get_next_deadline();
  }

  void send_to_replica(ReplicaIndex replica, ByteView message) override {
    send_message(replica, message);
  }
  void start_transfer(const Transfer& transfer) override {
    transfers[transfer.attempt] = transfer;
    host_.pieces.at(transfer.piece).is_checksum_missing = false;
    host_.cluster.checker.frames.at(to_integer(transfer.piece)).sending_senders.insert(&host_);
  }
  std::optional<std::uint64_t> find_checksum(PieceHandle piece) const override {
    if (host_.pieces.at(piece).is_checksum_missing) return std::nullopt;
    return FrameCopy::Piece{&host_, to_integer(piece)}.compute_checksum();
  }
  void end_transfer(AttemptId attempt) override { transfers.erase(attempt); }
  void report_outcome(PieceHandle piece, Outcome outcome) override {
    host_.cluster.checker.record_outcome(host_, to_integer(piece), outcome);
  }
  void release_piece(PieceHandle piece) override {
    host_.cluster.checker.check_piece_release(host_, to_integer(piece));
    host_.pieces.erase(piece);
  }
  void quarantine_piece(PieceHandle piece, const FrameIdentity& frame) override {
    check_piece_quarantine(host_, frame);
    host_.quarantined_pieces.insert(to_integer(piece));
  }
  bool is_ring_nearly_full() const override {
    if (host_.pieces.size() < host_.ring_piece_count) return false;
    host_.ring_full_time = get_environment().get_time();
    return true;
  }
  void announce_run(const RunInfo& /*run*/) override {}
  void store_state(ByteView state) override {
    host_.stored_state.assign(state.begin(), state.end());
  }

  ForkingSender& host_;
};

}  // namespace

void ForkingSender::publish_piece(FrameKey key, FrameSerial serial) {
  const PublishedPiece piece{PieceHandle{serial}, key, PieceKind::kData, kForkingPieceBytes,
                             get_local_time()};
  pieces[piece.handle] = piece;
  pieces[piece.handle].is_checksum_missing = true;
  if (auto* machine = static_cast<SenderMachine*>(get_process())) {
    machine->post_input([=] { machine->sender.add_piece(piece, machine->get_local_time()); });
  }
}

std::optional<FrameSerial> ForkingSender::find_sent_piece(const Assembly& assembly) const {
  const auto* machine = static_cast<const SenderMachine*>(get_process());
  if (machine == nullptr) return std::nullopt;
  const auto entry = machine->transfers.find(assembly.attempt);
  if (entry == machine->transfers.end() || entry->second.key != assembly.key) return std::nullopt;
  return to_integer(entry->second.piece);
}

std::unique_ptr<Process> ForkingSender::create_process() {
  return std::make_unique<SenderMachine>(*this);
}

}  // namespace tfb::simulation
