// The methods of SlotTable that free the slots of frames that wait for a redelivery.
#include <algorithm>

#include "receiver/slot_table.h"

namespace tfb {

namespace {

constexpr std::size_t kMaxRequeuedFramesPerSlot = 4;

// Returns 0 unless the log lists a saved backup of `key` on this receiver, and its file is
// readable.
AttemptId find_own_backup(FrameKey key, const ReceiverView& view, BackupTable& backups) {
  const std::vector<SlotReport> unconfirmed = backups.create_reports();
  const auto backup = std::ranges::find_if(view.backups, [&](const ListedFrame& listed) {
    return listed.key == key && listed.is_saved &&
           std::ranges::count(unconfirmed, listed.attempt, &SlotReport::attempt) == 0;
  });
  return backup == view.backups.end() ? AttemptId{} : backup->attempt;
}

}  // namespace

// The log refuses a request whose backup it has discarded, or that precedes the frame's latest
// assignment. Any other that names a backup may be committed at any time.
bool SlotTable::is_requeue_possible(const Slot& slot, const ReceiverView& view) {
  const auto frame = std::ranges::find(view.frames, slot.key, &ListedFrame::key);
  return frame != view.frames.end() && frame->attempt == AttemptId{} &&
         std::ranges::count(view.backups, slot.requeue_backup, &ListedFrame::attempt) > 0;
}

void SlotTable::update_requeue_requests(const ReceiverView& view, BackupTable& backups) {
  std::size_t requeued_count = view.requeued_frame_count;
  for (Slot& slot : get_used_slots()) {
    if (slot.requeue_backup == AttemptId{}) continue;
    ++requeued_count;
    if (is_requeue_possible(slot, view)) continue;
    // One view can have both the requeue and the return.
    slot.requeue_backup = {};
    slot.has_local_loss = false;
    if (slot.is_listed) deliver_frame(static_cast<SlotIndex>(&slot - slots_.data()));
  }
  const auto has_spare_space = [&] {
    const ReceiverCounters counters = get_counters();
    return 2 * counters.free_slot_count >= slots_.size() &&
           2 * counters.used_bytes <= options_.profile.buffer_bytes;
  };
  std::vector<RequeueRequest> requests;
  for (const auto& entry : std::vector(redeliveries_.get_waiting_entries())) {
    Slot& slot = slots_[entry.slot_index];
    if (!slot.has_local_loss || view.is_shutting_down || has_spare_space() ||
        requeued_count++ >= kMaxRequeuedFramesPerSlot * slots_.size()) {
      continue;
    }
    slot.requeue_backup = find_own_backup(slot.key, view, backups);
    if (slot.requeue_backup == AttemptId{}) {
      requests.push_back({slot.key});
    } else {
      redeliveries_.remove_slot(entry.slot_index);
    }
  }
  for (const Slot& slot : get_used_slots()) {
    if (slot.requeue_backup != AttemptId{}) requests.push_back({slot.key, slot.requeue_backup});
  }
  is_changed_ |= requests != requeue_requests_;
  requeue_requests_ = std::move(requests);
}

}  // namespace tfb
