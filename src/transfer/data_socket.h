// Options and kernel state of data sockets. docs/internals/transfer.md gives the reason for each
// option.
#pragma once

#include <cstdint>

#include "transfer/pacing/send_window.h"

namespace tfb {

// For a socket that does not yet listen or connect.
void tune_data_socket(int socket);
// Also sends keepalive probes, so that firewalls remember the connection between runs.
void tune_receiving_socket(Duration keepalive_period, int socket);
// Sends a pending acknowledgement, and lets the next piece get one per two packets. After an idle
// time, the kernel would otherwise acknowledge each packet.
void flush_acknowledgement(int socket);
// Enlarges the receive buffer by half, but not the window, and resets SO_RCVLOWAT. While unread
// bytes shrink the window, the kernel delays its acknowledgements, and the sender repeats its last
// packet. The connection's first full packet and any automatic growth undo this.
void reserve_receive_space(int socket);
// Makes close() discard unsent data and reset the connection, which leaves no kernel state behind.
void enable_reset_on_close(int socket);

// Bytes that were written and that the peer's kernel has not acknowledged.
std::uint64_t get_unacknowledged_bytes(int socket);
// The time since the peer's last acknowledgement, in steps of up to 10 ms.
Duration get_acknowledgement_age(int socket);
// Since the kernel received the latest bytes, in steps of its tick.
std::uint32_t get_input_age_ms(int socket);
// The least that the kernel has measured, or 0.
Duration get_min_round_trip(int socket);
SocketBacklog read_socket_backlog(int socket);

// Several retransmission timeouts in a row: a new connection is faster than the next one.
bool is_in_retransmission_backoff(int socket);

// Retransmissions since the connection began, less those that the peer has reported as duplicates.
std::uint32_t count_lost_packets(int socket);

struct InputStatistics {
  // Packets that arrived behind a gap since the connection began.
  std::uint32_t out_of_order_count = 0;
  std::uint32_t data_packet_count = 0;
};

InputStatistics get_input_statistics(int socket);

}  // namespace tfb
