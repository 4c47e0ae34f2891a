#pragma once

#include "scheduler/policy/farm_monitor.h"

namespace tfb {

// `state` is committed.
OrphanedBackups find_orphaned_backups(const ReceiverReport& report, const ClusterState& state);

// True if half of the senders are up. Until then, their journals may still restore a lost run,
// whose backups the log would then list although their holders have deleted them.
bool have_senders_returned(const ClusterState& state, const FarmMonitor& farm, TimePoint now);

}  // namespace tfb
