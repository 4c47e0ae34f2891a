#pragma once

#include "config/cluster_config.h"

namespace tfb {

// Where a receiver serves the copies of saved frames.
struct CopyHosts {
  std::string listen_host;
  std::string advertised_host;
};

// Uses the data address of `node`, or else `link_host`, from which it has reached `replica`. That
// is a loopback address if this machine has the replica and resolves its own name to one, so the
// address from which it reaches another machine is used instead; that case blocks on name lookups.
CopyHosts choose_copy_hosts(const ClusterConfig& config, const NodeConfig& node,
                            const Endpoint& replica, const std::string& link_host);

// True if `host` is a numeric address that this machine does not have.
bool is_foreign_address(const std::string& host);

}  // namespace tfb
