#pragma once

#include <algorithm>
#include <deque>

#include "base/time.h"
#include "protocol/ids.h"

namespace tfb {

// When this replica reached each log position. Followers keep it too, so the age of a saved frame
// survives an election.
class PositionClock {
 public:
  void record_position(LogPosition position, TimePoint now) {
    if (samples_.empty() || now - samples_.back().time >= kResolution) samples_.push_back({0, now});
    samples_.back().position = position;
    if (samples_.size() > kMaxSampleCount) samples_.pop_front();
  }

  // A position before the oldest sample has that sample's age.
  Duration get_age(LogPosition position, TimePoint now) const {
    const auto sample = std::ranges::lower_bound(samples_, position, {}, &Sample::position);
    return sample == samples_.end() ? Duration() : now - sample->time;
  }

 private:
  static constexpr Duration kResolution = 250ms;
  static constexpr std::size_t kMaxSampleCount = 1h / kResolution;

  struct Sample {
    LogPosition position = 0;
    TimePoint time;
  };

  std::deque<Sample> samples_;
};

}  // namespace tfb
