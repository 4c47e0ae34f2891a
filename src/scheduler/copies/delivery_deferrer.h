// Keeps a successor from delivering a frame that a worker of the superseded process still holds.
#pragma once

#include "protocol/handover_timing.h"
#include "scheduler/health/farm_monitor.h"

namespace tfb {

class DeliveryDeferrer {
 public:
  DeliveryDeferrer(const ClusterState& state, const FarmMonitor& farm)
      : state_(state), farm_(farm) {}

  std::vector<Command> record_handover(const HandoverReport& report, TimePoint now);
  std::vector<Command> find_expired_deferrals(TimePoint now);

 private:
  const ClusterState& state_;
  const FarmMonitor& farm_;
  std::map<FrameKey, TimePoint> report_times_;
};

// The superseded process stays until the outcome of its workers' deliveries is committed.
void add_deferred_frames(const HandoverReport& report, const ClusterState& state,
                         HandoverReply& reply);

}  // namespace tfb
