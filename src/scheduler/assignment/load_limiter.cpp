#include "scheduler/assignment/load_limiter.h"

#include <algorithm>
#include <utility>

namespace tfb {

namespace {

// The remaining time absorbs the bursts of the batch rounds.
constexpr double kTargetUtilisation = 0.9;
// Above this, the rounds become longer.
constexpr double kBatchingUtilisation = 0.6;
// A sample spans this many batch periods, and a mean this many samples.
constexpr int kSampleBatchCount = 5;
constexpr int kMeanSampleCount = 8;
// The frames of this many batch periods may be admitted at once.
constexpr int kBurstBatchCount = 2;
// Below this rate, most of the leader's work is per node, and a lower limit would free little time.
constexpr double kMinRateHz = kMinGroupingRateHz;

}  // namespace

LoadLimiter::LoadLimiter(const FarmMonitor& farm, TimePoint now)
    : farm_(farm),
      max_rate_hz_(farm.get_estimates().max_frame_rate_hz),
      min_batch_period_(farm.get_estimates().min_batch_period),
      mean_utilisation_(max_rate_hz_ > 0 && max_rate_hz_ < farm.get_estimates().frame_rate_hz
                            ? kTargetUtilisation
                            : 0),
      sample_time_(now),
      sample_busy_duration_(farm.get_busy_duration()) {}

void LoadLimiter::update_limit(double offered_rate_hz, TimePoint now) {
  offered_rate_hz_ = offered_rate_hz;
  if (now - sample_time_ < kSampleBatchCount * farm_.get_timing().batch_period) return;
  const bool has_held_frame = hold_time_ >= sample_time_;
  const double elapsed_s = to_seconds(now - std::exchange(sample_time_, now));
  const Duration busy_duration = farm_.get_busy_duration();
  const double utilisation =
      std::min(to_seconds(busy_duration - sample_busy_duration_) / elapsed_s, 1.0);
  sample_busy_duration_ = busy_duration;
  const double admitted_hz = static_cast<double>(std::exchange(admitted_count_, 0)) / elapsed_s;
  mean_utilisation_ += (utilisation - mean_utilisation_) / kMeanSampleCount;
  update_batch_period(utilisation);
  // One sample at most doubles or halves the limit, because it may contain a stall or a takeover.
  const double factor = kTargetUtilisation / std::max(utilisation, kTargetUtilisation / 2);
  if (factor < 1) {
    double previous_hz = 2 * std::max(offered_rate_hz, admitted_hz);
    if (max_rate_hz_ > 0) previous_hz = std::min(previous_hz, max_rate_hz_);
    max_rate_hz_ =
        std::max({std::min(admitted_hz, previous_hz) * factor, previous_hz / 2, kMinRateHz});
  } else if (max_rate_hz_ > 0) {
    max_rate_hz_ = has_held_frame ? max_rate_hz_ * factor
                                  : std::max(max_rate_hz_, admitted_hz * kTargetUtilisation /
                                                               std::max(utilisation, kSlackShare));
  }
}

void LoadLimiter::update_batch_period(double utilisation) {
  if (offered_rate_hz_ > kMinRateHz && utilisation > kBatchingUtilisation) {
    min_batch_period_ =
        2 * std::min(std::max(min_batch_period_, kMinBatchPeriod), farm_.get_timing().batch_period);
  } else {
    min_batch_period_ -= min_batch_period_ / kMeanSampleCount;
  }
}

bool LoadLimiter::check_admission(TimePoint now) {
  if (now >= admission_time_) return true;
  hold_time_ = now;
  return false;
}

void LoadLimiter::record_admission(TimePoint now) {
  ++admitted_count_;
  if (max_rate_hz_ == 0) return;
  admission_time_ =
      std::max(admission_time_, now - kBurstBatchCount * farm_.get_timing().batch_period) +
      convert_seconds(1 / max_rate_hz_);
}

bool LoadLimiter::is_saturated() const {
  return offered_rate_hz_ > kMinRateHz &&
         mean_utilisation_ > kTargetUtilisation * (1 - kSlackShare / 2);
}

bool LoadLimiter::is_overloaded(TimePoint now) const {
  return is_saturated() && max_rate_hz_ < offered_rate_hz_ &&
         now - hold_time_ <= kSampleBatchCount * farm_.get_timing().batch_period;
}

}  // namespace tfb
