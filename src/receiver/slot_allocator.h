#pragma once

#include "receiver/claim_tracker.h"
#include "receiver/slot_handover.h"

namespace tfb {

// Gives each frame of the view a slot, and empties the slots that the log no longer needs. A frame
// is passed on for delivery only after a view lists it as saved.
class SlotAllocator {
 public:
  SlotAllocator(SlotTable& table, FrameBuilder& builder, FrameDeliverer& deliverer,
                ClaimTracker& claims, const SlotHandover& handover, ReceiverOutput& output)
      : table_(table),
        builder_(builder),
        deliverer_(deliverer),
        claims_(claims),
        handover_(handover),
        output_(output) {}

  // `frames` are the receiver's frames in the committed log. A frame gets no slot while an
  // unconfirmed copy has its key.
  void apply_view(const std::vector<ListedFrame>& frames);
  // Deletes or quarantines the rejected copies that no worker holds.
  void execute_verdicts();
  // These five are as in Receiver.
  void release_slot(SlotIndex slot_index);
  void record_worker_loss(SlotIndex slot_index, bool is_abandoned);
  void complete_quarantine(SlotIndex slot_index);
  bool discard_corrupt_frame(FrameKey key);
  void discard_corrupt_slot(SlotIndex slot_index);

  // A release is no change for SlotTable::take_change, because its report can wait.
  std::uint32_t count_unreported_releases() const { return unreported_release_count_; }
  void mark_releases_reported() { unreported_release_count_ = 0; }
  // The listed frames that wait for a slot or an extent.
  std::vector<FrameKey> list_unplaced_frames() const;
  ReceiverCounters get_counters() const;

 private:
  void update_listing(SlotIndex slot_index, const ListedFrame* frame);
  void advance_frame(SlotIndex slot_index, const ListedFrame& frame);
  void finish_frame(SlotIndex slot_index, SlotState state);
  void discard_frame(SlotIndex slot_index);
  void remove_unconfirmed_copy(SlotIndex slot_index);
  // Gives the empty slot to one of unplaced_frames_.
  void place_frame(SlotIndex slot_index);

  SlotTable& table_;
  FrameBuilder& builder_;
  FrameDeliverer& deliverer_;
  ClaimTracker& claims_;
  const SlotHandover& handover_;
  ReceiverOutput& output_;
  bool has_view_ = false;
  std::uint32_t unreported_release_count_ = 0;
  std::vector<ListedFrame> unplaced_frames_;  // Listed frames that wait for an empty slot.
};

}  // namespace tfb
