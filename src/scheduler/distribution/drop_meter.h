#pragma once

#include "scheduler/policy/farm_monitor.h"

namespace tfb {

// Remembers who was responsible for the drops of the last minute, for the status and the alerts.
class DropMeter {
 public:
  void record_drop(const FramesDropped& drop, const ClusterState& state, const FarmMonitor& farm,
                   TimePoint now);
  std::vector<RecentDrop> list_recent_drops(TimePoint now) const;

 private:
  using Cause = std::tuple<Outcome, std::optional<SenderId>, std::optional<ReceiverId>>;

  std::map<Cause, TimePoint> drop_times_;  // At most one entry for each reason and node.
};

}  // namespace tfb
