#include "receiver/requeue_requester.h"

#include <algorithm>
#include <set>

namespace tfb {

namespace {

constexpr std::size_t kMaxRequeuedFramesPerSlot = 4;

// The saved backups that the log lists on this receiver, and whose files are readable.
std::map<FrameKey, AttemptId> index_own_backups(const ReceiverView& view, BackupTable& backups) {
  std::set<AttemptId> unconfirmed;
  for (const SlotReport& report : backups.create_reports()) unconfirmed.insert(report.attempt);
  std::map<FrameKey, AttemptId> attempts;
  for (const ListedFrame& listed : view.backups) {
    if (listed.is_saved && !unconfirmed.contains(listed.attempt))
      attempts.emplace(listed.key, listed.attempt);
  }
  return attempts;
}

}  // namespace

bool RequeueRequester::has_spare_space() const {
  const ReceiverCounters counters = allocator_.get_counters();
  return 2 * counters.free_slot_count >= table_.get_slot_count() &&
         2 * counters.used_bytes <= profile_.buffer_bytes;
}

// The log refuses a request whose backup it has discarded, or that precedes the frame's latest
// assignment. Any other that names a backup may be committed at any time.
std::size_t RequeueRequester::end_impossible_requeues(const ReceiverView& view) {
  std::set<FrameKey> requeued_keys;
  for (const Slot& slot : table_.get_used_slots()) {
    if (slot.delivery.requeue_backup != AttemptId{}) requeued_keys.insert(slot.key);
  }
  if (requeued_keys.empty()) return 0;
  std::set<FrameKey> listed_keys;
  // One view can have both the requeue and the return.
  for (const ListedFrame& frame : view.frames) {
    if (frame.attempt == AttemptId{} && requeued_keys.contains(frame.key))
      listed_keys.insert(frame.key);
  }
  std::set<AttemptId> listed_backups;
  for (const ListedFrame& backup : view.backups) {
    if (listed_keys.contains(backup.key)) listed_backups.insert(backup.attempt);
  }
  for (SlotIndex index = 0; index < table_.get_used_end(); ++index) {
    const AttemptId backup = table_.get_slot(index).delivery.requeue_backup;
    if (backup != AttemptId{} && !listed_backups.contains(backup)) deliverer_.end_requeue(index);
  }
  return requeued_keys.size();
}

void RequeueRequester::update_requests(const ReceiverView& view, BackupTable& backups) {
  std::size_t requeued_count = view.requeued_frame_count + end_impossible_requeues(view);
  std::vector<RequeueRequest> requests;
  const auto& entries = deliverer_.get_redeliveries().get_waiting_entries();
  if (!entries.empty() && !view.is_shutting_down && !has_spare_space()) {
    const std::map<FrameKey, AttemptId> own_backups = index_own_backups(view, backups);
    for (auto next = entries.begin(); next != entries.end();) {
      const SlotIndex slot_index = (next++)->slot_index;  // begin_requeue removes its entry.
      const Slot& slot = table_.get_slot(slot_index);
      if (!slot.delivery.has_local_loss ||
          requeued_count++ >= kMaxRequeuedFramesPerSlot * table_.get_slot_count()) {
        continue;
      }
      if (const auto backup = own_backups.find(slot.key); backup != own_backups.end()) {
        deliverer_.begin_requeue(slot_index, backup->second);
      } else {
        requests.push_back({slot.key});
      }
    }
  }
  for (const Slot& slot : table_.get_used_slots()) {
    const AttemptId backup = slot.delivery.requeue_backup;
    if (backup != AttemptId{}) requests.push_back({slot.key, backup});
  }
  table_.set_reported_field(requests_, std::move(requests));
}

}  // namespace tfb
