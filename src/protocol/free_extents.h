#pragma once

#include <optional>
#include <vector>

#include "protocol/extent.h"

namespace tfb {

// The free extents of one region, and the rule that places a frame in them.
class FreeExtents {
 public:
  FreeExtents() = default;
  // `used_extents` may be in any order, and may overlap.
  FreeExtents(std::uint64_t buffer_bytes, std::vector<Extent> used_extents);

  // The start of the smallest free extent that fits; see journal/credit-in-bytes.md.
  std::optional<Extent> find_extent(std::uint64_t frame_bytes) const;
  std::uint64_t get_max_bytes() const { return max_bytes_; }
  const std::vector<Extent>& get_extents() const { return extents_; }

 private:
  std::vector<Extent> extents_;  // Ascending.
  std::uint64_t max_bytes_ = 0;
};

}  // namespace tfb
