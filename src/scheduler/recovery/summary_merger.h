// Turns the senders' summaries into the commands of a restoration.
#pragma once

#include "scheduler/state/cluster_state.h"

namespace tfb {

struct LossEvidence {
  BeginRestoration beginning;
  bool is_forced = false;                 // No node has been served since a forced recovery.
  std::vector<HistorySummary> summaries;  // Consistent ones, in the order of their merge.
  ListSenders sender_list;                // Of the leader's cluster file.
  ReplicaIndex leader_index = 0;
};

// Every returned command applies to `state`, in order. No outcome of `state` changes. After any
// prefix of them, a new call completes the restoration.
std::vector<Command> merge_summaries(ClusterState state, const LossEvidence& evidence);

}  // namespace tfb
