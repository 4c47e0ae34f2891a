// The metrics that several roles have.
#pragma once

#include "config/cluster_config.h"
#include "metrics/metrics_page.h"
#include "protocol/queue_report.h"

namespace tfb {

// Those of every role.
void add_common_metrics(const NodeConfig& node, MetricsPage& page);
// Those of senders and receivers. The counts are of data connections.
void add_data_node_metrics(bool is_registered, std::uint64_t closed_connection_count,
                           std::uint64_t malformed_input_count, MetricsPage& page);
// What a sender or receiver states about its queues.
void add_queue_metrics(const QueueReport& queues, MetricsPage& page);

}  // namespace tfb
