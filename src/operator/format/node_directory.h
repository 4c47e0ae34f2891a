// Translates the ids in the ledger and the status into names and labels.
#pragma once

#include <algorithm>
#include <cstring>

#include "config/cluster_config.h"
#include "protocol/operator_command.h"

namespace tfb {

struct NodeId {
  NodeRole role{};
  std::uint32_t index = 0;
  auto operator<=>(const NodeId&) const = default;
};

inline NodeId get_node_id(SenderId id) { return {NodeRole::kSender, to_integer(id)}; }
inline NodeId get_node_id(ReceiverId id) { return {NodeRole::kReceiver, to_integer(id)}; }

// Numbers within names compare by value: receiver-9 precedes receiver-10.
inline bool is_name_before(const std::string& left, const std::string& right) {
  return strverscmp(left.c_str(), right.c_str()) < 0;
}

class NodeDirectory {
 public:
  // A receiver's id comes from its registration, so the cluster file names only the other roles.
  void add_config(const ClusterConfig& config);
  void add_status(const ClusterStatus& status);
  // Ignores a record that is not a receiver's registration.
  void add_record(const LedgerRecord& record);
  // Finds the sender by its name. A new one gets an id that no cluster file has.
  SenderId find_or_add_sender(const SenderProfile& profile);
  // The same for a receiver. A new one gets `stored_id`, unless another name has that.
  ReceiverId find_or_add_receiver(const ReceiverProfile& profile, ReceiverId stored_id);
  // Returns an id that no registered receiver has.
  NodeId add_unregistered_receiver(const NodeConfig& receiver);

  // An unknown node is named like receiver#7.
  std::string get_name(NodeId id) const;
  std::string get_name(SenderId id) const { return get_name(get_node_id(id)); }
  std::string get_name(ReceiverId id) const { return get_name(get_node_id(id)); }
  template <typename Ids>
  std::vector<std::string> get_names(const Ids& ids) const {
    std::vector<std::string> names;
    for (const auto& id : ids) names.push_back(get_name(id));
    return names;
  }
  template <typename Ids>
  std::vector<std::string> get_sorted_names(const Ids& ids) const {
    std::vector<std::string> names = get_names(ids);
    std::sort(names.begin(), names.end(), is_name_before);
    return names;
  }
  // The labels that all of `ids` have, and that at most as many other nodes of their role have.
  Labels find_distinctive_labels(const std::vector<NodeId>& ids) const;

 private:
  struct Node {
    std::string name;
    Labels labels;
  };

  std::map<NodeId, Node> nodes_;
  std::map<std::string, SenderId> sender_ids_;  // Built by the first find_or_add_sender.
  std::map<std::string, ReceiverId> receiver_ids_;
};

}  // namespace tfb
