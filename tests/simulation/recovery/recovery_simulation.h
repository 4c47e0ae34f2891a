#pragma once

#include "simulation.h"

namespace tfb::simulation {

// Draws a sequence of rollbacks, forced recoveries, runs with reused ids, reorderings of the
// senders, and absences of nodes. CopyChecker checks each offer and each deletion.
SimulationResult run_recovery_simulation(std::uint64_t seed, TraceLevel trace_level,
                                         Profile profile = Profile::kRecovery);

}  // namespace tfb::simulation
