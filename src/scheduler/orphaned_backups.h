#pragma once

#include "scheduler/state/cluster_state.h"

namespace tfb {

// `state` is committed.
OrphanedBackups find_orphaned_backups(const ReceiverReport& report, const ClusterState& state);

}  // namespace tfb
