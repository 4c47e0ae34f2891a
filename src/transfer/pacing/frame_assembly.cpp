#include "transfer/pacing/frame_assembly.h"

#include <algorithm>

namespace tfb {

FrameAssembly::FrameAssembly(Assembly assembly)
    : assembly_(std::move(assembly)),
      locations_(assembly_.senders.size()),
      states_(assembly_.senders.size()),
      missing_count_(assembly_.senders.size()),
      are_ids_indexes_(!assembly_.senders.empty() &&
                       std::size_t{to_integer(assembly_.senders.back())} + 1 == states_.size()) {}

std::uint64_t FrameAssembly::prefetch_piece(SenderId sender_id) const {
  if (const std::size_t index = find_index(sender_id); index < states_.size()) {
    __builtin_prefetch(&states_[index], 1);
    __builtin_prefetch(&locations_[index], 1);
  }
  return allocated_bytes_;
}

std::optional<std::uint64_t> FrameAssembly::allocate_piece(SenderId sender_id,
                                                           std::uint64_t size_bytes) {
  const std::size_t index = find_index(sender_id);
  PieceLocation& location = locations_[index];
  if (!states_[index].size_bytes) {
    if (get_aligned_size(size_bytes) > assembly_.frame_bytes - allocated_bytes_) {
      return std::nullopt;
    }
    location = {
        .sender_id = assembly_.piece_ids.empty() ? sender_id : assembly_.piece_ids.at(index),
        .offset_bytes = allocated_bytes_,
        .size_bytes = size_bytes};
    states_[index].size_bytes = size_bytes;
    allocated_bytes_ += get_aligned_size(size_bytes);
  }
  if (location.size_bytes != size_bytes) return std::nullopt;
  return location.offset_bytes;
}

void FrameAssembly::record_progress(SenderId sender_id, std::uint64_t received_bytes,
                                    TimePoint now) {
  PieceProgress& state = states_[find_index(sender_id)];
  state.input_time = now;
  // The amount falls when a piece begins anew on another connection.
  received_bytes_ += received_bytes - state.received_bytes;
  state.received_bytes = received_bytes;
}

void FrameAssembly::complete_piece(SenderId sender_id, std::uint64_t checksum) {
  const std::size_t index = find_index(sender_id);
  locations_[index].checksum = checksum;
  states_[index].is_complete = true;
  received_bytes_ += get_aligned_size(locations_[index].size_bytes) - states_[index].received_bytes;
  --missing_count_;
}

std::vector<SenderId> FrameAssembly::get_missing_senders() const {
  std::vector<SenderId> senders;
  senders.reserve(missing_count_);
  for (std::size_t index = 0; index < states_.size(); ++index) {
    if (!states_[index].is_complete) senders.push_back(assembly_.senders[index]);
  }
  return senders;
}

std::size_t FrameAssembly::search_index(SenderId sender_id) const {
  const auto position = std::ranges::lower_bound(assembly_.senders, sender_id);
  if (position == assembly_.senders.end() || *position != sender_id) return states_.size();
  return static_cast<std::size_t>(position - assembly_.senders.begin());
}

}  // namespace tfb
