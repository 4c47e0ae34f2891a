// Accepts TCP connections, without authentication.
#pragma once

#include "net/event_loop.h"
#include "net/socket.h"

namespace tfb {

class Acceptor {
 public:
  // For the node's files and outgoing connections, however many peers connect.
  static constexpr int kReservedDescriptorCount = 64;

  using SocketCallback = std::function<void(FileDescriptor socket, const SocketAddress& peer)>;

  // Throws if the endpoint cannot be bound, or if it is not loopback and `has_cluster_key` is
  // false. If DNS is slow, it listens on a host name's stored address until the answer arrives.
  Acceptor(EventLoop& loop, const Endpoint& endpoint, bool has_cluster_key, const SocketTuner& tune,
           SocketCallback on_socket);
  // `listening_socket` is non-blocking.
  Acceptor(EventLoop& loop, FileDescriptor listening_socket, SocketCallback on_socket);

  std::uint16_t get_port() const { return get_local_address(socket_.get()).get_endpoint().port; }

 private:
  void watch_socket();
  void follow_lookup(const Endpoint& endpoint, bool has_cluster_key, const SocketTuner& tune);
  void accept_connections();

  EventLoop& loop_;
  FileDescriptor socket_;
  std::int64_t first_reserved_descriptor_;
  SocketCallback on_socket_;
  std::optional<Watch> watch_;
  Timer resume_timer_;
  std::optional<Timer> lookup_timer_;
};

}  // namespace tfb
