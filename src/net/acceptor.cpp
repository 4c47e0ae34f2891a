#include "net/acceptor.h"

#include <netinet/tcp.h>

#include "base/log.h"

namespace tfb {
namespace {

// Bounds the time that a burst of connections takes from the loop's other work.
constexpr int kMaxAcceptsPerWakeup = 16;
constexpr Duration kExhaustionPause = 50ms;

SocketAddress resolve_listen_address(const Endpoint& endpoint, bool has_cluster_key) {
  const SocketAddress address = resolve_address(endpoint);
  if (has_cluster_key || address.is_loopback()) return address;
  throw std::runtime_error(fmt::format(
      "cannot listen on {}: without cluster_key_file, a node listens on loopback addresses only",
      format_endpoint(endpoint)));
}

}  // namespace

Acceptor::Acceptor(EventLoop& loop, const Endpoint& endpoint, bool has_cluster_key,
                   const SocketTuner& tune, SocketCallback on_socket)
    : socket_(create_listening_socket(resolve_listen_address(endpoint, has_cluster_key), tune)),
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
    if (socket.is_open()) {
      on_socket_(std::move(socket), {address, size});
      continue;
    }
    if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
      // The connection stays queued, so the loop would spin.
      log_warning("accept_failed", {{"cause", std::generic_category().message(errno)}});
      watch_.set_events(0);
      resume_timer_.set_timeout(kExhaustionPause);
    }
    return;
  }
}

}  // namespace tfb
