#include "protocol/free_extents.h"

namespace tfb {

FreeExtents::FreeExtents(std::uint64_t buffer_bytes, std::vector<Extent> used_extents) {
  used_extents.push_back({buffer_bytes, 0});
  const auto unsorted = std::ranges::is_sorted_until(used_extents, {}, &Extent::offset_bytes);
  std::ranges::sort(unsorted, used_extents.end(), {}, &Extent::offset_bytes);
  std::ranges::inplace_merge(used_extents, unsorted, {}, &Extent::offset_bytes);
  std::uint64_t begin = 0;
  for (const Extent used : used_extents) {
    const std::uint64_t end =
        std::min(used.offset_bytes, buffer_bytes) / kPieceAlignmentBytes * kPieceAlignmentBytes;
    if (begin < end) {
      extents_.push_back({begin, end - begin});
      max_bytes_ = std::max(max_bytes_, end - begin);
    }
    begin = std::max(begin, get_aligned_size(std::min(used.get_end(), buffer_bytes)));
  }
}

std::optional<Extent> FreeExtents::find_extent(std::uint64_t frame_bytes) const {
  const Extent* best = nullptr;
  for (const Extent& extent : extents_) {
    if (extent.size_bytes >= frame_bytes &&
        (best == nullptr || extent.size_bytes < best->size_bytes)) {
      best = &extent;
    }
  }
  if (best == nullptr) return std::nullopt;
  return Extent{best->offset_bytes, get_extent_bytes(frame_bytes)};
}

}  // namespace tfb
