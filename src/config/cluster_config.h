// The cluster file. docs/reference/configuration.md describes each key.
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
  std::uint64_t get_max_frame_bytes() const { return std::max(slot_bytes, buffer_bytes); }

  Labels labels;
  // Senders and receivers.
  double link_mbit_s = 0;             // 0: not declared.
  std::uint32_t io_thread_count = 0;  // 0: chosen from the sizes.
  std::uint64_t buffer_bytes = 0;     // 0 for a receiver with slot_bytes.
  // Senders.
  std::uint32_t max_piece_count = 0;
  std::uint64_t piece_bytes = 0;    // The expected mean. 0: not declared.
  double ring_duration_s = 0;       // 0: not declared.
  double auto_exclude_after_s = 0;  // 0: never, like the next two.
  double auto_exclude_loss_fraction = 0;
  double auto_include_after_s = 0;
  // Receivers.
  std::uint64_t link_queue_kib = 0;  // 0: not declared.
  std::uint32_t slot_count = 0;
  std::uint64_t slot_bytes = 0;  // 0 with buffer_bytes.
  double capacity_hz = 0;
  std::uint32_t worker_count = 0;  // 0: not declared.
  bool is_job = false;
  double retire_after_s = 0;  // 0: never.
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
  std::size_t count_expected_nodes() const { return names.size() + job_count; }

  NodeRole role{};
  std::vector<std::string> names;
  std::vector<std::string> hosts;
  std::vector<std::string> addresses;
  std::vector<std::string> data_addresses;
  std::uint16_t port = 0;
  std::uint16_t metrics_port = 0;
  std::string data_directory;  // With the placeholder {name}.
  NodeSettings settings;
  // A group of batch jobs has these instead of `names`.
  std::string job_names;        // A pattern, as in NodeSelector.
  std::uint32_t job_count = 0;  // How many are expected at once.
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

// Only the second includes batch jobs, which have no index and are not in list_nodes.
std::uint32_t count_nodes(const ClusterConfig& config, NodeRole role);
std::uint32_t count_expected_nodes(const ClusterConfig& config, NodeRole role);
std::uint64_t count_farm_slots(const ClusterConfig& config);
NodeConfig get_node(const ClusterConfig& config, NodeRole role, std::uint32_t index);
std::vector<NodeConfig> list_nodes(const ClusterConfig& config, NodeRole role);
// A name that is not listed may be that of a batch job. Throws ConfigError otherwise.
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
