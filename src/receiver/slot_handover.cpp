#include "receiver/slot_handover.h"

#include <algorithm>

#include "base/check.h"
#include "receiver/claim_tracker.h"

namespace tfb {
namespace {

bool is_reusable(const Slot& slot) {
  return !slot.is_listed && !slot.claim.is_unconfirmed &&
         (slot.state == SlotState::kEmpty || slot.state == SlotState::kSealed ||
          slot.is_finished());
}

}  // namespace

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

void SlotHandover::load_backups(HandoverReply& reply, const CopySource& own_source) {
  for (SlotIndex index = 0; index < table_.get_used_end(); ++index) {
    Slot& slot = table_.get_slot(index);
    if (slot.state == SlotState::kComplete) {
      slot.state = SlotState::kSealed;
      slot.is_listed = true;
      std::erase(reply.backups, slot.attempt);
    } else if (slot.state == SlotState::kBuilding &&
               std::ranges::count(reply.backups, slot.attempt) == 0) {
      clear_slot(index);
    }
  }
  for (ListedFrame& backup : reply.unlisted_backups) {
    backup.source = own_source;
    if (std::ranges::count(reply.backups, backup.attempt) > 0 && !load_backup(backup))
      std::erase(reply.backups, backup.attempt);
  }
}

bool SlotHandover::load_backup(const ListedFrame& backup) {
  for (const Slot& slot : table_.get_used_slots()) {
    if (slot.key != backup.key || slot.state == SlotState::kEmpty) continue;
    if (slot.state == SlotState::kBuilding) return true;
    if (slot.is_listed || slot.is_finished() || slot.attempt == backup.attempt) return false;
  }
  if (!builder_.can_build(backup)) return false;
  builder_.apply_view({});
  // A slot without a free extent stays empty, so each pass makes more space.
  for (SlotIndex index = 0; index < table_.get_slot_count(); ++index) {
    if (!is_reusable(table_.get_slot(index))) continue;
    clear_slot(index);
    table_.occupy_slot(index, backup.key);
    Slot& slot = table_.get_slot(index);
    deliverer_.add_frame(slot, backup);
    deliverer_.begin_handover(index);
    builder_.apply_listing(index, backup);
    slot.is_listed = false;  // Until it is complete.
    if (slot.state == SlotState::kBuilding) break;
    clear_slot(index);
  }
  return true;
}

void SlotHandover::clear_slot(SlotIndex slot_index) {
  Slot& slot = table_.get_slot(slot_index);
  builder_.cancel_assembly(slot);
  builder_.clear_slot(slot_index);
  deliverer_.end_delivery(slot_index);
  slot = {};
}

void SlotHandover::apply_reply(const HandoverReply& reply, bool may_lack_frames) {
  check_invariant(is_active_, "only a superseded process applies a HandoverReply");
  const std::vector<RequiredFrame>& frames = reply.frames;
  for (SlotIndex index = 0; index < table_.get_used_end(); ++index) {
    Slot& slot = table_.get_slot(index);
    if (!slot.is_listed) continue;
    const auto frame = std::ranges::find(frames, slot.key, &RequiredFrame::key);
    slot.is_listed =
        frame != frames.end() && matches_digest(slot.frame_digest, frame->frame_digest);
    ClaimTracker::apply_handover(
        slot, may_lack_frames || std::ranges::count(reply.lost_frames, slot.key) > 0);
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
