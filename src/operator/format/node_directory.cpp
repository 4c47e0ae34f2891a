#include "operator/format/node_directory.h"

#include <fmt/format.h>

namespace tfb {

void NodeDirectory::add_config(const ClusterConfig& config) {
  for (const NodeRole role : {NodeRole::kScheduler, NodeRole::kSender}) {
    for (const NodeConfig& node : list_nodes(config, role)) {
      nodes_[{role, node.index}] = {node.name, node.settings.labels};
    }
  }
}

void NodeDirectory::add_status(const ClusterStatus& status) {
  const auto add_nodes = [this](NodeRole role, const auto& summaries) {
    for (std::uint32_t index = 0; index < summaries.size(); ++index) {
      const auto& profile = summaries[index].profile;
      nodes_[{role, index}] = {profile.name, profile.labels};
    }
  };
  add_nodes(NodeRole::kSender, status.senders);
  add_nodes(NodeRole::kReceiver, status.receivers);
  for (std::uint32_t index = 0; index < status.receivers.size(); ++index) {
    const ReceiverSummary& receiver = status.receivers[index];
    if (!receiver.has_left) receiver_ids_[receiver.profile.name] = ReceiverId{index};
  }
}

void NodeDirectory::add_record(const LedgerRecord& record) {
  if (const auto* receiver = std::get_if<ReceiverRegistered>(&record.event)) {
    nodes_[get_node_id(receiver->receiver_id)] = {receiver->profile.name, receiver->profile.labels};
  }
}

SenderId NodeDirectory::find_or_add_sender(const SenderProfile& profile) {
  if (sender_ids_.empty()) {
    for (const auto& [id, node] : nodes_) {
      if (id.role == NodeRole::kSender)
        sender_ids_.emplace(node.name, static_cast<SenderId>(id.index));
    }
  }
  const auto new_id = static_cast<SenderId>(2 * kMaxSenderCount + sender_ids_.size());
  const SenderId id = sender_ids_.try_emplace(profile.name, new_id).first->second;
  Node& node = nodes_[get_node_id(id)];
  node.name = profile.name;
  if (node.labels.empty()) node.labels = profile.labels;
  return id;
}

ReceiverId NodeDirectory::find_or_add_receiver(const ReceiverProfile& profile,
                                               ReceiverId stored_id) {
  const auto node = nodes_.find(get_node_id(stored_id));
  const bool is_taken = node != nodes_.end() && node->second.name != profile.name;
  const auto new_id = static_cast<ReceiverId>(2 * kMaxReceiverCount + receiver_ids_.size());
  const ReceiverId id =
      receiver_ids_.try_emplace(profile.name, is_taken ? new_id : stored_id).first->second;
  nodes_.try_emplace(get_node_id(id), Node{profile.name, profile.labels});
  return id;
}

NodeId NodeDirectory::add_unregistered_receiver(const NodeConfig& receiver) {
  const NodeId id{NodeRole::kReceiver,
                  static_cast<std::uint32_t>(kMaxReceiverCount + receiver.index)};
  nodes_[id] = {receiver.name, receiver.settings.labels};
  return id;
}

std::string NodeDirectory::get_name(NodeId id) const {
  const auto node = nodes_.find(id);
  if (node != nodes_.end()) return node->second.name;
  if (id == get_node_id(kUnknownReceiverId)) return "unknown";
  return fmt::format("{}#{}", get_role_name(id.role), id.index);
}

Labels NodeDirectory::find_distinctive_labels(const std::vector<NodeId>& ids) const {
  if (ids.size() < 2 || !nodes_.contains(ids.front())) return {};
  Labels labels = nodes_.at(ids.front()).labels;
  std::erase_if(labels, [&](const auto& label) {
    const auto has_label = [&](NodeId id) {
      const auto node = nodes_.find(id);
      return node != nodes_.end() && matches_selector({.labels = {label}}, {}, node->second.labels);
    };
    std::size_t count = 0;
    for (const auto& [id, node] : nodes_) count += id.role == ids.front().role && has_label(id);
    return count > 2 * ids.size() || !std::all_of(ids.begin(), ids.end(), has_label);
  });
  return labels;
}

}  // namespace tfb
