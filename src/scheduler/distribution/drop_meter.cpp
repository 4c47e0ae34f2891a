#include "scheduler/distribution/drop_meter.h"

#include <utility>

namespace tfb {

namespace {

constexpr Duration kRetentionTime = 60s;  // Prometheus' default scrape interval.

}  // namespace

// A drop that names both ends of its paths counts for the end that they have in common.
void DropMeter::record_drop(const FramesDropped& drop, const ClusterState& state,
                            const FarmMonitor& farm, TimePoint now) {
  const bool is_receiver_at_fault =
      drop.receiver_id &&
      2 * drop.senders.size() > state.get_serving_partition(drop.run_id).run.senders.size() &&
      std::ranges::all_of(drop.senders, [&](SenderId id) { return farm.is_sender_up(id, now); });
  if (drop.senders.empty() || is_receiver_at_fault) {
    drop_times_[{drop.reason, std::nullopt, drop.receiver_id, drop.attribution}] = now;
    return;
  }
  for (const SenderId sender_id : drop.senders) {
    drop_times_[{drop.reason, sender_id, std::nullopt, drop.attribution}] = now;
  }
}

void DropMeter::restore_drops(const ClusterState& state, const FarmMonitor& farm, TimePoint now,
                              std::chrono::microseconds unix_time) {
  DropMeter restored;
  for (const auto& [reason, latest] : state.operator_state.latest_drops) {
    const auto age = unix_time - latest.unix_time.value_or(unix_time);
    if (std::chrono::abs(age) >= to_microseconds(kRetentionTime)) continue;
    restored.record_drop(latest.drop, state, farm, now - std::max(age, 0us));
  }
  for (const auto& [cause, time] : restored.drop_times_) {
    TimePoint& known_time = drop_times_.try_emplace(cause, time).first->second;
    known_time = std::max(known_time, time);
  }
}

void DropMeter::forget_receiver(ReceiverId receiver_id) {
  for (const auto& [cause, time] : std::exchange(drop_times_, {})) {
    Cause next_cause = cause;
    auto& named_id = std::get<std::optional<ReceiverId>>(next_cause);
    if (named_id == receiver_id) named_id = kUnknownReceiverId;
    TimePoint& known_time = drop_times_.try_emplace(next_cause, time).first->second;
    known_time = std::max(known_time, time);
  }
}

std::vector<RecentDrop> DropMeter::list_recent_drops(TimePoint now) const {
  std::vector<RecentDrop> drops;
  for (const auto& [cause, time] : drop_times_) {
    const auto& [reason, sender_id, receiver_id, attribution] = cause;
    if (now - time < kRetentionTime) {
      drops.push_back({reason, sender_id, receiver_id, to_microseconds(now - time), attribution});
    }
  }
  return drops;
}

}  // namespace tfb
