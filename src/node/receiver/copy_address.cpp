#include "node/receiver/copy_address.h"

#include <sys/socket.h>

#include <algorithm>
#include <set>

#include "base/file_descriptor.h"
#include "net/address_cache.h"
#include "net/socket.h"

namespace tfb {
namespace {

bool is_loopback_literal(const std::string& host) {
  const auto address = parse_numeric_address({host, 0});
  return address ? address->is_loopback() : host == "localhost";
}

// Returns nullopt for a peer on a loopback address. Connecting a datagram socket selects the route,
// and sends nothing. Throws std::runtime_error without an address or a route.
std::optional<std::string> find_source_host(const std::string& peer_host) {
  const SocketAddress peer = get_address_cache().find_address({peer_host, 1});
  if (peer.is_loopback()) return std::nullopt;
  const FileDescriptor probe(
      check_system_call(socket(peer.get_family(), SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  check_system_call(connect(probe.get(), peer.get_pointer(), peer.get_size()), "connect");
  return get_local_address(probe.get()).get_endpoint().host;
}

}  // namespace

bool is_foreign_address(const std::string& host) {
  const auto address = parse_numeric_address({host, 0});
  if (!address) return false;
  const FileDescriptor probe(socket(address->get_family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return bind(probe.get(), address->get_pointer(), address->get_size()) != 0 &&
         errno == EADDRNOTAVAIL;
}

CopyHosts choose_copy_hosts(const ClusterConfig& config, const NodeConfig& node,
                            const Endpoint& replica, const std::string& link_host) {
  const std::string& host = node.data_source_address.empty() ? link_host : node.data_source_address;
  // Without a cluster key, or with a replica on such an address, the cluster is on one machine.
  if (!node.data_source_address.empty() || !is_loopback_literal(link_host) ||
      config.cluster_key_file.empty() || is_loopback_literal(replica.host)) {
    return {host, host};
  }
  // Every node finds this machine by the replica's host name.
  CopyHosts by_name{"0.0.0.0", replica.host};
  std::set<std::string> tried_hosts;
  for (const NodeRole role : kNodeRoles) {
    for (const NodeConfig& peer : list_nodes(config, role)) {
      // A receiver's name is its default host, which need not resolve.
      const bool has_host = role != NodeRole::kReceiver || peer.endpoint.host != peer.name;
      if (!has_host || !tried_hosts.insert(peer.endpoint.host).second) continue;
      try {
        if (const auto source = find_source_host(peer.endpoint.host)) return {*source, *source};
      } catch (const std::runtime_error&) {
        return by_name;  // The network may not be up yet.
      }
    }
  }
  return by_name;  // A receiver on another machine may have a cluster file of its own.
}

}  // namespace tfb
