#pragma once

#include "scheduler/farm_monitor.h"
#include "scheduler/replica.h"

namespace tfb {

// Rates and the highest frame age, over the last complete second.
class RateMeter {
 public:
  struct Reading {
    double frame_rate_hz = 0;
    double release_rate_hz = 0;
    std::chrono::microseconds max_frame_age{};
  };

  void record_event(const LedgerEvent& event);
  void advance_time(TimePoint now);
  const Reading& get_reading() const { return reading_; }

 private:
  TimePoint start_time_ = kLongAgo;
  Reading totals_;  // Counts since start_time_, not yet divided by the time.
  Reading reading_;
};

// Fills in the run, the counters and the nodes.
ClusterStatus summarize_cluster(const ClusterState& state, const FarmMonitor& farm,
                                const ReplicaOptions& options, TimePoint now);

}  // namespace tfb
