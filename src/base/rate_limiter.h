#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace tfb {

// A token bucket for the lines of one event name.
struct RateLimiter {
  static constexpr int kBurstCount = 20;
  static constexpr Duration kPeriod = 500ms;

  bool try_acquire(TimePoint now) {
    const TimePoint next_full_time = std::max(full_time, now) + kPeriod;
    if (next_full_time - now > kBurstCount * kPeriod) return false;
    full_time = next_full_time;
    return true;
  }

  TimePoint full_time;  // When the bucket is full again.
  std::uint64_t suppressed_count = 0;
};

}  // namespace tfb
