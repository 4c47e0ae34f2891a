// The pieces of a SenderStatus. Ids, sizes and ages are exact.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <span>
#include <utility>

#include "base/bytes.h"
#include "base/time.h"
#include "protocol/ids.h"

namespace tfb {

static_assert(std::endian::native == std::endian::little);

struct PieceReport {
  static constexpr bool kIsPositional = true;

  FrameId frame_id = 0;
  std::uint64_t size_bytes = 0;
  std::chrono::microseconds age{};
};

// Pieces with nearby ids and ages, in the order of the report. The first fields describe the first.
// A readout's jitter exceeds the frame period at a high rate, so the ids need not ascend.
struct PieceRange {
  static constexpr bool kIsPositional = true;
  // Each further piece has its 24-bit size, the signed 16-bit decrease of the age, and the signed
  // 8-bit increase of the id, little-endian. Fixed widths let the leader read them without a
  // branch.
  static constexpr std::size_t kSuccessorBytes = 6;
  static constexpr std::uint64_t kMaxSuccessorSize = (1 << 24) - 1;

  FrameId frame_id = 0;
  std::uint64_t size_bytes = 0;
  std::chrono::microseconds age{};
  Bytes successors;
};

// Appends pieces to a list of ranges.
class PieceRangeWriter {
 public:
  // `ranges` is empty.
  explicit PieceRangeWriter(std::vector<PieceRange>& ranges) : ranges_(ranges) {}

  // `piece.age` is not negative.
  void append_piece(const PieceReport& piece) {
    const PieceReport previous = std::exchange(previous_, piece);
    const std::int64_t step_us = (previous.age - piece.age).count();
    const auto id_step = static_cast<std::int64_t>(piece.frame_id - previous.frame_id);
    if (ranges_.empty() || piece.size_bytes > PieceRange::kMaxSuccessorSize ||
        !std::in_range<std::int16_t>(step_us) || !std::in_range<std::int8_t>(id_step)) {
      ranges_.push_back({piece.frame_id, piece.size_bytes, piece.age});
      return;
    }
    const std::uint64_t word = piece.size_bytes |
                               std::uint64_t{static_cast<std::uint16_t>(step_us)} << 24 |
                               static_cast<std::uint64_t>(id_step) << 40;
    const auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof word>>(word);
    Bytes& successors = ranges_.back().successors;
    successors.insert(successors.end(), bytes.begin(), bytes.begin() + PieceRange::kSuccessorBytes);
  }

 private:
  std::vector<PieceRange>& ranges_;
  PieceReport previous_;
};

// Calls `visit` with the PieceReport of each piece in `ranges`, which may have any content.
template <typename Visitor>
void visit_pieces(std::span<const PieceRange> ranges, Visitor visit) {
  for (const PieceRange& range : ranges) {
    visit(PieceReport{range.frame_id, range.size_bytes, range.age});
    FrameId frame_id = range.frame_id;
    // No message has enough steps to overflow this.
    std::int64_t age_us = std::clamp<std::int64_t>(range.age.count(), 0, INT64_MAX / 2);
    for (ByteView bytes = range.successors; bytes.size() >= PieceRange::kSuccessorBytes;
         bytes = bytes.subspan(PieceRange::kSuccessorBytes)) {
      std::uint32_t size_word = 0;
      std::int16_t step_us = 0;
      std::memcpy(&size_word, bytes.data(), sizeof size_word);
      std::memcpy(&step_us, &bytes[3], sizeof step_us);
      frame_id += static_cast<FrameId>(static_cast<std::int8_t>(bytes[5]));
      age_us -= step_us;
      visit(PieceReport{frame_id, size_word & PieceRange::kMaxSuccessorSize, age_us * 1us});
    }
  }
}

}  // namespace tfb
