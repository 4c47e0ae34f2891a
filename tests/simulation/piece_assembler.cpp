#include "piece_assembler.h"

#include <algorithm>

#include "base/codec.h"
#include "sender_host.h"

namespace tfb::simulation {

PieceAssembler::PieceAssembler(ClusterContext& context, Process& process, Handlers handlers)
    : context_(context), process_(process), handlers_(std::move(handlers)) {
  if (context_.scenario.has_piece_transport) return;
  process_.post_input([this] {
    for (std::size_t index = 0; index < context_.senders.size(); ++index) {
      handlers_.set_sender_connected(static_cast<SenderId>(index), true);
    }
  });
}

void PieceAssembler::connect_to_senders(const ReceiverHello& hello) {
  if (!context_.scenario.has_piece_transport) return;
  for (std::size_t index = 0; index < context_.senders.size(); ++index) {
    const auto sender_id = static_cast<SenderId>(index);
    const auto set_connected = [this, sender_id](bool is_connected) {
      std::erase_if(waiting_pieces_, [&](const auto& piece) { return piece.first == sender_id; });
      handlers_.set_sender_connected(sender_id, is_connected);
    };
    const auto handle_message = [this, sender_id](ByteView message) {
      receive_piece(sender_id, decode<PieceMessage>(message).value());
    };
    dialers_.emplace_back(context_.network, process_, *context_.senders[index], encode(hello),
                          Dialer::Handlers{set_connected, handle_message});
  }
}

void PieceAssembler::begin_assembly(const Assembly& assembly) {
  if (!context_.scenario.has_piece_transport) {
    return process_.post_input_after(1ms,
                                     [this, assembly] { handlers_.handle_complete(assembly); });
  }
  std::erase_if(assemblies_, [&](const auto& entry) {
    return entry.second.assembly.slot_index == assembly.slot_index;
  });
  assemblies_.emplace(assembly.attempt, OpenAssembly{assembly});
  receive_waiting_pieces();
}

void PieceAssembler::set_log_position(LogPosition position) {
  log_position_ = position;
  receive_waiting_pieces();
}

AssemblyProgress PieceAssembler::get_progress(AttemptId attempt) const {
  AssemblyProgress progress;
  const auto entry = assemblies_.find(attempt);
  if (entry == assemblies_.end()) return progress;
  const Duration time = context_.environment.get_time();
  for (const SenderId sender_id : entry->second.assembly.senders) {
    const auto arrival = entry->second.arrivals.find(sender_id);
    const bool has_arrived = arrival != entry->second.arrivals.end();
    if (!has_arrived || !arrival->second.is_complete) progress.missing_senders.push_back(sender_id);
    if (!has_arrived) {
      progress.received_bytes += dialers_.at(to_integer(sender_id)).get_received_bytes(attempt);
      continue;
    }
    const auto [begin, end] = arrival->second.interval;
    const double fraction =
        time >= end ? 1 : std::max(0.0, to_seconds(time - begin)) / to_seconds(end - begin + 1ns);
    progress.received_bytes +=
        static_cast<std::uint64_t>(fraction * static_cast<double>(arrival->second.size_bytes));
  }
  return progress;
}

void PieceAssembler::cancel_assembly(AttemptId attempt) {
  for (const SenderId sender_id : get_progress(attempt).missing_senders) {
    Dialer& dialer = dialers_.at(to_integer(sender_id));
    if (dialer.get_received_bytes(attempt) == 0) dialer.replace_connection();
    link_idle_time_ = {};
  }
  assemblies_.erase(attempt);
}

void PieceAssembler::receive_piece(SenderId sender_id, const PieceMessage& piece) {
  const auto entry = assemblies_.find(piece.attempt);
  if (entry == assemblies_.end()) {
    if (to_integer(piece.attempt) > log_position_) waiting_pieces_.emplace_back(sender_id, piece);
    return;
  }
  const Assembly& assembly = entry->second.assembly;
  if (!std::ranges::binary_search(assembly.senders, sender_id)) return;
  require_property(piece.payload_key == assembly.key, "P2: sender-{} sends a piece of {} for {}",
                   to_integer(sender_id), piece.payload_key, assembly.key);
  if (entry->second.arrivals.contains(sender_id)) return;
  const Duration time = context_.environment.get_time();
  const Duration begin = std::max(time, link_idle_time_);
  link_idle_time_ = begin + scale_duration(process_.get_host().ingress_delay,
                                           8.0 * static_cast<double>(piece.size_bytes) /
                                               context_.scenario.max_piece_bytes);
  entry->second.arrivals.emplace(sender_id, Arrival{{begin, link_idle_time_}, piece.size_bytes});
  if (link_idle_time_ == time) return complete_piece(piece.attempt, sender_id);
  process_.post_input_after(link_idle_time_ - time, [this, attempt = piece.attempt, sender_id] {
    complete_piece(attempt, sender_id);
  });
}

// In a later step, because the methods of ReceiverOutput never call back.
void PieceAssembler::receive_waiting_pieces() {
  if (waiting_pieces_.empty()) return;
  process_.post_input([this] {
    for (const auto& [sender_id, piece] : std::exchange(waiting_pieces_, {})) {
      receive_piece(sender_id, piece);
    }
  });
}

void PieceAssembler::complete_piece(AttemptId attempt, SenderId sender_id) {
  const auto entry = assemblies_.find(attempt);
  if (entry == assemblies_.end()) return;
  OpenAssembly& open = entry->second;
  open.arrivals.at(sender_id).is_complete = true;
  if (++open.complete_count < open.assembly.senders.size()) return;
  std::uint64_t frame_bytes = 0;
  for (const auto& [id, arrival] : open.arrivals)
    frame_bytes += get_aligned_size(arrival.size_bytes);
  const bool is_early = context_.history.attempts.at(attempt).payload_bytes == kUnknownBytes;
  if (is_early && frame_bytes > open.assembly.frame_bytes) return;  // The transport refuses these.
  require_property(is_early || frame_bytes == open.assembly.frame_bytes,
                   "P2: the pieces of {} have {} bytes, but its assignment says {}",
                   open.assembly.key, frame_bytes, open.assembly.frame_bytes);
  handlers_.handle_complete(open.assembly);
}

}  // namespace tfb::simulation
