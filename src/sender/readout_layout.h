#pragma once

#include <algorithm>
#include <numeric>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/buffer_content.h"

namespace tfb {

// Infers the slot size or alignment of a readout: the greatest common divisor of the distances
// between its offsets.
class BlockSizeEstimator {
 public:
  void add_offset(std::uint64_t offset_bytes) {
    if (!origin_bytes_) origin_bytes_ = offset_bytes;
    divisor_bytes_ = std::gcd(divisor_bytes_, std::max(offset_bytes, *origin_bytes_) -
                                                  std::min(offset_bytes, *origin_bytes_));
    origin_bytes_ = std::min(*origin_bytes_, offset_bytes);
    max_offset_bytes_ = std::max(max_offset_bytes_, offset_bytes);
  }
  // Returns 1 until there are three distinct offsets: a single distance may be a jump.
  std::uint64_t get_block_bytes() const {
    return max_offset_bytes_ - origin_bytes_.value_or(0) > divisor_bytes_ ? divisor_bytes_ : 1;
  }
  std::uint64_t get_padded_bytes(std::uint64_t size_bytes) const {
    const std::uint64_t block_bytes = get_block_bytes();
    return (size_bytes + block_bytes - 1) / block_bytes * block_bytes;
  }

 private:
  std::optional<std::uint64_t> origin_bytes_;  // The lowest offset.
  std::uint64_t max_offset_bytes_ = 0;
  std::uint64_t divisor_bytes_ = 0;
};

// Detects a readout that fills several rings round-robin, in the order of their offsets.
class RoundRobinDetector {
 public:
  void add_piece(PieceHandle handle, std::uint64_t offset_bytes, std::uint64_t size_bytes,
                 const BlockSizeEstimator& blocks) {
    index_ = !rings_.empty() && offset_bytes > rings_[index_].offset_bytes ? index_ + 1 : 0;
    if (index_ == kMaxRingCount) {
      rings_.clear();
      index_ = 0;
      first_handle_ = handle;
    }
    if (index_ == rings_.size()) {
      rings_.push_back({offset_bytes, size_bytes});
      return;
    }
    Ring& ring = rings_[index_];
    const bool is_contiguous =
        offset_bytes == ring.offset_bytes + blocks.get_padded_bytes(ring.size_bytes) &&
        (index_ + 1 == rings_.size() || offset_bytes < rings_[index_ + 1].offset_bytes);
    if (!is_contiguous) {
      first_handle_ = std::max(first_handle_, std::exchange(ring.wrap_handle, handle));
    }
    ring.offset_bytes = offset_bytes;
    ring.size_bytes = size_bytes;
  }
  // True if each ring has been contiguous since the piece `handle`, except for one wrap.
  bool is_within_one_lap(PieceHandle handle) const { return handle >= first_handle_; }

 private:
  static constexpr std::size_t kMaxRingCount = 1024;  // Bounds the memory.

  struct Ring {
    // Of its latest piece.
    std::uint64_t offset_bytes = 0;
    std::uint64_t size_bytes = 0;
    PieceHandle wrap_handle{};  // Of its latest piece that was not contiguous.
  };

  std::vector<Ring> rings_;
  std::size_t index_ = 0;  // Of the ring with the latest piece.
  PieceHandle first_handle_{};
};

}  // namespace tfb
