// Receivers as batch jobs: each has a machine and a name of its own, and its successor starts when
// it ends.
#pragma once

#include "cluster_context.h"

namespace tfb::simulation {

// Turns the receivers of `scenario` into jobs, adds their successors, and draws the faults.
void draw_jobs(Scenario& scenario, Random& random);
// Call it at the first frame.
void schedule_jobs(ClusterContext& context);
// Returns what has not happened yet, or an empty string.
std::string find_unfinished_job(const ClusterContext& context);

}  // namespace tfb::simulation
