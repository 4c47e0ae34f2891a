#pragma once

#include <algorithm>

#include "base/time.h"

namespace tfb {

// Measures by how much a receiver's event loop misses its deadlines.
class PauseMeter {
 public:
  // Also the shortest pause that counts.
  static constexpr Duration kSamplePeriod = 25ms;
  // A pause resembles a reconnection to the schedulers, so the loop wakes every kSamplePeriod for
  // this long after a change of its links. Otherwise it only has its ordinary deadlines.
  static constexpr Duration kSamplingTime = 2s;

  void record_link_change(TimePoint now) { sampling_end_time_ = now + kSamplingTime; }
  TimePoint get_next_deadline(TimePoint now) const {
    return now < sampling_end_time_ ? now + kSamplePeriod : kNever;
  }
  // Returns the pause of an iteration that began at `start_time`, or 0.
  static Duration measure_pause(TimePoint start_time, TimePoint deadline, TimePoint now) {
    const Duration delay = now - std::max(start_time, deadline);
    return delay >= kSamplePeriod ? delay : Duration{};
  }

 private:
  TimePoint sampling_end_time_ = kLongAgo;
};

}  // namespace tfb
