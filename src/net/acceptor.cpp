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

FileDescriptor listen_on_address(const Endpoint& endpoint, const SocketAddress& address,
                                 bool has_cluster_key, const SocketTuner& tune) {
  if (has_cluster_key || address.is_loopback()) return create_listening_socket(address, tune);
  throw std::runtime_error(fmt::format(
      "cannot listen on {}: without cluster_key_file, a node listens on loopback addresses only",
      format_endpoint(endpoint)));
}

FileDescriptor listen_on_endpoint(const Endpoint& endpoint, bool has_cluster_key,
                                  const SocketTuner& tune) {
  try {
    return listen_on_address(endpoint, get_address_cache().find_address(endpoint), has_cluster_key,
                             tune);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::address_not_available) throw;
    // The stored address may be outdated.
    return listen_on_address(endpoint, resolve_address(endpoint), has_cluster_key, tune);
  }
}

void record_failure(std::string_view cause) {
  ++get_network_counters().failed_accept_count;
  log_warning("accept_failed", {{"cause", cause}});
}

}  // namespace

Acceptor::Acceptor(EventLoop& loop, const Endpoint& endpoint, bool has_cluster_key,
                   const SocketTuner& tune, SocketCallback on_socket)
    : Acceptor(loop, listen_on_endpoint(endpoint, has_cluster_key, tune), std::move(on_socket)) {
  if (parse_numeric_address(endpoint)) return;
  lookup_timer_.emplace(
      loop, std::bind_front(&Acceptor::follow_lookup, this, endpoint, has_cluster_key, tune));
  lookup_timer_->set_timeout({});
}

Acceptor::Acceptor(EventLoop& loop, FileDescriptor listening_socket, SocketCallback on_socket)
    : loop_(loop),
      socket_(std::move(listening_socket)),
      first_reserved_descriptor_(sysconf(_SC_OPEN_MAX) - kReservedDescriptorCount),
      on_socket_(std::move(on_socket)),
      resume_timer_(loop, [this] { watch_->set_events(EPOLLIN); }) {
  watch_socket();
}

void Acceptor::watch_socket() {
  watch_.emplace(loop_, socket_.get(), EPOLLIN, [this](std::uint32_t) { accept_connections(); });
  // Clients write first, so a connection and its first message share one wake-up.
  set_socket_option(socket_.get(), IPPROTO_TCP, TCP_DEFER_ACCEPT, 1);
}

// The stored address may still belong to this host, although peers dial another one.
void Acceptor::follow_lookup(const Endpoint& endpoint, bool has_cluster_key,
                             const SocketTuner& tune) {
  const auto [address, is_in_progress] =
      get_address_cache().get_lookup_state({endpoint.host, get_port()});
  if (is_in_progress) lookup_timer_->set_timeout(kLookupTimeout);
  if (address.get_endpoint() == get_local_address(socket_.get()).get_endpoint()) return;
  FileDescriptor socket;
  try {
    socket = listen_on_address(endpoint, address, has_cluster_key, tune);
  } catch (const std::runtime_error& error) {
    return record_failure(error.what());
  }
  watch_.reset();
  socket_ = std::move(socket);
  watch_socket();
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
      watch_->set_events(0);
      resume_timer_.set_timeout(kExhaustionPause);
    }
    return;
  }
}

}  // namespace tfb
