#pragma once

#include "recovery/forking_cluster.h"

namespace tfb::simulation {

// Forces a recovery from this disk alone.
inline void recover_from_copy(ForkingCluster& cluster, const StoredConsensusState& log,
                              const std::vector<LedgerRecord>& ledger) {
  for (ForkingReplica& replica : cluster.replicas) {
    replica.kill_process();
    replica.wipe_disk();
  }
  cluster.replicas[0].log = log;
  cluster.replicas[0].ledger = ledger;
  cluster.replicas[0].force_recovery();
  for (ForkingReplica& replica : cluster.replicas) replica.start_process();
  cluster.environment.run_for(5s);
}

}  // namespace tfb::simulation
