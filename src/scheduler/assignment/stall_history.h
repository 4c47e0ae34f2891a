#pragma once

#include <algorithm>
#include <map>

#include "base/time.h"

namespace tfb {

// The recent intervals in which a node that every attempt needs did not run.
class StallHistory {
 public:
  explicit StallHistory(Duration retention) : retention_(retention) {}

  // The stall has lasted until `now`, and may continue.
  void record_stall(TimePoint start_time, TimePoint now) {
    end_times_.erase(end_times_.upper_bound(start_time), end_times_.end());
    end_times_[start_time] = now;
    while (end_times_.begin()->second < now - retention_) end_times_.erase(end_times_.begin());
  }

  // Stalls of different nodes overlap, so an attempt waits for about the longest, not their sum.
  Duration get_longest_overlap(TimePoint start_time) const {
    Duration overlap{};
    for (auto stall = end_times_.rbegin(); stall != end_times_.rend() && stall->second > start_time;
         ++stall) {
      overlap = std::max(overlap, stall->second - std::max(stall->first, start_time));
    }
    return overlap;
  }

 private:
  Duration retention_;
  std::map<TimePoint, TimePoint> end_times_;  // By start time. Both ascend.
};

}  // namespace tfb
