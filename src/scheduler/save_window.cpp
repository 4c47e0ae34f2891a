#include "scheduler/save_window.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tfb {

namespace {

constexpr Duration kWindow = 60s;
constexpr Duration kMinSpan = 50s;
constexpr std::size_t kMaxFarmSize = 64;
constexpr std::size_t kMaxSaveCount = 2048;
// The part of the balance bound that is left for the error of the estimated share.
constexpr double kMarginFrames = 0.15;
// A receiver that is further from its share has been unhealthy.
constexpr double kMaxErrorFrames = 2;

}  // namespace

void SaveWindow::record_save(ReceiverId receiver_id, std::chrono::microseconds entry_time,
                             TimePoint now) {
  latest_save_time_ = now;
  saves_.emplace_back(entry_time, receiver_id);
  while (saves_.size() > kMaxSaveCount || entry_time - saves_.front().first > kWindow)
    saves_.pop_front();
}

SaveWindow::Limits SaveWindow::compute_limits(const ClusterState& state, TimePoint now) const {
  const std::size_t receiver_count = state.receivers.size();
  if (receiver_count > kMaxFarmSize || saves_.size() < 2) return {};
  const Duration span = saves_.back().first - saves_.front().first;
  if (span < kMinSpan) return {};
  std::vector<std::vector<TimePoint>> times(receiver_count);
  const TimePoint start_time = latest_save_time_ - span;
  std::vector<Duration> gaps;
  std::chrono::microseconds previous_time = saves_.front().first;
  for (const auto& [time, receiver_id] : saves_) {
    times[to_integer(receiver_id)].push_back(start_time + (time - saves_.front().first));
    gaps.push_back(time - std::exchange(previous_time, time));
  }
  std::ranges::sort(gaps);
  const Duration frame_period = std::max<Duration>(1ms, gaps[gaps.size() / 2]);

  // The share per unit of capacity: first of all receivers, then of those that are near it.
  double unit_share = 0;
  const auto is_regular = [&](std::size_t index) {
    return unit_share == 0 ||
           std::abs(static_cast<double>(times[index].size()) -
                    unit_share * state.receivers[index].capacity_hz) < kMaxErrorFrames;
  };
  for (int pass = 0; pass < 2; ++pass) {
    double count = 0;
    double capacity_hz = 0;
    for (std::size_t index = 0; index < receiver_count; ++index) {
      if (!is_regular(index)) continue;
      count += static_cast<double>(times[index].size());
      capacity_hz += state.receivers[index].capacity_hz;
    }
    if (count == 0) return {};
    unit_share = count / capacity_hz;
  }

  Limits limits{std::vector<Limit>(receiver_count), frame_period};
  const double scale = 1 + to_seconds(start_time + kWindow - now) / to_seconds(frame_period) /
                               static_cast<double>(saves_.size());
  for (std::size_t index = 0; index < receiver_count; ++index) {
    if (!is_regular(index)) continue;
    const ReceiverRecord& receiver = state.receivers[index];
    std::vector<TimePoint>& own = times[index];
    for (const FrameKey key : receiver.frames) {
      if (!state.find_frame(key)->is_saved) own.push_back(now);
    }
    const double share = unit_share * receiver.capacity_hz * scale;
    const double bound = std::max(share / 10, 1.1) - kMarginFrames;
    const auto min_count = static_cast<std::size_t>(std::max(0.0, std::ceil(share - bound)));
    const auto max_count = static_cast<std::size_t>(share + bound);
    if (max_count > 0 && own.size() >= max_count) {
      limits.receivers[index].release_time = own[own.size() - max_count] + kWindow;
    }
    if (min_count == 0) continue;
    limits.receivers[index].deadline =
        kWindow + (own.size() >= min_count ? own[own.size() - min_count] : start_time);
  }
  return limits;
}

}  // namespace tfb
