#pragma once

#include "config/cluster_config.h"
#include "preflight/check_finding.h"

namespace tfb {

// The group's first and last name.
std::string describe_group(const NodeGroup& group);
// The most nodes of `group` that have one data address, other than a loopback address.
std::size_t count_nodes_per_link(const NodeGroup& group);
bool is_loopback_host(std::string_view host);

// Finds lists of hosts and addresses that give a node the entry of another.
void check_placement(const ClusterConfig& config, Findings& findings);

}  // namespace tfb
