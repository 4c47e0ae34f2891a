#pragma once

#include "scheduler/distribution/replica_interface.h"
#include "scheduler/health/farm_monitor.h"

namespace tfb {

ReceiverSummary summarize_receiver(const ClusterState& state, const FarmMonitor& farm,
                                   ReceiverId receiver_id, TimePoint now);

// Fills in the run, the counters and the nodes.
ClusterStatus summarize_cluster(const ClusterState& state, const FarmMonitor& farm,
                                const ReplicaOptions& options, TimePoint now);

}  // namespace tfb
