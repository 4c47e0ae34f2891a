#pragma once

#include <map>

#include "receiver/extent_table.h"
#include "receiver/slot_table.h"

namespace tfb {

// Takes a slot from missing to complete: it reserves the extent, and runs the open attempt.
class FrameBuilder {
 public:
  FrameBuilder(const ReceiverOptions& options, SlotTable& table, ReceiverOutput& output);

  // Call it after the view has emptied its slots, and before apply_listing.
  void apply_view(const std::vector<ListedFrame>& frames);
  // `frame` is the view's entry for the slot.
  void apply_listing(SlotIndex slot_index, const ListedFrame& frame);
  // Call it after clear_slot, which may have freed the space that they wait for.
  void retry_blocked_frames();
  void complete_assembly(AttemptId attempt, FrameDigest frame_digest);
  // Does nothing unless the slot is building.
  void cancel_assembly(const Slot& slot);
  // Marks the slot's memory as empty, and frees its extent.
  void clear_slot(SlotIndex slot_index);

  bool can_build(const ListedFrame& frame) const;
  std::vector<FrameKey> list_blocked_frames() const;
  std::vector<Extent> list_unlisted_extents() const;
  std::uint64_t count_used_bytes() const { return extents_.count_used_bytes(); }

 private:
  void advance_missing_frame(SlotIndex slot_index, const ListedFrame& frame);

  const ReceiverOptions& options_;
  SlotTable& table_;
  ReceiverOutput& output_;
  ExtentTable extents_{options_.profile.buffer_bytes};
  std::map<SlotIndex, ListedFrame> blocked_frames_;  // Of the slots with is_blocked.
};

}  // namespace tfb
