#pragma once

#include <deque>
#include <optional>

#include "protocol/worker_report.h"

namespace tfb {

// Measures the frames per second that a receiver's workers reconstruct when none of them is idle.
class SpeedMeter {
 public:
  SpeedMeter(std::uint32_t worker_count, double declared_capacity_hz);

  void record_frame(ProcessingInterval interval);
  // Unknown before the first release, and if more than worker_count frames were held at once.
  std::optional<double> get_capacity_hz() const { return capacity_hz_; }

 private:
  std::optional<double> compute_capacity_hz() const;
  bool exceeds_worker_count() const;

  std::uint32_t worker_count_;
  std::size_t max_sample_count_;
  std::deque<ProcessingInterval> samples_;
  TimePoint update_time_ = kLongAgo;
  std::optional<double> capacity_hz_;
};

}  // namespace tfb
