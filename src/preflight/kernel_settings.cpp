#include "preflight/kernel_settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "base/transport_tuning.h"
#include "config/name_range.h"
#include "preflight/placement_check.h"

namespace tfb {
namespace {

constexpr std::string_view kRemedy =
    "raise it, as the package's /usr/lib/sysctl.d/60-tfb.conf does, and run `sysctl --system`";
// For routers, storage, monitoring and the receivers with which backups are exchanged.
constexpr std::uint64_t kSpareEntryCount = 128;

struct PeerDemand {
  std::set<std::string> addresses;
  std::uint64_t connection_count = 0;
  std::uint64_t max_listener_peer_count = 0;
};

// Receivers talk to senders over the data interface, and all nodes to the schedulers.
PeerDemand count_peers(const ClusterConfig& config, const std::vector<NodeConfig>& nodes) {
  PeerDemand demand;
  for (const NodeRole role : kNodeRoles) {
    const auto local_count = std::ranges::count(nodes, role, &NodeConfig::role);
    std::uint64_t peer_count = 0;
    for (const NodeRole peer_role : kNodeRoles) {
      const bool is_control = role == NodeRole::kScheduler || peer_role == NodeRole::kScheduler;
      if (local_count == 0 || (peer_role == role && !is_control)) continue;
      for (const NodeConfig& peer : list_nodes(config, peer_role)) {
        const std::string& address = (is_control ? peer.metrics_endpoint : peer.endpoint).host;
        if (!is_loopback_host(address)) demand.addresses.insert(address);
        ++peer_count;
      }
    }
    demand.connection_count += local_count * peer_count;
    if (role == NodeRole::kReceiver) continue;
    demand.max_listener_peer_count = std::max(demand.max_listener_peer_count, peer_count);
  }
  return demand;
}

class SettingChecker {
 public:
  SettingChecker(const std::filesystem::path& directory, Findings& findings)
      : directory_(directory), findings_(findings) {}

  void check_neighbour_table(std::string_view family, std::uint64_t address_count) {
    if (address_count == 0) return;
    const std::string prefix = fmt::format("net.{}.neigh.default.gc_thresh", family);
    const std::uint64_t minimum = address_count + kSpareEntryCount;
    if (!require_minimum("neighbour_table", prefix + "3", minimum,
                         fmt::format("some of {} peers are unreachable", address_count))) {
      findings_.push_back({Severity::kWarning, "neighbour_table",
                           fmt::format("{}3 is hidden in a container; its host needs at least {}",
                                       prefix, minimum)});
    }
    require_minimum("neighbour_table", prefix + "2", minimum, "entries are evicted after 5 s");
  }

  // Returns false if the kernel lacks the setting.
  bool require_minimum(const std::string& check, const std::string& name, std::uint64_t minimum,
                       std::string_view consequence) {
    std::uint64_t value = 0;
    if (!(open_setting(name) >> value)) return false;
    std::string message = fmt::format("{} = {}; it needs {}", name, value, minimum);
    if (value < minimum) message += fmt::format(", or {}: {}", consequence, kRemedy);
    findings_.push_back({select_severity(value < minimum, false), check, message});
    return true;
  }

  void check_tracking_timeout() {
    const std::string name = "net.netfilter.nf_conntrack_tcp_timeout_established";
    std::int64_t timeout_s = 0;
    if (!(open_setting(name) >> timeout_s) || timeout_s > kKeepalivePeriod / 1s) return;
    findings_.push_back({Severity::kError, "conntrack",
                         fmt::format("{} = {}; expected more than the keepalive period of {} s",
                                     name, timeout_s, kKeepalivePeriod / 1s)});
  }

  void check_ports(const std::vector<NodeConfig>& nodes) {
    std::uint32_t first_port = 0;
    std::uint32_t last_port = 0;
    if (!(open_setting("net.ipv4.ip_local_port_range") >> first_port >> last_port)) return;
    std::string ranges;
    open_setting("net.ipv4.ip_local_reserved_ports") >> ranges;
    const auto reserved_ports = expand_ranges(fmt::format("[0,{}]", ranges), UINT16_MAX + 2);
    for (const NodeConfig& node : nodes) {
      for (const std::uint32_t port : {node.endpoint.port, node.metrics_endpoint.port}) {
        if (port < first_port || port > last_port ||
            std::ranges::count(reserved_ports, std::to_string(port)) > 0) {
          continue;
        }
        return findings_.push_back(
            {Severity::kError, "ports",
             fmt::format("an outgoing connection can take port {} while {} restarts; choose one "
                         "outside {} to {}, or add it to net.ipv4.ip_local_reserved_ports",
                         port, node.name, first_port, last_port)});
      }
    }
  }

  void check_restart_record() {
    bool is_removed = false;
    if (!(open_setting("kernel.shm_rmid_forced") >> is_removed) || !is_removed) return;
    findings_.push_back({Severity::kWarning, "restart_record",
                         "kernel.shm_rmid_forced = 1: a restarted scheduler cannot prove its disk "
                         "current, and votes only after it has caught up"});
  }

 private:
  std::ifstream open_setting(std::string name) const {
    std::ranges::replace(name, '.', '/');
    return {directory_ / name};
  }

  const std::filesystem::path& directory_;
  Findings& findings_;
};

}  // namespace

void check_kernel_settings(const ClusterConfig& config, const std::vector<NodeConfig>& nodes,
                           Findings& findings, const std::filesystem::path& sysctl_directory) {
  const PeerDemand demand = count_peers(expand_job_groups(config), nodes);
  SettingChecker checker(sysctl_directory, findings);
  const std::uint64_t ipv6_count = std::ranges::count_if(
      demand.addresses,
      [](const std::string& host) { return host.find(':') != std::string::npos; });
  checker.check_neighbour_table("ipv4", demand.addresses.size() - ipv6_count);
  checker.check_neighbour_table("ipv6", ipv6_count);
  if (demand.max_listener_peer_count > 0) {
    checker.require_minimum("listen_backlog", "net.core.somaxconn", demand.max_listener_peer_count,
                            "peers wait 1 s for a restarted node");
  }
  // After a restart, the entries of the closed connections remain beside the new ones.
  checker.require_minimum("conntrack", "net.netfilter.nf_conntrack_max",
                          2 * demand.connection_count + kSpareEntryCount,
                          "a stateful firewall drops connections");
  checker.check_tracking_timeout();
  checker.check_ports(nodes);
  if (std::ranges::count(nodes, NodeRole::kScheduler, &NodeConfig::role) > 0) {
    checker.check_restart_record();
  }
}

}  // namespace tfb
