#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/timing.h"

namespace tfb {

// Estimates from this process's recent stalls how long the next one may be. A single stall adds
// little, whatever its length, so only a lasting shortage of CPU gives a long estimate.
class StallMeter {
 public:
  StallMeter(const Timing& timing, TimePoint now) : timing_(timing), time_(now), stall_time_(now) {}

  // A replica that is not stalled calls this at least once in a heartbeat period.
  void advance_to(TimePoint now) {
    if (now <= time_) return;
    const Duration step = now - std::exchange(time_, now);
    if (std::exchange(is_step_ignored_, false) || step <= 2 * timing_.heartbeat_period) return;
    estimate_ = std::min(get_estimate() + std::min(step, timing_.election_timeout),
                         kIdlePeriodFactor * timing_.election_timeout);
    stall_time_ = now;
  }

  // Call before known work, such as a snapshot, whose duration predicts no other stall.
  void ignore_next_step() { is_step_ignored_ = true; }

  // It decays with the time that a frame's backlog can last.
  Duration get_estimate() const {
    return scale_duration(
        estimate_, std::exp(-to_seconds(time_ - stall_time_) / to_seconds(timing_.get_drop_age())));
  }

 private:
  Timing timing_;
  TimePoint time_;
  TimePoint stall_time_;
  Duration estimate_{};  // At stall_time_.
  bool is_step_ignored_ = false;
};

}  // namespace tfb
