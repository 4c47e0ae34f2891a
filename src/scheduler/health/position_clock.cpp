#include "scheduler/health/position_clock.h"

#include <algorithm>

namespace tfb {

namespace {

constexpr Duration kResolution = 250ms;
constexpr std::size_t kMaxSampleCount = 1h / kResolution;

}  // namespace

void PositionClock::record_position(LogPosition position, TimePoint now) {
  // A replica that catches up already has the leader's time for this position.
  if (!samples_.empty() && position <= samples_.back().position) return;
  if (samples_.empty() || now - samples_.back().time >= kResolution) samples_.push_back({0, now});
  samples_.back().position = position;
  if (samples_.size() > kMaxSampleCount) samples_.pop_front();
}

Duration PositionClock::get_age(LogPosition position, TimePoint now) const {
  const auto sample = std::ranges::lower_bound(samples_, position, {}, &Sample::position);
  return sample == samples_.end() ? Duration() : now - sample->time;
}

Duration PositionClock::get_min_age(LogPosition position, TimePoint now) const {
  return std::max(get_age(position, now) - kResolution, Duration());
}

std::vector<PositionAge> PositionClock::list_ages(TimePoint now) const {
  std::vector<PositionAge> ages;
  for (auto sample = samples_.begin(); sample != samples_.end();) {
    const Duration age = now - sample->time;
    ages.push_back({sample->position, age});
    sample = std::ranges::lower_bound(std::next(sample), samples_.end(), sample->time + age / 8, {},
                                      &Sample::time);
  }
  return ages;
}

void PositionClock::merge_ages(std::span<const PositionAge> ages, TimePoint now) {
  if (std::ranges::none_of(ages, [&](const PositionAge& entry) {
        return entry.age > get_age(entry.position, now) + 2 * kResolution;
      })) {
    return;
  }
  std::erase_if(samples_, [&](const Sample& sample) {
    return sample.position >= ages.front().position || sample.time >= now - ages.front().age;
  });
  for (const PositionAge& entry : ages) record_position(entry.position, now - entry.age);
}

}  // namespace tfb
