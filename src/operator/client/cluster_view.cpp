#include "operator/client/cluster_view.h"

#include <fmt/format.h>

#include <algorithm>

#include "net/handshake.h"

namespace tfb {
namespace {

auto get_rank(const ClusterStatus& status) {
  return std::tuple(status.is_caught_up, status.leader_index.has_value(), status.term,
                    status.leader_index == status.replica_index, status.ledger_record_count);
}

}  // namespace

const ReplicaStatus* ClusterView::find_best_status() const {
  const ReplicaStatus* best = nullptr;
  for (const ReplicaView& replica : replicas) {
    if (!replica.status) continue;
    if (best == nullptr || get_rank(replica.status->cluster) > get_rank(best->cluster)) {
      best = &*replica.status;
    }
  }
  return best;
}

const ClusterStatus& ClusterView::get_status() const {
  static const ClusterStatus empty_status;
  const ReplicaStatus* best = find_best_status();
  return best != nullptr ? best->cluster : empty_status;
}

std::optional<ReplicaIndex> ClusterView::get_leader_index() const {
  const ClusterStatus& status = get_status();
  if (!status.is_caught_up || status.leader_index >= replicas.size()) return std::nullopt;
  return status.leader_index;
}

bool ClusterView::has_leader_status() const {
  return get_leader_index() == get_status().replica_index;
}

bool ClusterView::is_rejected() const {
  using enum HandshakeStatus;
  const auto has_rejected = [](const ReplicaView& replica) {
    return std::ranges::any_of(
        std::array{kWrongVersion, kWrongCluster, kWrongNode, kWrongKey},
        [&](auto status) { return replica.error.ends_with(describe_status(status)); });
  };
  return find_best_status() == nullptr && std::ranges::any_of(replicas, has_rejected);
}

bool ClusterView::is_disk_blocked(ReplicaIndex index) const {
  const auto& status = replicas.at(index).status;
  const std::vector<ReplicaSummary>& members = (status ? status->cluster : get_status()).replicas;
  return index < members.size() && members[index].is_disk_blocked;
}

std::string ClusterView::describe_replicas() const {
  std::vector<std::string> parts;
  for (const ReplicaView& replica : replicas) {
    std::string state = replica.error;
    if (replica.status) state = replica.status->cluster.is_caught_up ? "up" : "recovering";
    parts.push_back(replica.name + ": " + state);
  }
  return fmt::to_string(fmt::join(parts, "; "));
}

}  // namespace tfb
