#pragma once

#include <map>

#include "scheduler/health/farm_monitor.h"

namespace tfb {

// Computes the lowest rate of first backups that gives every frame of one run one within
// kBackupCopyTime. A higher rate would take links and CPUs from the new frames. Only a full link of
// one of the run's senders, which every such backup crosses, pauses them.
class BackupPacer {
 public:
  explicit BackupPacer(const FarmMonitor& farm) : farm_(farm) {}

  // For each frame that waits for a first backup, with the time since which it is due.
  void add_frame(TimePoint due_time);
  void remove_frame(TimePoint due_time);
  // Call before the next two. `is_congested`: new frames of these senders wait for bandwidth.
  void update_capacity(const std::vector<SenderId>& sender_ids, bool is_congested, TimePoint now);
  // False while new frames wait for bandwidth, or a sender has a standing queue.
  bool has_spare_capacity() const { return has_spare_capacity_; }
  // Returns how many of the waiting frames must start now.
  std::size_t update_start_count(TimePoint now);
  // A start that is impossible, as while a sender seems to be down, stays due.
  void record_start() { --start_count_; }

 private:
  const FarmMonitor& farm_;
  std::map<TimePoint, std::size_t> frame_counts_;  // By the due time, rounded down.
  std::size_t frame_count_ = 0;
  std::map<SenderId, TimePoint> queue_start_times_;  // Of the senders that have a queue.
  bool has_spare_capacity_ = false;
  bool is_paused_ = false;
  double start_rate_hz_ = 0;  // It does not fall while frames wait.
  double start_count_ = 0;    // Those that are due.
  TimePoint update_time_ = kLongAgo;
};

}  // namespace tfb
