#pragma once

#include "config/cluster_config.h"

namespace tfb {

// Returns the address on which the receiver `node` serves copies: its data address, or else
// `link_host`, from which it has reached a replica. If that is a loopback address only because this
// machine resolves its own name to one, the result is the address from which it reaches another
// machine; that case blocks on name lookups.
std::string choose_copy_host(const ClusterConfig& config, const NodeConfig& node,
                             const std::string& link_host);

}  // namespace tfb
