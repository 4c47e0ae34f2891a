#include "receiver/slot_handover.h"

#include <algorithm>

#include "base/check.h"
#include "receiver/claim_tracker.h"

namespace tfb {

void SlotHandover::begin_handover() {
  check_invariant(!is_active_, "a process is superseded only once");
  is_active_ = true;
  for (SlotIndex index = 0; index < table_.get_used_end(); ++index) {
    Slot& slot = table_.get_slot(index);
    builder_.cancel_assembly(slot);
    if (slot.state == SlotState::kBuilding || slot.state == SlotState::kMissing) slot = {};
    // The log may have saved this frame after the last view.
    if (slot.state == SlotState::kComplete) slot.state = SlotState::kSealed;
    deliverer_.begin_handover(index);
    slot.is_listed = slot.state != SlotState::kEmpty;
  }
}

void SlotHandover::apply_reply(const HandoverReply& reply) {
  check_invariant(is_active_, "only a superseded process applies a HandoverReply");
  const std::vector<RequiredFrame>& frames = reply.frames;
  for (SlotIndex index = 0; index < table_.get_used_end(); ++index) {
    Slot& slot = table_.get_slot(index);
    if (!slot.is_listed) continue;
    const auto frame = std::ranges::find(frames, slot.key, &RequiredFrame::key);
    slot.is_listed =
        frame != frames.end() && matches_digest(slot.frame_digest, frame->frame_digest);
    ClaimTracker::apply_handover(slot, std::ranges::count(reply.lost_frames, slot.key) > 0);
    if (!slot.is_listed) {
      deliverer_.withdraw_offer(index);
    } else if (frame->is_last_copy && slot.state == SlotState::kSealed &&
               !slot.claim.is_unconfirmed) {
      deliverer_.deliver_frame(index);
    }
  }
}

std::vector<SlotReport> SlotHandover::list_required_slots() const {
  std::vector<SlotReport> reports;
  for (const Slot& slot : table_.get_used_slots()) {
    if (!slot.is_listed) continue;
    reports.push_back({slot.key, {}, slot.get_status().value_or(SlotStatus::kComplete)});
    reports.back().frame_digest = slot.frame_digest;
  }
  return reports;
}

std::vector<FrameKey> SlotHandover::list_held_frames(const WorkerWatchdog& watchdog,
                                                     TimePoint now) const {
  std::vector<FrameKey> keys;
  for (SlotIndex index = 0; index < table_.get_used_end(); ++index) {
    const FrameKey key = table_.get_slot(index).key;
    if (watchdog.is_held(index) && !watchdog.find_hung_worker(index, key, now)) keys.push_back(key);
  }
  return keys;
}

}  // namespace tfb
