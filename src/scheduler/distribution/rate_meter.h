#pragma once

#include <map>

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
  // Only of the runs with an event.
  const std::map<RunId, Reading>& get_run_readings() const { return run_readings_; }

 private:
  TimePoint start_time_ = kLongAgo;
  std::map<RunId, Reading> totals_;  // Counts since start_time_, not yet divided by the time.
  std::map<RunId, Reading> run_readings_;
  Reading reading_;
};

}  // namespace tfb
