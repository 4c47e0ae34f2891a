#include "receiver/extent_table.h"

#include "base/check.h"
#include "protocol/free_extents.h"

namespace tfb {

void ExtentTable::add_stored_extent(SlotIndex slot_index, FrameKey key, Extent extent) {
  if (!extent.is_empty()) used_extents_.push_back({slot_index, key, extent});
}

void ExtentTable::apply_view(const std::vector<ListedFrame>& frames) {
  listed_extents_.clear();
  for (const ListedFrame& frame : frames) {
    if (!frame.extent.is_empty()) listed_extents_.push_back({frame.key, frame.extent});
  }
  std::ranges::sort(listed_extents_, {}, &ListedExtent::key);
  for (UsedExtent& used : used_extents_) {
    const auto listed = std::ranges::lower_bound(listed_extents_, used.key, {}, &ListedExtent::key);
    used.is_listed = listed != listed_extents_.end() && listed->key == used.key &&
                     listed->extent.contains_extent(used.extent);
  }
}

std::optional<Extent> ExtentTable::reserve_extent(SlotIndex slot_index, const ListedFrame& frame) {
  if (buffer_bytes_ == 0) return Extent{};
  const auto overlaps_listed_extent = [&](const UsedExtent& used) {
    check_invariant(used.slot_index != slot_index, "a slot has one extent");
    return used.extent.overlaps_extent(frame.extent);
  };
  if (frame.extent.size_bytes >= get_extent_bytes(frame.frame_bytes) &&
      Extent{0, buffer_bytes_}.contains_extent(frame.extent) &&
      std::ranges::none_of(used_extents_, overlaps_listed_extent)) {
    used_extents_.push_back({slot_index, frame.key, frame.extent, /*is_listed=*/true});
    return frame.extent;
  }
  std::vector<Extent> extents;
  extents.reserve(used_extents_.size() + listed_extents_.size());
  for (const UsedExtent& used : used_extents_) extents.push_back(used.extent);
  for (const ListedExtent& listed : listed_extents_) {
    if (listed.key != frame.key) extents.push_back(listed.extent);
  }
  const auto extent = FreeExtents(buffer_bytes_, std::move(extents)).find_extent(frame.frame_bytes);
  if (extent) used_extents_.push_back({slot_index, frame.key, *extent});
  return extent;
}

void ExtentTable::free_extent(SlotIndex slot_index) {
  std::erase_if(used_extents_,
                [&](const UsedExtent& used) { return used.slot_index == slot_index; });
}

std::vector<Extent> ExtentTable::list_unlisted_extents() const {
  std::vector<Extent> extents;
  for (const UsedExtent& used : used_extents_) {
    if (!used.is_listed) extents.push_back(used.extent);
  }
  return extents;
}

std::uint64_t ExtentTable::count_used_bytes() const {
  std::uint64_t byte_count = 0;
  for (const UsedExtent& used : used_extents_) byte_count += used.extent.size_bytes;
  return std::min(byte_count, buffer_bytes_);
}

}  // namespace tfb
