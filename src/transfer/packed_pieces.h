// The payload of a ChunkKind::kPackedPieces chunk: each piece follows its size and its checksum.
#pragma once

#include <optional>

#include "transfer/chunk_writer.h"

namespace tfb {

// Holds one chunk, so that an idle connection has no buffer.
using UninitializedBytes = std::unique_ptr<std::uint8_t[]>;  // NOLINT(*-avoid-c-arrays)

inline UninitializedBytes allocate_bytes(std::size_t byte_count) {
  return std::make_unique_for_overwrite<std::uint8_t[]>(byte_count);  // NOLINT(*-avoid-c-arrays)
}

// Another core has written the pieces, so the cache misses of a whole group should overlap.
void prefetch_piece(const PieceSource& source);
// Copies the piece to the start of `output`, which has room for it. Returns the rest of `output`.
std::span<std::uint8_t> pack_piece(const PieceSource& source, std::span<std::uint8_t> output);

struct PackedPiece {
  ByteView payload;
  std::uint64_t checksum = 0;  // As sent.
};

// Removes the first piece from `input`. Returns nullopt if `input` ends within it.
std::optional<PackedPiece> unpack_piece(ByteView& input);

}  // namespace tfb
