#include "net/socket.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

namespace tfb {
namespace {

FileDescriptor create_socket(int family, const SocketTuner& tune) {
  FileDescriptor result(
      check_system_call(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  set_socket_option(result.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  if (tune) tune(result.get());
  return result;
}

}  // namespace

bool set_socket_option(int socket, int level, int option, int value) {
  return setsockopt(socket, level, option, &value, sizeof value) == 0;
}

void select_reno(int socket) {
  constexpr std::string_view kName = "reno";
  setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kName.data(), kName.size());
}

// See journal/control-connections.md. Older kernels refuse the RTO options; the user timeout then
// bounds the retransmission backoff alone.
void tune_control_socket(int socket) {
  set_socket_option(socket, IPPROTO_TCP, kTcpRtoMaxMs, 1'000);  // The lowest value it accepts.
  set_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 3'000);
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  select_reno(socket);
}

void shorten_retransmission_timeout(int socket) {
  // The kernel refuses less than 2 ticks, which is 20 ms with CONFIG_HZ=100.
  if (!set_socket_option(socket, IPPROTO_TCP, kTcpRtoMinUs, 10'000)) {
    set_socket_option(socket, IPPROTO_TCP, kTcpRtoMinUs, 20'000);
  }
}

FileDescriptor create_listening_socket(const SocketAddress& address, const SocketTuner& tune) {
  FileDescriptor result = create_socket(address.get_family(), tune);
  const std::string operation = "cannot listen on " + format_endpoint(address.get_endpoint());
  set_socket_option(result.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  check_system_call(bind(result.get(), address.get_pointer(), address.get_size()), operation);
  check_system_call(listen(result.get(), INT32_MAX), operation);  // Capped at net.core.somaxconn.
  return result;
}

FileDescriptor create_connecting_socket(const SocketAddress& destination,
                                        const std::optional<SocketAddress>& source,
                                        const SocketTuner& tune) {
  FileDescriptor result = create_socket(destination.get_family(), tune);
  if (source) {
    // The port is then chosen by connect(), which needs it to be unique only per destination.
    set_socket_option(result.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    check_system_call(bind(result.get(), source->get_pointer(), source->get_size()),
                      "cannot bind the source address");
  }
  const int status = connect(result.get(), destination.get_pointer(), destination.get_size());
  if (errno != EINPROGRESS) check_system_call(status, "connect");
  return result;
}

SocketAddress get_local_address(int socket) {
  sockaddr_in6 storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof storage;
  check_system_call(getsockname(socket, address, &size), "getsockname");
  return {address, size};
}

void raise_descriptor_limit(std::uint64_t required_count) {
  rlimit limit{};
  check_system_call(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  if (limit.rlim_max < required_count) {
    throw std::runtime_error(
        fmt::format("this node needs {} file descriptors, but the hard limit is {}: raise it with "
                    "`ulimit -Hn` or LimitNOFILE",
                    required_count, limit.rlim_max));
  }
  limit.rlim_cur = limit.rlim_max;
  check_system_call(setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
  // With several threads, each doubling of the descriptor table blocks for an RCU grace period,
  // about 30 ms. The table never shrinks, so it gets its final size now.
  const FileDescriptor first(check_system_call(open("/", O_PATH | O_CLOEXEC), "open /"));
  const FileDescriptor last(check_system_call(
      fcntl(first.get(), F_DUPFD_CLOEXEC, std::max<std::uint64_t>(required_count, 1) - 1),
      "fcntl"));
}

}  // namespace tfb
