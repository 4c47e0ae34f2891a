#pragma once

#include <algorithm>

#include "shm/piece_layout.h"

namespace tfb {

// Converts a producer's timestamps to the sender's clock, from which they can differ by any offset
// if one of the two cannot read that of its time namespace. A piece was published between the last
// poll that found none and its own poll. The offset changes just enough to keep each result in that
// interval, so a wrong stored value corrects itself too.
class ProducerClock {
 public:
  explicit ProducerClock(SharedClock& state) : state_(state) {}

  // Every piece that was published before `time` has been converted.
  void record_poll(TimePoint time) { state_.poll_time_ns.store(convert_to_ns(time)); }

  TimePoint convert_timestamp(std::int64_t timestamp_ns, TimePoint now) {
    const std::int64_t now_ns = convert_to_ns(now);
    const std::int64_t earliest_ns =
        std::clamp<std::int64_t>(state_.poll_time_ns.load(), 0, now_ns);
    const std::int64_t time_ns =
        std::clamp(limit_magnitude(timestamp_ns) + limit_magnitude(state_.offset_ns.load()),
                   earliest_ns, now_ns);
    state_.offset_ns.store(time_ns - limit_magnitude(timestamp_ns));
    return TimePoint(Duration(time_ns));
  }

 private:
  static std::int64_t convert_to_ns(TimePoint time) { return time.time_since_epoch() / 1ns; }
  // The sum of two results cannot overflow.
  static std::int64_t limit_magnitude(std::int64_t value) {
    return std::clamp(value, INT64_MIN / 2, INT64_MAX / 2);
  }

  SharedClock& state_;
};

}  // namespace tfb
