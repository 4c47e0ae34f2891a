// When a condition held during a frame's life, as one bit for each of 64 equally spaced instants.
#pragma once

#include <bit>

#include "protocol/timing.h"

namespace tfb {

// Bit 0 is the latest instant. The instants are samples, so many short intervals are not rounded
// up.
using SampleMask = std::uint64_t;

// The instants of the frame deadline before one time.
class SampleGrid {
 public:
  static constexpr std::int64_t kSampleCount = 64;

  SampleGrid(const Timing& timing, TimePoint now)
      : period_(timing.frame_deadline / kSampleCount), index_(now.time_since_epoch() / period_) {}

  // The instants after `start_time`, up to `end_time`.
  SampleMask select_samples(TimePoint start_time, TimePoint end_time = kNever) const {
    return ~select_until(start_time) & select_until(end_time);
  }
  Duration get_duration(SampleMask samples) const { return period_ * std::popcount(samples); }
  // Of the latest instant.
  std::int64_t get_index() const { return index_; }

 private:
  SampleMask select_until(TimePoint time) const {
    const std::int64_t count =
        std::max<std::int64_t>(index_ - time.time_since_epoch() / period_, 0);
    return count < kSampleCount ? UINT64_MAX << count : 0;
  }

  Duration period_;
  std::int64_t index_;
};

// Keeps a SampleMask while time passes.
class SampleHistory {
 public:
  SampleMask get_samples(const SampleGrid& grid) const {
    const std::int64_t count = std::max<std::int64_t>(grid.get_index() - index_, 0);
    return count < SampleGrid::kSampleCount ? samples_ << count : 0;
  }
  void set_samples(SampleMask samples, const SampleGrid& grid) {
    samples_ = samples;
    index_ = grid.get_index();
  }
  // The condition has held from `start_time` to the time of `grid`.
  void add_interval(TimePoint start_time, const SampleGrid& grid) {
    set_samples(get_samples(grid) | grid.select_samples(start_time), grid);
  }

 private:
  SampleMask samples_ = 0;
  std::int64_t index_ = 0;
};

}  // namespace tfb
