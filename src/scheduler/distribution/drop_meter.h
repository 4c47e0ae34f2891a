#pragma once

#include "scheduler/health/farm_monitor.h"

namespace tfb {

// Remembers who was responsible for the drops of the last minute, for the status and the alerts.
class DropMeter {
 public:
  void record_drop(const FramesDropped& drop, const ClusterState& state, const FarmMonitor& farm,
                   TimePoint now);
  // Adds the state's latest drops, for a replica that did not see them happen. Their ages are then
  // only as exact as the agreement of this host's wall clock with their leader's.
  void restore_drops(const ClusterState& state, const FarmMonitor& farm, TimePoint now,
                     std::chrono::microseconds unix_time);
  // Its drops then name kUnknownReceiverId, because the id may be reused.
  void forget_receiver(ReceiverId receiver_id);
  std::vector<RecentDrop> list_recent_drops(TimePoint now) const;

 private:
  using Cause =
      std::tuple<Outcome, std::optional<SenderId>, std::optional<ReceiverId>, Attribution>;

  std::map<Cause, TimePoint> drop_times_;  // One entry per reason, node and attribution.
};

}  // namespace tfb
