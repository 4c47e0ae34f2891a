#pragma once

#include <algorithm>

#include "net/address.h"

namespace tfb {

// Limits how often failing dialers look up their peers' names again. The load on DNS then depends
// neither on the size of the farm nor on the number of peers that are down.
class LookupBudget {
 public:
  // `node_count` nodes dial the same peers. Together they make about 1,000 lookups a second.
  explicit LookupBudget(std::uint32_t node_count = 1)
      : period_(std::max<Duration>(kLookupTimeout, node_count * 1ms)) {}

  Duration get_period() const { return period_; }

  bool try_acquire(TimePoint now) {
    if (now >= refill_time_) {
      refill_time_ = now + period_;
      return true;
    }
    if (spare_count_ == 0) return false;
    --spare_count_;
    return true;
  }

  // A lookup has found a new address. Other peers may have moved too, so their lookups double.
  void record_change() { spare_count_ += 2; }

 private:
  Duration period_;
  TimePoint refill_time_;
  std::size_t spare_count_ = 0;
};

}  // namespace tfb
