#pragma once

#include <map>

#include "protocol/buffer_content.h"

namespace tfb {

// Notices that a readout which fills its region in order is about to reach its oldest held piece.
class RingMonitor {
 public:
  explicit RingMonitor(std::uint64_t region_bytes) : region_bytes_(region_bytes) {}

  // Call in the order of publication, which is that of the handles.
  void add_piece(const PublishedPiece& piece) {
    if (piece.size_bytes == 0) return;
    // A readout may leave gaps, or fill several rings at once.
    const bool is_ahead = piece.offset_bytes > offset_bytes_;
    position_.passed_bytes +=
        std::max(is_ahead ? piece.offset_bytes - offset_bytes_ : 0, size_bytes_);
    position_.wrap_count += is_ahead ? 0 : 1;
    offset_bytes_ = piece.offset_bytes;
    size_bytes_ = piece.size_bytes;
    held_pieces_.emplace_hint(held_pieces_.end(), piece.handle, position_);
  }
  void remove_piece(PieceHandle handle) { held_pieces_.erase(handle); }

  // A readout that has wrapped twice since then does not need the space of that piece.
  bool is_nearly_full() const {
    if (held_pieces_.empty()) return false;
    const Position& oldest = held_pieces_.begin()->second;
    return position_.wrap_count - oldest.wrap_count <= 1 &&
           position_.passed_bytes + size_bytes_ - oldest.passed_bytes >= region_bytes_ / 4 * 3;
  }

 private:
  // Of the start of a piece.
  struct Position {
    std::uint64_t passed_bytes = 0;
    std::uint64_t wrap_count = 0;
  };

  std::uint64_t region_bytes_;
  // Of the latest piece.
  Position position_;
  std::uint64_t offset_bytes_ = 0;
  std::uint64_t size_bytes_ = 0;
  std::map<PieceHandle, Position> held_pieces_;
};

}  // namespace tfb
