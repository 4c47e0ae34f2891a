#pragma once

#include <utility>

#include "protocol/timing.h"

namespace tfb {

// Tells a blocked disk from a slow one. All times are of the ActiveClock.
class WriteMonitor {
 public:
  explicit WriteMonitor(const Timing& timing) : min_timeout_(timing.frame_deadline / 2) {}

  // Call it in each heartbeat period in which no write is pending.
  void record_idle(Duration now) { start_time_ = now; }
  void record_completion(Duration now) { latest_duration_ = now - std::exchange(start_time_, now); }
  // A disk that is always slow stays within this timeout, so its replica can still serve.
  bool is_overdue(Duration now) const {
    return now - start_time_ >= min_timeout_ + 2 * latest_duration_;
  }

 private:
  Duration min_timeout_;
  Duration start_time_{};  // Of the wait for the next completion.
  Duration latest_duration_{};
};

}  // namespace tfb
