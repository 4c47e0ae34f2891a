// A read-only description of one complete frame. It owns no memory.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#pragma GCC visibility push(default)
namespace tfb {

struct PieceView {
  std::uint32_t sender_id = 0;            // Its position in the cluster file during the run.
  std::span<const std::uint8_t> payload;  // Starts at a multiple of 64 bytes. It may be empty.
  std::uint64_t checksum = 0;             // XXH3-64 of the payload.
};

struct FrameView {
  std::uint64_t run_id = 0;
  std::uint64_t frame_id = 0;
  std::span<const PieceView> pieces;  // One for each sender of the run, by ascending sender_id.

  // Returns nullptr if the sender is not part of the run.
  const PieceView* find_piece(std::uint32_t sender_id) const {
    const auto piece = std::ranges::lower_bound(pieces, sender_id, {}, &PieceView::sender_id);
    return piece != pieces.end() && piece->sender_id == sender_id ? &*piece : nullptr;
  }
};

}  // namespace tfb
#pragma GCC visibility pop
