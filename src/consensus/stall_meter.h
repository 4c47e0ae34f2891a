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
  StallMeter(const Timing& timing, TimePoint now) : timing_(timing), time_(now) {}

  // A replica that is not stalled calls this at least once in a heartbeat period.
  void advance_to(TimePoint now) {
    if (now <= time_) return;
    const TimePoint start_time = std::exchange(time_, now);
    const Duration step = now - start_time;
    if (std::exchange(is_step_ignored_, false) || step <= 2 * timing_.heartbeat_period) return;
    estimate_ = std::min(get_estimate() + std::min(step, timing_.election_timeout),
                         kIdlePeriodFactor * timing_.election_timeout);
    is_recurring_ = start_time - stall_time_ < timing_.get_drop_age();
    longest_stall_ =
        std::max(is_recurring_ ? get_longest_stall() : 0ns, std::min(step, timing_.drop_margin));
    stall_time_ = now;
  }

  // Call before known work, such as a snapshot, whose duration predicts no other stall.
  void ignore_next_step() { is_step_ignored_ = true; }

  // It decays with the time that a frame's backlog can last.
  Duration get_estimate() const { return apply_decay(estimate_, timing_.get_drop_age()); }

  // How long the followers should wait for this replica. While its stalls recur, that covers the
  // longest recent one: a successor that stalls too would have to collect every status again.
  // See journal/election-chains.md.
  Duration get_tolerated_stall() const {
    if (!is_recurring_ || time_ - stall_time_ >= timing_.get_drop_age()) return get_estimate();
    return std::max(get_estimate(),
                    std::min(scale_duration(get_longest_stall(), kLagMargin), timing_.drop_margin));
  }

 private:
  // Few stalls are that long, so it outlasts many of them.
  Duration get_longest_stall() const {
    return apply_decay(longest_stall_, kIdlePeriodFactor * timing_.get_drop_age());
  }

  Duration apply_decay(Duration value, Duration time_constant) const {
    return scale_duration(value,
                          std::exp(-to_seconds(time_ - stall_time_) / to_seconds(time_constant)));
  }

  Timing timing_;
  TimePoint time_;
  TimePoint stall_time_ = kLongAgo;  // The end of the latest stall.
  Duration estimate_{};              // At stall_time_, like the next.
  Duration longest_stall_{};
  bool is_recurring_ = false;  // The latest stall began within the drop age after the previous one.
  bool is_step_ignored_ = false;
};

}  // namespace tfb
