#pragma once

#include <thread>

#include "base/time.h"

namespace tfb {

// Sleeps until just after the next batch is due, so that the replica's send wakes no process.
// See journal/speed.md.
class BatchTimer {
 public:
  // Call after each iteration. `is_idle` means that it handled one batch and left nothing to send.
  void sleep_until_next_batch(bool is_idle, Duration period, TimePoint now) {
    if (!is_idle || period < kMinPeriod) {
      wake_time_ = kLongAgo;
      return;
    }
    // The phase creeps forward until a batch comes after the wake-up, which gives its exact time.
    const bool was_late = std::chrono::steady_clock::now() - wake_time_ > period ||
                          now - resume_time_ > kPollDuration;
    wake_time_ = (was_late ? now + kMargin : wake_time_ - kCreep) + period;
    std::this_thread::sleep_until(wake_time_);
    resume_time_ = std::chrono::steady_clock::now();
  }

 private:
  static constexpr Duration kMinPeriod = 5ms;
  static constexpr Duration kMargin = 800us;
  static constexpr Duration kCreep = 40us;
  static constexpr Duration kPollDuration = 60us;

  TimePoint wake_time_ = kLongAgo;
  TimePoint resume_time_ = kLongAgo;
};

}  // namespace tfb
