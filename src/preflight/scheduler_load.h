// What a cluster file demands of the leader's thread and of the ledger. See docs/guide/sizing.md.
#pragma once

#include "preflight/farm_load.h"

namespace tfb {

// The highest frame rate at which the leader drops nothing, with one core of an AMD EPYC.
double estimate_scheduler_capacity_hz(const ClusterConfig& config, const FarmLoad& load);
// Of each replica's ledger, without faults.
double estimate_ledger_bytes_per_s(const FarmLoad& load);

}  // namespace tfb
