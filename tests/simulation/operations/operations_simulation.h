#pragma once

#include "simulation.h"

namespace tfb::simulation {

// Applies the manual's procedures and node faults while saved frames are pending: concurrent runs,
// assignments, jobs, retirements and changes of the sender list, on shared hosts and with up to
// hundreds of slots. The log loses no decision. The result is a function of `seed` alone.
SimulationResult run_operations_simulation(std::uint64_t seed, TraceLevel trace_level);

}  // namespace tfb::simulation
