#pragma once

#include "scheduler/policy/farm_monitor.h"

namespace tfb {

// `state` is committed.
OrphanedBackups find_orphaned_backups(const ReceiverReport& report, const ClusterState& state);

// True if a sender is up. Until then, a journal is likely to restore a lost run, whose frames would
// then be delivered twice.
bool have_senders_returned(const ClusterState& state, const FarmMonitor& farm, TimePoint now);

}  // namespace tfb
