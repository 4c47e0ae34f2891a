#include "scheduler/distribution/drop_meter.h"

namespace tfb {

namespace {

constexpr Duration kRetentionTime = 60s;  // Prometheus' default scrape interval.

}  // namespace

// A drop that names both ends of its paths counts for the end that they have in common.
void DropMeter::record_drop(const FramesDropped& drop, const ClusterState& state,
                            const FarmMonitor& farm, TimePoint now) {
  const bool is_receiver_at_fault =
      drop.receiver_id && 2 * drop.senders.size() > state.run.senders.size() &&
      std::ranges::all_of(drop.senders, [&](SenderId id) { return farm.is_sender_up(id, now); });
  if (drop.senders.empty() || is_receiver_at_fault) {
    drop_times_[{drop.reason, std::nullopt, drop.receiver_id}] = now;
    return;
  }
  for (const SenderId sender_id : drop.senders) {
    drop_times_[{drop.reason, sender_id, std::nullopt}] = now;
  }
}

std::vector<RecentDrop> DropMeter::list_recent_drops(TimePoint now) const {
  std::vector<RecentDrop> drops;
  for (const auto& [cause, time] : drop_times_) {
    const auto& [reason, sender_id, receiver_id] = cause;
    if (now - time < kRetentionTime) {
      drops.push_back({reason, sender_id, receiver_id, to_microseconds(now - time)});
    }
  }
  return drops;
}

}  // namespace tfb
