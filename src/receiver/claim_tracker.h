#pragma once

#include "protocol/receiver_journal.h"
#include "receiver/frame_deliverer.h"

namespace tfb {

// Tracks whether the log knows the copy in each slot. An unconfirmed copy is neither offered nor
// deleted until a view lists it or has its verdict. See CopyClaim.
class ClaimTracker {
 public:
  // The stored slots that `journaled_slots` does not confirm are unconfirmed.
  ClaimTracker(const std::vector<StoredSlot>& stored_slots,
               const std::vector<JournaledSlot>& journaled_slots, SlotTable& table,
               FrameDeliverer& deliverer);

  // Every copy becomes a possible redelivery, and unconfirmed unless it is one of `frames`. Call it
  // before applying that view.
  void record_decision_loss(const std::vector<ListedFrame>& frames);
  // Call when a view lacks the slot's frame. See ListedFrame::leaves_spare_slot.
  void keep_spare_slot(SlotIndex slot_index);
  // Does nothing unless the unconfirmed `slot` has a copy of `frame`.
  void confirm_copy(Slot& slot, const ListedFrame& frame);
  // `frame` is the view's entry for the confirmed `slot`.
  void apply_listing(Slot& slot, const ListedFrame& frame);
  void apply_verdicts(const std::vector<CopyVerdict>& verdicts);
  // Takes a HandoverReply as the verdict, because a superseded process gets no other.
  static void apply_handover(Slot& slot, bool is_frame_lost);
  // A copy with a wrong checksum needs no verdict.
  static void withdraw_claim(Slot& slot) { slot.claim.is_unconfirmed = false; }

  bool has_unconfirmed_copy(FrameKey key) const;
  std::vector<CopyClaim> list_claims() const;
  std::vector<JournaledSlot> list_journaled_slots() const;
  std::vector<DigestReport> list_unlisted_digests() const;

 private:
  void begin_claim(Slot& slot);

  SlotTable& table_;
  FrameDeliverer& deliverer_;
};

}  // namespace tfb
