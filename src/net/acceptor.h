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
  // false.
  Acceptor(EventLoop& loop, const Endpoint& endpoint, bool has_cluster_key, const SocketTuner& tune,
           SocketCallback on_socket);
  // `listening_socket` is non-blocking.
  Acceptor(EventLoop& loop, FileDescriptor listening_socket, SocketCallback on_socket);

  std::uint16_t get_port() const { return get_local_address(socket_.get()).get_endpoint().port; }

 private:
  void accept_connections();

  FileDescriptor socket_;
  std::int64_t first_reserved_descriptor_;
  SocketCallback on_socket_;
  Watch watch_;
  Timer resume_timer_;
};

}  // namespace tfb
