#pragma once

#include "consensus/storage.h"
#include "scheduler/state/cluster_state.h"

namespace tfb {

// Returns the index up to which a forced recovery may commit the stored `log`. The next entry
// decides something that no restoration can undo, although a later leader may have replaced it, and
// the nodes may have acted on the replacement.
// `ledger_record_count` is the end of the ledger beside that log, which has only committed records.
std::uint64_t find_committed_index(const StoredConsensusState& log,
                                   std::uint64_t ledger_record_count);

// The state after all entries of `log`.
ClusterState load_final_state(const StoredConsensusState& log);

// `ledger_record_count` is as in find_committed_index.
ForcedRecoveryOptions make_forced_recovery_options(const StoredConsensusState& log,
                                                   std::uint64_t ledger_record_count,
                                                   std::chrono::microseconds unix_time);

// The number of ledger records after all entries of `log`.
std::uint64_t count_log_records(const StoredConsensusState& log);

}  // namespace tfb
