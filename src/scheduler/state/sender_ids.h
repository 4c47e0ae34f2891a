// A sender's identity is its name. A run's descriptor has the names, and so determines the sender
// ids that the state stores for that run. See journal/sender-identity.md.
#pragma once

#include "scheduler/state/cluster_state.h"

namespace tfb {

// Sets the senders of each partition's stopped runs from their descriptors. They lose the senders
// that `state.senders` lacks.
void map_stopped_runs(ClusterState& state);

// Returns the runs of which no sender set has the sender, and those of which every set has it.
std::pair<std::vector<RunId>, std::vector<RunId>> list_run_memberships(const ClusterState& state,
                                                                       SenderId id);

// Describes the first stored sender id that is out of range, or that names another sender than the
// descriptor of its run. Requires that the state has a sender list.
std::optional<std::string> find_stale_sender_id(const ClusterState& state);

}  // namespace tfb
