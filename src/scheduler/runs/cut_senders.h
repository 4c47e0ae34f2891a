// What the receivers report about the senders' data paths.
#pragma once

#include "scheduler/assignment/frame_tracker.h"
#include "scheduler/health/farm_monitor.h"

namespace tfb {

// The senders to which over half of the receivers in service have no data connection, ascending.
std::vector<SenderId> list_unreachable_senders(const ClusterState& state,
                                               const PartitionState& partition,
                                               const FarmMonitor& farm);

// Those, and the senders whose pieces stall frames older than drop_margin on several receivers.
std::vector<SenderId> list_cut_senders(const ClusterState& state, const FrameTracker& tracker,
                                       const FarmMonitor& farm, TimePoint now);

}  // namespace tfb
