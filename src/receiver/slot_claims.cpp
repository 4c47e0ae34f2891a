// The methods of SlotTable for the copies that the log may have lost. See CopyClaim.
#include <algorithm>
#include <utility>

#include "receiver/slot_table.h"

namespace tfb {

// A damaged slot that a worker holds has run 0.
bool SlotTable::Slot::has_copy() const {
  return key.run_id != 0 && state != State::kEmpty && state != State::kMissing &&
         state != State::kBuilding;
}

bool SlotTable::Slot::is_saved() const {
  return saved_digest && matches_digest(frame_digest, *saved_digest);
}

bool SlotTable::Slot::is_copy_of(const ListedFrame& frame) const {
  if (frame.key != key || run_uid.value_or(frame.run_uid) != frame.run_uid) return false;
  if (frame.is_saved) return matches_digest(frame_digest, frame.frame_digest);
  if (state != State::kComplete && state != State::kSealed) return false;
  // It completes a move of the same content, or the first attempt that has built it. A save that
  // the log has lost needs an adoption, which no deadline can revoke.
  if (frame.frame_digest != FrameDigest{}) return frame.frame_digest == frame_digest;
  return frame.attempt == attempt && !is_saved();
}

CopyClaim SlotTable::Slot::create_claim() const {
  return {.key = key,
          .run_uid = run_uid,
          .frame_digest = frame_digest,
          .frame_bytes = frame_bytes,
          .payload_bytes = payload_bytes,
          .is_saved = is_saved(),
          .is_released = state == State::kReleased || state == State::kFailed,
          .is_run_journaled = run_uid.has_value()};
}

void SlotTable::apply_journal(const std::vector<JournaledSlot>& journaled_slots) {
  for (const StoredSlot& stored : options_.stored_slots) {
    Slot& slot = slots_.at(stored.slot_index);
    // A release that was carried over from a replaced buffer has no pieces.
    const bool has_digest = stored.state != StoredSlotState::kReleased || stored.frame_bytes != 0;
    const auto journaled = std::ranges::find_if(journaled_slots, [&](const JournaledSlot& entry) {
      return entry.key == slot.key && (!has_digest || entry.frame_digest == slot.frame_digest);
    });
    const bool is_journaled = journaled != journaled_slots.end();
    slot.payload_bytes = stored.payload_bytes;
    slot.is_unconfirmed = slot.has_copy() && !(is_journaled && journaled->is_confirmed);
    if (is_journaled) {
      slot.run_uid = journaled->run_uid;
      slot.frame_digest = journaled->frame_digest;
    }
    // Only a saved frame is delivered.
    if (stored.delivery_count > 0 || (is_journaled && journaled->is_saved)) {
      slot.saved_digest = slot.frame_digest;
    }
  }
}

std::vector<JournaledSlot> SlotTable::list_journaled_slots() const {
  std::vector<JournaledSlot> entries;
  for (const Slot& slot : get_used_slots()) {
    if (!slot.has_copy() || !slot.run_uid) continue;
    entries.push_back(
        {slot.key, *slot.run_uid, slot.frame_digest, slot.is_saved(), !slot.is_unconfirmed});
  }
  return entries;
}

void SlotTable::record_decision_loss(const std::vector<ListedFrame>& frames) {
  for (SlotIndex index = 0; index < slot_end_; ++index) {
    Slot& slot = slots_[index];
    if (slot.state != State::kQuarantining) slot.verdict.reset();
    const auto is_own_frame = [&](const ListedFrame& frame) { return slot.is_copy_of(frame); };
    if (!slot.has_copy() || std::ranges::any_of(frames, is_own_frame)) continue;
    withdraw_offer(index);
    if (slot.state == State::kComplete) slot.state = State::kSealed;
    slot.is_unconfirmed = slot.is_possible_redelivery = is_changed_ = true;
    slot.is_listed = slot.has_redundant_attempt = false;
    slot.fence = {};
  }
}

void SlotTable::confirm_slot(Slot& slot, const ListedFrame& frame) {
  // The end of that quarantine would be reported as a failure of the frame.
  const bool is_being_rejected = slot.verdict && slot.state == State::kQuarantining;
  if (!slot.is_copy_of(frame) || is_being_rejected) return;
  slot.is_unconfirmed = false;
  slot.verdict.reset();
  is_changed_ = true;
  if (frame.is_saved) return;
  slot.state = State::kComplete;
  slot.attempt = frame.attempt;
}

void SlotTable::apply_verdicts(const std::vector<CopyVerdict>& verdicts) {
  for (Slot& slot : get_used_slots()) {
    if (!slot.is_unconfirmed) continue;
    const auto verdict = std::ranges::find(verdicts, slot.create_claim(), &CopyVerdict::claim);
    if (verdict != verdicts.end()) slot.verdict = verdict->action;
  }
}

void SlotTable::execute_verdicts() {
  for (SlotIndex index = 0; index < slot_end_; ++index) {
    Slot& slot = slots_[index];
    const bool is_in_use = slot.state == State::kDelivered || slot.state == State::kQuarantining;
    if (!slot.is_unconfirmed || is_in_use || !slot.verdict) continue;
    if (slot.verdict != CopyAction::kDelete && slot.state == State::kSealed) {
      slot.state = State::kQuarantining;
      output_.quarantine_slot(index);
    } else {
      remove_unconfirmed_copy(index);
    }
  }
}

void SlotTable::remove_unconfirmed_copy(SlotIndex slot_index) {
  slots_[slot_index].state = State::kSealed;
  discard_frame(slot_index);
  place_frame(slot_index);
}

bool SlotTable::has_unconfirmed_copy(FrameKey key) const {
  return std::ranges::any_of(
      get_used_slots(), [&](const Slot& slot) { return slot.is_unconfirmed && slot.key == key; });
}

std::vector<CopyClaim> SlotTable::list_claims() const {
  std::vector<CopyClaim> claims;
  for (const Slot& slot : get_used_slots()) {
    if (slot.is_unconfirmed) claims.push_back(slot.create_claim());
  }
  return claims;
}

}  // namespace tfb
