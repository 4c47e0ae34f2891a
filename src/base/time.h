#pragma once

#include <chrono>

namespace tfb {

using Duration = std::chrono::nanoseconds;
// Monotonic and local to one machine. Messages carry durations, never a TimePoint.
using TimePoint = std::chrono::steady_clock::time_point;

using namespace std::chrono_literals;

inline constexpr TimePoint kNever = TimePoint::max();
// Earlier than any event, with room to add or subtract any timeout.
inline constexpr TimePoint kLongAgo{Duration::min() / 4};

constexpr std::chrono::microseconds to_microseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::microseconds>(duration);
}

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

constexpr Duration convert_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

constexpr Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace tfb
