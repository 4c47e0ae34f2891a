#pragma once

#include "config/cluster_config.h"

namespace tfb {

// The log and the ledger name a replica by its index in the cluster file. Records that index in the
// file `replica_index`. Throws std::runtime_error if the replica `has_joined` under another one.
void check_replica_index(const NodeConfig& node, bool has_joined);

}  // namespace tfb
