#pragma once

#include "base/time.h"
#include "protocol/ledger_record.h"

namespace tfb {

// Rates and the highest frame age, over the last complete second.
class RateMeter {
 public:
  struct Reading {
    double frame_rate_hz = 0;
    double release_rate_hz = 0;
    std::chrono::microseconds max_frame_age{};
    double save_rate_hz = 0;
  };

  void record_event(const LedgerEvent& event);
  void advance_time(TimePoint now);
  const Reading& get_reading() const { return reading_; }

 private:
  TimePoint start_time_ = kLongAgo;
  Reading totals_;  // Counts since start_time_, not yet divided by the time.
  Reading reading_;
};

}  // namespace tfb
