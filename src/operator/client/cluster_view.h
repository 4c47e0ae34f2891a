// What the replicas answered to one round of status requests.
#pragma once

#include "operator/client/requests.h"

namespace tfb {

struct ReplicaView {
  std::string name;
  std::optional<ReplicaStatus> status;
  std::string error;  // Why there is no status.
};

struct ClusterView {
  std::vector<ReplicaView> replicas;  // Indexed by ReplicaIndex.

  // The leader's status, or else the most current one. Null if no replica answered.
  const ReplicaStatus* find_best_status() const;
  // The best status, or an empty one.
  const ClusterStatus& get_status() const;
  // The leader that a caught-up replica knows. It need not have answered.
  std::optional<ReplicaIndex> get_leader_index() const;
  bool has_majority() const { return get_leader_index().has_value(); }
  bool has_leader_status() const;
  // No replica answered, and one that is up has rejected the key, the version or the cluster file.
  // The state of the cluster is then unknown.
  bool is_rejected() const;
  // Names each replica and its state, for an error message.
  // By the replica's own status, or by the best one.
  bool is_disk_blocked(ReplicaIndex index) const;
  std::string describe_replicas() const;
};

}  // namespace tfb
