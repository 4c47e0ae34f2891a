#include "receiver/speed_meter.h"

#include <algorithm>
#include <vector>

namespace tfb {

// The samples span about a minute. A window in time would hold more of them when they are short,
// which biases their mean.
SpeedMeter::SpeedMeter(std::uint32_t worker_count, double declared_capacity_hz)
    : worker_count_(worker_count),
      max_sample_count_(
          std::max(2 * std::size_t{worker_count},
                   static_cast<std::size_t>(std::clamp(60 * declared_capacity_hz, 16.0, 256.0)))) {}

void SpeedMeter::record_frame(ProcessingInterval interval) {
  constexpr Duration kUpdatePeriod = 1s;
  if (interval.end_time <= interval.start_time) return;
  samples_.push_back(interval);
  if (samples_.size() > max_sample_count_) samples_.pop_front();
  if (interval.end_time < update_time_ + kUpdatePeriod) return;
  update_time_ = interval.end_time;
  capacity_hz_ = compute_capacity_hz();
}

std::optional<double> SpeedMeter::compute_capacity_hz() const {
  if (exceeds_worker_count()) return std::nullopt;
  const auto count = static_cast<double>(samples_.size());
  double sum_s = 0;
  double square_sum = 0;
  for (const ProcessingInterval& sample : samples_) {
    const double duration_s = to_seconds(sample.end_time - sample.start_time);
    sum_s += duration_s;
    square_sum += duration_s * duration_s;
  }
  const double mean_s = sum_s / count;
  const double variance = count > 1 ? (square_sum - sum_s * mean_s) / (count - 1) : 0;
  // The inverse of a sample's mean is too high by this factor, to the second order. A sum over the
  // farm would keep that error.
  const double bias = 1 + variance / (count * mean_s * mean_s);
  return worker_count_ / (mean_s * bias);
}

bool SpeedMeter::exceeds_worker_count() const {
  std::vector<TimePoint> start_times;
  std::vector<TimePoint> end_times;
  for (const ProcessingInterval& sample : samples_) {
    start_times.push_back(sample.start_time);
    end_times.push_back(sample.end_time);
  }
  std::ranges::sort(start_times);
  std::ranges::sort(end_times);
  for (std::size_t index = worker_count_; index < samples_.size(); ++index) {
    if (start_times[index] < end_times[index - worker_count_]) return true;
  }
  return false;
}

}  // namespace tfb
