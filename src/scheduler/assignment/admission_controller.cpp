#include "scheduler/assignment/admission_controller.h"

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
  if (sample.save_interval && !is_first) {
    const double interval_s = to_seconds(std::min(*sample.save_interval, sample.duration));
    // Before an attempt that met no queue, the bottleneck may have been idle.
    const bool was_queued =
        to_seconds(sample.duration) > get_base_duration_s() + get_allowance_s() / 2;
    update_mean(mean.save_interval_s, was_queued || !mean.has_met_limit
                                          ? interval_s
                                          : std::min(interval_s, 2 * mean.save_interval_s));
  }
  update_mean(mean.stall_time_s, to_seconds(sample.stall_time));
  update_mean(mean.wire_time_s, to_seconds(sample.wire_time));
  update_mean(mean.undeclared_time_s, to_seconds(sample.undeclared_time));
  update_mean(mean.frame_bytes, static_cast<double>(sample.frame_bytes + 1));
  const double overhead = get_current_overhead();
  // The durations of expired attempts are assumed, and would look like a steady, long path.
  if (to_seconds(sample.duration) < drop_age_s_) {
    if (is_first || overhead < mean.overhead_s_per_byte) mean.overhead_s_per_byte = overhead;
    test_base_duration(span);
  }
  // A measured base may include a queue, so only the declared links or the rate disprove a limit.
  const bool is_limit_gone =
      mean.open_count >= offered_rate_hz_ * mean.duration_s ||
      mean.duration_s < mean.wire_time_s - mean.undeclared_time_s + get_allowance_s() / 2;
  mean.has_met_limit = has_queue() || (mean.has_met_limit && !is_limit_gone);
}

// The attempt would have taken longer. That is an assumption, and the window or the backlog may
// have caused the expiry, so it cannot begin an overload while saves give measurements.
void AdmissionController::record_expiry(AttemptSample sample, bool has_later_save) {
  if (has_later_save && !estimate_.has_met_limit) return;
  const Duration running_time = sample.duration - sample.stall_time;
  // An attempt that had too little time to show a queue is no evidence against the mean. A series
  // of them, as at the old end of a backlog, would otherwise raise it exponentially.
  const double mean_factor = running_time < get_allowance() / 2 ? 1 : kLagMargin;
  const Duration mean_running_time = convert_seconds(estimate_.duration_s - estimate_.stall_time_s);
  sample.duration =
      std::min(sample.stall_time + std::max(scale_duration(running_time, kLagMargin),
                                            scale_duration(mean_running_time, mean_factor)),
               frame_deadline_);
  record_sample(sample);
}

// Behind a queue, the duration is proportional to the open attempts. If it stays the same while
// they double or fall by a quarter, the path itself has become longer.
void AdmissionController::test_base_duration(double span) {
  FlowEstimate& mean = estimate_;
  const bool is_changing = !has_queue() || std::abs(mean.duration_s - mean.steady_duration_s) >
                                               mean.steady_duration_s * kSlackShare / 2;
  mean.stale_weight = is_changing ? 1 : mean.stale_weight * (1 - 1 / span);
  if (!is_duration_steady()) {
    mean.steady_duration_s = mean.duration_s;
    mean.min_open_count = mean.max_open_count = mean.open_count;
  }
  mean.min_open_count = std::min(mean.min_open_count, mean.open_count);
  mean.max_open_count = std::max(mean.max_open_count, mean.open_count);
  if (mean.open_count >= 2 * mean.min_open_count ||
      mean.open_count <= mean.max_open_count * (1 - kSlackShare)) {
    mean.overhead_s_per_byte = std::max(mean.overhead_s_per_byte, get_current_overhead());
  }
}

bool AdmissionController::is_duration_steady() const {
  return estimate_.stale_weight <= kSlackShare / 2;
}

// Links that are slower than their peak rates need more than the target duration to stay busy. The
// attempts keep half of the drop age for the backlog and a retry.
bool AdmissionController::has_room(std::size_t open_count) const {
  const bool has_idle_link = open_count < kMinWindowCount * parallel_link_count_;
  return to_seconds(predict_drain_time(open_count)) <=
         std::max(get_target_duration_s(), has_idle_link ? drop_age_s_ / 2 : 0);
}

// A path whose delay is close to the target would freeze a window that is too small. A lower target
// makes the window change, which test_base_duration needs.
double AdmissionController::get_target_duration_s() const {
  constexpr double kCloseShare = 1 - kSlackShare / 2;
  const double base_s = get_base_duration_s();
  const bool is_frozen =
      is_duration_steady() &&
      estimate_.steady_duration_s > base_s + kCloseShare * get_allowance_s() &&
      estimate_.max_open_count < kCloseShare * offered_rate_hz_ * estimate_.steady_duration_s;
  return base_s + get_allowance_s() * (is_frozen ? 1 - kSlackShare : 1);
}

bool AdmissionController::has_queue() const {
  return estimate_.duration_s > get_base_duration_s() + get_allowance_s() / 2;
}

// A mean far above the target is from a larger window. It would shed every frame, and never be
// corrected.
Duration AdmissionController::predict_duration() const {
  return convert_seconds(
      std::min(estimate_.duration_s, get_base_duration_s() + kLagMargin * get_allowance_s()));
}

// The bytes of expired attempts stay in the bottleneck's queue, so attempts with less time than
// this would keep each other from ending.
Duration AdmissionController::get_min_available_time() const {
  const bool is_least =
      is_overloaded() && has_queue() && estimate_.open_count < kMinWindowCount + 1;
  return is_least ? convert_seconds(estimate_.duration_s) + get_allowance() : 0ns;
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

Duration AdmissionController::get_overhead(std::uint64_t frame_bytes) const {
  if (estimate_.sample_count == 0) return {};
  // Part of the overhead is constant, so a frame that is far above the mean would be misjudged.
  const double byte_count = std::min(static_cast<double>(frame_bytes + 1), estimate_.frame_bytes);
  return convert_seconds(estimate_.overhead_s_per_byte * byte_count);
}

// If the attempts meet no queue. A wrong assumption of that must leave them time to finish.
double AdmissionController::get_current_overhead() const {
  const double declared_s = estimate_.wire_time_s - estimate_.undeclared_time_s;
  const double max_base_s = std::max(drop_age_s_ / 2, declared_s * (1 + kSlackShare / 2));
  return (std::min(estimate_.duration_s - estimate_.stall_time_s, max_base_s) -
          estimate_.wire_time_s) /
         estimate_.frame_bytes;
}

// A host that is short of CPU stalls for longer the more attempts it has, so there is a bound.
double AdmissionController::get_stall_time_s() const {
  return std::min(estimate_.stall_time_s, kSlackShare * drop_age_s_);
}

double AdmissionController::get_base_duration_s() const {
  return std::max(estimate_.wire_time_s + estimate_.overhead_s_per_byte * estimate_.frame_bytes,
                  0.0) +
         get_stall_time_s();
}

double AdmissionController::get_allowance_s() const {
  return kSlackShare * std::max(drop_age_s_ - get_base_duration_s(), 0.0);
}

// By Little's law. Without a queue, the measured rate is only a lower bound.
double AdmissionController::get_rate_hz() const {
  const double measured_hz =
      estimate_.sample_count == 0 ? 0 : estimate_.open_count / estimate_.duration_s;
  if (!estimate_.has_met_limit) return std::max(measured_hz, offered_rate_hz_);
  if (!has_queue()) return measured_hz;
  // The saves show a new bottleneck one whole duration sooner.
  return 1 / std::max(1 / measured_hz, estimate_.save_interval_s * (1 - kSlackShare / 2));
}

}  // namespace tfb
