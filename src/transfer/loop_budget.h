// Decides whether the event loop has time for a write that a worker thread could do.
#pragma once

#include <algorithm>
#include <utility>

#include "base/transport_tuning.h"

namespace tfb {

// Waking a worker costs more than a paced chunk does. So the loop writes such chunks itself, as
// long as it is idle for a part of the time. Waiting for a CPU counts as busy.
class LoopBudget {
 public:
  // The loop stays idle for this part of the time.
  static constexpr int kIdleDivisor = 8;

  // idle_duration is the loop's total up to `now`.
  void advance_time(TimePoint now, Duration idle_duration) {
    const Duration elapsed = now - std::exchange(time_, now);
    const Duration idle = idle_duration - std::exchange(idle_duration_, idle_duration);
    credit_ =
        std::clamp(credit_ + idle - elapsed / kIdleDivisor, -kWakeupRoundTrip, kWakeupRoundTrip);
  }
  bool has_time() const { return credit_ >= Duration(); }

 private:
  TimePoint time_;
  Duration idle_duration_{};
  Duration credit_{};
};

}  // namespace tfb
