#include "scheduler/copies/backup_pacer.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "protocol/backup_timing.h"

namespace tfb {

namespace {

// A queue that ends within this time is a burst or a wait for the CPU, and not a full link. One
// update adds the starts of at most this time.
constexpr Duration kBurstDuration = 100ms;
// Late frames are spread over this time, so that a queue stops them after a fraction has started.
constexpr Duration kMinStartPeriod = 10 * kBurstDuration;

TimePoint round_due_time(TimePoint due_time) {
  return due_time - due_time.time_since_epoch() % kBurstDuration;
}

}  // namespace

void BackupPacer::add_frame(TimePoint due_time) {
  ++frame_counts_[round_due_time(due_time)];
  ++frame_count_;
}

void BackupPacer::remove_frame(TimePoint due_time) {
  const auto entry = frame_counts_.find(round_due_time(due_time));
  check_invariant(entry != frame_counts_.end(), "a frame that leaves the pacer was added");
  if (--entry->second == 0) frame_counts_.erase(entry);
  --frame_count_;
}

void BackupPacer::update_capacity(const std::vector<SenderId>& sender_ids, bool is_congested,
                                  TimePoint now) {
  has_spare_capacity_ = !is_congested;
  bool has_full_link = false;
  auto start_times = std::exchange(queue_start_times_, {});
  for (const SenderId id : sender_ids) {
    if (!farm_.is_sender_up(id, now)) continue;
    const SenderHealth& sender = farm_.get_sender(id);
    has_full_link = has_full_link || sender.is_link_busy;
    if (sender.queue_delay <= farm_.get_timing().batch_period) continue;
    const TimePoint start_time = queue_start_times_[id] =
        start_times.try_emplace(id, now).first->second;
    if (start_time <= now - kBurstDuration) has_spare_capacity_ = false;
  }
  is_paused_ = !has_spare_capacity_ && has_full_link;
}

std::size_t BackupPacer::update_start_count(TimePoint now) {
  const Duration elapsed = std::min(now - std::exchange(update_time_, now), kBurstDuration);
  if (frame_count_ == 0) start_rate_hz_ = 0;
  if (is_paused_) return 0;
  // The last one gets as long for its transfer and write as a new frame.
  const Duration start_period = kBackupCopyTime - farm_.get_timing().frame_deadline;
  std::size_t due_count = frame_count_;  // Up to the entry's time.
  for (auto entry = frame_counts_.rbegin(); entry != frame_counts_.rend(); ++entry) {
    const Duration remaining = std::max(entry->first + start_period - now, kMinStartPeriod);
    start_rate_hz_ =
        std::max(start_rate_hz_, static_cast<double>(due_count) / to_seconds(remaining));
    if (remaining == kMinStartPeriod) break;  // The earlier entries give lower rates.
    due_count -= entry->second;
  }
  start_count_ = std::min({start_count_ + start_rate_hz_ * to_seconds(elapsed),
                           static_cast<double>(frame_count_),
                           1 + start_rate_hz_ * to_seconds(kMinStartPeriod)});
  return static_cast<std::size_t>(start_count_);
}

}  // namespace tfb
