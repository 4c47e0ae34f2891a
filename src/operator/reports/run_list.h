// The output of `tfb run list`.
#pragma once

#include "operator/client/ledger_session.h"
#include "operator/format/json.h"

namespace tfb {

// The latest state of the `limit` runs that the ledger has recorded last, newest first.
// max_omitted_run_id is null unless a recovery has lost runs that may belong among them.
Json describe_runs(LedgerSession& ledger, const NodeDirectory& nodes, std::uint64_t limit);
std::string format_runs(const Json& report);

}  // namespace tfb
