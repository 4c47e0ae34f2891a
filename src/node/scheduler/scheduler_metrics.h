#pragma once

#include "ledger/ledger.h"
#include "node/node_context.h"
#include "protocol/operator_command.h"
#include "scheduler/distribution/state_comparator.h"

namespace tfb {

// Only the leader reports liveness, rates and free slots, which only it knows.
void add_scheduler_metrics(const NodeContext& context, const ClusterStatus& status,
                           const LedgerState& ledger, MetricsPage& page);
void add_state_check_metrics(const StateCheckCounters& counters, MetricsPage& page);
void add_scrub_metrics(const ScrubCounters& counters, MetricsPage& page);

}  // namespace tfb
