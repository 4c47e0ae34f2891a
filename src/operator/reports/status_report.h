// The output of `tfb status` and `tfb replica list`.
#pragma once

#include "config/cluster_config.h"
#include "operator/client/cluster_view.h"
#include "operator/format/json.h"

namespace tfb {

// The registered receivers, and those of the cluster file that never registered, by name.
std::vector<ReceiverSummary> list_receivers(const ClusterConfig& config,
                                            const ClusterStatus& status);

Json describe_replicas(const ClusterView& view);
std::string format_replicas(const Json& replicas);

Json describe_status(const ClusterConfig& config, const ClusterView& view, bool lists_nodes);
std::string format_status(const Json& status);

}  // namespace tfb
