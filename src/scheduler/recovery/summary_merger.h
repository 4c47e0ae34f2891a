// Turns the senders' summaries into the commands of a restoration.
#pragma once

#include "protocol/summary_parts.h"
#include "scheduler/state/cluster_state.h"

namespace tfb {

using SentPiecesByName = std::map<std::string, std::vector<SentPiece>>;

struct LossEvidence {
  BeginRestoration beginning;
  bool is_forced = false;                 // No node has been served since a forced recovery.
  std::vector<HistorySummary> summaries;  // Consistent ones, in the order of their merge.
  ListSenders sender_list;                // Of the leader's cluster file.
  ReplicaIndex leader_index = 0;
  SentPiecesByName sent_pieces;  // Of the senders that have answered completely.
};

// Every returned command applies to `state`, in order. No outcome of `state` changes. After any
// prefix of them, a new call completes the restoration.
std::vector<Command> merge_summaries(ClusterState state, const LossEvidence& evidence);

}  // namespace tfb
