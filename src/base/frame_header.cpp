#include "base/frame_header.h"

#include "base/checksum.h"
#include "base/mapped_file.h"

namespace tfb {

FrameHeader make_frame_header(std::uint64_t run_id, std::uint64_t frame_id,
                              std::span<const PieceEntry> entries) {
  FrameHeader header{run_id, frame_id, entries.size()};
  Checksum checksum;
  checksum.add_bytes(get_object_bytes(header).first(offsetof(FrameHeader, checksum)));
  checksum.add_bytes(get_array_bytes(entries));
  header.checksum = checksum.get_value();
  return header;
}

std::optional<std::vector<PieceView>> read_piece_table(const FrameHeader& header,
                                                       std::span<const PieceEntry> entries,
                                                       ByteView payload) {
  if (header.piece_count > entries.size()) return std::nullopt;
  const std::vector<PieceEntry> copy(entries.data(), entries.data() + header.piece_count);
  if (make_frame_header(header.run_id, header.frame_id, copy).checksum != header.checksum) {
    return std::nullopt;
  }
  std::vector<PieceView> pieces;
  pieces.reserve(copy.size());
  for (const PieceEntry& entry : copy) {
    const bool is_ascending = pieces.empty() || entry.sender_id > pieces.back().sender_id;
    if (!is_ascending || entry.sender_id > UINT16_MAX || entry.offset_bytes > payload.size() ||
        entry.size_bytes > payload.size() - entry.offset_bytes) {
      return std::nullopt;
    }
    pieces.push_back({static_cast<std::uint32_t>(entry.sender_id),
                      payload.subspan(entry.offset_bytes, entry.size_bytes), entry.checksum});
  }
  return pieces;
}

const PieceView* find_corrupt_piece(std::span<const PieceView> pieces) {
  for (const PieceView& piece : pieces) {
    if (compute_checksum(piece.payload) != piece.checksum) return &piece;
  }
  return nullptr;
}

}  // namespace tfb
