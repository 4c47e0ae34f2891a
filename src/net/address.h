// Socket addresses and name resolution.
#pragma once

#include <netinet/in.h>

#include <optional>

#include "base/time.h"
#include "net/endpoint.h"

namespace tfb {

// A site's DNS server answers far sooner. A restarting sender waits for up to three names in turn,
// which then costs a sixth of a frame's deadline.
inline constexpr Duration kLookupTimeout = 100ms;

class SocketAddress {
 public:
  SocketAddress() = default;
  SocketAddress(const sockaddr* address, socklen_t size);

  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage_); }
  socklen_t get_size() const;
  int get_family() const { return storage_.sin6_family; }
  bool is_loopback() const;
  Endpoint get_endpoint() const;

 private:
  sockaddr_in6 storage_{};  // Or a sockaddr_in.
};

// Returns nullopt unless the host is a numeric address. It never blocks.
std::optional<SocketAddress> parse_numeric_address(const Endpoint& endpoint);
// Looks in /etc/hosts, then in DNS, and prefers IPv4. It blocks, and throws std::runtime_error.
SocketAddress resolve_address(const Endpoint& endpoint);

}  // namespace tfb
