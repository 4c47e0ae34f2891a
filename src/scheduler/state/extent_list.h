// The extents of one receiver's frames. Stored format.
#pragma once

#include <vector>

#include "protocol/extent.h"

namespace tfb {

struct FrameExtent {
  static constexpr bool kIsPositional = true;

  FrameKey key;
  Extent extent;
  LogPosition position = 0;  // Of the assignment.
};

// Invariant: the extents are ascending, disjoint, and within the receiver's buffer_bytes.
struct ExtentList {
  bool is_free(Extent extent, std::uint64_t buffer_bytes) const {
    if (extent.offset_bytes % kPieceAlignmentBytes != 0 ||
        !Extent{0, buffer_bytes}.contains_extent(extent)) {
      return false;
    }
    const auto next = find_next(extent);
    return next == entries.end() || !next->extent.overlaps_extent(extent);
  }
  void add_extent(const FrameExtent& entry) { entries.insert(find_next(entry.extent), entry); }
  void remove_extent(FrameKey key) {
    if (const auto entry = std::ranges::find(entries, key, &FrameExtent::key);
        entry != entries.end()) {
      entries.erase(entry);
    }
  }
  // The first entry that ends after the start of `extent`.
  std::vector<FrameExtent>::const_iterator find_next(Extent extent) const {
    return std::ranges::partition_point(entries, [&](const FrameExtent& entry) {
      return entry.extent.get_end() <= extent.offset_bytes;
    });
  }

  std::vector<FrameExtent> entries;
};

}  // namespace tfb
