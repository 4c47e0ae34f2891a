// The process of one sender: it connects the state machine to the buffer and the network.
#pragma once

#include "node/node_context.h"

namespace tfb {

// Runs until a stop signal, or until it is superseded. Start-up errors are exceptions.
StopCause run_sender_node(const ClusterConfig& config, const std::string& name);

}  // namespace tfb
