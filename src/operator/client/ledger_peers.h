#pragma once

#include "config/cluster_config.h"
#include "ledger/ledger.h"

namespace tfb {

// For LedgerOptions::peers: the other replicas, reached as an observer. Each query calls
// `get_endpoint`, on the ledger's thread; without it, the cluster file's addresses are used.
std::vector<LedgerPeer> make_ledger_peers(
    const ClusterConfig& config, ReplicaIndex replica_index,
    const std::function<Endpoint(ReplicaIndex)>& get_endpoint = {});

}  // namespace tfb
