#pragma once

#include "scheduler/policy/farm_monitor.h"

namespace tfb {

// `state` is committed.
OrphanedBackups find_orphaned_backups(const ReceiverReport& report, const ClusterState& state);

// For the frames in the slots of a receiver that returns after the restoration. It starts no
// further one, and delivers them by itself.
std::vector<RecordLostRun> list_lost_runs(const NodeKnowledge& knowledge,
                                          const ClusterState& state);

// True if a sender is up. Until then, a journal is likely to restore a lost run, whose frames would
// then be delivered twice.
bool have_senders_returned(const ClusterState& state, const FarmMonitor& farm, TimePoint now);

}  // namespace tfb
