#pragma once

#include "scheduler/health/farm_monitor.h"

namespace tfb {

// Computes the lowest rate of first backups that gives every frame one within kBackupCopyTime. A
// higher rate would take links and CPUs from the new frames. Only a sender's full link, which
// every such backup crosses, pauses them.
class BackupPacer {
 public:
  BackupPacer(const ClusterState& state, const FarmMonitor& farm) : state_(state), farm_(farm) {}

  // Call before the other methods. `is_congested`: new frames wait for bandwidth.
  void update_capacity(bool is_congested, TimePoint now);
  // False while new frames wait for bandwidth, or a sender has a standing queue.
  bool has_spare_capacity() const { return has_spare_capacity_; }
  // Returns how many of the waiting frames, which are due since `due_times`, must start now.
  std::size_t update_start_count(std::vector<TimePoint> due_times, TimePoint now);
  // A start that is impossible, as while a sender seems to be down, stays due.
  void record_start() { --start_count_; }

 private:
  const ClusterState& state_;
  const FarmMonitor& farm_;
  std::vector<TimePoint> queue_start_times_;  // By sender id; kNever without a queue.
  bool has_spare_capacity_ = false;
  bool is_paused_ = false;
  double start_rate_hz_ = 0;  // It does not fall while frames wait.
  double start_count_ = 0;    // Those that are due.
  TimePoint update_time_ = kLongAgo;
};

}  // namespace tfb
