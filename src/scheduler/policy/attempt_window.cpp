#include "scheduler/policy/attempt_window.h"

#include <algorithm>
#include <utility>

namespace tfb {

namespace {

constexpr std::size_t kMinAttemptCount = 40;
// The window holds at least the frames that arrive in this time.
constexpr Duration kMinWindowTime = 120ms;
// The window also holds the attempts that were saved in this time. A backlog thus drains as fast as
// the farm can build, and queues for no longer than this.
constexpr Duration kSaveRateTime = 110ms;
// The limit of that rule. A burst of saves overstates the rate, and a long queue lowers it.
constexpr std::size_t kMaxSaveCount = 60;
// Grants pace larger frames, and the packets that a stall causes are few beside theirs.
constexpr std::uint64_t kMaxFrameBytes = 32 << 20;
// The window holds this multiple of the attempts that the frame rate needs at their shortest recent
// duration. A new queue does not raise that duration, and a backlog on a long path drains.
constexpr double kMinDurationGain = 1.25;
constexpr Duration kMinDurationPeriod = 2s;  // That duration is the least of two such periods.
// The same for the mean duration, which notices sooner that a path has become long. Behind a queue
// that drains faster than this multiple of the frame rate, the window shrinks.
constexpr double kMeanDurationGain = 1.1;
constexpr int kSmoothedAttemptCount = 64;
constexpr int kMinSampleCount = 4;
// An attempt that needs a handshake passes a queue three times as often as the others.
constexpr int kMaxDurationRatio = 4;
// After this long without a save, a fault holds the attempts, and frames must not wait for them.
constexpr Duration kMaxStallTime = 240ms;
// For this long after an expiry among saves, the window ignores the mean duration and stalls,
// and the shortest duration has to cover the jitter too.
constexpr Duration kOverloadMemory = 2s;
constexpr double kOverloadGain = 1.4;
// This many more expiries than saves are a collapse. The window is then smaller by that count.
constexpr std::size_t kMaxExpiryCount = 32;

}  // namespace

void AttemptWindow::add_attempt(AttemptId attempt, bool is_resumed, TimePoint now) {
  if (attempts_.empty()) progress_time_ = now;
  attempts_[attempt] = {now, is_resumed};
}

void AttemptWindow::remove_attempt(AttemptId attempt, bool is_saved, TimePoint now) {
  const auto node = attempts_.extract(attempt);
  if (!node || !is_saved) return;
  has_save_ = true;
  save_times_.push_back(now);
  if (save_times_.size() > kMaxSaveCount) save_times_.pop_front();
  expiry_count_ -= expiry_count_ > 0;
  progress_time_ = now;
  const Duration duration = now - node.mapped().start_time;
  if (!node.mapped().is_resumed) record_duration(duration, now);
  for (auto entry = attempts_.begin();
       entry != attempts_.end() && entry->first < attempt &&
       now - entry->second.start_time > kMaxDurationRatio * duration;) {
    entry = attempts_.erase(entry);
  }
}

void AttemptWindow::record_duration(Duration duration, TimePoint now) {
  if (sample_count_ == 0) min_duration_ = duration;
  sample_count_ = std::min(sample_count_ + 1, kSmoothedAttemptCount);
  mean_duration_ += std::min(duration - mean_duration_, kMaxStallTime) / sample_count_;
  if (now - period_start_time_ >= kMinDurationPeriod) {
    period_start_time_ = now;
    previous_min_duration_ = std::exchange(min_duration_, duration);
  }
  min_duration_ = std::min(min_duration_, duration);
}

// Frames are skipped by this value, so the stall of a leader's first attempts must not decide it.
Duration AttemptWindow::get_min_duration() const {
  if (sample_count_ < kMinSampleCount) return {};
  return std::min({min_duration_, previous_min_duration_, kMaxStallTime});
}

// While other attempts are saved, or still in the same overload, the cause is not an outage.
void AttemptWindow::record_expiry(AttemptId attempt, TimePoint now) {
  const auto entry = attempts_.find(attempt);
  if (entry == attempts_.end() || now - entry->second.start_time < kMaxStallTime) return;
  if (now >= overload_end_time_) {
    if (now - progress_time_ >= kMaxStallTime) return;
    expiry_count_ = 0;
  }
  overload_end_time_ = now + kOverloadMemory;
  expiry_count_ = std::min(expiry_count_ + 1, kMaxExpiryCount);
  if (expiry_count_ == kMaxExpiryCount) collapse_end_time_ = now + kOverloadMemory;
}

bool AttemptWindow::is_below_save_rate(TimePoint now) const {
  const std::size_t count = attempts_.size();
  return count < save_times_.size() &&
         now - save_times_[save_times_.size() - 1 - count] < kSaveRateTime;
}

bool AttemptWindow::has_room(std::uint64_t frame_bytes, double frame_rate_hz, TimePoint now) const {
  const auto fits = [&](std::chrono::duration<double> duration) {
    return static_cast<double>(attempts_.size()) < frame_rate_hz * duration.count();
  };
  if (!has_save_ || frame_bytes > kMaxFrameBytes) return true;
  if (is_collapsed(now) && expiry_count_ > 0)
    return attempts_.size() < kMinAttemptCount - expiry_count_;
  if (attempts_.size() < kMinAttemptCount || fits(kMinWindowTime) || is_below_save_rate(now)) {
    return true;
  }
  const Duration min_duration = std::min(min_duration_, previous_min_duration_);
  if (now < overload_end_time_) return fits(kOverloadGain * min_duration);
  return fits(kMinDurationGain * min_duration) || fits(kMeanDurationGain * mean_duration_) ||
         now - progress_time_ >= kMaxStallTime;
}

}  // namespace tfb
