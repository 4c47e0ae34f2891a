#pragma once

#include "scheduler/health/farm_monitor.h"

namespace tfb {

// Holds first assignments while the leader's own thread has a backlog, which delays the reports and
// statuses so that healthy nodes seem to fail. Once that has cost frames, it also limits their rate
// to what the thread carries. See journal/load-limiter.md.
class LoadLimiter {
 public:
  // It continues from the previous leader's limit.
  LoadLimiter(const FarmMonitor& farm, TimePoint now);

  // Call in each step.
  void update_limit(double offered_rate_hz, TimePoint now);
  // Returns false if a frame must wait, and records that.
  bool check_admission(TimePoint now);
  void record_admission(TimePoint now);
  // The step has reached its bound on assignments, and leaves frames to the next one.
  void record_full_step(TimePoint now) { hold_time_ = now; }
  // Held frames have been dropped.
  void record_drop();

  // 0 without a limit.
  double get_max_rate_hz() const { return max_rate_hz_; }
  // Longer rounds cost less per frame, so a busy leader gives up latency before it holds frames.
  Duration get_min_batch_period() const { return min_batch_period_; }
  // True if the thread has recently had little idle time, at a rate at which frames are the cause.
  bool is_saturated() const;
  // True if, in addition, it holds frames and carries less than the offered rate.
  bool is_overloaded(TimePoint now) const;

 private:
  void take_sample(TimePoint now);
  void update_backlog(TimePoint now);
  void update_batch_period(double utilisation);
  double estimate_capacity_hz() const;
  double compute_rate_limit_hz() const;

  const FarmMonitor& farm_;
  double max_rate_hz_;
  Duration min_batch_period_;
  double offered_rate_hz_ = 0;
  // The successor of an overloaded leader starts with these of a saturated thread.
  double utilisation_;  // Of the latest sample.
  double mean_utilisation_;
  double long_mean_utilisation_;
  double long_mean_rate_hz_;  // Of the admissions.
  bool has_backlog_ = false;
  TimePoint drain_time_;        // Of the latest step that left no input unread.
  TimePoint short_delay_time_;  // Of the latest such step that closely followed another.
  TimePoint backlog_time_ = kLongAgo;
  // The earliest admission of the next frame, by max_rate_hz_ and during a backlog.
  TimePoint admission_time_ = kLongAgo;
  TimePoint backlog_admission_time_ = kLongAgo;
  TimePoint hold_time_ = kLongAgo;  // When a frame last had to wait.
  // The start of the current sample, FarmMonitor::get_busy_duration then, and the frames since.
  TimePoint sample_time_;
  Duration sample_busy_duration_;
  std::size_t admitted_count_ = 0;
};

}  // namespace tfb
