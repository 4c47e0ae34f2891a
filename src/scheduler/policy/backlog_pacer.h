#pragma once

#include <algorithm>

#include "base/time.h"

namespace tfb {

// Keeps a backlog from being assigned all at once, which would slow every frame in it and look like
// a failure of their receivers. The backlog is replayed, oldest first, at 1.25 times the speed at
// which it arrived, or as fast as attempts finish if that is faster. No frame then gets older than
// the first did. See journal/backlog.md.
class BacklogPacer {
 public:
  static constexpr std::size_t kUnpacedAttemptCount = 24;

  bool is_ready(std::size_t pending_attempt_count, TimePoint now) const {
    return pending_attempt_count < kUnpacedAttemptCount || now >= ready_time_;
  }

  // The `backlog_count` frames that waited, the assigned one included, arrived over `backlog_span`.
  void record_assignment(std::size_t backlog_count, Duration backlog_span, TimePoint now) {
    if (backlog_count < 2) return;
    const Duration arrival_gap = backlog_span / static_cast<Duration::rep>(backlog_count - 1);
    ready_time_ =
        std::clamp(ready_time_, now - kMaxBurstTime, now) + std::min(arrival_gap * 4 / 5, kMaxGap);
  }

  // An attempt that had `available_time` reached the drop age.
  void record_expiry(Duration available_time, TimePoint now) {
    // An attempt with ample time expired for another reason.
    if (available_time > kMaxRequiredTime && get_required_time(now) == 0ns) return;
    required_time_ = std::clamp(2 * available_time, get_required_time(now), kMaxRequiredTime);
    expiry_time_ = now;
  }

  // A frame with less time left gets no first attempt. Otherwise a saturated system would spend
  // itself on frames that expire half built, and never catch up.
  Duration get_required_time(TimePoint now) const {
    return now - expiry_time_ < kExpiryMemory ? required_time_ : 0ns;
  }

  // The same from the `duration` that attempts take at least, which is known before any expires.
  Duration get_required_time(Duration duration, TimePoint now) const {
    return std::max(get_required_time(now), std::min(duration * 3 / 2, kMaxPredictedTime));
  }

 private:
  // Frames become complete in batches, which must pass undelayed.
  static constexpr Duration kMaxBurstTime = 20ms;
  // A pause of the readout is not replayed.
  static constexpr Duration kMaxGap = 2500us;

  static constexpr Duration kMaxRequiredTime = 300ms;
  static constexpr Duration kMaxPredictedTime = 450ms;
  static constexpr Duration kExpiryMemory = 1s;

  TimePoint ready_time_ = kLongAgo;
  Duration required_time_{};
  TimePoint expiry_time_ = kLongAgo;
};

}  // namespace tfb
