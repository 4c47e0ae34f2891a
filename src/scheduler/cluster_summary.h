#pragma once

#include "scheduler/farm_monitor.h"
#include "scheduler/replica_interface.h"

namespace tfb {

// Fills in the run, the counters and the nodes.
ClusterStatus summarize_cluster(const ClusterState& state, const FarmMonitor& farm,
                                const ReplicaOptions& options, TimePoint now);

}  // namespace tfb
