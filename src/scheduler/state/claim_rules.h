#pragma once

#include <span>

#include "scheduler/state/cluster_state.h"

namespace tfb {

// True if the log lists a saved frame of which `claim` is a copy.
bool is_copy_of_listed_frame(const ClusterState& state, const CopyClaim& claim);
// True if the log has the claim's run, or can reserve its id. Only the ledger shows whether the
// frame has been released.
bool can_adopt_frame(const ClusterState& state, const CopyClaim& claim);
// The latest position at which the log may have gained a run of lost decisions.
LogPosition get_restored_run_position(const ClusterState& state);
// Those that are newer than that position, and than the receiver's incarnation.
std::span<const CopyVerdict> get_verdicts(const ClusterState& state, ReceiverId receiver_id);

}  // namespace tfb
