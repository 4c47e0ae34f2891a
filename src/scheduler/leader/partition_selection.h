// Which partition an operator's request is about.
#pragma once

#include "scheduler/distribution/replica_interface.h"
#include "scheduler/state/cluster_state.h"

namespace tfb {

std::vector<SenderId> select_senders(const ReplicaOptions& options, const NodeSelector& selector);

// The partition that owns one of `senders`, or else one that is not in use. It may be a new one.
PartitionIndex select_partition(const ClusterState& state, const std::vector<SenderId>& senders);
// Returns nullopt if there is no `run_id` while several partitions are in use.
std::optional<PartitionIndex> select_partition(const ClusterState& state,
                                               std::optional<RunId> run_id);
// Returns nullopt also for a request that neither starts, continues nor stops a run.
std::optional<PartitionIndex> select_partition(const ClusterState& state,
                                               const ReplicaOptions& options,
                                               const OperatorCommand& command);

// The refusal of a request that needs `option` to name its run.
std::string describe_ambiguity(const ClusterState& state, const char* option);

}  // namespace tfb
