#include <set>

#include "operator/diagnosis/symptom.h"

namespace tfb {
namespace {

using std::chrono::microseconds;

class StatusReader {
 public:
  StatusReader(const ClusterView& view, microseconds start_time, microseconds now,
               std::vector<Symptom>& symptoms)
      : view_(view),
        status_(view.get_status()),
        start_time_(start_time),
        now_(now),
        symptoms_(symptoms) {
    for (Symptom& symptom : symptoms_) {
      // Without a majority, nobody records the end of a condition.
      symptom.is_active &= view.has_majority();
      if (!symptom.is_active) continue;
      explained_nodes_.insert(symptom.nodes.begin(), symptom.nodes.end());
      if (symptom.cause == FaultCause::kReplicaUnreachable) {
        check_replica_path(symptom);
      } else {
        explained_nodes_.insert(symptom.peers.begin(), symptom.peers.end());
      }
    }
  }

  void check_replicas() {
    std::vector<NodeId> all;
    std::vector<NodeId> unreachable;
    for (ReplicaIndex index = 0; index < view_.replicas.size(); ++index) {
      const NodeId node = all.emplace_back(NodeId{NodeRole::kScheduler, index});
      const auto& status = view_.replicas[index].status;
      if (!status) unreachable.push_back(node);
      if (status && status->ledger.is_disk_full) add_symptom(FaultCause::kDiskFull, {node}, now_);
      if (view_.is_disk_blocked(index)) add_symptom(FaultCause::kDiskBlocked, {node}, now_);
      if (status && status->ledger.missing_record_count > 0 && !status->ledger.is_copying) {
        add_symptom(FaultCause::kLedgerIncomplete, {node}, start_time_);
      }
      if (!view_.has_leader_status() || index >= status_.replicas.size() ||
          explained_nodes_.contains(node)) {
        continue;
      }
      if (!status_.replicas[index].is_reachable) {
        add_symptom(FaultCause::kReplicaUnreachable, {node}, start_time_);
      } else if (!status_.replicas[index].is_voter) {
        add_symptom(FaultCause::kReplicaRecovering, {node}, now_);
      }
    }
    // The first entry of a log has term 1.
    const auto has_empty_log = [](const auto& replica) {
      return replica.status && replica.status->cluster.term == 0;
    };
    if (status_.recovery_wait_reason == RecoveryWaitReason::kLogIncomplete) {
      add_symptom(FaultCause::kLogIncomplete, all, start_time_);
    } else if (status_.recovery_wait_reason == RecoveryWaitReason::kSendersAbsent) {
      add_symptom(FaultCause::kSendersAbsent, all, start_time_);
    } else if (std::ranges::all_of(view_.replicas, has_empty_log)) {
      add_symptom(FaultCause::kLogsEmpty, all, start_time_);
    } else if (!view_.has_majority()) {
      add_symptom(FaultCause::kNoMajority, unreachable.empty() ? all : unreachable, now_);
    }
  }

  // The conditions that began before the examined records.
  void check_conditions() {
    const auto check_node = [&](NodeId node, NodeCondition condition) {
      const auto cause = get_fault_cause(node.role, condition);
      if (cause && !explained_nodes_.contains(node)) add_symptom(*cause, {node}, start_time_);
    };
    for (std::uint32_t index = 0; index < status_.senders.size(); ++index) {
      check_node({NodeRole::kSender, index}, status_.senders[index].condition);
      if (status_.senders[index].is_discarding) {
        add_symptom(FaultCause::kPiecesDiscarded, {{NodeRole::kSender, index}}, now_);
      }
    }
    for (std::uint32_t index = 0; index < status_.receivers.size(); ++index) {
      const ReceiverSummary& receiver = status_.receivers[index];
      if (!receiver.is_retired) check_node({NodeRole::kReceiver, index}, receiver.condition);
    }
  }

  // Receivers report to every replica, so one replica alone can tell which nodes and paths work.
  void check_receiver_reports() {
    std::map<SenderId, std::vector<NodeId>> cut_off_receivers;
    std::map<SenderId, std::size_t>
        unconnected_counts;  // Also of those that may not have redialed.
    std::size_t up_count = 0;
    for (std::uint32_t index = 0; index < status_.receivers.size(); ++index) {
      const ReceiverSummary& receiver = status_.receivers[index];
      const NodeId node{NodeRole::kReceiver, index};
      up_count += receiver.is_up;
      if (!receiver.is_up && !receiver.is_retired)
        add_symptom(FaultCause::kReceiverDown, {node}, now_);
      std::set<SenderId> senders(receiver.closed_senders.begin(), receiver.closed_senders.end());
      for (const SenderId id : receiver.disconnected_senders) {
        cut_off_receivers[id].push_back(node);
        senders.insert(id);
      }
      for (const SenderId id : senders) ++unconnected_counts[id];
    }
    for (const auto& [id, count] : unconnected_counts) {
      if (count == up_count) {
        add_symptom(FaultCause::kSenderDown, {get_node_id(id)}, now_);
      } else if (cut_off_receivers.contains(id)) {
        add_symptom(FaultCause::kBrokenPath, {get_node_id(id)}, now_).peers = cut_off_receivers[id];
      }
    }
  }

  // By Little's law, a farm that keeps up holds the frame rate times the processing time.
  void check_backlog() {
    constexpr double kBacklogFactor = 1.3;
    double ready_count = 0;
    double capacity_hz = 0;
    double saved_count = 0;
    std::vector<NodeId> queueing_receivers;
    for (std::uint32_t index = 0; index < status_.receivers.size(); ++index) {
      const ReceiverSummary& receiver = status_.receivers[index];
      if (!receiver.is_ready) continue;
      ++ready_count;
      capacity_hz += receiver.profile.capacity_hz;
      saved_count += receiver.saved_count;
      if (receiver.saved_count > 1) queueing_receivers.push_back({NodeRole::kReceiver, index});
    }
    if (status_.release_rate_hz * kBacklogFactor < status_.save_rate_hz &&
        saved_count * capacity_hz > kBacklogFactor * status_.frame_rate_hz * ready_count &&
        !queueing_receivers.empty()) {
      add_symptom(FaultCause::kFallingBehind, queueing_receivers, now_);
    }
  }

  void check_registrations(const ClusterConfig& config, NodeDirectory& nodes) {
    for (std::uint32_t index = 0; index < status_.senders.size(); ++index) {
      const SenderSummary& sender = status_.senders[index];
      if (sender.incarnation != Incarnation{} || sender.is_removed) continue;
      add_symptom(FaultCause::kNotStarted, {{NodeRole::kSender, index}}, start_time_);
    }
    std::set<std::string> names;
    for (const ReceiverSummary& receiver : status_.receivers) names.insert(receiver.profile.name);
    for (const NodeConfig& receiver : list_nodes(config, NodeRole::kReceiver)) {
      if (names.contains(receiver.name)) continue;
      add_symptom(FaultCause::kNotStarted, {nodes.add_unregistered_receiver(receiver)},
                  start_time_);
    }
  }

  // Stopping a receiver that is drained and empty is the documented way to take it out of service.
  void remove_planned_outages() {
    std::erase_if(symptoms_, [&](const Symptom& symptom) {
      const bool is_outage = symptom.cause == FaultCause::kReceiverDown ||
                             symptom.cause == FaultCause::kReceiverSilent;
      if (!is_outage || !symptom.is_active || symptom.nodes.size() != 1 ||
          symptom.nodes.front().index >= status_.receivers.size() ||
          symptom.cost.drop_count + symptom.cost.retry_count > 0) {
        return false;
      }
      const ReceiverSummary& receiver = status_.receivers[symptom.nodes.front().index];
      return receiver.is_draining && !receiver.may_have_unreported_frames &&
             receiver.building_count + receiver.saved_count + receiver.backup_count == 0;
    });
  }

 private:
  // A replica that answers the operator is neither down nor paused.
  void check_replica_path(Symptom& symptom) const {
    const ReplicaIndex index = symptom.nodes.front().index;
    if (index >= view_.replicas.size() || index >= status_.replicas.size()) return;
    const auto& status = view_.replicas[index].status;
    if (!status || !status->cluster.is_caught_up || status_.replicas[index].is_reachable) return;
    symptom.cause = FaultCause::kReplicaPath;
    symptom.nodes.insert(symptom.nodes.end(), symptom.peers.begin(), symptom.peers.end());
    symptom.peers.clear();
  }

  Symptom& add_symptom(FaultCause cause, std::vector<NodeId> nodes, microseconds start_time) {
    return symptoms_.emplace_back(Symptom{cause, std::move(nodes), {}, start_time, now_, true});
  }

  const ClusterView& view_;
  const ClusterStatus& status_;
  microseconds start_time_;
  microseconds now_;
  std::vector<Symptom>& symptoms_;
  std::set<NodeId> explained_nodes_;
};

}  // namespace

void add_current_symptoms(const ClusterConfig& config, const ClusterView& view,
                          microseconds start_time, microseconds now, NodeDirectory& nodes,
                          std::vector<Symptom>& symptoms) {
  StatusReader reader(view, start_time, now, symptoms);
  reader.check_replicas();
  if (!view.get_status().is_caught_up) return;
  reader.check_registrations(config, nodes);
  if (view.has_majority()) {
    reader.check_conditions();
    reader.check_backlog();
  } else {
    reader.check_receiver_reports();
  }
  reader.remove_planned_outages();
}

}  // namespace tfb
