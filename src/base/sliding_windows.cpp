#include "base/sliding_windows.h"

#include <algorithm>
#include <cmath>

namespace tfb {

bool DelayWindow::add_sample(Duration delay, TimePoint now) {
  if (!samples_.empty() && now - samples_.back().time < kMinSampleInterval) return false;
  samples_.push_back({now, delay});
  sorted_delays_.insert(std::ranges::upper_bound(sorted_delays_, delay), delay);
  while (samples_.size() > min_count_ && now - samples_.front().time > span_) {
    sorted_delays_.erase(std::ranges::lower_bound(sorted_delays_, samples_.front().delay));
    samples_.erase(samples_.begin());
  }
  return true;
}

std::optional<Duration> DelayWindow::find_quantile(double fraction, TimePoint now) const {
  if (samples_.size() < min_count_ || now - samples_.back().time > span_) return std::nullopt;
  const auto last_index = static_cast<double>(sorted_delays_.size() - 1);
  return sorted_delays_[static_cast<std::size_t>(fraction * last_index)];
}

void RateWindow::add_amount(double amount, Duration duration, TimePoint now) {
  if (!buckets_.empty() && now - buckets_.back().start_time < span_ / kBucketCount) {
    Bucket& bucket = buckets_.back();
    bucket = {std::min(bucket.start_time, now - duration), now, bucket.amount + amount};
    return;
  }
  std::erase_if(buckets_, [&](const Bucket& bucket) { return now - bucket.end_time >= span_; });
  buckets_.push_back({now - duration, now, amount});
}

double RateWindow::get_amount_per_s(TimePoint now) const {
  double total = 0;
  for (const auto& [start_time, end_time, amount] : buckets_) {
    if (start_time > now - span_) {
      total += amount;
    } else if (end_time > now - span_) {
      total += amount * to_seconds(end_time - (now - span_)) / to_seconds(end_time - start_time);
    }
  }
  return total / to_seconds(span_);
}

std::uint8_t BusyWindow::get_percent(TimePoint now) const {
  return static_cast<std::uint8_t>(
      std::lround(100 * std::min(busy_seconds_.get_amount_per_s(now), 1.0)));
}

}  // namespace tfb
