// Creates the links of a scenario's LinkPlan, and connects the hosts to them.
#pragma once

#include "cluster_context.h"

namespace tfb::simulation {

// The senders or receivers whose pieces pass through the scenario's bottleneck.
Target get_bottleneck_nodes(const Scenario& scenario);
// The part of all pieces that `nodes` send or receive.
double get_traffic_share(const Scenario& scenario, const Target& nodes);

class Topology {
 public:
  Topology(Environment& environment, const Scenario& scenario)
      : environment_(environment), scenario_(scenario) {}

  // Requires Scenario::links.
  void connect_hosts(const ClusterContext& context);
  // The start time of the bottleneck, if there is one, counts from now.
  void schedule_bottleneck();

 private:
  void add_duplex_link(const std::vector<Host*>& hosts, double bytes_per_s, bool is_uplink);
  void add_uplinks(const ClusterContext& context, TargetRole role);
  void add_packet_limit(Host& host);
  void add_bottleneck_link(Link* link);
  double get_bottleneck_bytes_per_s() const;
  double get_required_bytes_per_s(const Target& nodes) const;

  Environment& environment_;
  const Scenario& scenario_;
  std::deque<Link> links_;
  std::vector<std::pair<Link*, double>> bottleneck_links_;  // With their normal rates.
};

}  // namespace tfb::simulation
