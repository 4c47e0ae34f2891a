#include "receiver/redelivery_queue.h"

#include <algorithm>

namespace tfb {

void RedeliveryQueue::add_slot(Entry entry) {
  if (delivered_slot_ == entry.slot_index) delivered_slot_.reset();
  const auto [position, is_new] = positions_.try_emplace(entry.slot_index);
  if (is_new) position->second = entries_.emplace(entries_.end());
  *position->second = std::move(entry);
}

void RedeliveryQueue::remove_slot(SlotIndex slot_index) {
  if (delivered_slot_ == slot_index) delivered_slot_.reset();
  const auto position = positions_.extract(slot_index);
  if (!position) return;
  if (position.mapped() == entries_.begin()) wait_deadline_ = kNever;
  entries_.erase(position.mapped());
}

void RedeliveryQueue::record_loss(FrameKey key, bool is_shared, TimePoint stop_deadline) {
  resume_times_[is_shared ? std::nullopt : std::optional(key)] = kNever;
  stop_deadline_ = std::max(stop_deadline_, stop_deadline);
}

void RedeliveryQueue::advance_time(const WorkerWatchdog& watchdog, TimePoint now) {
  for (auto& [key, time] : resume_times_) {
    if (time == kNever && !watchdog.is_worker_absent()) time = now + kRedeliveryDelay;
  }
  std::erase_if(resume_times_, [&](const auto& entry) { return now >= entry.second; });
}

std::optional<SlotIndex> RedeliveryQueue::take_next_slot(const WorkerWatchdog& watchdog,
                                                         TimePoint now) {
  // A worker may hang, or keep a frame until it gets another.
  if (delivered_slot_ && delivery_deadline_ == kNever && watchdog.is_held(*delivered_slot_)) {
    delivery_deadline_ = now + watchdog.get_timeout() / 2;
  }
  const bool is_overdue = delivered_slot_ && now >= delivery_deadline_;
  if (is_overdue) delivered_slot_.reset();
  if (delivered_slot_ || entries_.empty()) return std::nullopt;
  // A worker that needs two frames gets a pair that it has not lost yet, or has lost least often.
  if (is_overdue) {
    const auto entry = std::ranges::min_element(entries_, {}, [&](const Entry& candidate) {
      return std::ranges::count_if(candidate.batches, [&](const LostBatch& batch) {
        return candidate.key != delivered_key_ &&
               std::ranges::binary_search(*batch, delivered_key_);
      });
    });
    entries_.splice(entries_.begin(), entries_, entry);
  }
  // Further abandonments must not postpone the offer without a limit.
  if (wait_deadline_ == kNever) {
    wait_deadline_ = std::max(now, stop_deadline_) + watchdog.get_timeout() / 2;
  }
  if (now < get_next_deadline()) return std::nullopt;
  const SlotIndex slot_index = entries_.front().slot_index;
  delivered_key_ = entries_.front().key;
  remove_slot(slot_index);
  delivered_slot_ = slot_index;
  delivery_deadline_ = kNever;
  return slot_index;
}

TimePoint RedeliveryQueue::get_next_deadline() const {
  if (delivered_slot_) return delivery_deadline_;
  if (entries_.empty()) return kNever;
  const Entry& entry = entries_.front();
  TimePoint resume_time = kLongAgo;
  for (const auto& [key, time] : resume_times_) {
    if (!key || key == entry.key) resume_time = std::max(resume_time, time);
  }
  if (!entry.is_decisive) return resume_time;
  return std::max(resume_time, std::min(stop_deadline_, wait_deadline_));
}

}  // namespace tfb
