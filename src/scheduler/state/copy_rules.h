// When a copy of a saved frame may be given up: while the synced copies that remain are on two
// hosts. The leader applies the rule to the copies that it has evidence of, and the state to those
// that it has stored. See docs/operations/backups.md.
#pragma once

#include <functional>

#include "scheduler/state/cluster_state.h"

namespace tfb {

using BackupFilter = std::function<bool(const BackupRecord&)>;

// True if both have one entry of `hosts`, or one address. "localhost" names no host: no placement
// protects a cluster that runs on one machine, so its receivers count as separate.
bool are_on_one_host(const ClusterState& state, ReceiverId first_id, ReceiverId second_id);
bool is_registered_on_same_host(const ReceiverRecord& receiver,
                                const RegisterReceiver& registration);

// True if the owner has saved the frame on its present host.
bool has_slot_on_owner_host(const ClusterState& state, const FrameRecord& frame);
// Considers the saved backups that `is_counted` accepts and, with `counts_slot`, that slot.
bool has_copies_on_two_hosts(const ClusterState& state, const FrameRecord& frame,
                             const BackupFilter& is_counted, bool counts_slot = true);

// The one exception to the rule: a sender of this frame needs the space, and the frame has a backup
// and none in progress on another host. `command.key` is a saved frame.
bool can_release_pieces(const ClusterState& state, const ReleasePieces& command);

// A saved backup is replaced only by those of two other holders, and never so that the frame's
// copies end up on one host. It is displaced only if the others are on two hosts.
bool can_discard_backup(const ClusterState& state, const FrameRecord& frame,
                        const BackupRecord& discarded, BackupDiscardCause cause);

}  // namespace tfb
