#pragma once

#include <functional>

#include "config/cluster_config.h"
#include "preflight/check_finding.h"

namespace tfb {

// Gives each group of jobs job_count placeholder names, so that its jobs count like listed nodes.
ClusterConfig expand_job_groups(ClusterConfig config);
// The group's first and last name.
std::string describe_group(const NodeGroup& group);
// The load on the busiest link of `group`. The nodes of its role that have one data address share a
// link, whatever their group, unless that is a loopback address.
double sum_link_bytes_per_s(const ClusterConfig& config, const NodeGroup& group,
                            const std::function<double(const NodeGroup&)>& get_node_bytes_per_s);
bool is_loopback_host(std::string_view host);

// Finds lists of hosts and addresses that give a node the entry of another.
void check_placement(const ClusterConfig& config, Findings& findings);

}  // namespace tfb
