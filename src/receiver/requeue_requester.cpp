#include "receiver/requeue_requester.h"

#include <algorithm>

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

// The log refuses a request whose backup it has discarded, or that precedes the frame's latest
// assignment. Any other that names a backup may be committed at any time.
bool is_requeue_possible(const Slot& slot, const ReceiverView& view) {
  const auto frame = std::ranges::find(view.frames, slot.key, &ListedFrame::key);
  return frame != view.frames.end() && frame->attempt == AttemptId{} &&
         std::ranges::count(view.backups, slot.delivery.requeue_backup, &ListedFrame::attempt) > 0;
}

}  // namespace

bool RequeueRequester::has_spare_space() const {
  const ReceiverCounters counters = allocator_.get_counters();
  return 2 * counters.free_slot_count >= table_.get_slot_count() &&
         2 * counters.used_bytes <= profile_.buffer_bytes;
}

void RequeueRequester::update_requests(const ReceiverView& view, BackupTable& backups) {
  std::size_t requeued_count = view.requeued_frame_count;
  for (SlotIndex index = 0; index < table_.get_used_end(); ++index) {
    const Slot& slot = table_.get_slot(index);
    if (slot.delivery.requeue_backup == AttemptId{}) continue;
    ++requeued_count;
    // One view can have both the requeue and the return.
    if (!is_requeue_possible(slot, view)) deliverer_.end_requeue(index);
  }
  std::vector<RequeueRequest> requests;
  for (const auto& entry : std::vector(deliverer_.get_redeliveries().get_waiting_entries())) {
    const Slot& slot = table_.get_slot(entry.slot_index);
    if (!slot.delivery.has_local_loss || view.is_shutting_down || has_spare_space() ||
        requeued_count++ >= kMaxRequeuedFramesPerSlot * table_.get_slot_count()) {
      continue;
    }
    if (const AttemptId backup = find_own_backup(slot.key, view, backups); backup != AttemptId{}) {
      deliverer_.begin_requeue(entry.slot_index, backup);
    } else {
      requests.push_back({slot.key});
    }
  }
  for (const Slot& slot : table_.get_used_slots()) {
    const AttemptId backup = slot.delivery.requeue_backup;
    if (backup != AttemptId{}) requests.push_back({slot.key, backup});
  }
  table_.set_reported_field(requests_, std::move(requests));
}

}  // namespace tfb
