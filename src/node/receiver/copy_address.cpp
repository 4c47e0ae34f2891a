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

// Connecting a datagram socket selects the route, and sends nothing.
std::optional<std::string> find_source_host(const std::string& peer_host) {
  try {
    const SocketAddress peer = get_address_cache().find_address({peer_host, 1});
    if (peer.is_loopback()) return std::nullopt;
    const FileDescriptor probe(
        check_system_call(socket(peer.get_family(), SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
    check_system_call(connect(probe.get(), peer.get_pointer(), peer.get_size()), "connect");
    return get_local_address(probe.get()).get_endpoint().host;
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

}  // namespace

std::string choose_copy_host(const ClusterConfig& config, const NodeConfig& node,
                             const std::string& link_host) {
  if (!node.data_source_address.empty()) return node.data_source_address;
  // Without a cluster key, every node listens on a loopback address.
  if (!is_loopback_literal(link_host) || config.cluster_key_file.empty()) return link_host;
  const auto is_local = [](const NodeConfig& replica) {
    return is_loopback_literal(replica.endpoint.host);
  };
  if (std::ranges::all_of(list_nodes(config, NodeRole::kScheduler), is_local)) return link_host;
  std::set<std::string> tried_hosts;
  for (const NodeRole role : kNodeRoles) {
    for (const NodeConfig& peer : list_nodes(config, role)) {
      if (!tried_hosts.insert(peer.endpoint.host).second) continue;
      if (const auto host = find_source_host(peer.endpoint.host)) return *host;
    }
  }
  return link_host;
}

}  // namespace tfb
