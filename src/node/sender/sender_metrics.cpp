#include "node/sender/sender_metrics.h"

#include "node/node_metrics.h"

namespace tfb {
namespace {

void add_transport_metrics(const PieceSenderCounters& counters, MetricsPage& page) {
  page.add_gauge("sender_connected_receivers", "Receivers that have a data connection.",
                 counters.connected_receiver_count);
  page.add_gauge("sender_queued_pieces", "Assigned pieces that are not completely written.",
                 counters.queued_piece_count);
  page.add_counter("sender_sent_pieces_total", "Pieces written.", counters.sent_piece_count);
  page.add_counter("sender_sent_bytes_total", "Payload written.", counters.sent_bytes);
  page.add_counter("sender_resent_pieces_total", "Pieces written again after a reconnect.",
                   counters.resent_piece_count);
}

}  // namespace

void add_sender_metrics(const NodeSettings& settings, const Sender& sender, const PieceStore& store,
                        const PieceSender& transport, MetricsPage& page) {
  const SenderCounters counters = sender.get_counters();
  page.add_gauge("sender_held_pieces", "Pieces in the buffer.", counters.held_piece_count);
  page.add_gauge("sender_held_pieces_limit", "max_piece_count.", settings.max_piece_count);
  page.add_gauge("sender_held_bytes", "Payload in the buffer.", counters.held_bytes);
  page.add_gauge("sender_buffer_bytes", "buffer_bytes.", settings.buffer_bytes);
  page.add_gauge("sender_overdue_pieces", "Pieces past the deadline that wait for a majority.",
                 counters.overdue_piece_count);
  page.add_counter("sender_replica_changes_total", "Changes of the followed replica.",
                   counters.replica_change_count);
  page.add_counter("sender_invalid_descriptors_total", "Invalid pieces that the readout published.",
                   store.get_invalid_descriptor_count());
  for (std::size_t index = 0; index < counters.outcome_counts.size(); ++index) {
    page.add_counter("sender_outcomes_total", "Outcomes reported to the readout.",
                     counters.outcome_counts[index],
                     {{"outcome", std::string(get_name(static_cast<Outcome>(index)))}});
  }
  for (std::size_t index = 0; index < counters.discard_counts.size(); ++index) {
    page.add_counter("sender_discarded_pieces_total",
                     "Pieces that were repeated, outside the running run, or corrupt.",
                     counters.discard_counts[index],
                     {{"cause", std::string(get_name(static_cast<DiscardCause>(index)))}});
  }
  const QueueReport queues = transport.create_queue_report();
  add_queue_metrics(queues, page);
  page.add_gauge("sender_link_bytes_per_second", "Payload delivered per second of a busy link.",
                 queues.link_bytes_per_s);
  page.add_gauge("sender_data_path_delay_seconds", "Least queue delay of the recent echoes.",
                 to_seconds(queues.data_path_delay.value_or(DataPathDelay{}).minimum));
  const auto transport_counters = transport.get_counters();
  add_transport_metrics(transport_counters, page);
  add_data_node_metrics(sender.is_registered(), transport_counters.closed_connection_count,
                        transport_counters.malformed_input_count, page);
}

}  // namespace tfb
