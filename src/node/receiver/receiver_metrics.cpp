#include "node/receiver/receiver_metrics.h"

#include <limits>

#include "node/node_metrics.h"

namespace tfb {
namespace {

void add_transport_metrics(const PieceReceiverCounters& counters, MetricsPage& page) {
  page.add_gauge("receiver_connected_senders", "Senders that have a data connection.",
                 counters.connected_sender_count);
  page.add_counter("receiver_received_pieces_total", "Pieces verified.",
                   counters.received_piece_count);
  page.add_counter("receiver_received_bytes_total", "Payload received.", counters.received_bytes);
  page.add_counter("receiver_discarded_pieces_total", "Repeated pieces, and those of old attempts.",
                   counters.discarded_piece_count);
  page.add_counter("receiver_checksum_errors_total", "Pieces with a wrong checksum.",
                   counters.checksum_error_count);
}

}  // namespace

void add_receiver_metrics(const NodeSettings& settings, const Receiver& receiver,
                          const PieceReceiver& transport, MetricsPage& page) {
  const ReceiverCounters counters = receiver.get_counters();
  page.add_gauge("receiver_slots", "slot_count.", settings.slot_count);
  page.add_gauge("receiver_free_slots", "Slots without a frame.", counters.free_slot_count);
  page.add_gauge("receiver_buffer_bytes", "buffer_bytes, or 0 with slot_bytes.",
                 settings.buffer_bytes);
  page.add_gauge("receiver_used_bytes", "The part of buffer_bytes that frames occupy.",
                 counters.used_bytes);
  page.add_counter("receiver_saved_frames_total", "Frames saved here.", counters.saved_count);
  page.add_counter("receiver_revoked_attempts_total", "Attempts revoked.", counters.revoked_count);
  page.add_counter("receiver_refetched_frames_total", "Saved frames fetched again.",
                   counters.refetched_count);
  page.add_counter("receiver_released_frames_total", "Frames that reconstruction released.",
                   counters.released_count);
  page.add_counter("receiver_lost_workers_total", "Workers that exited while they held a frame.",
                   counters.worker_lost_count);
  page.add_counter("receiver_failed_frames_total", "Frames written to the quarantine directory.",
                   counters.failed_count);
  page.add_gauge(
      "receiver_measured_capacity_hz", "worker_count over the mean processing time.",
      receiver.get_measured_capacity_hz().value_or(std::numeric_limits<double>::quiet_NaN()));
  add_queue_metrics(receiver.get_queue_report(), page);
  const auto transport_counters = transport.get_counters();
  add_transport_metrics(transport_counters, page);
  add_data_node_metrics(receiver.is_registered(), transport_counters.closed_connection_count,
                        transport_counters.malformed_input_count, page);
}

}  // namespace tfb
