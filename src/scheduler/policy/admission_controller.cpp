#include "scheduler/policy/admission_controller.h"

#include <algorithm>
#include <cmath>

#include "protocol/tuning.h"

namespace tfb {

void AdmissionController::record_start(Duration wire_time) {
  if (estimate_.sample_count > 0) return;
  estimate_.wire_time_s = std::max(estimate_.wire_time_s, to_seconds(wire_time));
}

void AdmissionController::record_sample(const AttemptSample& sample) {
  FlowEstimate& mean = estimate_;
  const bool is_first = mean.sample_count == 0;
  mean.sample_count += mean.sample_count < kAverageSampleCount;
  // The averages span about one window at most, so a small farm reacts as quickly as a large one.
  const auto span = static_cast<double>(
      std::min<std::size_t>(mean.sample_count, sample.open_count + kMinWindowCount));
  const auto update_mean = [&](double& value, double next) { value += (next - value) / span; };
  update_mean(mean.open_count, static_cast<double>(sample.open_count));
  update_mean(mean.duration_s, to_seconds(std::max(sample.duration, 1ns)));
  update_mean(mean.wire_time_s, to_seconds(sample.wire_time));
  update_mean(mean.undeclared_time_s, to_seconds(sample.undeclared_time));
  update_mean(mean.frame_bytes, static_cast<double>(sample.frame_bytes + 1));
  const double overhead = (mean.duration_s - mean.wire_time_s) / mean.frame_bytes;
  if (is_first || overhead < mean.overhead_s_per_byte) mean.overhead_s_per_byte = overhead;
  test_base_duration(span);
}

// Behind a queue, the duration is proportional to the open attempts. If it stays the same while
// they double or fall by a quarter, the path itself has become longer.
void AdmissionController::test_base_duration(double span) {
  FlowEstimate& mean = estimate_;
  const bool is_changing = !has_queue() || std::abs(mean.duration_s - reference_.duration_s) >
                                               reference_.duration_s * kSlackShare / 2;
  stale_weight_ = is_changing ? 1 : stale_weight_ * (1 - 1 / span);
  if (stale_weight_ > kSlackShare / 2) {
    reference_ = mean;
  } else if (mean.open_count >= 2 * reference_.open_count ||
             mean.open_count <= reference_.open_count * (1 - kSlackShare)) {
    // A wrong conclusion, from a capacity that varies, must leave the attempts time to finish.
    const double base_s = std::min(mean.duration_s, drop_age_s_ / 2);
    mean.overhead_s_per_byte =
        std::max(mean.overhead_s_per_byte, (base_s - mean.wire_time_s) / mean.frame_bytes);
    reference_ = mean;
  }
}

bool AdmissionController::has_room(std::size_t open_count) const {
  return to_seconds(predict_drain_time(open_count)) <= get_base_duration_s() + get_allowance_s();
}

bool AdmissionController::has_queue() const {
  return estimate_.duration_s > get_base_duration_s() + get_allowance_s() / 2;
}

Duration AdmissionController::predict_drain_time(std::size_t open_count) const {
  if (open_count < kMinWindowCount) return {};
  return convert_seconds(
      std::min(static_cast<double>(open_count + 1) / get_rate_hz(), drop_age_s_));
}

Duration AdmissionController::get_queue_delay() const {
  if (!has_queue()) return {};
  return convert_seconds(std::min(estimate_.duration_s - get_base_duration_s(), get_allowance_s()));
}

AttemptOverhead AdmissionController::get_overhead(std::uint64_t frame_bytes) const {
  if (estimate_.sample_count == 0) return {};
  // Part of the overhead is constant, so a frame that is far above the mean would be misjudged.
  const double byte_count = std::min(static_cast<double>(frame_bytes + 1), estimate_.frame_bytes);
  return {convert_seconds(estimate_.overhead_s_per_byte * byte_count),
          convert_seconds(estimate_.undeclared_time_s * byte_count / estimate_.frame_bytes)};
}

std::size_t AdmissionController::get_max_turn_length() const {
  return get_allowance() / std::max(convert_seconds(get_base_duration_s()), kMinBatchPeriod);
}

double AdmissionController::get_base_duration_s() const {
  return std::max(estimate_.wire_time_s + estimate_.overhead_s_per_byte * estimate_.frame_bytes,
                  0.0);
}

double AdmissionController::get_allowance_s() const {
  return kSlackShare * std::max(drop_age_s_ - get_base_duration_s(), 0.0);
}

// By Little's law. Without a queue, the measured rate is only a lower bound.
double AdmissionController::get_rate_hz() const {
  const double measured_hz =
      estimate_.sample_count == 0 ? 0 : estimate_.open_count / estimate_.duration_s;
  return has_queue() ? measured_hz : std::max(measured_hz, offered_rate_hz_);
}

}  // namespace tfb
