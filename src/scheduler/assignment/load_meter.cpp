#include "scheduler/assignment/load_meter.h"

#include <algorithm>

namespace tfb {

namespace {

using Seconds = std::chrono::duration<double>;

}  // namespace

void LoadMeter::record_arrival(TimePoint first_piece_time) {
  if (sample_start_time_ != kLongAgo)
    longest_gap_ = std::max(longest_gap_, first_piece_time - newest_frame_time_);
  newest_frame_time_ = std::max(newest_frame_time_, first_piece_time);
  if (sample_start_time_ == kLongAgo) sample_start_time_ = newest_frame_time_;
  Seconds duration = newest_frame_time_ - sample_start_time_;
  // One gap of that length is a pause of the detector, not its rate.
  if (longest_gap_ > std::max<Seconds>(kSlackShare * duration, min_sample_duration_))
    duration -= longest_gap_;
  if (++sample_frame_count_ < kAverageSampleCount || duration < min_sample_duration_) return;
  set_frame_rate(static_cast<double>(sample_frame_count_) / duration.count());
  sample_frame_count_ = 0;
  longest_gap_ = {};
  sample_start_time_ = newest_frame_time_;
}

double LoadMeter::get_min_frame_rate_hz() const {
  const double min_rate_hz =
      static_cast<double>(sample_frame_count_) / to_seconds(min_sample_duration_);
  if (min_rate_hz < kMinGroupingRateHz || frame_rate_hz_ >= kMinGroupingRateHz)
    return frame_rate_hz_;
  return std::min(min_rate_hz, sum_capacities_hz());
}

double LoadMeter::get_min_utilisation() const {
  const double rate_hz = get_min_frame_rate_hz();
  return rate_hz > frame_rate_hz_ ? rate_hz / sum_capacities_hz() : utilisation_;
}

double LoadMeter::estimate_offered_rate_hz() const {
  return frame_rate_hz_ > 0 ? frame_rate_hz_ : sum_capacities_hz();
}

void LoadMeter::set_frame_rate(double frame_rate_hz) {
  const double capacity_hz = sum_capacities_hz();
  frame_rate_hz_ = std::min(frame_rate_hz, capacity_hz);
  utilisation_ = capacity_hz > 0 ? frame_rate_hz_ / capacity_hz : 0;
}

double LoadMeter::sum_capacities_hz() const {
  double capacity_hz = 0;
  for (const ReceiverRecord& receiver : state_.receivers) {
    if (partition_.has_receiver(receiver) && !receiver.is_retired)
      capacity_hz += receiver.capacity_hz;
  }
  return capacity_hz;
}

}  // namespace tfb
