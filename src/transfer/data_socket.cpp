#include "transfer/data_socket.h"

// The C library's netinet/tcp.h has an older struct tcp_info.
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>

#include "net/socket.h"

namespace tfb {

namespace {

constexpr int kTcpDelackMaxUs = 46;  // Linux 6.15; absent from Debian 12's headers.

}  // namespace

void tune_data_socket(int socket) {
  select_reno(socket);
  set_socket_option(socket, IPPROTO_TCP, kTcpDelackMaxUs, 8'000);
  set_socket_option(socket, IPPROTO_TCP, kTcpRtoMaxMs, 1'000);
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

RetransmissionState get_retransmission_state(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  const std::uint32_t spurious_count = std::min(info.tcpi_dsack_dups, info.tcpi_total_retrans);
  return {.is_in_backoff = info.tcpi_retransmits >= 2,
          .lost_segment_count = info.tcpi_total_retrans - spurious_count,
          .time_since_transmission = std::chrono::milliseconds(info.tcpi_last_data_sent)};
}

}  // namespace tfb
