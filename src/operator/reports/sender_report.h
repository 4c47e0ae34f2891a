// What `tfb run report` says about each sender.
#pragma once

#include "operator/reports/run_report.h"

namespace tfb {

// Adds the run's senders, its sets and each sender's live fraction to the `report` of `account`.
// A sender of the cluster file at the run's start that no set has is in excluded_senders.
void add_sender_report(LedgerSession& ledger, const NodeDirectory& nodes, const RunAccount& account,
                       const RunSenders& senders, Json& report);

}  // namespace tfb
