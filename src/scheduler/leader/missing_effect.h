#pragma once

#include "scheduler/state/cluster_state.h"

namespace tfb {

// For a command of an operator's request that `state` has refused. The state also refuses a command
// that would change nothing, so this returns nullopt if the request holds without it.
std::optional<std::string> describe_missing_effect(const ClusterState& state,
                                                   const Command& command);

}  // namespace tfb
