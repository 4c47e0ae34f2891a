// Turns what the nodes know of lost decisions into commands that repeat them.
#pragma once

#include "protocol/node_knowledge.h"
#include "scheduler/state/cluster_state.h"

namespace tfb {

struct LossEvidence {
  std::uint64_t forced_recovery_term = 0;  // 0 if the log has already continued.
  LogPosition kept_position = 0;           // The decisions after it are lost.
  LogPosition known_position = 0;          // The highest lost position of any node, or 0.
  // A sender has run since before the loss. No frame was saved that it has not seen assigned.
  bool has_running_sender = false;
  std::vector<JournalReport> journals;
  std::map<std::string, NodeKnowledge> receivers;  // By name.
  ListSenders sender_list;                         // Of the leader's cluster file.
  std::uint64_t recovery_term = 0;  // Of the latest recovery, or 0 if that is unknown.
  LogPosition position_offset = 0;  // As in BeginTerm.
};

// Every returned command applies to `state`, in order. No outcome of `state` changes.
std::vector<Command> plan_restoration(ClusterState state, const LossEvidence& evidence,
                                      ReplicaIndex leader_index);

}  // namespace tfb
