// The parts of the log that do no I/O.
#pragma once

#include <algorithm>

#include "base/time.h"
#include "log/log.h"

namespace tfb {

// Appends " key=value", and quotes the value unless it is one plain word.
inline void append_log_field(const LogField& field, std::string& line) {
  const auto is_plain = [](char letter) {
    return letter > ' ' && letter <= '~' && letter != '"' && letter != '=' && letter != '\\';
  };
  const bool is_word =
      !field.value.empty() && std::all_of(field.value.begin(), field.value.end(), is_plain);
  line += is_word ? fmt::format(" {}={}", field.key, field.value)
                  : fmt::format(" {}={:?}", field.key, field.value);
}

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
