#include "transfer/data_socket.h"

// The C library's netinet/tcp.h has an older struct tcp_info.
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "base/transport_tuning.h"
#include "net/socket.h"

namespace tfb {

namespace {

constexpr int kTcpDelackMaxUs = 46;  // Linux 6.15; absent from Debian 12's headers.

tcp_info read_tcp_info(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

void tune_data_socket(int socket) {
  select_reno(socket);
  set_socket_option(socket, IPPROTO_TCP, kTcpDelackMaxUs, static_cast<int>(kQueueDelay / 1us));
  set_socket_option(socket, IPPROTO_TCP, kTcpRtoMaxMs, static_cast<int>(kSynTimeout / 1ms));
}

void tune_receiving_socket(Duration keepalive_period, int socket) {
  tune_data_socket(socket);
  const auto period_s = static_cast<int>(keepalive_period / 1s);
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, period_s);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, period_s);
}

void flush_acknowledgement(int socket) {
  set_socket_option(socket, IPPROTO_TCP, TCP_QUICKACK, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_QUICKACK, 0);
}

void reserve_receive_space(int socket) {
  int window_bytes = 0;
  socklen_t size = sizeof window_bytes;
  if (getsockopt(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP, &window_bytes, &size) != 0) return;
  // The low-water mark enlarges the buffer. SO_RCVBUF would also end its automatic growth.
  set_socket_option(socket, SOL_SOCKET, SO_RCVLOWAT, window_bytes + window_bytes / 2);
  set_socket_option(socket, SOL_SOCKET, SO_RCVLOWAT, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP, window_bytes);
}

void enable_reset_on_close(int socket) {
  const linger option{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

std::uint64_t get_unacknowledged_bytes(int socket) {
  int byte_count = 0;
  ioctl(socket, SIOCOUTQ, &byte_count);
  return static_cast<std::uint64_t>(byte_count);
}

Duration get_acknowledgement_age(int socket) {
  return std::chrono::milliseconds(read_tcp_info(socket).tcpi_last_ack_recv);
}

std::uint32_t get_input_age_ms(int socket) { return read_tcp_info(socket).tcpi_last_data_recv; }

Duration get_min_round_trip(int socket) {
  const std::uint32_t round_trip_us = read_tcp_info(socket).tcpi_min_rtt;
  return std::chrono::microseconds(round_trip_us == UINT32_MAX ? 0 : round_trip_us);
}

// The kernel charges a packet to its socket until the network device has sent it.
SocketBacklog read_socket_backlog(int socket) {
  const std::uint64_t byte_count = get_unacknowledged_bytes(socket);
  if (byte_count == 0) return {};
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  getsockopt(socket, SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  if (memory[SK_MEMINFO_WMEM_ALLOC] > 0)
    return {.byte_count = byte_count, .is_in_host_queue = true};
  if (byte_count <= kInitialWindowBytes) return {byte_count};
  const tcp_info info = read_tcp_info(socket);
  if (info.tcpi_notsent_bytes == 0) return {byte_count};
  // After an idle time, the smoothed round trip does not yet show a new queue.
  const std::chrono::milliseconds wait_time(info.tcpi_unacked > 0 ? info.tcpi_last_data_sent : 0);
  return {byte_count, std::max<Duration>(std::chrono::microseconds(info.tcpi_rtt), wait_time)};
}

bool is_in_retransmission_backoff(int socket) { return read_tcp_info(socket).tcpi_retransmits > 1; }

std::uint32_t count_lost_packets(int socket) {
  const tcp_info info = read_tcp_info(socket);
  return info.tcpi_total_retrans - std::min(info.tcpi_total_retrans, info.tcpi_dsack_dups);
}

InputStatistics get_input_statistics(int socket) {
  const tcp_info info = read_tcp_info(socket);
  return {info.tcpi_rcv_ooopack, info.tcpi_data_segs_in};
}

}  // namespace tfb
