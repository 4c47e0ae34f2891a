#pragma once

#include "config/cluster_config.h"
#include "preflight/check_finding.h"

namespace tfb {

// Compares the kernel's tables with what `nodes`, which share this machine, need for their peers.
// packaging/sysctl.conf has the values for the full shape.
void check_kernel_settings(const ClusterConfig& config, const std::vector<NodeConfig>& nodes,
                           Findings& findings,
                           const std::filesystem::path& sysctl_directory = "/proc/sys");

}  // namespace tfb
