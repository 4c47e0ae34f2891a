#include "operator/reports/metrics_targets.h"

namespace tfb {

Json describe_metrics_targets(const ClusterConfig& config) {
  Json entries = Json::array();
  for (const NodeRole role : kNodeRoles) {
    for (const NodeConfig& node : list_nodes(config, role)) {
      if (node.metrics_endpoint.port == 0) continue;
      entries.push_back(
          {{"targets", {format_endpoint(node.metrics_endpoint)}},
           {"labels",
            {{"cluster", config.cluster_id}, {"role", get_role_name(role)}, {"node", node.name}}}});
    }
  }
  return entries;
}

}  // namespace tfb
