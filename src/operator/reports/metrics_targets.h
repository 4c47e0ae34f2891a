#pragma once

#include "config/cluster_config.h"
#include "operator/format/json.h"
#include "protocol/operator_command.h"

namespace tfb {

// The metrics address of each node, in the format of Prometheus's file and HTTP service discovery.
// Has the listed nodes.
Json describe_metrics_targets(const ClusterConfig& config);

bool has_job_metrics(const ClusterConfig& config);
// Adds the jobs that have neither left nor been retired. If `status` is not current, it also adds
// an entry without targets that says so.
void add_job_targets(const ClusterConfig& config, const ClusterStatus& status, Json& entries);

}  // namespace tfb
