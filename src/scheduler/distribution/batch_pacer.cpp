#include "scheduler/distribution/batch_pacer.h"

#include <algorithm>

#include "protocol/tuning.h"

namespace tfb {

namespace {

constexpr Duration kTimestampUnit = 100us;  // Timestamps wrap after 6.5 s.
// A frame waits for half of the status delay twice, which adds at most this part of its wire time.
constexpr int kPeriodsPerWireTime = 9;
constexpr Duration kMaxStatusDelay = UINT8_MAX * 1ms;  // The range of its field.

}  // namespace

std::uint16_t BatchPacer::create_timestamp(TimePoint now) {
  return static_cast<std::uint16_t>(now.time_since_epoch() / kTimestampUnit);
}

Duration BatchPacer::get_timestamp_age(std::uint16_t timestamp, TimePoint now) {
  return static_cast<std::uint16_t>(create_timestamp(now) - timestamp) * kTimestampUnit;
}

void BatchPacer::record_echo(std::uint16_t timestamp, TimePoint now) {
  // The limit keeps a few distant or paused senders from slowing the others.
  const Duration sample = std::min(get_timestamp_age(timestamp, now), 2 * batch_period_);
  round_trip_time_ += (sample - round_trip_time_) / kEchoSampleCount;
}

void BatchPacer::record_wire_time(Duration wire_time) {
  const Duration sample = std::min(wire_time / kPeriodsPerWireTime, 2 * batch_period_);
  wire_period_ += (sample - wire_period_) / kAverageSampleCount;
}

Duration BatchPacer::get_status_delay(std::size_t sender_count) const {
  const Duration delay = get_period(sender_count) - std::max(2 * round_trip_time_, batch_period_);
  return std::chrono::floor<std::chrono::milliseconds>(std::clamp(delay, 0ns, kMaxStatusDelay));
}

Duration BatchPacer::get_collection_duration(std::size_t sender_count) const {
  const Duration period = get_period(sender_count);
  return period - std::max(period - get_status_delay(sender_count), batch_period_) / 2;
}

Duration BatchPacer::get_period(std::size_t sender_count) const {
  const Duration scaled_period = kBatchPeriodPerSender * static_cast<std::int64_t>(sender_count);
  // With few senders, a round beyond batch_period would save less than its extra milestones cost.
  const Duration max_load_period = std::clamp(4 * scaled_period, batch_period_, 2 * batch_period_);
  const Duration min_period =
      std::max(std::min(std::max(scaled_period, kMinBatchPeriod), batch_period_),
               std::min(load_period_, max_load_period));
  // A round trip fits into the first half of the period, in which the leader collects statuses.
  return std::clamp(2 * round_trip_time_, std::max(min_period, wire_period_), 2 * batch_period_);
}

}  // namespace tfb
