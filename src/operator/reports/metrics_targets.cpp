#include "operator/reports/metrics_targets.h"

#include <algorithm>

namespace tfb {
namespace {

void add_target(const ClusterConfig& config, const NodeConfig& node, Json& entries) {
  if (node.metrics_endpoint.port == 0) return;
  entries.push_back({{"targets", {format_endpoint(node.metrics_endpoint)}},
                     {"labels",
                      {{"cluster", config.cluster_id},
                       {"role", get_role_name(node.role)},
                       {"node", node.name}}}});
}

// Returns nullopt if this cluster file has no group for the job.
std::optional<NodeConfig> find_job(const ClusterConfig& config, const std::string& name) {
  try {
    NodeConfig node = find_node(config, NodeRole::kReceiver, name);
    return node.settings.is_job ? std::optional(std::move(node)) : std::nullopt;
  } catch (const ConfigError&) {
    return std::nullopt;
  }
}

}  // namespace

Json describe_metrics_targets(const ClusterConfig& config) {
  Json entries = Json::array();
  for (const NodeRole role : kNodeRoles) {
    for (const NodeConfig& node : list_nodes(config, role)) add_target(config, node, entries);
  }
  return entries;
}

bool has_job_metrics(const ClusterConfig& config) {
  return std::ranges::any_of(config.groups, [](const NodeGroup& group) {
    return group.settings.is_job && group.metrics_port != 0;
  });
}

void add_job_targets(const ClusterConfig& config, const ClusterStatus& status, Json& entries) {
  for (const ReceiverSummary& receiver : status.receivers) {
    if (!receiver.profile.is_job || receiver.has_left || receiver.is_retired) continue;
    std::optional<NodeConfig> job = find_job(config, receiver.profile.name);
    if (!job) continue;
    // Without an entry in the cluster file, the host is the job's name, which need not resolve.
    if (job->metrics_endpoint.host == job->name && !receiver.job_address.empty())
      job->metrics_endpoint.host = parse_endpoint(receiver.job_address).host;
    add_target(config, *job, entries);
  }
  if (status.is_caught_up && status.leader_index) return;
  entries.push_back({{"targets", Json::array()}, {"labels", {{"__meta_tfb_jobs", "outdated"}}}});
}

}  // namespace tfb
