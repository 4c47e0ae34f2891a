#pragma once

#include "config/cluster_config.h"
#include "operator/format/json.h"

namespace tfb {

// The metrics address of each node, in the format of Prometheus's file and HTTP service discovery.
Json describe_metrics_targets(const ClusterConfig& config);

}  // namespace tfb
