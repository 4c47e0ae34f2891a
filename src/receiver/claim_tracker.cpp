#include "receiver/claim_tracker.h"

#include <algorithm>

#include "base/check.h"

namespace tfb {

namespace {

// A damaged slot that a worker holds has run 0.
bool has_copy(const Slot& slot) {
  return slot.key.run_id != 0 && slot.state != SlotState::kEmpty &&
         slot.state != SlotState::kMissing && slot.state != SlotState::kBuilding;
}

bool is_saved(const Slot& slot) {
  return slot.claim.saved_digest && matches_digest(slot.frame_digest, *slot.claim.saved_digest);
}

bool is_copy_of(const Slot& slot, const ListedFrame& frame) {
  if (frame.key != slot.key || slot.claim.run_uid.value_or(frame.run_uid) != frame.run_uid)
    return false;
  if (frame.is_saved) return matches_digest(slot.frame_digest, frame.frame_digest);
  if (slot.state != SlotState::kComplete && slot.state != SlotState::kSealed) return false;
  // It completes a move of the same content, or the first attempt that has built it. A save that
  // the log has lost needs an adoption, which no deadline can revoke.
  if (frame.frame_digest != FrameDigest{}) return frame.frame_digest == slot.frame_digest;
  return frame.attempt == slot.attempt && !is_saved(slot);
}

CopyClaim create_claim(const Slot& slot) {
  check_invariant(has_copy(slot), "a claimed slot has every piece of its frame");
  return {.key = slot.key,
          .run_uid = slot.claim.run_uid,
          .frame_digest = slot.frame_digest,
          .frame_bytes = slot.frame_bytes,
          .payload_bytes = slot.payload_bytes,
          .is_saved = is_saved(slot),
          .is_released = slot.is_finished(),
          .is_run_journaled = slot.claim.run_uid.has_value()};
}

}  // namespace

ClaimTracker::ClaimTracker(const std::vector<StoredSlot>& stored_slots,
                           const std::vector<JournaledSlot>& journaled_slots, SlotTable& table,
                           FrameDeliverer& deliverer)
    : table_(table), deliverer_(deliverer) {
  for (const StoredSlot& stored : stored_slots) {
    Slot& slot = table.get_slot(stored.slot_index);
    // A release that was carried over from a replaced buffer has no pieces.
    const bool has_digest = stored.state != StoredSlotState::kReleased || stored.frame_bytes != 0;
    const auto journaled = std::ranges::find_if(journaled_slots, [&](const JournaledSlot& entry) {
      return entry.key == slot.key && (!has_digest || entry.frame_digest == slot.frame_digest);
    });
    const bool is_journaled = journaled != journaled_slots.end();
    slot.claim.is_unconfirmed = has_copy(slot) && !(is_journaled && journaled->is_confirmed);
    if (is_journaled) {
      slot.claim.run_uid = journaled->run_uid;
      slot.frame_digest = journaled->frame_digest;
    }
    // Only a saved frame is delivered.
    if (stored.delivery_count > 0 || (is_journaled && journaled->is_saved)) {
      slot.claim.saved_digest = slot.frame_digest;
    }
  }
}

void ClaimTracker::record_decision_loss(const std::vector<ListedFrame>& frames) {
  for (SlotIndex index = 0; index < table_.get_used_end(); ++index) {
    Slot& slot = table_.get_slot(index);
    if (slot.state != SlotState::kQuarantining) slot.claim.verdict.reset();
    const auto is_own_frame = [&](const ListedFrame& frame) { return is_copy_of(slot, frame); };
    if (!has_copy(slot)) continue;
    // The lost decisions may have given even a listed frame to another receiver's worker.
    deliverer_.withdraw_ownership(index);
    if (std::ranges::none_of(frames, is_own_frame)) begin_claim(slot);
  }
}

void ClaimTracker::keep_spare_slot(SlotIndex slot_index) {
  Slot& slot = table_.get_slot(slot_index);
  if (!std::exchange(slot.claim.leaves_spare_slot, false) || slot.state != SlotState::kSealed)
    return;
  deliverer_.withdraw_ownership(slot_index);
  deliverer_.reset_losses(slot);
  begin_claim(slot);
}

void ClaimTracker::begin_claim(Slot& slot) {
  if (slot.state == SlotState::kComplete) slot.state = SlotState::kSealed;
  slot.claim.is_unconfirmed = true;
  slot.is_listed = slot.has_redundant_attempt = false;
  table_.mark_changed();
}

void ClaimTracker::confirm_copy(Slot& slot, const ListedFrame& frame) {
  // The end of that quarantine would be reported as a failure of the frame.
  const bool is_being_rejected = slot.claim.verdict && slot.state == SlotState::kQuarantining;
  if (!is_copy_of(slot, frame) || is_being_rejected) return;
  slot.claim.is_unconfirmed = false;
  slot.claim.verdict.reset();
  table_.mark_changed();
  if (frame.is_saved) return;
  slot.state = SlotState::kComplete;
  slot.attempt = frame.attempt;
}

void ClaimTracker::apply_listing(Slot& slot, const ListedFrame& frame) {
  SlotClaim& claim = slot.claim;
  check_invariant(!claim.is_unconfirmed, "an unconfirmed copy takes no identity from a view");
  claim.run_uid = frame.run_uid;
  claim.leaves_spare_slot = frame.leaves_spare_slot;
  if (frame.is_saved || frame.frame_digest != FrameDigest{})
    claim.saved_digest = frame.frame_digest;
  const bool is_digest_unlisted =
      frame.is_saved && frame.frame_digest == FrameDigest{} && slot.frame_digest != FrameDigest{};
  if (!std::exchange(claim.is_digest_unlisted, is_digest_unlisted) && is_digest_unlisted)
    table_.mark_changed();
}

void ClaimTracker::apply_verdicts(const std::vector<CopyVerdict>& verdicts) {
  for (Slot& slot : table_.get_used_slots()) {
    if (!slot.claim.is_unconfirmed) continue;
    const auto verdict = std::ranges::find(verdicts, create_claim(slot), &CopyVerdict::claim);
    if (verdict != verdicts.end()) slot.claim.verdict = verdict->action;
  }
}

void ClaimTracker::apply_handover(Slot& slot, bool is_frame_lost) {
  if ((slot.claim.is_unconfirmed || is_frame_lost) && !slot.is_listed)
    slot.claim.verdict = CopyAction::kQuarantine;
  slot.claim.is_unconfirmed = slot.claim.verdict.has_value();
}

bool ClaimTracker::has_unconfirmed_copy(FrameKey key) const {
  return std::ranges::any_of(table_.get_used_slots(), [&](const Slot& slot) {
    return slot.claim.is_unconfirmed && slot.key == key;
  });
}

std::vector<CopyClaim> ClaimTracker::list_claims() const {
  std::vector<CopyClaim> claims;
  for (const Slot& slot : table_.get_used_slots()) {
    if (slot.claim.is_unconfirmed) claims.push_back(create_claim(slot));
  }
  return claims;
}

std::vector<JournaledSlot> ClaimTracker::list_journaled_slots() const {
  std::vector<JournaledSlot> entries;
  for (const Slot& slot : table_.get_used_slots()) {
    if (!has_copy(slot) || !slot.claim.run_uid) continue;
    entries.push_back({slot.key, *slot.claim.run_uid, slot.frame_digest, is_saved(slot),
                       !slot.claim.is_unconfirmed});
  }
  return entries;
}

std::vector<DigestReport> ClaimTracker::list_unlisted_digests() const {
  std::vector<DigestReport> digests;
  for (const Slot& slot : table_.get_used_slots()) {
    if (slot.is_listed && slot.claim.is_digest_unlisted)
      digests.push_back({slot.key, slot.frame_digest});
  }
  return digests;
}

}  // namespace tfb
