#pragma once

#include <deque>
#include <span>
#include <vector>

#include "base/time.h"
#include "protocol/ids.h"

namespace tfb {

struct PositionAge {
  LogPosition position = 0;
  Duration age{};
};

// When the log reached each position. Followers keep it too, and take from the leader the part that
// they missed, so the age of a saved frame survives restarts and elections.
class PositionClock {
 public:
  void record_position(LogPosition position, TimePoint now);
  // A position before the oldest sample has that sample's age.
  Duration get_age(LogPosition position, TimePoint now) const;
  // Unlike get_age, it is never too high.
  Duration get_min_age(LogPosition position, TimePoint now) const;

  // Returns samples from the oldest to the newest, whose ages differ by about an eighth.
  std::vector<PositionAge> list_ages(TimePoint now) const;
  // Takes the result of another replica's list_ages, if it shows a position to be older.
  void merge_ages(std::span<const PositionAge> ages, TimePoint now);

 private:
  struct Sample {
    LogPosition position = 0;  // The last one within the resolution after `time`.
    TimePoint time;
  };

  std::deque<Sample> samples_;
};

}  // namespace tfb
