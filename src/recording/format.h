// The structures of docs/guide/recordings.md.
#pragma once

#include <array>

#include "base/frame_header.h"
#include "base/mapped_file.h"
#include "protocol/ids.h"

namespace tfb {

struct RecordingHeader {
  std::array<char, 8> magic{'T', 'F', 'B', 'F', 'R', 'A', 'M', 'E'};
  std::uint32_t version = 1;
  std::array<std::uint8_t, 52> padding{};
};
static_assert(sizeof(RecordingHeader) == kPieceAlignmentBytes);

// The size of a frame's header and piece table, with padding.
constexpr std::uint64_t get_table_bytes(std::uint64_t piece_count) {
  return get_aligned_size(sizeof(FrameHeader) + piece_count * sizeof(PieceEntry));
}

// Lays the pieces out in order, each at an aligned offset.
inline std::vector<PieceEntry> make_piece_table(std::span<const PieceView> pieces) {
  std::vector<PieceEntry> entries;
  std::uint64_t offset_bytes = 0;
  for (const PieceView& piece : pieces) {
    entries.push_back({piece.sender_id, offset_bytes, piece.payload.size(), piece.checksum});
    offset_bytes += get_aligned_size(piece.payload.size());
  }
  return entries;
}

}  // namespace tfb
