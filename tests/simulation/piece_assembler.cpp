#include "piece_assembler.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "base/transport_tuning.h"
#include "protocol/frame_digest.h"
#include "sender_host.h"

namespace tfb::simulation {

namespace {

// The real queue's size would split a real frame into 16,000 writes, and each costs several events.
// The declared size is therefore the one that gives about this many, unless the default gives
// fewer.
constexpr double kMaxWritesPerFrame = 240;

ReceiverLink describe_link(const Scenario& scenario, std::size_t receiver_index) {
  ReceiverLink link{.sender_count = scenario.sender_count};
  if (!scenario.links || scenario.links->declared_ratio == 0) return link;
  link.bytes_per_s =
      static_cast<std::uint64_t>(scenario.links->get_declared_bytes_per_s(receiver_index));
  const double write_bytes = scenario.get_mean_frame_bytes() / kMaxWritesPerFrame;
  link.queue_bytes = static_cast<std::uint64_t>(
      std::max(link.get_queue_bytes(), write_bytes * kQueueMargin * std::sqrt(link.sender_count)));
  return link;
}

}  // namespace

PieceAssembler::PieceAssembler(ClusterContext& context, Process& process, Handlers handlers)
    : context_(context), process_(process), handlers_(std::move(handlers)) {
  if (context_.scenario.has_piece_transport) return;
  process_.post_input([this] {
    for (std::size_t index = 0; index < context_.senders.size(); ++index) {
      handlers_.set_sender_connected(static_cast<SenderId>(index), true);
    }
  });
}

void PieceAssembler::connect_to_senders(DataGreeting greeting) {
  const Scenario& scenario = context_.scenario;
  if (!scenario.has_piece_transport) return;
  greeting.link =
      describe_link(scenario, context_.history.receiver_indexes.at(greeting.receiver_id));
  grants_.emplace(greeting.link);
  greeting_ = greeting;
  for (std::size_t index = 0; index < context_.senders.size(); ++index) {
    const SenderId sender_id = greeting.sender_id = static_cast<SenderId>(index);
    const auto set_connected = [this, sender_id](bool is_connected) {
      set_sender_connected(sender_id, is_connected);
    };
    const auto handle_message = [this, sender_id](ByteView message) {
      const auto chunk = decode<ChunkMessage>(message).value();
      if (chunk.echo_timestamp)
        return send_feedback(sender_id, {FeedbackKind::kEcho, {}, *chunk.echo_timestamp});
      if (chunk.packed_pieces.empty()) unread_chunks_.emplace_back(sender_id, chunk);
      LogPosition position = to_integer(chunk.attempt);
      for (const auto& [key, size_bytes] : chunk.packed_pieces) {
        unread_chunks_.emplace_back(
            sender_id, ChunkMessage{AttemptId{position++}, key, 0, size_bytes, size_bytes});
      }
      process_chunks();
    };
    dialers_.emplace_back(context_.network, process_, *context_.senders[index], encode(greeting),
                          Dialer::Handlers{set_connected, handle_message});
  }
}

// The chunks are processed in a later step, because the methods of ReceiverOutput never call back.
void PieceAssembler::begin_assembly(const Assembly& assembly) {
  if (!context_.scenario.has_piece_transport) {
    modelled_attempts_.insert(assembly.attempt);
    return poll_modelled_assembly(assembly);
  }
  std::erase_if(frames_, [&](const auto& entry) {
    return entry.second.get_assembly().slot_index == assembly.slot_index &&
           entry.second.get_missing_count() == 0;
  });
  const auto [entry, is_new] = frames_.emplace(assembly.attempt, assembly);
  if (is_new) grants_->add_frame(entry->second, process_.get_local_time());
  if (grants_->requires_grants() || !unread_chunks_.empty()) {
    process_.post_input([this] { process_chunks(); });
  }
}

void PieceAssembler::set_log_position(LogPosition position) {
  log_position_ = position;
  if (!unread_chunks_.empty()) process_.post_input([this] { process_chunks(); });
}

AssemblyProgress PieceAssembler::get_progress(AttemptId attempt) {
  const auto entry = frames_.find(attempt);
  if (entry == frames_.end()) return {};
  poll_partial_chunks(entry->second);
  // As the probes of PathRepair do at the latest, also if the attempt is not revoked.
  replace_stalled_connections(
      grants_->list_overdue_senders(attempt, process_.get_local_time() - kMaxBackoff));
  return grants_->get_progress(entry->second, process_.get_local_time());
}

void PieceAssembler::poll_modelled_assembly(const Assembly& assembly) {
  process_.post_input_after(1ms, [this, assembly] {
    if (!modelled_attempts_.contains(assembly.attempt)) return;
    if (context_.history.modelled_transfer_counts[assembly.attempt] < assembly.senders.size()) {
      return poll_modelled_assembly(assembly);
    }
    modelled_attempts_.erase(assembly.attempt);
    handlers_.handle_complete(assembly,
                              compute_frame_digest(assembly.key, std::span<const PieceEntry>()));
  });
}

void PieceAssembler::cancel_assembly(AttemptId attempt) {
  modelled_attempts_.erase(attempt);
  const auto entry = frames_.find(attempt);
  if (entry == frames_.end()) return;
  replace_stalled_connections(entry->second.get_missing_senders());
  grants_->remove_frame(attempt, process_.get_local_time());
  frames_.erase(entry);
}

void PieceAssembler::replace_stalled_connections(const std::vector<SenderId>& senders) {
  for (const SenderId sender_id : senders) {
    const Socket* socket = get_dialer(sender_id).get_socket();
    if (socket != nullptr && socket->is_stalled()) get_dialer(sender_id).replace_connection();
  }
}

void PieceAssembler::set_sender_connected(SenderId sender_id, bool is_connected) {
  std::erase_if(unread_chunks_, [&](const auto& entry) { return entry.first == sender_id; });
  handlers_.set_sender_connected(sender_id, is_connected);
  if (!is_connected) {
    greeting_.sender_id = sender_id;
    greeting_.partial_piece = grants_->find_partial_piece(sender_id);
    return get_dialer(sender_id).set_hello(encode(greeting_));
  }
  if (requires_grants_) send_feedback(sender_id, {FeedbackKind::kGrantMode, {}, 1});
  // As in PathRepair::record_connection_event.
  for (const auto& [attempt, frame] : frames_) {
    if (frame.is_missing(sender_id) &&
        (requires_grants_ || grants_->is_overdue(attempt, sender_id, process_.get_local_time()))) {
      send_feedback(sender_id, {FeedbackKind::kGrant, attempt, kWholePiece});
    }
  }
}

void PieceAssembler::process_chunks() {
  std::erase_if(unread_chunks_,
                [this](const auto& entry) { return receive_chunk(entry.first, entry.second); });
  send_grants();
}

bool PieceAssembler::receive_chunk(SenderId sender_id, const ChunkMessage& chunk) {
  const auto entry = frames_.find(chunk.attempt);
  if (entry == frames_.end()) return to_integer(chunk.attempt) <= log_position_;
  if (record_chunk(entry->second, sender_id, chunk) && chunk.end_bytes == chunk.piece_bytes) {
    complete_piece(entry->second, sender_id, compute_checksum(encode(chunk.payload_key)));
  }
  return true;
}

bool PieceAssembler::record_chunk(FrameAssembly& frame, SenderId sender_id,
                                  const ChunkMessage& chunk) const {
  if (!frame.is_missing(sender_id)) return false;
  const Assembly& assembly = frame.get_assembly();
  require_property(
      chunk.payload_key.frame_id == assembly.key.frame_id &&
          get_series_id(chunk.payload_key.run_id) == get_series_id(assembly.key.run_id),
      "P2: sender-{} sends a piece of {} for {}", to_integer(sender_id), chunk.payload_key,
      assembly.key);
  if (!frame.allocate_piece(sender_id, chunk.piece_bytes)) {
    require_property(!has_known_size(assembly),
                     "P2: the pieces of {} exceed the frame_bytes={} of its assignment",
                     assembly.key, assembly.frame_bytes);
    return false;
  }
  const auto index =
      std::ranges::lower_bound(assembly.senders, sender_id) - assembly.senders.begin();
  if (chunk.offset_bytes > frame.get_piece_progress(index).received_bytes) return false;
  frame.record_progress(sender_id, chunk.end_bytes, process_.get_local_time());
  return true;
}

void PieceAssembler::poll_partial_chunks(FrameAssembly& frame) {
  const Assembly& assembly = frame.get_assembly();
  for (std::size_t index = 0; index < assembly.senders.size(); ++index) {
    const PieceProgress& progress = frame.get_piece_progress(index);
    if (progress.is_complete) continue;
    const Socket* socket = get_dialer(assembly.senders[index]).get_socket();
    const Socket::Payload* payload = socket != nullptr ? socket->get_incoming_payload() : nullptr;
    if (payload == nullptr) continue;
    auto chunk = decode<ChunkMessage>(payload->message).value();
    if (!chunk.packed_pieces.empty()) continue;
    chunk.end_bytes -= payload->get_remaining_bytes();
    if (chunk.attempt == assembly.attempt && chunk.end_bytes > progress.received_bytes) {
      record_chunk(frame, assembly.senders[index], chunk);
    }
  }
}

void PieceAssembler::complete_piece(FrameAssembly& frame, SenderId sender_id,
                                    std::uint64_t checksum) {
  const Assembly& assembly = frame.get_assembly();
  frame.complete_piece(sender_id, checksum);
  Socket* socket = get_dialer(sender_id).get_socket();
  if (socket != nullptr && socket->take_loss_flag()) {
    grants_->record_loss(assembly.attempt, process_.get_local_time());
  }
  if (frame.get_missing_count() > 0) return;
  require_property(!has_known_size(assembly) || frame.get_received_bytes() == assembly.frame_bytes,
                   "P2: the pieces of {} have {} bytes, but its assignment says {}", assembly.key,
                   frame.get_received_bytes(), assembly.frame_bytes);
  if (requires_grants_) ++context_.history.event_counts["built_under_grants"];
  grants_->remove_frame(assembly.attempt, process_.get_local_time());
  handlers_.handle_complete(assembly, compute_frame_digest(assembly.key, frame.get_locations()));
}

bool PieceAssembler::has_known_size(const Assembly& assembly) const {
  // The leader may have the size of a stray piece that was destroyed and replaced by a larger one.
  const FrameHistory& frame = context_.history.frames.at(assembly.key);
  return context_.history.attempts.at(assembly.attempt).payload_bytes != kUnknownBytes &&
         !(frame.has_stray_piece && frame.is_piece_destroyed);
}

void PieceAssembler::send_grants() {
  if (std::exchange(requires_grants_, grants_->requires_grants()) != grants_->requires_grants()) {
    for (std::size_t index = 0; index < dialers_.size(); ++index) {
      send_feedback(static_cast<SenderId>(index), {FeedbackKind::kGrantMode, {}, requires_grants_});
    }
  }
  if (!requires_grants_) return;
  const TimePoint now = process_.get_local_time();
  for (const Grant& grant : grants_->issue_grants(now)) {
    send_feedback(grant.sender_id, {FeedbackKind::kGrant, grant.attempt, grant.limit_bytes});
  }
  // Later grants become overdue later, so a pending check is early enough.
  if (overdue_check_time_ != kNever) return;
  overdue_check_time_ = grants_->get_next_overdue_time(now);
  if (overdue_check_time_ == kNever) return;
  process_.post_input_after(overdue_check_time_ - now, [this] {
    overdue_check_time_ = kNever;
    for (auto& [attempt, frame] : frames_) poll_partial_chunks(frame);
    send_grants();
  });
}

void PieceAssembler::send_feedback(SenderId sender_id, const Feedback& feedback) {
  get_dialer(sender_id).send_message(
      std::bit_cast<std::array<std::uint8_t, sizeof feedback>>(feedback));
}

}  // namespace tfb::simulation
