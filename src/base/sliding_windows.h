// Statistics over the recent past, without a clock.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"

namespace tfb {

// The delays of the last `span`, or the last `min_count` if those are more.
class DelayWindow {
 public:
  // A sample that follows the previous one sooner is ignored, so one stall gives one sample.
  static constexpr Duration kMinSampleInterval = 15ms;

  DelayWindow(Duration span, std::size_t min_count) : span_(span), min_count_(min_count) {}

  // Returns false if the sample is ignored.
  bool add_sample(Duration delay, TimePoint now);
  // Returns nullopt with fewer than `min_count` samples, or if none is from the last `span`.
  std::optional<Duration> find_quantile(double fraction, TimePoint now) const;

 private:
  struct Sample {
    TimePoint time;
    Duration delay;
  };

  Duration span_;
  std::size_t min_count_;
  std::vector<Sample> samples_;  // Oldest first.
  std::vector<Duration> sorted_delays_;
};

// The mean rate of a quantity, such as bytes or busy seconds, over the last `span`.
class RateWindow {
 public:
  explicit RateWindow(Duration span) : span_(span) {}

  // `amount` has accrued evenly in the `duration` before `now`.
  void add_amount(double amount, Duration duration, TimePoint now);
  double get_amount_per_s(TimePoint now) const;

 private:
  static constexpr int kBucketCount = 32;

  struct Bucket {
    TimePoint start_time;
    TimePoint end_time;
    double amount;
  };

  Duration span_;
  std::vector<Bucket> buckets_;  // Oldest first.
};

// The part of the last `span` in which a resource was busy.
class BusyWindow {
 public:
  explicit BusyWindow(Duration span) : busy_seconds_(span) {}

  // The resource has been busy for the `duration` before `now`.
  void add_busy_time(Duration duration, TimePoint now) {
    busy_seconds_.add_amount(to_seconds(duration), duration, now);
  }
  std::uint8_t get_percent(TimePoint now) const;

 private:
  RateWindow busy_seconds_;
};

}  // namespace tfb
