#pragma once

#include "scheduler/policy/farm_monitor.h"
#include "scheduler/policy/frame_tracker.h"

namespace tfb {

// What every part of a Leader reads.
struct PolicyContext {
  TimePoint get_drop_time(FrameKey key) const {
    return tracker.get_frames().at(key.frame_id).first_piece_time + timing.get_drop_age();
  }

  const ClusterState& state;
  const FarmMonitor& farm;
  const FrameTracker& tracker;
  Timing timing;
  // The scheduler had no lasting leader between these times.
  TimePoint outage_start_time;
  TimePoint term_start_time;
};

}  // namespace tfb
