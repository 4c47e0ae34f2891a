#pragma once

#include "protocol/messages.h"

namespace tfb {

// The extents that the slots of a receiver with buffer_bytes occupy. The log's extent of a frame
// can be in use here, for example by a copy that a recovered log lacks. So this table decides.
// Invariant: the extent of a new assembly overlaps that of no other slot.
class ExtentTable {
 public:
  explicit ExtentTable(std::uint64_t buffer_bytes) : buffer_bytes_(buffer_bytes) {}

  // Stored extents may overlap after a power loss, which is harmless: nothing writes to them.
  void add_stored_extent(SlotIndex slot_index, FrameKey key, Extent extent);
  void apply_view(const std::vector<ListedFrame>& frames);
  // Returns the listed extent if it is free, or else one that the view gives to no other frame.
  // The result is empty for a receiver with slot_bytes, and nullopt if the frame must wait.
  std::optional<Extent> reserve_extent(SlotIndex slot_index, const ListedFrame& frame);
  void free_extent(SlotIndex slot_index);

  // See ReceiverReport::unlisted_extents.
  std::vector<Extent> list_unlisted_extents() const;
  std::uint64_t count_used_bytes() const;

 private:
  struct UsedExtent {
    SlotIndex slot_index = 0;
    FrameKey key;
    Extent extent;
    bool is_listed = false;  // It lies within the extent that the view lists for `key`.
  };
  struct ListedExtent {
    FrameKey key;
    Extent extent;
  };

  std::uint64_t buffer_bytes_;
  std::vector<UsedExtent> used_extents_;
  std::vector<ListedExtent> listed_extents_;  // By key.
};

}  // namespace tfb
