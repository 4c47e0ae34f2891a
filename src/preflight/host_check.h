#pragma once

#include "config/cluster_config.h"
#include "preflight/check_finding.h"

namespace tfb {

// Checks that this machine can run the nodes that the cluster file places on `host`, and the jobs
// `job_names`: limits, kernel options, keys, directories, addresses and reachability. It changes
// nothing. Throws ConfigError if the file places no node there.
Findings check_host(const ClusterConfig& config, const std::string& host,
                    const std::vector<std::string>& job_names = {});

}  // namespace tfb
