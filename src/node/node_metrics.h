// The metrics that several roles have.
#pragma once

#include "config/cluster_config.h"
#include "metrics/metrics_page.h"

namespace tfb {

// Those of every role.
void add_common_metrics(const NodeConfig& node, MetricsPage& page);
// Those of senders and receivers. The counts are of data connections.
void add_data_node_metrics(bool is_registered, std::uint64_t closed_connection_count,
                           std::uint64_t malformed_input_count, MetricsPage& page);

}  // namespace tfb
