#pragma once

#include "scheduler/health/farm_monitor.h"

namespace tfb {

// Limits the rate of first assignments to what the leader's own thread can carry. A thread without
// idle time queues the reports and statuses, so that healthy nodes seem to fail. See
// journal/leader-load.md.
class LoadLimiter {
 public:
  // It continues from the previous leader's limit.
  LoadLimiter(const FarmMonitor& farm, TimePoint now);

  // Call in each step.
  void update_limit(double offered_rate_hz, TimePoint now);
  // Returns false if a frame must wait, and records that.
  bool check_admission(TimePoint now);
  void record_admission(TimePoint now);

  // 0 until the thread has first been saturated.
  double get_max_rate_hz() const { return max_rate_hz_; }
  // Longer rounds cost less per frame, so a busy leader gives up latency before it limits the rate.
  Duration get_min_batch_period() const { return min_batch_period_; }
  // True if the thread has recently had little idle time, at a rate at which frames are the cause.
  bool is_saturated() const;
  // True if, in addition, the limit holds frames and is below the offered rate.
  bool is_overloaded(TimePoint now) const;

 private:
  void update_batch_period(double utilisation);

  const FarmMonitor& farm_;
  double max_rate_hz_;
  Duration min_batch_period_;
  double offered_rate_hz_ = 0;
  double mean_utilisation_;  // The successor of an overloaded leader starts as saturated.
  TimePoint admission_time_ = kLongAgo;  // The earliest of the next frame.
  TimePoint hold_time_ = kLongAgo;       // When a frame last had to wait.
  // The start of the current sample, FarmMonitor::get_busy_duration then, and the frames since.
  TimePoint sample_time_;
  Duration sample_busy_duration_;
  std::size_t admitted_count_ = 0;
};

}  // namespace tfb
