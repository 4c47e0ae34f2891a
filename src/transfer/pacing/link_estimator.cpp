#include "transfer/pacing/link_estimator.h"

#include <cmath>
#include <utility>

#include "base/transport_tuning.h"

namespace tfb {

void LinkEstimator::record_frame(Duration declared_wire_time, bool is_link_idle) {
  if (is_link_idle) min_answer_delay_.reset();
  if (declaration_ == Declaration::kUnverified && declared_wire_time > kMaxUnverifiedWireTime) {
    declaration_ = Declaration::kInVerification;
  }
}

void LinkEstimator::record_delivery(std::uint64_t payload_bytes, Duration duration) {
  latest_excess_ = duration - link_.get_wire_time(payload_bytes);
  if (declaration_ == Declaration::kInVerification &&
      latest_excess_ < -kMaxQueueTime * kQueueMargin) {
    declaration_ = Declaration::kTooLow;
  }
  latest_bytes_per_s_ =
      static_cast<std::uint64_t>(static_cast<double>(payload_bytes) / kPayloadFraction /
                                 to_seconds(std::max(duration, kQueueDelay)));
  if (link_.bytes_per_s > 0) latest_bytes_per_s_ = std::min(latest_bytes_per_s_, link_.bytes_per_s);
  peak_bytes_per_s_ = std::max(peak_bytes_per_s_, latest_bytes_per_s_);
}

void LinkEstimator::record_answer(std::uint64_t payload_bytes, Duration delay) {
  round_bytes_per_s_ =
      static_cast<double>(payload_bytes) / to_seconds(std::max(delay, kQueueDelay));
  // The window's own queue explains a part of it.
  delay = std::max(delay - compute_link_time(get_window_bytes(), peak_bytes_per_s_), 0ns);
  round_trip_ = std::min(delay, min_answer_delay_.value_or(round_trip_));
  min_answer_delay_ = std::min(delay, min_answer_delay_.value_or(delay));
}

void LinkEstimator::record_congestion() {
  if (remaining_hold_count_ == 0 && hold_count_ <= UINT32_MAX / kGrantHoldFactor) {
    hold_count_ *= kGrantHoldFactor;
  }
  remaining_hold_count_ = hold_count_;
  peak_bytes_per_s_ = latest_bytes_per_s_;
  round_trip_ = {};  // It may have been the delay of the queue that has overflowed.
  is_congested_ = true;
  is_peak_measured_ = false;
}

void LinkEstimator::record_idle() {
  if (std::exchange(is_congested_, false)) return;
  // A frame that a fault has delayed verifies nothing.
  if (declaration_ == Declaration::kInVerification &&
      latest_excess_ < kMaxUnverifiedWireTime / kQueueMargin) {
    declaration_ = Declaration::kVerified;
  }
  if (remaining_hold_count_ == 0) {
    if (hold_count_ > 1) --hold_count_;
    return;
  }
  // The senders' schedule would put the difference into the queue, and congest it again.
  if (latest_excess_ <= kMaxQueueTime + round_trip_) --remaining_hold_count_;
  is_peak_measured_ = remaining_hold_count_ > 0;
}

std::uint64_t LinkEstimator::get_window_bytes(Duration round_trip) const {
  const auto bytes_per_s = static_cast<double>(peak_bytes_per_s_);
  double queued_bytes = bytes_per_s * to_seconds(kQueueDelay);
  if (link_.queue_bytes > 0) {
    queued_bytes = std::min(queued_bytes, static_cast<double>(link_.queue_bytes) / kQueueMargin);
  }
  // A window that only sustained the measured rate could never measure a higher one.
  const double path_bytes_per_s =
      std::min(kQueueMargin * std::max(bytes_per_s, round_bytes_per_s_),
               link_.bytes_per_s > 0 ? static_cast<double>(link_.bytes_per_s) : HUGE_VAL);
  return 1 + static_cast<std::uint64_t>(queued_bytes + bytes_per_s * to_seconds(kWakeupRoundTrip) +
                                        path_bytes_per_s * to_seconds(round_trip));
}

std::uint64_t LinkEstimator::get_bytes_per_s() const {
  return is_peak_measured_ ? peak_bytes_per_s_ : link_.bytes_per_s;
}

}  // namespace tfb
