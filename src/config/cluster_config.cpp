#include "config/cluster_config.h"

#include <fmt/format.h>

#include <algorithm>

#include "config/group_parser.h"
#include "config/placement.h"
#include "net/address.h"

namespace tfb {
namespace {

std::string get_source_address(const Placement& placement) {
  return std::string(placement.is_explicit ? placement.address : "");
}

Endpoint get_endpoint(const Placement& placement, std::uint16_t first_port) {
  return {std::string(placement.address),
          static_cast<std::uint16_t>(first_port == 0 ? 0 : first_port + placement.port_offset)};
}

// A machine often resolves its own name to a loopback address, which its peers cannot reach.
Endpoint get_listen_endpoint(const ClusterConfig& config, const Placement& placement,
                             std::uint16_t first_port) {
  Endpoint endpoint = get_endpoint(placement, first_port);
  const bool is_host_name =
      !placement.is_explicit && endpoint.host != "localhost" && !parse_numeric_address(endpoint);
  if (is_host_name && !config.cluster_key_file.empty()) endpoint.host = "0.0.0.0";
  return endpoint;
}

std::optional<Key> load_key(const std::filesystem::path& path) {
  if (path.empty()) return std::nullopt;
  try {
    return read_key_file(path);
  } catch (const std::runtime_error& error) {
    throw ConfigError(error.what());
  }
}

NodeConfig make_node(const ClusterConfig& config, const NodeGroup& group, std::size_t offset,
                     std::uint32_t index) {
  const Placement control = get_control_placement(group, offset);
  const Placement data = get_data_placement(group, offset);
  return {.role = group.role,
          .index = index,
          .name = group.names[offset],
          .host = std::string(get_host(group, offset)),
          .control_source_address = get_source_address(control),
          .data_source_address = get_source_address(data),
          .endpoint = get_endpoint(data, group.port),
          .listen_endpoint = get_listen_endpoint(config, data, group.port),
          .metrics_endpoint = get_endpoint(control, group.metrics_port),
          .metrics_listen_endpoint = get_listen_endpoint(config, control, group.metrics_port),
          .data_directory = replace_name_placeholder(group.data_directory, group.names[offset]),
          .settings = group.settings};
}

bool is_job_name(const NodeGroup& group, const std::string& name) {
  return group.settings.is_job && is_valid_node_name(name) &&
         matches_selector({{group.job_names}}, name, {});
}

}  // namespace

std::uint32_t count_nodes(const ClusterConfig& config, NodeRole role) {
  std::uint32_t count = 0;
  for (const NodeGroup& group : config.groups) count += group.role == role ? group.names.size() : 0;
  return count;
}

std::uint32_t count_expected_nodes(const ClusterConfig& config, NodeRole role) {
  std::uint32_t count = 0;
  for (const NodeGroup& group : config.groups)
    count += group.role == role ? group.count_expected_nodes() : 0;
  return count;
}

std::uint64_t count_farm_slots(const ClusterConfig& config) {
  std::uint64_t count = 0;
  for (const NodeGroup& group : config.groups) {
    if (group.role == NodeRole::kReceiver)
      count += group.count_expected_nodes() * group.settings.slot_count;
  }
  return count;
}

NodeConfig get_node(const ClusterConfig& config, NodeRole role, std::uint32_t index) {
  std::size_t offset = index;
  for (const NodeGroup& group : config.groups) {
    if (group.role != role) continue;
    if (offset >= group.names.size()) {
      offset -= group.names.size();
      continue;
    }
    return make_node(config, group, offset, index);
  }
  throw ConfigError(
      fmt::format("the cluster file has no {} with index {}", get_role_name(role), index));
}

std::vector<NodeConfig> list_nodes(const ClusterConfig& config, NodeRole role) {
  std::vector<NodeConfig> nodes(count_nodes(config, role));
  for (std::uint32_t index = 0; index < nodes.size(); ++index) {
    nodes[index] = get_node(config, role, index);
  }
  return nodes;
}

NodeConfig find_node(const ClusterConfig& config, NodeRole role, const std::string& name) {
  std::uint32_t index = 0;
  for (const NodeGroup& group : config.groups) {
    if (group.role != role) continue;
    const auto found = std::find(group.names.begin(), group.names.end(), name);
    index += found - group.names.begin();
    if (found != group.names.end()) return get_node(config, role, index);
  }
  std::string hint = index > 0 ? fmt::format("; its first {} is {:?}", get_role_name(role),
                                             get_node(config, role, 0).name)
                               : "";
  for (const NodeGroup& group : config.groups) {
    if (group.role != role || !group.settings.is_job) continue;
    hint +=
        fmt::format("; a job needs a valid name that matches job_names = {:?}", group.job_names);
    if (!is_job_name(group, name)) continue;
    NodeGroup job = group;
    job.names = {name};
    return make_node(config, job, 0, index);
  }
  throw ConfigError(
      fmt::format("the cluster file has no {} named {:?}{}", get_role_name(role), name, hint));
}

ReceiverProfile make_receiver_profile(const NodeConfig& node) {
  return {
      node.name,
      node.settings.labels,
      node.settings.slot_count,
      node.settings.get_max_frame_bytes(),
      node.settings.capacity_hz,
      std::max(node.settings.worker_count, 1U),
      node.settings.is_job,
      std::chrono::ceil<std::chrono::milliseconds>(convert_seconds(node.settings.retire_after_s)),
      node.settings.buffer_bytes};
}

std::string_view get_role_name(NodeRole role) {
  constexpr std::string_view kNames[] = {"scheduler", "sender", "receiver"};
  return kNames[to_integer(role)];
}

std::string get_handshake_name(const NodeConfig& node) {
  return node.role == NodeRole::kSender ? fmt::format("{}#{}", node.name, node.index) : node.name;
}

Credentials load_credentials(const ClusterConfig& config, PeerRole role, std::string name) {
  Credentials credentials{config.cluster_id, role, std::move(name)};
  // Nodes that disagree on the replicas would disagree on what a majority is.
  for (const NodeConfig& replica : list_nodes(config, NodeRole::kScheduler)) {
    credentials.cluster_id += " " + replica.name;
  }
  if (role != PeerRole::kOperator) credentials.cluster_key = load_key(config.cluster_key_file);
  if (role == PeerRole::kOperator || role == PeerRole::kScheduler) {
    credentials.operator_key = load_key(config.operator_key_file);
  }
  if (credentials.cluster_key && credentials.cluster_key == credentials.operator_key) {
    throw ConfigError(fmt::format("{} and {} hold the same key; expected two different keys",
                                  config.cluster_key_file.string(),
                                  config.operator_key_file.string()));
  }
  return credentials;
}

}  // namespace tfb
