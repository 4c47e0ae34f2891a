#pragma once

#include <algorithm>

#include "base/time.h"

namespace tfb {

// Measures the time for which this process was listening. A step counts as at most `max_step`, so a
// replica does not mistake its own stall, or its backlog of input, for the silence of its peers.
class ActiveClock {
 public:
  ActiveClock(TimePoint now, Duration max_step) : real_time_(now), max_step_(max_step) {}

  void advance_to(TimePoint now) {
    if (now <= real_time_) return;
    time_ = std::min(time_ + (now - real_time_), step_start_time_ + max_step_);
    real_time_ = now;
  }
  void end_step() { step_start_time_ = time_; }
  Duration get_time() const { return time_; }
  // When get_time() reaches `time`, unless there is a stall.
  TimePoint get_real_time(Duration time) const { return real_time_ + (time - time_); }

 private:
  TimePoint real_time_;
  Duration max_step_;
  Duration time_{};
  Duration step_start_time_{};
};

// An ActiveClock time for which every timeout has expired.
inline constexpr Duration kDistantPast = -24h;

}  // namespace tfb
