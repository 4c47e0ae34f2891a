#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace tfb {

// Spaces the repetitions of a scan in proportion to its length, so that its share of the leader's
// thread does not grow with a backlog or the farm.
class ScanPacer {
 public:
  bool is_due(TimePoint now) const { return now >= due_time_; }
  void record_scan(std::size_t visit_count, TimePoint now) {
    due_time_ = now + kTimePerVisit * (visit_count - std::min(visit_count, kUnpacedVisitCount));
  }

 private:
  // A visit takes up to 0.2 us, which is a twentieth of this.
  static constexpr Duration kTimePerVisit = 4us;
  // A scan of this length costs as much as one message.
  static constexpr std::size_t kUnpacedVisitCount = 64;

  TimePoint due_time_ = kLongAgo;
};

}  // namespace tfb
