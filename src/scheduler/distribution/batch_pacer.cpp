#include "scheduler/distribution/batch_pacer.h"

#include <algorithm>

namespace tfb {

namespace {

// Without a queue, the period grows with the senders, whose wake-ups it saves, up to batch_period.
constexpr Duration kPeriodPerSender = 42us;
constexpr Duration kMinPeriod = 1ms;
constexpr int kRoundTripsPerPeriod = 2;
constexpr int kMaxStretchFactor = 4;        // Of the period without a queue.
constexpr int kMaxPeriodFactor = 2;         // Of batch_period.
constexpr int kSmoothedSampleCount = 256;   // About three rounds at 80 senders per replica.
constexpr Duration kTimestampUnit = 100us;  // Timestamps wrap after 6.5 s.

}  // namespace

std::uint16_t BatchPacer::create_timestamp(TimePoint now) {
  return static_cast<std::uint16_t>(now.time_since_epoch() / kTimestampUnit);
}

void BatchPacer::record_echo(std::uint16_t timestamp, TimePoint now) {
  const auto unit_count = static_cast<std::uint16_t>(create_timestamp(now) - timestamp);
  // The limit keeps a few distant or paused senders from slowing the others.
  const Duration sample = std::min(unit_count * kTimestampUnit, kMaxPeriodFactor * batch_period_);
  round_trip_time_ += (sample - round_trip_time_) / kSmoothedSampleCount;
}

Duration BatchPacer::get_period(std::size_t sender_count) const {
  const Duration scaled_period = kPeriodPerSender * static_cast<std::int64_t>(sender_count);
  const Duration min_period = std::min(std::max(scaled_period, kMinPeriod), batch_period_);
  return std::clamp(kRoundTripsPerPeriod * round_trip_time_, min_period,
                    std::min(kMaxStretchFactor * min_period, kMaxPeriodFactor * batch_period_));
}

}  // namespace tfb
