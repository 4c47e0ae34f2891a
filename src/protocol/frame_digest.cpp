#include "protocol/frame_digest.h"

#include <algorithm>
#include <bit>

#include "base/checksum.h"

namespace tfb {

FrameDigest compute_frame_digest(FrameKey key, std::span<const PieceLocation> pieces) {
  std::vector<PieceEntry> entries;
  entries.reserve(pieces.size());
  for (const auto& [sender_id, offset_bytes, size_bytes, checksum] : pieces) {
    entries.push_back({to_integer(sender_id), offset_bytes, size_bytes, checksum});
  }
  std::ranges::sort(entries, {}, &PieceEntry::sender_id);
  return compute_frame_digest(key, entries);
}

FrameDigest compute_frame_digest(FrameKey key, std::span<const PieceEntry> entries) {
  static_assert(std::endian::native == std::endian::little);
  std::vector<std::uint64_t> words{key.run_id, key.frame_id};
  words.reserve(words.size() + 3 * entries.size());
  for (const PieceEntry& entry : entries) {
    words.insert(words.end(), {entry.sender_id, entry.size_bytes, entry.checksum});
  }
  const std::uint64_t checksum = compute_checksum(
      {reinterpret_cast<const std::uint8_t*>(words.data()), std::span(words).size_bytes()});
  return FrameDigest{std::max<std::uint64_t>(checksum, 1)};
}

std::uint64_t count_frame_bytes(std::span<const PieceEntry> entries) {
  std::uint64_t frame_bytes = 0;
  for (const PieceEntry& entry : entries) frame_bytes += get_aligned_size(entry.size_bytes);
  return frame_bytes;
}

std::uint64_t count_payload_bytes(std::span<const PieceEntry> entries) {
  std::uint64_t payload_bytes = 0;
  for (const PieceEntry& entry : entries) payload_bytes += entry.size_bytes;
  return payload_bytes;
}

}  // namespace tfb
