// The list of a frame's pieces, as frame buffers and recordings store it.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "tfb/frame_view.h"

namespace tfb {

struct PieceEntry {
  std::uint64_t sender_id = 0;
  std::uint64_t offset_bytes = 0;  // From the start of the frame's payload.
  std::uint64_t size_bytes = 0;
  std::uint64_t checksum = 0;
};

struct FrameHeader {
  std::uint64_t run_id = 0;
  std::uint64_t frame_id = 0;
  std::uint64_t piece_count = 0;
  std::uint64_t checksum = 0;  // Of the fields above, followed by the entries.
};

FrameHeader make_frame_header(std::uint64_t run_id, std::uint64_t frame_id,
                              std::span<const PieceEntry> entries);

// Copies the first header.piece_count of `entries`, which may change meanwhile. Returns nullopt
// unless they match the header's checksum, ascend by sender, and are inside `payload`.
std::optional<std::vector<PieceView>> read_piece_table(const FrameHeader& header,
                                                       std::span<const PieceEntry> entries,
                                                       ByteView payload);

// Returns the first piece whose payload does not match its checksum, or nullptr.
const PieceView* find_corrupt_piece(std::span<const PieceView> pieces);

}  // namespace tfb
