#include "sender_process.h"

namespace tfb::simulation {

SenderProcess::SenderProcess(SenderHost& host)
    : Process(host),
      context_(host.context_),
      host_(host),
      transmitter_(context_.scenario, *this),
      sender_({.sender_id = host.sender_id_,
               .profile = host.get_profile(),
               .replica_count = context_.scenario.replica_count,
               .process_token = context_.get_random().draw_bits() | 1,
               .release_on_saved = context_.scenario.release_on_saved,
               .stored_state = host.disk_.stored_state,
               .journal_memory = host.disk_.journal,
               .outcome_journal_memory = host.disk_.outcome_journal,
               .is_included_automatically = context_.scenario.has_run_series},
              *this) {
  post_input([this] { read_published_pieces(); });
  dial_replicas(
      context_, *this, MessageKind::kToSender, dialers_,
      [this](ReplicaIndex replica, bool is_connected) {
        sender_.set_replica_connected(replica, is_connected);
      },
      [this](ReplicaIndex replica, ByteView message) {
        return sender_.receive_message(replica, message, get_local_time());
      });
}

void SenderProcess::accept_connection(Socket& socket, ByteView hello) {
  transmitter_.accept_connection(socket, hello);
}

TimePoint SenderProcess::advance_state_machine() {
  read_published_pieces();
  sender_.advance_time(get_local_time());
  if (sender_.is_superseded()) {
    require_property(host_.has_had_duplicate_, "{} is superseded, but it is the newest process",
                     host_.get_name());
    exit_process();
  }
  return std::min(sender_.get_next_deadline(), transmitter_.flush_transfers());
}

void SenderProcess::read_published_pieces() {
  for (const PieceHandle handle : std::exchange(host_.unread_handles_, {})) {
    piece_uses_.emplace(handle, PieceUse{});
    sender_.add_piece(PublishedPiece(host_.disk_.pieces.at(handle).piece), get_local_time());
  }
  for (const FrameKey key : std::exchange(host_.unread_overflows_, {})) {
    sender_.add_overflow_range(key.run_id, {key.frame_id, key.frame_id});
  }
}

SenderProcess::PieceUse& SenderProcess::get_piece_use(PieceHandle piece) {
  const auto use = piece_uses_.find(piece);
  require_property(use != piece_uses_.end(), "P3: {} uses handle {} after its release",
                   host_.get_name(), to_integer(piece));
  return use->second;
}

void SenderProcess::send_to_replica(ReplicaIndex replica, ByteView message) {
  if (begin_output()) dialers_.at(replica).send_message(message);
}

void SenderProcess::start_transfer(const Transfer& transfer) {
  if (!begin_output()) return;
  if (!context_.scenario.has_piece_transport) {
    ++context_.history.modelled_transfer_counts[transfer.attempt];
    return;
  }
  get_environment().write_trace(TraceLevel::kPieces, "{}: {} is sent for attempt {}",
                                host_.get_name(), transfer.key, to_integer(transfer.attempt));
  const auto assignment = context_.history.attempts.find(transfer.attempt);
  require_property(
      assignment != context_.history.attempts.end() && assignment->second.key == transfer.key &&
          assignment->second.receiver_id == transfer.receiver_id &&
          assignment->second.incarnation == transfer.receiver_incarnation,
      "P2: {} sends {} without a committed assignment", host_.get_name(), transfer.key);
  ++get_piece_use(transfer.piece).transfer_count;
  require_property(host_.disk_.pieces.at(transfer.piece).piece.kind == PieceKind::kData,
                   "P2: {} sends a piece of {} that has no data", host_.get_name(), transfer.key);
  require_property(transfers_.emplace(transfer.attempt, transfer).second,
                   "{} starts the transfer of {} twice", host_.get_name(), transfer.key);
  const PublishedPiece& piece = host_.disk_.pieces.at(transfer.piece).piece;
  transmitter_.start_transfer(transfer, piece.key, piece.size_bytes);
}

void SenderProcess::end_transfer(AttemptId attempt) {
  if (!begin_output()) return;
  const auto transfer = transfers_.extract(attempt);
  if (!transfer) return;
  --get_piece_use(transfer.mapped().piece).transfer_count;
  transmitter_.end_transfer(transfer.mapped());
}

void SenderProcess::report_outcome(PieceHandle piece, Outcome outcome) {
  if (!begin_output()) return;
  require_property(!std::exchange(get_piece_use(piece).outcome, outcome),
                   "P1: {} reports two outcomes for handle {}", host_.get_name(),
                   to_integer(piece));
  host_.check_outcome(host_.disk_.pieces.at(piece), outcome);
}

void SenderProcess::release_piece(PieceHandle piece) {
  if (!begin_output()) return;
  const PieceUse use = get_piece_use(piece);
  const BufferedPiece& buffered = host_.disk_.pieces.at(piece);
  require_property(use.outcome && use.transfer_count == 0,
                   "P3: {} releases its piece of {} before its outcome, or while it is being sent",
                   host_.get_name(), buffered.piece.key);
  host_.check_release(buffered, *use.outcome);
  piece_uses_.erase(piece);
  host_.disk_.pieces.erase(piece);
  host_.free_handles_.push_back(piece);
}

void SenderProcess::announce_run(const RunInfo& run) {
  require_property(run.run_id == 0 || context_.history.runs.contains(run.run_id),
                   "{} announces run {}, which is not committed", host_.get_name(), run.run_id);
}

void SenderProcess::store_state(ByteView state) {
  if (!begin_output()) return;
  require_property(state.size() <= kMaxSenderStateBytes, "{} stores {} bytes of state",
                   host_.get_name(), state.size());
  host_.disk_.stored_state.assign(state.begin(), state.end());
}

}  // namespace tfb::simulation
