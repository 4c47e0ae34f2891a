// The pieces of a SenderStatus. Ids, sizes and ages are exact.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <iterator>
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

// Iterates over the PieceReport of each piece in a list of ranges, which may have any content.
class PieceRangeReader {
 public:
  explicit PieceRangeReader(std::span<const PieceRange> ranges) : ranges_(ranges) { begin_range(); }

  PieceRangeReader begin() const { return *this; }
  static std::default_sentinel_t end() { return {}; }
  bool operator==(std::default_sentinel_t /*end*/) const { return ranges_.empty(); }
  PieceReport operator*() const { return piece_; }

  void operator++() {
    if (successors_.size() < PieceRange::kSuccessorBytes) {
      ranges_ = ranges_.subspan(1);
      return begin_range();
    }
    std::uint32_t size_word = 0;
    std::int16_t step_us = 0;
    std::memcpy(&size_word, successors_.data(), sizeof size_word);
    std::memcpy(&step_us, &successors_[3], sizeof step_us);
    const auto id_step = static_cast<FrameId>(static_cast<std::int8_t>(successors_[5]));
    successors_ = successors_.subspan(PieceRange::kSuccessorBytes);
    piece_ = {piece_.frame_id + id_step, size_word & PieceRange::kMaxSuccessorSize,
              std::clamp(piece_.age, 0us, std::chrono::microseconds::max() / 2) - step_us * 1us};
  }

 private:
  void begin_range() {
    if (ranges_.empty()) return;
    const PieceRange& range = ranges_.front();
    piece_ = {range.frame_id, range.size_bytes, range.age};
    successors_ = range.successors;
  }

  std::span<const PieceRange> ranges_;
  ByteView successors_;
  PieceReport piece_;
};

}  // namespace tfb
