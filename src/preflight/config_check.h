#pragma once

#include "config/cluster_config.h"
#include "preflight/check_finding.h"

namespace tfb {

// Checks that the declared capacities, buffers and links can carry the declared load.
Findings check_config(const ClusterConfig& config);

}  // namespace tfb
