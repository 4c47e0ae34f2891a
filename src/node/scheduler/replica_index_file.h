#pragma once

#include "config/cluster_config.h"

namespace tfb {

// The log and the ledger name a replica by its index in the cluster file. Throws
// std::runtime_error if the file `replica_index` has another one.
void check_replica_index(const NodeConfig& node);
// Call when the replica has caught up, which shows that its peers accept its index.
void store_replica_index(const NodeConfig& node);

}  // namespace tfb
