#pragma once

#include "config/cluster_config.h"
#include "preflight/check_finding.h"

namespace tfb {

// Completes a handshake with every node of `role`, concurrently and within 2 s. A refused
// connection is only a warning: the path works, and the node is not running yet.
void check_reachability(const ClusterConfig& config, NodeRole role,
                        const std::string& source_address, Findings& findings);

}  // namespace tfb
