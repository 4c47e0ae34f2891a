// Non-blocking TCP sockets.
#pragma once

#include <functional>

#include "base/file_descriptor.h"
#include "net/address.h"

namespace tfb {

// Linux 6.15 added these options; Debian 12's headers lack them.
inline constexpr int kTcpRtoMaxMs = 44;
inline constexpr int kTcpRtoMinUs = 45;

// Sets options on a socket before it connects or listens. Accepted sockets inherit them.
// TCP_NODELAY is always set.
using SocketTuner = std::function<void(int socket)>;

// Returns false if the kernel refuses the option.
bool set_socket_option(int socket, int level, int option, int value);

// Every user may select Reno. BBR would pace small messages and delay them in its RTT probes.
void select_reno(int socket);

// For control connections: a bounded retransmission backoff, and an error once the peer is dead.
void tune_control_socket(int socket);
// For a busy connection that frames wait for. On thousands of idle ones, whose round trip estimates
// are stale, a queue on the path would multiply the traffic. An established connection takes about
// 15 round trips to reach the new minimum.
void shorten_retransmission_timeout(int socket);

// Throws with the address and the cause.
FileDescriptor create_listening_socket(const SocketAddress& address, const SocketTuner& tune);
// Begins to connect from `source`, if given. Throws std::system_error.
FileDescriptor create_connecting_socket(const SocketAddress& destination,
                                        const std::optional<SocketAddress>& source,
                                        const SocketTuner& tune);
SocketAddress get_local_address(int socket);

// Raises RLIMIT_NOFILE to its hard limit, and allocates the kernel's table for `required_count`
// descriptors. Throws with both numbers if the limit is too low.
void raise_descriptor_limit(std::uint64_t required_count);

}  // namespace tfb
