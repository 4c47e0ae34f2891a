#pragma once

#include "preflight/check_finding.h"
#include "preflight/farm_load.h"

namespace tfb {

// Checks that the frames of a lost machine of `receivers` get their first backups in time.
void check_backup_time(const ClusterConfig& config, const FarmLoad& load,
                       const NodeGroup& receivers, Findings& findings);

}  // namespace tfb
