#pragma once

#include <algorithm>

#include "protocol/ids.h"

namespace tfb {

// The bytes of one frame in the region of a receiver with buffer_bytes. Stored format.
struct Extent {
  static constexpr bool kIsPositional = true;

  bool operator==(const Extent&) const = default;
  bool is_empty() const { return size_bytes == 0; }
  std::uint64_t get_end() const { return offset_bytes + size_bytes; }
  bool overlaps_extent(Extent other) const {
    return std::max(offset_bytes, other.offset_bytes) < std::min(get_end(), other.get_end());
  }
  // It does not overflow for any `other`.
  bool contains_extent(Extent other) const {
    return other.offset_bytes >= offset_bytes && other.size_bytes <= size_bytes &&
           other.offset_bytes - offset_bytes <= size_bytes - other.size_bytes;
  }

  std::uint64_t offset_bytes = 0;
  std::uint64_t size_bytes = 0;
};

// A frame of empty pieces has an extent too, so that an empty extent means none.
constexpr std::uint64_t get_extent_bytes(std::uint64_t frame_bytes) {
  return std::max(get_aligned_size(frame_bytes), kPieceAlignmentBytes);
}

}  // namespace tfb
