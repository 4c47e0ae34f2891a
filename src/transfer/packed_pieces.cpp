#include "transfer/packed_pieces.h"

#include <cstring>

#include "base/check.h"
#include "base/copy_bytes.h"

namespace tfb {

void prefetch_piece(const PieceSource& source) {
  // The hardware prefetches the rest of a longer piece.
  constexpr std::size_t kPrefetchBytes = 4 * kPieceAlignmentBytes;
  __builtin_prefetch(source.checksum_record);
  if (source.segments.empty()) return;
  const ByteView segment = source.segments.front();
  for (std::size_t offset = 0; offset < std::min(segment.size(), kPrefetchBytes);
       offset += kPieceAlignmentBytes) {
    __builtin_prefetch(segment.data() + offset);
  }
}

std::span<std::uint8_t> pack_piece(const PieceSource& source, std::span<std::uint8_t> output) {
  std::size_t end_bytes = kPackedHeaderBytes;
  for (const ByteView segment : source.segments) {
    check_invariant(end_bytes + segment.size() <= output.size(), "a packed piece fits its chunk");
    copy_bytes(segment, output.data() + end_bytes);
    end_bytes += segment.size();
  }
  const auto size_bytes = static_cast<std::uint32_t>(end_bytes - kPackedHeaderBytes);
  std::uint64_t checksum = compute_checksum(output.subspan(kPackedHeaderBytes, size_bytes));
  if (source.checksum_record != nullptr)
    checksum = source.checksum_record->record_checksum(checksum);
  std::memcpy(output.data(), &size_bytes, sizeof size_bytes);
  std::memcpy(output.data() + sizeof size_bytes, &checksum, sizeof checksum);
  return output.subspan(end_bytes);
}

std::optional<PackedPiece> unpack_piece(ByteView& input) {
  if (input.size() < kPackedHeaderBytes) return std::nullopt;
  std::uint32_t size_bytes = 0;
  PackedPiece piece;
  std::memcpy(&size_bytes, input.data(), sizeof size_bytes);
  std::memcpy(&piece.checksum, input.data() + sizeof size_bytes, sizeof piece.checksum);
  if (size_bytes > input.size() - kPackedHeaderBytes) return std::nullopt;
  piece.payload = input.subspan(kPackedHeaderBytes, size_bytes);
  input = input.subspan(kPackedHeaderBytes + size_bytes);
  return piece;
}

}  // namespace tfb
