#include "node/node_context.h"

#include <random>

#include "base/scheduling.h"
#include "net/address_cache.h"
#include "node/data_directory.h"
#include "node/node_metrics.h"

namespace tfb {
namespace {

PeerRole get_peer_role(NodeRole role) {
  constexpr PeerRole kRoles[] = {PeerRole::kScheduler, PeerRole::kSender, PeerRole::kReceiver};
  return kRoles[to_integer(role)];
}

}  // namespace

std::uint64_t count_required_descriptors(const ClusterConfig& config, NodeRole role) {
  // Open files and replica connections, and a scheduler's 64 observers and 64 operators.
  const std::uint64_t fixed_count = 48 + (role == NodeRole::kScheduler ? 128 : 0) +
                                    MetricsServer::kMaxClientCount +
                                    Acceptor::kReservedDescriptorCount;
  const std::uint64_t sender_count = count_nodes(config, NodeRole::kSender);
  const std::uint64_t receiver_count = count_expected_nodes(config, NodeRole::kReceiver);
  const std::uint64_t peer_count = (role == NodeRole::kSender ? 0 : sender_count) +
                                   (role == NodeRole::kReceiver ? 0 : receiver_count);
  // After a partition, each peer can have a dead connection beside its new one. A quarter of the
  // limit is for unauthenticated connections, or for the sockets of a receiver's name lookups.
  return (fixed_count + 2 * peer_count) * 4 / 3;
}

std::uint64_t create_process_token() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

NodeContext::NodeContext(ClusterConfig cluster_config, NodeRole role, const std::string& name,
                         std::chrono::seconds exit_timeout)
    : config(std::move(cluster_config)),
      node(find_node(config, role, name)),
      credentials(load_credentials(config, get_peer_role(role), get_handshake_name(node))),
      directory_lock(lock_data_directory(config.cluster_id, node)),
      replica_directory(config, node.data_directory),
      stop_signal(loop, exit_timeout) {
  raise_descriptor_limit(count_required_descriptors(config, role));
  get_address_cache().open_file(node.data_directory / "host_addresses");
  if (role != NodeRole::kScheduler) disable_wakeup_preemption();
}

std::unique_ptr<MetricsServer> NodeContext::start_metrics_server(
    EventLoop& server_loop, std::function<void(MetricsPage&)> add_metrics) const {
  if (node.metrics_listen_endpoint.port == 0) return nullptr;
  const auto render_page = [this, add_metrics = std::move(add_metrics)] {
    MetricsPage page({{"cluster", config.cluster_id},
                      {"role", std::string(get_role_name(node.role))},
                      {"node", node.name}});
    add_common_metrics(node, page);
    add_metrics(page);
    return page.get_text();
  };
  return std::make_unique<MetricsServer>(server_loop, node.metrics_listen_endpoint,
                                         credentials.cluster_key.has_value(), render_page);
}

}  // namespace tfb
