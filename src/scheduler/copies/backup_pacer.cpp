#include "scheduler/copies/backup_pacer.h"

#include <algorithm>
#include <utility>

#include "protocol/backup_timing.h"

namespace tfb {

namespace {

// A queue that ends within this time is a burst or a wait for the CPU, and not a full link. One
// update adds the starts of at most this time.
constexpr Duration kBurstDuration = 100ms;
// Late frames are spread over this time, so that a queue stops them after a fraction has started.
constexpr Duration kMinStartPeriod = 10 * kBurstDuration;

}  // namespace

void BackupPacer::update_capacity(bool is_congested, TimePoint now) {
  has_spare_capacity_ = !is_congested;
  bool has_full_link = false;
  for (const SenderId id : state_.list_run_senders()) {
    if (to_integer(id) >= queue_start_times_.size())
      queue_start_times_.resize(to_integer(id) + 1, kNever);
    TimePoint& start_time = queue_start_times_[to_integer(id)];
    const bool is_up = farm_.is_sender_up(id, now);
    const SenderHealth& sender = farm_.get_sender(id);
    const bool has_queue = is_up && sender.queue_delay > farm_.get_timing().batch_period;
    start_time = has_queue ? std::min(start_time, now) : kNever;
    if (start_time <= now - kBurstDuration) has_spare_capacity_ = false;
    has_full_link = has_full_link || (is_up && sender.is_link_busy);
  }
  is_paused_ = !has_spare_capacity_ && has_full_link;
}

std::size_t BackupPacer::update_start_count(std::vector<TimePoint> due_times, TimePoint now) {
  const Duration elapsed = std::min(now - std::exchange(update_time_, now), kBurstDuration);
  if (due_times.empty()) start_rate_hz_ = 0;
  if (is_paused_) return 0;
  // The last one gets as long for its transfer and write as a new frame.
  const Duration start_period = kBackupCopyTime - farm_.get_timing().frame_deadline;
  std::ranges::sort(due_times);
  double frame_count = 0;
  for (const TimePoint due_time : due_times) {
    const Duration remaining = std::max(due_time + start_period - now, kMinStartPeriod);
    start_rate_hz_ = std::max(start_rate_hz_, ++frame_count / to_seconds(remaining));
  }
  start_count_ = std::min({start_count_ + start_rate_hz_ * to_seconds(elapsed), frame_count,
                           1 + start_rate_hz_ * to_seconds(kMinStartPeriod)});
  return static_cast<std::size_t>(start_count_);
}

}  // namespace tfb
