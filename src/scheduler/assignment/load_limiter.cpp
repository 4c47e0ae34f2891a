#include "scheduler/assignment/load_limiter.h"

#include <algorithm>
#include <utility>

namespace tfb {

namespace {

// Below this, a late step has another cause than the thread's own work.
constexpr double kFullUtilisation = 0.9;
// Above this, the rounds become longer.
constexpr double kBatchingUtilisation = 0.6;
// A sample spans this many batch periods, and a mean this many samples.
constexpr int kSampleBatchCount = 5;
constexpr int kMeanSampleCount = 8;
// Most of a frame's cost comes at its save and release, so the capacity needs a longer mean than
// any attempt: about one drop age.
constexpr int kLongMeanSampleCount = kAverageSampleCount;
// The rate limit exceeds the measured capacity, so that the thread stays busy and can show more.
constexpr double kLimitFactor = 1 + kSlackShare / 2;
// The frames of this many batch periods may be admitted at once.
constexpr int kBurstBatchCount = 2;
// Below this rate, most of the leader's work is per node, and a lower limit would free little time.
constexpr double kMinRateHz = kMinGroupingRateHz;

}  // namespace

LoadLimiter::LoadLimiter(const FarmMonitor& farm, TimePoint now)
    : farm_(farm),
      max_rate_hz_(farm.get_estimates().max_frame_rate_hz),
      min_batch_period_(farm.get_estimates().min_batch_period),
      utilisation_(max_rate_hz_ > 0 ? 1 : 0),
      mean_utilisation_(utilisation_),
      long_mean_utilisation_(utilisation_),
      long_mean_rate_hz_(max_rate_hz_ / kLimitFactor),
      drain_time_(now),
      short_delay_time_(now),
      sample_time_(now),
      sample_busy_duration_(farm.get_busy_duration()) {}

void LoadLimiter::update_limit(double offered_rate_hz, TimePoint now) {
  offered_rate_hz_ = offered_rate_hz;
  if (now - sample_time_ >= kSampleBatchCount * farm_.get_timing().batch_period) take_sample(now);
  update_backlog(now);
}

void LoadLimiter::take_sample(TimePoint now) {
  const bool had_backlog = backlog_time_ >= sample_time_;
  const double elapsed_s = to_seconds(now - std::exchange(sample_time_, now));
  const Duration busy_duration = farm_.get_busy_duration();
  utilisation_ = std::min(to_seconds(busy_duration - sample_busy_duration_) / elapsed_s, 1.0);
  sample_busy_duration_ = busy_duration;
  const double admitted_hz = static_cast<double>(std::exchange(admitted_count_, 0)) / elapsed_s;
  mean_utilisation_ += (utilisation_ - mean_utilisation_) / kMeanSampleCount;
  long_mean_utilisation_ += (utilisation_ - long_mean_utilisation_) / kLongMeanSampleCount;
  long_mean_rate_hz_ += (admitted_hz - long_mean_rate_hz_) / kLongMeanSampleCount;
  update_batch_period(utilisation_);
  if (max_rate_hz_ == 0) return;
  // Without a backlog, the admissions may have fallen for another reason.
  max_rate_hz_ = std::max(compute_rate_limit_hz(), had_backlog ? 0 : max_rate_hz_);
  // The limit would only slow the recovery from the next outage.
  if (max_rate_hz_ >= offered_rate_hz_ && offered_rate_hz_ > 0) max_rate_hz_ = 0;
}

// No input has waited for longer than the time between two steps that left none unread.
void LoadLimiter::update_backlog(TimePoint now) {
  const Duration max_delay = scale_duration(farm_.get_timing().get_status_timeout(), kSlackShare);
  if (!farm_.has_input_backlog() && now - std::exchange(drain_time_, now) <= max_delay)
    short_delay_time_ = now;
  has_backlog_ = now - short_delay_time_ > max_delay && utilisation_ > kFullUtilisation &&
                 offered_rate_hz_ > kMinRateHz;
  if (has_backlog_) backlog_time_ = now;
}

void LoadLimiter::update_batch_period(double utilisation) {
  if (offered_rate_hz_ > kMinRateHz && utilisation > kBatchingUtilisation) {
    min_batch_period_ =
        2 * std::min(std::max(min_batch_period_, kMinBatchPeriod), farm_.get_timing().batch_period);
  } else {
    min_batch_period_ -= min_batch_period_ / kMeanSampleCount;
  }
}

// It is too low while the thread is partly idle, because not all of its work is for frames.
double LoadLimiter::estimate_capacity_hz() const {
  return long_mean_utilisation_ > 0 ? long_mean_rate_hz_ / long_mean_utilisation_ : 0;
}

double LoadLimiter::compute_rate_limit_hz() const {
  return std::max(kLimitFactor * estimate_capacity_hz(), kMinRateHz);
}

void LoadLimiter::record_drop() {
  if (max_rate_hz_ == 0 && compute_rate_limit_hz() < offered_rate_hz_)
    max_rate_hz_ = compute_rate_limit_hz();
}

bool LoadLimiter::check_admission(TimePoint now) {
  if (now >= admission_time_ && (!has_backlog_ || now >= backlog_admission_time_)) return true;
  hold_time_ = now;
  return false;
}

void LoadLimiter::record_admission(TimePoint now) {
  ++admitted_count_;
  const auto postpone_time = [&](TimePoint& time, double rate_hz) {
    time = std::max(time, now - kBurstBatchCount * farm_.get_timing().batch_period) +
           convert_seconds(1 / rate_hz);
  };
  if (max_rate_hz_ > 0) postpone_time(admission_time_, max_rate_hz_);
  if (has_backlog_) postpone_time(backlog_admission_time_, kMinRateHz);
}

bool LoadLimiter::is_saturated() const {
  return offered_rate_hz_ > kMinRateHz &&
         mean_utilisation_ > kFullUtilisation * (1 - kSlackShare / 2);
}

bool LoadLimiter::is_overloaded(TimePoint now) const {
  return is_saturated() && estimate_capacity_hz() < offered_rate_hz_ &&
         now - hold_time_ <= kSampleBatchCount * farm_.get_timing().batch_period;
}

}  // namespace tfb
