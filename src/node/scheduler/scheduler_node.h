// The process of one replica: it connects the state machine to the disk and the network.
#pragma once

#include "node/node_context.h"

namespace tfb {

// Runs until a stop signal, or until the replica is moved to another address. Start-up and storage
// errors are exceptions.
StopCause run_scheduler_node(ClusterConfig config, const std::string& name);

}  // namespace tfb
