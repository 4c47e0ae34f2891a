#pragma once

#include <sys/socket.h>

#include "net/socket.h"

namespace tfb {

// A port of 127.0.0.1 that the kernel assigns to no other socket, also between the listeners that a
// test opens on it. Without a listener, a connection to it is refused.
class ReservedPort {
 public:
  ReservedPort() {
    const SocketAddress address = resolve_address({"127.0.0.1"});
    set_socket_option(socket_.get(), SOL_SOCKET, SO_REUSEADDR, 1);
    check_system_call(bind(socket_.get(), address.get_pointer(), address.get_size()), "bind");
  }

  Endpoint get_endpoint() const { return get_local_address(socket_.get()).get_endpoint(); }

 private:
  FileDescriptor socket_{check_system_call(socket(AF_INET, SOCK_STREAM, 0), "socket")};
};

}  // namespace tfb
