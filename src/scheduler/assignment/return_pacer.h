#pragma once

#include <algorithm>

#include "protocol/tuning.h"

namespace tfb {

// Spreads out the suspects that return with an overdue turn. Receivers that return together share
// a host or a switch, and would otherwise get consecutive frames and overload it.
// See journal/slow-hosts.md.
class ReturnPacer {
 public:
  // Returns true if one of the `suspect_count` suspects may return now.
  bool try_admit_receiver(std::size_t suspect_count, TimePoint now) {
    if (ready_time_ < now - kMaxBurstTime) {
      ready_time_ = now - kMaxBurstTime;
      gap_ = kReturnGap;
    }
    gap_ = std::min(gap_, kMaxGroupTime / static_cast<Duration::rep>(suspect_count + 1));
    if (now < ready_time_) return false;
    ready_time_ += gap_;
    return true;
  }

 private:
  static constexpr Duration kMaxBurstTime = 2 * kReturnGap;
  // A larger group has more hosts. The delay must leave its receivers their share.
  static constexpr Duration kMaxGroupTime = kMaxTurnDuration / 2;

  TimePoint ready_time_ = kLongAgo;
  Duration gap_ = kReturnGap;
};

}  // namespace tfb
