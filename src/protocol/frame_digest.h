#pragma once

#include <span>

#include "base/frame_header.h"
#include "protocol/attempt.h"

namespace tfb {

// Identifies a frame's content: XXH3-64 of the run id, the frame id, and each piece's sender id,
// size and checksum, as little-endian 64-bit integers and by ascending sender id. `pieces` have the
// id that each sender had in the frame's run. The result is never 0.
FrameDigest compute_frame_digest(FrameKey key, std::span<const PieceLocation> pieces);
// `entries` ascend by sender id.
FrameDigest compute_frame_digest(FrameKey key, std::span<const PieceEntry> entries);

// The sum of the aligned sizes.
std::uint64_t count_frame_bytes(std::span<const PieceEntry> entries);
std::uint64_t count_payload_bytes(std::span<const PieceEntry> entries);

}  // namespace tfb
