#include "fault_injector.h"

#include <algorithm>

#include "replica_host.h"

namespace tfb::simulation {

namespace {

// After a fault ends, TCP's backoff keeps a replica cut off for up to this long.
constexpr Duration kReplicaRecoveryTime = 800ms;

bool is_network_fault(FaultKind kind) {
  return kind >= FaultKind::kIsolate && kind <= FaultKind::kResetConnections;
}

bool replaces_disk(FaultKind kind) {
  return kind == FaultKind::kWipe || kind == FaultKind::kRollback;
}

void reset_connections(const Host& host, const HostSet& peers) {
  if (host.get_process() == nullptr) return;
  for (Socket* socket : host.get_process()->get_sockets()) {
    if (peers.empty() || peers.contains(&socket->get_remote_host())) socket->reset_connection();
  }
}

}  // namespace

FaultInjector::FaultInjector(ClusterContext& context, std::deque<Detector>& detectors)
    : context_(context),
      detectors_(detectors),
      replica_conditions_(context.scenario.replica_count) {}

void FaultInjector::schedule_faults() {
  for (const Fault& fault : context_.scenario.faults) {
    ++pending_fault_count_;
    context_.environment.schedule_after(fault.start_time, [this, &fault] { begin_fault(fault); });
    if (fault.kind != FaultKind::kRollback) continue;
    const Duration copy_age = context_.get_random().draw_log_duration(5ms, 10s);
    if (copy_age > fault.start_time) continue;  // The copy from before the first start is used.
    context_.environment.schedule_after(fault.start_time - copy_age, [this, &fault] {
      for (ReplicaHost* replica : context_.replicas) replica->save_disk_copy();
      for (const Node& node : resolve_target(fault.target)) node.host->save_disk_copy();
    });
  }
}

void FaultInjector::begin_fault(const Fault& fault) {
  const std::vector<Node> targets = resolve_target(fault.target);
  const std::vector<Node> peers = resolve_target(fault.peer);
  std::vector<Node> nodes = targets;
  nodes.insert(nodes.end(), peers.begin(), peers.end());
  if (!is_permitted(fault, nodes)) {
    --pending_fault_count_;
    return;
  }
  std::string description(get_name(fault.kind));
  for (const Node& node : nodes) {
    description += &node == nodes.data() + targets.size() ? " with " : " ";
    description += node.host->get_name();
  }
  Environment& environment = context_.environment;
  environment.write_trace(TraceLevel::kFaults, "fault begins: {}", description);
  ++context_.history.event_counts[fmt::format("fault.{}", get_name(fault.kind))];
  if (context_.scenario.profile != Profile::kSlowHosts) record_impairment(fault, nodes);

  std::vector<Undo> undos;
  if (is_network_fault(fault.kind)) {
    undos.push_back(begin_network_fault(fault, targets, peers));
  } else if (targets.empty()) {
    undos.push_back(begin_detector_fault(fault));
  } else {
    for (const Node& node : targets) undos.push_back(begin_node_fault(fault, node));
  }
  environment.schedule_after(fault.duration, [this, description, undos] {
    context_.environment.write_trace(TraceLevel::kFaults, "fault ends: {}", description);
    for (const Undo& undo : undos) {
      if (undo) undo();
    }
    --pending_fault_count_;
  });
}

std::vector<FaultInjector::Node> FaultInjector::resolve_target(const Target& target) const {
  const auto& replicas = context_.replicas;
  const auto leader_index = static_cast<std::size_t>(
      std::ranges::find_if(replicas, &ReplicaHost::is_leader) - replicas.begin());
  std::vector<Node> nodes;
  for (std::size_t index = target.first_index; index < target.first_index + target.count; ++index) {
    if (target.role == TargetRole::kSenders) {
      nodes.push_back({NodeRole::kSender, index, context_.senders[index]});
    } else if (target.role == TargetRole::kReceivers) {
      nodes.push_back({NodeRole::kReceiver, index, context_.receivers[index]});
    } else if (target.role != TargetRole::kNone) {
      std::size_t replica_index = index;
      if (target.role != TargetRole::kReplicas) replica_index += leader_index;
      if (target.role == TargetRole::kFollowers) ++replica_index;
      replica_index %= replicas.size();
      nodes.push_back({NodeRole::kScheduler, replica_index, replicas[replica_index]});
    }
  }
  return nodes;
}

// Committed entries survive only if at most a minority of the replicas has lost its state. A
// scenario that forbids drops also keeps a majority unimpaired.
bool FaultInjector::is_permitted(const Fault& fault, const std::vector<Node>& nodes) {
  const auto is_replica = [](const Node& node) { return node.role == NodeRole::kScheduler; };
  if (std::ranges::none_of(nodes, is_replica)) return true;
  std::size_t impaired_count = 0;
  std::size_t lost_state_count = 0;
  for (std::size_t index = 0; index < replica_conditions_.size(); ++index) {
    ReplicaCondition& condition = replica_conditions_[index];
    const ReplicaHost* host = context_.replicas[index];
    const bool is_voter = host->is_voter();
    const bool is_target = std::ranges::count(nodes, host, &Node::host) > 0;
    if (is_voter) condition.has_lost_state = false;
    impaired_count +=
        is_target || !is_voter || context_.environment.get_time() < condition.impaired_until;
    lost_state_count += condition.has_lost_state || (is_target && replaces_disk(fault.kind));
  }
  const std::size_t minority = replica_conditions_.size() / 2;
  return (lost_state_count <= minority || context_.scenario.may_replace_all_disks) &&
         (impaired_count <= minority || !context_.scenario.is_tolerated());
}

void FaultInjector::record_impairment(const Fault& fault, const std::vector<Node>& nodes) {
  const Duration time = context_.environment.get_time();
  const TimeInterval interval{time, time + fault.duration};
  for (const Node& node : nodes) {
    if (node.role == NodeRole::kScheduler) {
      ReplicaCondition& condition = replica_conditions_[node.index];
      condition.impaired_until =
          std::max(condition.impaired_until, interval.end + kReplicaRecoveryTime);
      condition.has_lost_state |= replaces_disk(fault.kind);
    } else if (node.role == NodeRole::kSender) {
      if (fault.kind < FaultKind::kOmitPieces) context_.history.sender_outages.push_back(interval);
    } else if (fault.kind != FaultKind::kResetConnections) {
      context_.history.receivers[node.index].fault_intervals.push_back(interval);
    }
  }
}

FaultInjector::Undo FaultInjector::begin_network_fault(const Fault& fault,
                                                       const std::vector<Node>& targets,
                                                       const std::vector<Node>& peers) {
  const FaultKind kind = fault.kind;
  PathRule output;
  for (const Node& node : targets) output.sources.insert(node.host);
  for (const Node& node : peers) output.destinations.insert(node.host);
  if (kind == FaultKind::kResetConnections) {
    for (const Node& node : targets) reset_connections(*node.host, output.destinations);
    return nullptr;
  }
  Random& random = context_.get_random();
  if (kind == FaultKind::kDelay) {
    output.condition.delay = fault.delay ? *fault.delay : random.draw_log_duration(2ms, 500ms);
  } else if (kind == FaultKind::kLoss) {
    output.condition.loss_probability = random.draw_element({0.01, 0.1, 0.4});
  } else {
    output.condition.is_blocked = true;
  }
  std::vector<Network::RuleHandle> rules;
  if (kind != FaultKind::kBlockInput) rules.push_back(context_.network.add_rule(output));
  if (kind != FaultKind::kBlockOutput) {
    rules.push_back(
        context_.network.add_rule({output.destinations, output.sources, output.condition}));
  }
  return [this, rules] {
    for (const auto rule : rules) context_.network.remove_rule(rule);
  };
}

FaultInjector::Undo FaultInjector::begin_readout_fault(FaultKind kind, std::size_t sender_index) {
  Detector& detector = detectors_[sender_index % detectors_.size()];
  if (kind == FaultKind::kStrayPiece) {
    detector.publish_stray_piece(sender_index);
    return nullptr;
  }
  Random& random = context_.get_random();
  const bool must_arrive = context_.scenario.is_tolerated() && kind == FaultKind::kDelayPieces;
  const auto fault = detector.readout_faults.insert(
      detector.readout_faults.end(), {kind, sender_index, random.draw_element({0.1, 0.5, 1.0}),
                                      random.draw_log_duration(5ms, must_arrive ? 400ms : 4s)});
  return [&detector, fault] { detector.readout_faults.erase(fault); };
}

FaultInjector::Undo FaultInjector::begin_detector_fault(const Fault& fault) {
  Detector& detector =
      detectors_[static_cast<std::size_t>(fault.start_time.count()) % detectors_.size()];
  if (fault.kind == FaultKind::kSilence || fault.kind == FaultKind::kOverload) {
    std::uint32_t& count =
        fault.kind == FaultKind::kSilence ? detector.silence_count : detector.overload_count;
    ++count;
    return [&count] { --count; };
  }
  if (!detector.is_running()) return nullptr;
  if (fault.kind == FaultKind::kPoisonFrame) detector.poison_next_frame();
  if (fault.kind == FaultKind::kRestartRun) detector.restart_run(fault.duration / 4);
  if (fault.kind == FaultKind::kFrameIdGap) {
    detector.skip_frame_ids(context_.get_random().draw_element<std::uint64_t>({1, 30, 1ULL << 40}));
  }
  return nullptr;
}

}  // namespace tfb::simulation
