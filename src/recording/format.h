// The structures of docs/recordings.md.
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

}  // namespace tfb
