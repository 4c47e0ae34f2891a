#pragma once

#include "scheduler/distribution/replica_interface.h"
#include "scheduler/policy/farm_monitor.h"

namespace tfb {

// Fills in the run, the counters and the nodes.
ClusterStatus summarize_cluster(const ClusterState& state, const FarmMonitor& farm,
                                const ReplicaOptions& options, TimePoint now);

}  // namespace tfb
