// Which local account is at the other end of a TCP connection.
#pragma once

#include <sys/types.h>

#include <optional>

#include "net/address.h"

namespace tfb {

// The account that created the socket which is connected from `peer` to `local`. Returns nullopt
// unless a process in this network namespace has it open.
std::optional<uid_t> find_peer_account(const SocketAddress& local, const SocketAddress& peer);

}  // namespace tfb
