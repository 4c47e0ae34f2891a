// The profile whose faults last, and the check that saved frames get their backups in time.
#pragma once

#include "cluster_context.h"

namespace tfb::simulation {

// Replaces the receivers, the load and the faults of a small scenario.
void draw_permanent_faults(Scenario& scenario, Random& random);

// Call at the first frame. Under tolerated faults, each frame of a receiver that has been absent
// for 10 s must have a backup, whatever else happens meanwhile.
void schedule_first_backup_checks(const ClusterContext& context);

// Call at one of Scenario::backup_check_times.
void check_backups(const ClusterContext& context);

}  // namespace tfb::simulation
