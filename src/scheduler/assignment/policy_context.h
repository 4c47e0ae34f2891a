#pragma once

#include "scheduler/assignment/frame_tracker.h"
#include "scheduler/health/farm_monitor.h"

namespace tfb {

// What every part of a partition's policy reads.
struct PolicyContext {
  const LeaderEstimates& get_estimates() const { return farm.get_estimates(partition.get_index()); }
  TimePoint get_drop_time(FrameKey key) const {
    return tracker.get_frame(key.frame_id).first_piece_time + timing.get_drop_age();
  }

  const ClusterState& state;
  const PartitionState& partition;
  const FarmMonitor& farm;
  const FrameTracker& tracker;
  Timing timing;
  // The scheduler had no lasting leader between these times.
  TimePoint outage_start_time;
  TimePoint term_start_time;
  bool awaits_claims = false;  // See ClaimArbiter.
};

}  // namespace tfb
