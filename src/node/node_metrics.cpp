#include "node/node_metrics.h"

#include "net/counters.h"

namespace tfb {

void add_common_metrics(const NodeConfig& node, MetricsPage& page) {
  MetricLabels labels;
  for (const auto& [key, value] : node.settings.labels) labels.emplace_back("label_" + key, value);
  page.add_gauge("node_info", "The node's labels from the cluster file.", 1, labels);
  const NetworkCounters& counters = get_network_counters();
  page.add_counter("rejected_handshakes_total", "Accepted connections that did not authenticate.",
                   counters.rejected_handshake_count);
  page.add_counter("failed_dials_total", "Connection attempts that failed.",
                   counters.failed_dial_count);
  page.add_counter("failed_lookups_total", "Host name lookups that failed or met a DNS timeout.",
                   counters.failed_lookup_count);
  page.add_counter("failed_accepts_total", "Connections refused for lack of descriptors or memory.",
                   counters.failed_accept_count);
  page.add_counter("malformed_messages_total", "Control connections closed for bad input.",
                   counters.malformed_message_count);
  page.add_counter("queue_overflows_total", "Control connections closed for a full output queue.",
                   counters.queue_overflow_count);
}

void add_data_node_metrics(bool is_registered, std::uint64_t closed_connection_count,
                           std::uint64_t malformed_input_count, MetricsPage& page) {
  page.add_gauge("registered", "1 once the schedulers have registered this process.",
                 is_registered);
  page.add_counter("closed_data_connections_total", "Data connections that ended.",
                   closed_connection_count);
  page.add_counter("malformed_data_inputs_total", "Data connections closed for bad input.",
                   malformed_input_count);
}

void add_queue_metrics(const QueueReport& queues, MetricsPage& page) {
  page.add_gauge("link_busy_ratio", "Part of the recent time in which the node's link was busy.",
                 queues.link_busy_percent / 100.0);
  page.add_gauge("timer_lateness_seconds", "Median lateness of the node's recent timers.",
                 to_seconds(queues.timer_lateness));
}

}  // namespace tfb
