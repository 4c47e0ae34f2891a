#include "net/acceptor.h"

#include <netinet/tcp.h>

#include "base/log.h"
#include "net/address_cache.h"
#include "net/counters.h"

namespace tfb {
namespace {

// Bounds the time that a burst of connections takes from the loop's other work.
constexpr int kMaxAcceptsPerWakeup = 16;
constexpr Duration kExhaustionPause = 50ms;

FileDescriptor listen_on_endpoint(const Endpoint& endpoint, bool has_cluster_key,
                                  const SocketTuner& tune) {
  const auto listen_on_address = [&](const SocketAddress& address) {
    if (has_cluster_key || address.is_loopback()) return create_listening_socket(address, tune);
    throw std::runtime_error(fmt::format(
        "cannot listen on {}: without cluster_key_file, a node listens on loopback addresses only",
        format_endpoint(endpoint)));
  };
  try {
    return listen_on_address(get_address_cache().find_address(endpoint));
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::address_not_available) throw;
    return listen_on_address(resolve_address(endpoint));  // The stored address may be outdated.
  }
}

void record_failure(std::string_view cause) {
  ++get_network_counters().failed_accept_count;
  log_warning("accept_failed", {{"cause", cause}});
}

}  // namespace

Acceptor::Acceptor(EventLoop& loop, const Endpoint& endpoint, bool has_cluster_key,
                   const SocketTuner& tune, SocketCallback on_socket)
    : Acceptor(loop, listen_on_endpoint(endpoint, has_cluster_key, tune), std::move(on_socket)) {}

Acceptor::Acceptor(EventLoop& loop, FileDescriptor listening_socket, SocketCallback on_socket)
    : socket_(std::move(listening_socket)),
      first_reserved_descriptor_(sysconf(_SC_OPEN_MAX) - kReservedDescriptorCount),
      on_socket_(std::move(on_socket)),
      watch_(loop, socket_.get(), EPOLLIN, [this](std::uint32_t) { accept_connections(); }),
      resume_timer_(loop, [this] { watch_.set_events(EPOLLIN); }) {
  // Clients write first, so a connection and its first message share one wake-up.
  set_socket_option(socket_.get(), IPPROTO_TCP, TCP_DEFER_ACCEPT, 1);
}

void Acceptor::accept_connections() {
  for (int count = 0; count < kMaxAcceptsPerWakeup; ++count) {
    sockaddr_in6 storage{};
    auto* address = reinterpret_cast<sockaddr*>(&storage);
    socklen_t size = sizeof storage;
    FileDescriptor socket(accept4(socket_.get(), address, &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
    // The kernel assigns the lowest free descriptor, so no accepted socket keeps a reserved one.
    if (socket.get() >= first_reserved_descriptor_) {
      record_failure("the remaining descriptors are reserved for files: raise LimitNOFILE");
      continue;
    }
    if (socket.is_open()) {
      on_socket_(std::move(socket), {address, size});
      continue;
    }
    if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
      // The connection stays queued, so the loop would spin.
      record_failure(std::generic_category().message(errno));
      watch_.set_events(0);
      resume_timer_.set_timeout(kExhaustionPause);
    }
    return;
  }
}

}  // namespace tfb
