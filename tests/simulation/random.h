#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>

#include "base/time.h"

namespace tfb::simulation {

// SplitMix64. The standard distributions are not used: their results differ between libraries,
// and a seed must replay everywhere.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) {}

  std::uint64_t draw_bits() {
    std::uint64_t bits = state_ += 0x9E3779B97F4A7C15;
    bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9;
    bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EB;
    return bits ^ (bits >> 31);
  }

  // Both ends are included.
  std::uint32_t draw_integer(std::uint32_t min, std::uint32_t max) {
    return min + static_cast<std::uint32_t>(draw_bits() % (std::uint64_t{max} - min + 1));
  }

  double draw_real(double min, double max) {
    return min + (max - min) * static_cast<double>(draw_bits() >> 11) * 0x1p-53;
  }

  bool draw_bool(double probability) { return draw_real(0, 1) < probability; }

  Duration draw_duration(Duration min, Duration max) {
    return min + scale_duration(max - min, draw_real(0, 1));
  }

  // Every order of magnitude between `min` and `max` is equally likely.
  Duration draw_log_duration(Duration min, Duration max) {
    const double ratio = static_cast<double>(max.count()) / static_cast<double>(min.count());
    return scale_duration(min, std::pow(ratio, draw_real(0, 1)));
  }

  template <typename T>
  T draw_element(std::initializer_list<T> elements) {
    return elements.begin()[draw_bits() % elements.size()];
  }

 private:
  std::uint64_t state_;
};

}  // namespace tfb::simulation
