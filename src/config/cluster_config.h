// The cluster file. docs/configuration.md describes each key.
#pragma once

#include <filesystem>
#include <stdexcept>

#include "net/endpoint.h"
#include "net/identity.h"
#include "protocol/ledger_record.h"
#include "protocol/timing.h"

namespace tfb {

// Bad input: the cluster file, a file that it names, or a node name that it lacks.
class ConfigError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

inline constexpr std::array kNodeRoles = {NodeRole::kScheduler, NodeRole::kSender,
                                          NodeRole::kReceiver};

// What the nodes of a group have in common.
struct NodeSettings {
  Labels labels;
  // Senders and receivers.
  double link_mbit_s = 0;             // 0: not declared.
  std::uint32_t io_thread_count = 0;  // 0: chosen from the sizes.
  // Senders.
  std::uint64_t buffer_bytes = 0;
  std::uint32_t max_piece_count = 0;
  std::uint64_t piece_bytes = 0;    // The expected mean. 0: not declared.
  double auto_exclude_after_s = 0;  // 0: never.
  // Receivers.
  std::uint64_t link_queue_kib = 0;  // 0: not declared.
  std::uint32_t slot_count = 0;
  std::uint64_t slot_bytes = 0;
  double capacity_hz = 0;
};

struct NodeConfig {
  NodeRole role{};
  std::uint32_t index = 0;  // Among the nodes of its role: the ReplicaIndex or the SenderId.
  std::string name;
  std::string host;
  // For DialOptions::source_address. Empty unless the cluster file gives the address.
  std::string control_source_address;
  std::string data_source_address;
  // Schedulers and senders: where peers connect, and what the node binds for them.
  Endpoint endpoint;
  Endpoint listen_endpoint;
  Endpoint metrics_endpoint;  // Port 0: no metrics.
  Endpoint metrics_listen_endpoint;
  std::filesystem::path data_directory;
  NodeSettings settings;
};

// One table of the cluster file, with its ranges expanded.
struct NodeGroup {
  NodeRole role{};
  std::vector<std::string> names;
  std::vector<std::string> hosts;
  std::vector<std::string> addresses;
  std::vector<std::string> data_addresses;
  std::uint16_t port = 0;
  std::uint16_t metrics_port = 0;
  std::string data_directory;  // With the placeholder {name}.
  NodeSettings settings;
};

struct ClusterConfig {
  std::string cluster_id;
  std::filesystem::path cluster_key_file;   // Empty: no key.
  std::filesystem::path operator_key_file;  // Empty: no key.
  Duration frame_period = 2800us;
  bool release_on_saved = false;
  std::uint32_t max_delivery_count = 3;
  Timing timing;
  std::vector<NodeGroup> groups;
};

// Throws ConfigError with the file, line, key and value.
ClusterConfig load_cluster_config(const std::filesystem::path& path);

std::uint32_t count_nodes(const ClusterConfig& config, NodeRole role);
NodeConfig get_node(const ClusterConfig& config, NodeRole role, std::uint32_t index);
std::vector<NodeConfig> list_nodes(const ClusterConfig& config, NodeRole role);
// Throws ConfigError if no node of `role` has `name`.
NodeConfig find_node(const ClusterConfig& config, NodeRole role, const std::string& name);
ReceiverProfile make_receiver_profile(const NodeConfig& node);
std::string_view get_role_name(NodeRole role);

// The node's name in handshakes. A sender's includes its index, so that nodes whose cluster files
// order the senders differently refuse each other instead of attributing pieces to the wrong
// sender.
std::string get_handshake_name(const NodeConfig& node);
// Reads the keys that `role` needs. Throws ConfigError.
Credentials load_credentials(const ClusterConfig& config, PeerRole role, std::string name);

}  // namespace tfb
