#include "transfer/pacing/wire.h"

#include "base/checksum.h"

namespace tfb {

ChunkHeader seal_header(ChunkHeader header) {
  const ByteView fields(reinterpret_cast<const std::uint8_t*>(&header),
                        offsetof(ChunkHeader, header_checksum));
  header.header_checksum = static_cast<std::uint16_t>(compute_checksum(fields));
  return header;
}

bool is_valid_header(const ChunkHeader& header) {
  if (header.header_checksum != seal_header(header).header_checksum) return false;
  if (header.piece_bytes > kMaxPieceBytes) return false;
  if (header.kind == ChunkKind::kPayload) {
    return header.chunk_bytes <= kMaxChunkBytes && header.offset_bytes <= header.piece_bytes &&
           header.chunk_bytes <= header.piece_bytes - header.offset_bytes;
  }
  if (header.kind == ChunkKind::kPackedPieces) {
    return header.chunk_bytes <= kMaxChunkBytes && header.piece_bytes == header.chunk_bytes &&
           header.offset_bytes == 0 && header.checksum > 0 &&
           header.checksum <= header.chunk_bytes / kPackedHeaderBytes;
  }
  return header.kind >= ChunkKind::kTailProbe && header.kind <= ChunkKind::kLossReport &&
         header.offset_bytes == 0 && header.chunk_bytes == 0;
}

}  // namespace tfb
