#include "preflight/reachability.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "net/dialer.h"

namespace tfb {
namespace {

constexpr Duration kTimeout = 2s;

struct Probe {
  NodeConfig node;
  std::optional<Dialer> dialer;
  bool is_connected = false;

  bool is_refused() const {
    return dialer->get_last_error().ends_with(std::generic_category().message(ECONNREFUSED));
  }
};

}  // namespace

void check_reachability(const ClusterConfig& config, NodeRole role,
                        const std::string& source_address, Findings& findings) {
  raise_descriptor_limit(0);
  const Credentials credentials = load_credentials(config, PeerRole::kObserver, "host-check");
  EventLoop loop;
  std::deque<Probe> probes;
  for (const NodeConfig& node : list_nodes(config, role)) {
    Probe& probe = probes.emplace_back();
    probe.node = node;
    probe.dialer.emplace(loop, credentials,
                         DialOptions{node.endpoint, get_handshake_name(node), source_address},
                         [&probe](FileDescriptor) { probe.is_connected = true; });
    probe.dialer->start_dialing();
  }
  const auto is_pending = [](const Probe& probe) {
    return !probe.is_connected && !probe.is_refused();
  };
  const TimePoint deadline = loop.get_time() + kTimeout;
  while (loop.get_time() < deadline && std::any_of(probes.begin(), probes.end(), is_pending)) {
    loop.run_once(deadline);
  }

  std::map<std::string, std::vector<const Probe*>> probes_by_result;
  for (const Probe& probe : probes) {
    const std::string& error = probe.dialer->get_last_error();
    probes_by_result[probe.is_connected ? "authenticated"
                     : error.empty()    ? "no answer from the node, or from DNS"
                                        : error]
        .push_back(&probe);
  }
  for (const auto& [result, group] : probes_by_result) {
    const Probe& first = *group.front();
    findings.push_back({select_severity(is_pending(first), !first.is_connected), "reachability",
                        fmt::format("{} of {} {}s, first {} at {}: {}", group.size(), probes.size(),
                                    get_role_name(role), first.node.name,
                                    format_endpoint(first.node.endpoint), result)});
  }
}

}  // namespace tfb
