#include "scheduler/attempt_window.h"

#include <algorithm>
#include <array>
#include <utility>

namespace tfb {

namespace {

constexpr std::size_t kMinAttemptCount = 40;
// The window holds at least the frames that arrive in this time.
constexpr Duration kMinDuration = 120ms;
// Grants pace larger frames, and the packets that a stall causes are few beside theirs.
constexpr std::uint64_t kMaxFrameBytes = 32 << 20;
// On a long path, the window grows to this multiple of the attempts that the frame rate needs.
// Behind a queue that drains faster than that, it shrinks.
constexpr double kWindowGain = 1.3;
constexpr int kSmoothedAttemptCount = 32;
// Without any save, a fault holds the attempts, and frames must not wait for them until they
// expire.
constexpr Duration kMaxStallTime = 240ms;

}  // namespace

void AttemptWindow::add_attempt(AttemptId attempt, TimePoint start_time, TimePoint now) {
  if (start_times_.empty()) progress_time_ = now;
  start_times_[attempt] = start_time;
}

void AttemptWindow::remove_attempt(AttemptId attempt, bool is_saved, TimePoint now) {
  const auto node = start_times_.extract(attempt);
  if (!node || !is_saved) return;
  const bool was_stalled = now - std::exchange(progress_time_, now) >= kMaxStallTime;
  if (node.mapped() != kNever) {
    const Duration duration = std::min(now - node.mapped(), mean_duration_ + kMaxStallTime);
    mean_duration_ +=
        (duration - mean_duration_) / (recent_saves_.empty() ? 1 : kSmoothedAttemptCount);
  }
  recent_saves_.push_back(attempt);
  std::array<AttemptId, kRecentSaveCount> saves{};
  std::ranges::copy(recent_saves_, saves.begin());
  auto* const median = saves.begin() + kRecentSaveCount / 2;
  std::ranges::nth_element(saves, median);
  start_times_.erase(start_times_.begin(),
                     start_times_.lower_bound(was_stalled ? attempt : *median));
}

bool AttemptWindow::has_room(std::uint64_t frame_bytes, double frame_rate_hz, TimePoint now) const {
  if (recent_saves_.empty()) return true;  // The attempts' duration is unknown.
  const std::chrono::duration<double> duration =
      std::max<std::chrono::duration<double>>(kMinDuration, kWindowGain * mean_duration_);
  return frame_bytes > kMaxFrameBytes || start_times_.size() < kMinAttemptCount ||
         static_cast<double>(start_times_.size()) < frame_rate_hz * duration.count() ||
         now - progress_time_ >= kMaxStallTime;
}

}  // namespace tfb
