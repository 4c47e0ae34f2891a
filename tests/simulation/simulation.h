#pragma once

#include <map>

#include "measurements.h"

namespace tfb::simulation {

struct SimulationResult {
  std::optional<std::string> violation;  // The first, with its time.
  std::uint64_t ledger_digest = 0;
  Duration simulated_time{};
  Duration max_latency{};  // Only for a scenario that forbids drops.
  std::map<std::string, std::uint64_t> event_counts;
  Measurements measurements;                     // Only with Scenario::links.
  std::vector<std::vector<CpuUse>> replica_cpu;  // See Scenario::replica_cpu_factor.
};

// Starts a cluster, injects the faults under load, heals them, and stops the run. The result is a
// function of `scenario` and `seed` alone.
SimulationResult run_simulation(const Scenario& scenario, std::uint64_t seed,
                                TraceLevel trace_level);

}  // namespace tfb::simulation
