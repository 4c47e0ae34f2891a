// Accepts TCP connections and passes on those that complete the handshake.
#pragma once

#include "base/transport_tuning.h"
#include "net/event_loop.h"
#include "net/identity.h"
#include "net/socket.h"

namespace tfb {

struct ListenOptions {
  Endpoint endpoint;  // Port 0 selects a free port.
  SocketTuner tune_socket = tune_control_socket;
  Duration handshake_timeout = kHandshakeTimeout;
  // At this many unauthenticated connections, or a quarter of the descriptor limit, a new one
  // replaces the oldest.
  std::size_t max_handshake_count = 2048;
};

class Listener {
 public:
  // The socket is non-blocking and unwatched, and no byte after the handshake has been read.
  using PeerCallback = std::function<void(FileDescriptor socket, Peer peer)>;

  // Throws if the endpoint cannot be bound, or if it is not loopback and there is no cluster key.
  // `credentials` outlives the listener. `on_peer` does not destroy the listener.
  Listener(EventLoop& loop, const Credentials& credentials, ListenOptions options,
           PeerCallback on_peer);
  ~Listener();

  std::uint16_t get_port() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tfb
