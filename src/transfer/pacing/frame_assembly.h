// The bookkeeping of one frame under construction, without I/O or clock.
#pragma once

#include <optional>

#include "protocol/attempt.h"

namespace tfb {

struct PieceProgress {
  std::optional<std::uint64_t> size_bytes;  // Known from its first header.
  std::uint64_t received_bytes = 0;
  TimePoint input_time = kLongAgo;
  bool is_complete = false;
};

// Pieces get their offsets in the order of arrival, and keep them if they are sent again.
class FrameAssembly {
 public:
  explicit FrameAssembly(Assembly assembly);

  const Assembly& get_assembly() const { return assembly_; }
  // True if the sender belongs to the frame and its piece is not yet verified.
  bool is_missing(SenderId sender_id) const {
    const std::size_t index = find_index(sender_id);
    return index < states_.size() && !states_[index].is_complete;
  }
  // Of the latest bytes of its piece; kLongAgo if the sender does not belong to the frame.
  TimePoint get_input_time(SenderId sender_id) const {
    const std::size_t index = find_index(sender_id);
    return index < states_.size() ? states_[index].input_time : kLongAgo;
  }
  // Starts to load the piece's state into the cache. Returns the offset of the next new piece.
  std::uint64_t prefetch_piece(SenderId sender_id) const;
  std::size_t get_missing_count() const { return missing_count_; }

  // The next four require is_missing(sender_id). This one returns the piece's offset in the slot,
  // or nullopt if size_bytes exceeds the rest of the frame or differs from an earlier call's.
  std::optional<std::uint64_t> allocate_piece(SenderId sender_id, std::uint64_t size_bytes);
  // The first `received_bytes` of the piece are in the slot.
  void record_progress(SenderId sender_id, std::uint64_t received_bytes, TimePoint now);
  void complete_piece(SenderId sender_id, std::uint64_t checksum);
  std::uint64_t get_received_bytes(SenderId sender_id) const {
    return states_[find_index(sender_id)].received_bytes;
  }

  // Bytes that arrive twice count once. A complete piece counts with its alignment, so a complete
  // frame has Assembly::frame_bytes.
  std::uint64_t get_received_bytes() const { return received_bytes_; }
  std::vector<SenderId> get_missing_senders() const;
  const std::vector<PieceLocation>& get_locations() const { return locations_; }
  // `index` is a position in Assembly::senders.
  const PieceProgress& get_piece_progress(std::size_t index) const { return states_[index]; }

 private:
  // At least the number of senders for one that does not belong to the frame.
  std::size_t find_index(SenderId sender_id) const {
    return are_ids_indexes_ ? to_integer(sender_id) : search_index(sender_id);
  }
  std::size_t search_index(SenderId sender_id) const;

  Assembly assembly_;
  std::vector<PieceLocation> locations_;  // Like states_, in the order of Assembly::senders.
  std::vector<PieceProgress> states_;
  std::size_t missing_count_;
  bool are_ids_indexes_;  // No sender below the last is excluded.
  std::uint64_t allocated_bytes_ = 0;
  std::uint64_t received_bytes_ = 0;
};

}  // namespace tfb
