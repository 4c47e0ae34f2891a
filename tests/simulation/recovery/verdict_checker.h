// A copy may end as a file only where the table of verdicts in docs/internals/consensus.md says so.
// The evidence is the ledger's records, not the leader's state.
#pragma once

#include "recovery/forking_cluster.h"

namespace tfb::simulation {

void check_slot_quarantine(const ForkingReceiver& receiver, const ForkingReceiver::Slot& slot);
void check_piece_quarantine(const ForkingSender& sender, const FrameIdentity& frame);
// Describes a backup file that the present log must still deliver or delete.
std::optional<std::string> find_unsettled_backup(const ForkingCluster& cluster);

}  // namespace tfb::simulation
