#include "receiver/slot_allocator.h"

#include <algorithm>

#include "base/check.h"

namespace tfb {

void SlotAllocator::apply_view(const std::vector<ListedFrame>& frames) {
  struct Match {
    std::optional<SlotIndex> slot_index;  // The first listed one.
    bool has_unconfirmed_copy = false;
  };
  check_invariant(!handover_.is_active(), "a superseded process takes no frame from a view");
  has_view_ = true;
  std::vector<std::pair<FrameKey, std::size_t>> frame_indexes(frames.size());
  for (std::size_t index = 0; index < frames.size(); ++index) {
    frame_indexes[index] = {frames[index].key, index};
  }
  if (!std::ranges::is_sorted(frame_indexes)) std::ranges::sort(frame_indexes);
  std::vector<Match> matches(frames.size());
  for (SlotIndex index = 0; index < table_.get_used_end(); ++index) {
    const Slot& slot = table_.get_slot(index);
    if (slot.state == SlotState::kEmpty) continue;
    const auto entry = std::ranges::lower_bound(frame_indexes, std::pair(slot.key, std::size_t{0}));
    const bool is_found = entry != frame_indexes.end() && entry->first == slot.key;
    update_listing(index, is_found ? &frames[entry->second] : nullptr);
    if (!is_found) continue;
    Match& match = matches[entry->second];
    match.has_unconfirmed_copy |= slot.claim.is_unconfirmed;
    if (slot.is_listed && !match.slot_index) match.slot_index = index;
  }
  table_.trim_used_slots();
  builder_.apply_view(frames);
  unplaced_frames_.clear();
  SlotIndex empty_index = 0;  // The lowest, whose pages are the most recent.
  for (std::size_t index = 0; index < frames.size(); ++index) {
    while (empty_index < table_.get_used_end() &&
           table_.get_slot(empty_index).state != SlotState::kEmpty) {
      ++empty_index;
    }
    const SlotIndex slot_index = matches[index].slot_index.value_or(empty_index);
    if (slot_index < table_.get_slot_count() && !matches[index].has_unconfirmed_copy) {
      advance_frame(slot_index, frames[index]);
    } else {
      unplaced_frames_.push_back(frames[index]);
    }
  }
}

// `frame` is the view's entry with the slot's key, or null.
void SlotAllocator::update_listing(SlotIndex slot_index, const ListedFrame* frame) {
  Slot& slot = table_.get_slot(slot_index);
  if (frame == nullptr) claims_.keep_spare_slot(slot_index);
  if (slot.claim.is_unconfirmed && frame != nullptr) claims_.confirm_copy(slot, *frame);
  if (slot.claim.is_unconfirmed) return;
  const bool has_attempt = slot.state == SlotState::kBuilding || slot.state == SlotState::kComplete;
  const bool is_committed = frame != nullptr && frame->is_saved && frame->attempt == AttemptId{} &&
                            slot.state == SlotState::kComplete;
  // The leader must learn of an open attempt that has fetched other content.
  const bool has_other_content = frame != nullptr && slot.state != SlotState::kMissing &&
                                 (!has_attempt || is_committed) &&
                                 !matches_digest(slot.frame_digest, frame->frame_digest);
  slot.is_listed = frame != nullptr && !has_other_content &&
                   (!has_attempt || is_committed || frame->attempt == slot.attempt) &&
                   (has_attempt || frame->is_saved);
  if (!slot.is_listed) discard_frame(slot_index);
}

void SlotAllocator::advance_frame(SlotIndex slot_index, const ListedFrame& frame) {
  Slot& slot = table_.get_slot(slot_index);
  const bool has_open_attempt = frame.attempt != AttemptId{};
  if (slot.state == SlotState::kEmpty) {
    table_.occupy_slot(slot_index, frame.key);
    deliverer_.add_frame(slot, frame);
    if (!has_open_attempt) table_.mark_changed();
  }
  check_invariant(slot.is_listed && slot.key == frame.key, "a listed frame has a slot of its own");
  slot.frame_bytes = frame.frame_bytes;
  slot.payload_bytes = frame.payload_bytes;
  claims_.apply_listing(slot, frame);
  deliverer_.apply_listing(slot_index, frame);
  builder_.apply_listing(slot_index, frame);
  if (slot.state == SlotState::kComplete && !has_open_attempt) {
    ++table_.get_event_counters().saved_count;
    output_.reach_fault_point(FaultPoint::kAfterSave);
    deliverer_.deliver_frame(slot_index);
  } else if (slot.state == SlotState::kSealed) {
    deliverer_.deliver_frame(slot_index);
  }
}

void SlotAllocator::discard_frame(SlotIndex slot_index) {
  Slot& slot = table_.get_slot(slot_index);
  check_invariant(!slot.claim.is_unconfirmed || slot.claim.verdict,
                  "an unconfirmed copy stays until its verdict");
  // A worker or the quarantine writer still reads these; finish_frame empties the slot.
  if (slot.state == SlotState::kDelivered) deliverer_.withdraw_offer(slot_index);
  if (slot.state == SlotState::kDelivered || slot.state == SlotState::kQuarantining) return;
  builder_.cancel_assembly(slot);
  if (slot.state == SlotState::kBuilding || slot.state == SlotState::kComplete)
    ++table_.get_event_counters().revoked_count;
  // The credit for a released slot was reported with the release.
  if (!slot.is_finished()) table_.mark_changed();
  builder_.clear_slot(slot_index);
  deliverer_.end_delivery(slot_index);
  slot = {};
}

void SlotAllocator::execute_verdicts() {
  for (SlotIndex index = 0; index < table_.get_used_end(); ++index) {
    const Slot& slot = table_.get_slot(index);
    const bool is_in_use =
        slot.state == SlotState::kDelivered || slot.state == SlotState::kQuarantining;
    if (!slot.claim.is_unconfirmed || is_in_use || !slot.claim.verdict) continue;
    if (slot.claim.verdict != CopyAction::kDelete && slot.state == SlotState::kSealed) {
      deliverer_.quarantine_frame(index);
    } else {
      remove_unconfirmed_copy(index);
    }
  }
}

void SlotAllocator::remove_unconfirmed_copy(SlotIndex slot_index) {
  table_.get_slot(slot_index).state = SlotState::kSealed;
  discard_frame(slot_index);
  place_frame(slot_index);
}

void SlotAllocator::release_slot(SlotIndex slot_index) {
  if (table_.get_slot(slot_index).state != SlotState::kDelivered) return;
  ++table_.get_event_counters().released_count;
  finish_frame(slot_index, SlotState::kReleased);
}

void SlotAllocator::record_worker_loss(SlotIndex slot_index, bool is_abandoned) {
  Slot& slot = table_.get_slot(slot_index);
  if (slot.state != SlotState::kDelivered) return;
  deliverer_.record_worker_loss(slot, is_abandoned);
  finish_frame(slot_index, SlotState::kSealed);
}

void SlotAllocator::complete_quarantine(SlotIndex slot_index) {
  const Slot& slot = table_.get_slot(slot_index);
  if (slot.state != SlotState::kQuarantining) return;
  if (slot.claim.verdict) return remove_unconfirmed_copy(slot_index);
  ++table_.get_event_counters().failed_count;
  finish_frame(slot_index, SlotState::kFailed);
}

bool SlotAllocator::discard_corrupt_frame(FrameKey key) {
  const std::span slots = table_.get_used_slots();
  const auto slot = std::ranges::find(slots, key, &Slot::key);
  if (slot == slots.end() || !slot->is_listed || handover_.is_active()) return false;
  const auto slot_index = static_cast<SlotIndex>(slot - slots.begin());
  deliverer_.withdraw_offer(slot_index);
  if (slot->state != SlotState::kSealed) return false;
  discard_corrupt_slot(slot_index);
  return true;
}

// Only the owner of a frame that the log lists can fetch it again.
void SlotAllocator::discard_corrupt_slot(SlotIndex slot_index) {
  Slot& slot = table_.get_slot(slot_index);
  deliverer_.withdraw_offer(slot_index);
  if (slot.state != SlotState::kSealed && slot.state != SlotState::kQuarantining) return;
  const ListedFrame frame{.key = slot.key, .is_saved = true};
  const bool is_owner = slot.is_listed && !handover_.is_active();
  ClaimTracker::withdraw_claim(slot);
  slot.is_listed = false;
  slot.state = SlotState::kSealed;
  if (!is_owner) return finish_frame(slot_index, SlotState::kEmpty);
  discard_frame(slot_index);
  advance_frame(slot_index, frame);
}

void SlotAllocator::finish_frame(SlotIndex slot_index, SlotState state) {
  Slot& slot = table_.get_slot(slot_index);
  slot.state = state;
  deliverer_.end_delivery(slot_index);
  if (state == SlotState::kReleased && slot.is_listed && !handover_.is_active()) {
    ++unreported_release_count_;
    return;
  }
  table_.mark_changed();
  if (!has_view_ || handover_.is_active() || slot.is_listed || slot.claim.is_unconfirmed) return;
  discard_frame(slot_index);
  place_frame(slot_index);
}

void SlotAllocator::place_frame(SlotIndex slot_index) {
  check_invariant(table_.get_slot(slot_index).state == SlotState::kEmpty,
                  "a waiting frame gets only an empty slot");
  if (handover_.is_active()) return;
  builder_.retry_blocked_frames();
  const auto frame = std::find_if(
      unplaced_frames_.rbegin(), unplaced_frames_.rend(),
      [&](const ListedFrame& candidate) { return !claims_.has_unconfirmed_copy(candidate.key); });
  if (frame == unplaced_frames_.rend()) return;
  advance_frame(slot_index, *frame);
  unplaced_frames_.erase(std::next(frame).base());
}

std::vector<FrameKey> SlotAllocator::list_unplaced_frames() const {
  std::vector<FrameKey> keys;
  keys.reserve(unplaced_frames_.size());
  for (const ListedFrame& frame : unplaced_frames_) keys.push_back(frame.key);
  std::ranges::copy(builder_.list_blocked_frames(), std::back_inserter(keys));
  return keys;
}

ReceiverCounters SlotAllocator::get_counters() const {
  ReceiverCounters counters = table_.get_event_counters();
  // A released slot is free: the log commits its release before any assignment that uses it.
  const auto is_occupied = [](const Slot& slot) {
    return slot.claim.is_unconfirmed || (slot.state != SlotState::kEmpty && !slot.is_finished());
  };
  const std::size_t required_count =
      std::ranges::count_if(table_.get_used_slots(), is_occupied) + unplaced_frames_.size();
  const std::size_t slot_count = table_.get_slot_count();
  counters.free_slot_count = slot_count - std::min(required_count, slot_count);
  counters.used_bytes = builder_.count_used_bytes();
  return counters;
}

}  // namespace tfb
