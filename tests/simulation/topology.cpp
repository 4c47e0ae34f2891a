#include "topology.h"

#include "receiver_host.h"
#include "replica_host.h"
#include "sender_host.h"

namespace tfb::simulation {

namespace {

constexpr double kReplicaBytesPerSecond = 10 * kBytesPerGigabit;
constexpr double kUplinkQueueFactor = 4;  // An uplink has the queues of this many ports.

std::uint32_t count_nodes(const Scenario& scenario, TargetRole role) {
  return role == TargetRole::kSenders ? scenario.sender_count
                                      : static_cast<std::uint32_t>(scenario.receivers.size());
}

std::vector<Target> split_nodes(const Scenario& scenario, TargetRole role,
                                std::uint32_t group_size) {
  std::vector<Target> groups;
  const std::uint32_t node_count = count_nodes(scenario, role);
  for (std::uint32_t index = 0; index < node_count; index += group_size) {
    groups.push_back({role, index, std::min(group_size, node_count - index)});
  }
  return groups;
}

std::vector<Target> list_racks(const Scenario& scenario, TargetRole role) {
  const LinkPlan& plan = *scenario.links;
  return split_nodes(
      scenario, role,
      role == TargetRole::kSenders ? plan.senders_per_rack : plan.receivers_per_rack);
}

std::vector<Host*> list_hosts(const ClusterContext& context, const Target& nodes) {
  const auto select_hosts = [&](const auto& hosts) {
    const auto first = hosts.begin() + nodes.first_index;
    return std::vector<Host*>(first, first + nodes.count);
  };
  return nodes.role == TargetRole::kSenders ? select_hosts(context.senders)
                                            : select_hosts(context.receivers);
}

}  // namespace

Target get_bottleneck_nodes(const Scenario& scenario) {
  const Bottleneck& bottleneck = *scenario.links->bottleneck;
  switch (bottleneck.kind) {
    case BottleneckKind::kSenderUplink:
      return list_racks(scenario, TargetRole::kSenders).at(bottleneck.index);
    case BottleneckKind::kReceiverUplink:
      return list_racks(scenario, TargetRole::kReceivers).at(bottleneck.index);
    case BottleneckKind::kReceiverLinks:
      return {TargetRole::kReceivers, 0, count_nodes(scenario, TargetRole::kReceivers)};
    default:
      return {TargetRole::kSenders, bottleneck.index};
  }
}

// Scenarios with links have equal senders and equal receiver capacities.
double get_traffic_share(const Scenario& scenario, const Target& nodes) {
  return static_cast<double>(nodes.count) / count_nodes(scenario, nodes.role);
}

void Topology::connect_hosts(const ClusterContext& context) {
  const LinkPlan& plan = *scenario_.links;
  for (Host* replica : context.replicas) add_duplex_link({replica}, kReplicaBytesPerSecond, false);
  for (Host* sender : context.senders) add_duplex_link({sender}, plan.sender_bytes_per_s, false);
  for (const Target& nodes :
       split_nodes(scenario_, TargetRole::kReceivers, plan.receivers_per_link)) {
    add_duplex_link(list_hosts(context, nodes), plan.get_receiver_bytes_per_s(nodes.first_index),
                    false);
  }
  if (plan.uplink_ratio > 0) {
    add_uplinks(context, TargetRole::kSenders);
    add_uplinks(context, TargetRole::kReceivers);
  }
  if (!plan.bottleneck) return;
  const BottleneckKind kind = plan.bottleneck->kind;
  const std::vector<Host*> hosts = list_hosts(context, get_bottleneck_nodes(scenario_));
  if (kind == BottleneckKind::kReceiverLinks) {
    for (std::size_t index = 0; index < hosts.size(); index += plan.receivers_per_link)
      add_bottleneck_link(hosts[index]->links.ingress.front());
    return;
  }
  if (kind == BottleneckKind::kPacketRate) {
    add_packet_limit(*hosts.front());
  } else if (kind != BottleneckKind::kSenderLink && plan.uplink_ratio == 0) {
    add_duplex_link(hosts, kUnlimitedBytesPerSecond, true);
  }
  const HostLinks& links = hosts.front()->links;
  const auto& path = kind == BottleneckKind::kReceiverUplink ? links.ingress : links.egress;
  add_bottleneck_link(kind == BottleneckKind::kSenderLink ? path.front() : path.back());
}

// A few frames precede schedule_bottleneck.
void Topology::add_bottleneck_link(Link* link) {
  bottleneck_links_.emplace_back(link, link->get_bytes_per_s());
  if (scenario_.links->bottleneck->start_time == 0s)
    link->set_bytes_per_s(get_bottleneck_bytes_per_s());
}

void Topology::schedule_bottleneck() {
  const auto schedule_rate = [this](Link* link, Duration delay, double bytes_per_s) {
    environment_.schedule_after(delay, [=] { link->set_bytes_per_s(bytes_per_s); });
  };
  for (const auto& [link, normal_bytes_per_s] : bottleneck_links_) {
    const Bottleneck& bottleneck = *scenario_.links->bottleneck;
    schedule_rate(link, bottleneck.start_time, get_bottleneck_bytes_per_s());
    schedule_rate(link, bottleneck.start_time + bottleneck.duration, normal_bytes_per_s);
  }
}

// Of each of its links.
double Topology::get_bottleneck_bytes_per_s() const {
  const Bottleneck& bottleneck = *scenario_.links->bottleneck;
  const Target nodes = get_bottleneck_nodes(scenario_);
  double required_bytes_per_s = get_required_bytes_per_s(nodes);
  if (bottleneck.kind == BottleneckKind::kPacketRate) {
    // The last packet of a piece is half empty on average.
    const double piece_bytes = scenario_.get_mean_piece_bytes();
    required_bytes_per_s *=
        std::max(piece_bytes + kPacketPayloadBytes / 2, kPacketPayloadBytes) / piece_bytes;
  } else if (bottleneck.kind == BottleneckKind::kReceiverLinks) {
    required_bytes_per_s /= std::ceil(1.0 * nodes.count / scenario_.links->receivers_per_link);
  }
  return bottleneck.capacity_ratio * required_bytes_per_s;
}

void Topology::add_duplex_link(const std::vector<Host*>& hosts, double bytes_per_s,
                               bool is_uplink) {
  LinkShape shape{bytes_per_s, scenario_.links->queue_bytes * (is_uplink ? kUplinkQueueFactor : 1)};
  Link& ingress = links_.emplace_back(environment_, shape);
  shape.has_back_pressure = !is_uplink;
  Link& egress = links_.emplace_back(environment_, shape);
  for (Host* host : hosts) {
    host->links.ingress.push_back(&ingress);
    host->links.egress.push_back(&egress);
  }
}

void Topology::add_uplinks(const ClusterContext& context, TargetRole role) {
  for (const Target& rack : list_racks(scenario_, role)) {
    const std::vector<Host*> hosts = list_hosts(context, rack);
    double bytes_per_s = scenario_.links->uplink_ratio * get_required_bytes_per_s(rack);
    // An uplink is at least as fast as each port of its rack.
    for (const Host* host : hosts) {
      bytes_per_s = std::max(bytes_per_s, host->links.egress.front()->get_bytes_per_s());
    }
    add_duplex_link(hosts, bytes_per_s, true);
  }
}

void Topology::add_packet_limit(Host& host) {
  Link& link =
      links_.emplace_back(environment_, LinkShape{.bytes_per_s = kUnlimitedBytesPerSecond,
                                                  .queue_bytes = scenario_.links->queue_bytes,
                                                  .is_packet_limit = true});
  host.links.ingress.push_back(&link);
  host.links.egress.push_back(&link);
}

double Topology::get_required_bytes_per_s(const Target& nodes) const {
  return get_traffic_share(scenario_, nodes) * get_wire_bytes(scenario_.get_mean_frame_bytes()) /
         to_seconds(scenario_.frame_period);
}

}  // namespace tfb::simulation
