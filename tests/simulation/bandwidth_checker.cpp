#include "bandwidth_checker.h"

#include <algorithm>

#include "service_checker.h"
#include "topology.h"

namespace tfb::simulation {

namespace {

// P9: drops end this long after the overload. The steady state begins as long after its start.
constexpr Duration kSettlingTime = 2s;
// An outcome at this age reaches the readouts within 2 s despite one failover.
constexpr Duration kMaxOutcomeAge = 1700ms;
// From a fault to the first byte of the next transfer: 100 ms without progress, and as long for a
// failover or a reconnection.
constexpr Duration kReactionTime = 200ms;
// A longer fault of a sender in a scenario without forced drops cuts only some of its paths.
constexpr Duration kMaxSenderOutage = 500ms;

bool contains_node(const Target& nodes, TargetRole role, std::size_t index) {
  return nodes.role == role && index >= nodes.first_index &&
         index < nodes.first_index + nodes.count;
}

// Only a pause stalls a process, and it puts no queue on a link.
bool can_cause(const Fault& fault, Attribution attribution) {
  const bool is_pause = fault.kind == FaultKind::kPause;
  return attribution == Attribution::kCpu ? is_pause
                                          : attribution != Attribution::kLink || !is_pause;
}

bool has_fault(const Scenario& scenario, TargetRole role, std::size_t index, TimeInterval period,
               Attribution attribution) {
  return std::ranges::any_of(scenario.faults, [&](const Fault& fault) {
    return contains_node(fault.target, role, index) && can_cause(fault, attribution) &&
           fault.start_time <= period.end && fault.start_time + fault.duration >= period.begin;
  });
}

// Each named node is in the bottleneck, or has just had a fault, whose backlog makes it a second
// bottleneck. Of a path, one end must be such a node.
bool names_no_healthy_node(const History& history, const Scenario& scenario,
                           const FramesDropped& drop, Duration time) {
  const Duration load_time = time - history.load_start_time;
  const auto is_at_fault = [&](TargetRole role, std::size_t index) {
    return (scenario.links->bottleneck &&
            contains_node(get_bottleneck_nodes(scenario), role, index)) ||
           has_fault(scenario, role, index, {load_time - kSettlingTime, load_time},
                     drop.attribution);
  };
  const bool are_senders_at_fault = std::ranges::all_of(
      drop.senders, [&](SenderId id) { return is_at_fault(TargetRole::kSenders, to_integer(id)); });
  const bool is_receiver_at_fault =
      !drop.receiver_id ||
      is_at_fault(TargetRole::kReceivers, history.receiver_indexes.at(*drop.receiver_id));
  const bool is_path =
      drop.attribution == Attribution::kPath && !drop.senders.empty() && drop.receiver_id;
  return is_path ? are_senders_at_fault || is_receiver_at_fault
                 : are_senders_at_fault && is_receiver_at_fault;
}

std::string format_senders(const FramesDropped& drop) {
  std::vector<std::size_t> indexes;
  indexes.reserve(drop.senders.size());
  for (const SenderId sender_id : drop.senders) indexes.push_back(to_integer(sender_id));
  return fmt::format("{}", fmt::join(indexes, ", "));
}

// The last time at which a fault destroyed an attempt of `frame` or withheld one of its pieces.
Duration find_last_disruption(const History& history, const FrameHistory& frame, Duration time) {
  Duration last_time = frame.last_publish_time;
  for (const TimeInterval& outage : history.sender_outages) {
    if (outage.end - outage.begin <= kMaxSenderOutage) last_time = std::max(last_time, outage.end);
  }
  Duration end_time = time;
  for (auto attempt = frame.assignments.rbegin(); attempt != frame.assignments.rend(); ++attempt) {
    for (const TimeInterval& fault : history.receivers[attempt->receiver_index].fault_intervals) {
      if (fault.begin > end_time || fault.end < attempt->time) continue;
      last_time = std::max({last_time, fault.begin, attempt->time});
    }
    end_time = attempt->time;
  }
  return last_time;
}

// On the fastest link of a receiver that has had no fault since `start_time`.
Duration get_min_wire_time(const History& history, const Scenario& scenario,
                           const FrameHistory& frame, Duration start_time) {
  double bytes_per_s = std::ranges::min(scenario.links->receiver_bytes_per_s);
  for (std::size_t index = 0; index < history.receivers.size(); ++index) {
    if (!overlaps_any_interval(history.receivers[index].fault_intervals,
                               {start_time, Duration::max()})) {
      bytes_per_s = std::max(bytes_per_s, scenario.links->get_receiver_bytes_per_s(index));
    }
  }
  return convert_seconds(get_wire_bytes(static_cast<double>(frame.payload_bytes)) / bytes_per_s);
}

bool had_time_for_transfer(const History& history, const Scenario& scenario,
                           const FrameHistory& frame, Duration time) {
  const Duration disruption_time = find_last_disruption(history, frame, time);
  const Duration wire_time = get_min_wire_time(history, scenario, frame, disruption_time);
  return disruption_time + kReactionTime + wire_time <=
         frame.publish_time.value_or(time) + kMaxOutcomeAge;
}

bool is_transfer_drop(const FramesDropped& drop) {
  return drop.reason == Outcome::kNoBandwidth || drop.reason == Outcome::kTransferTimeout;
}

bool is_overload_drop(const History& history, const Scenario& scenario, const FramesDropped& drop,
                      Duration time) {
  return scenario.links->is_overloaded() && is_transfer_drop(drop) &&
         time >= get_bottleneck_interval(history, scenario).begin;
}

}  // namespace

TimeInterval get_bottleneck_interval(const History& history, const Scenario& scenario) {
  const Bottleneck& bottleneck = *scenario.links->bottleneck;
  const Duration begin = history.load_start_time + bottleneck.start_time;
  return {begin, begin + bottleneck.duration};
}

void count_attribution(History& history, const Scenario& scenario, const FramesDropped& drop,
                       Duration time) {
  const bool is_stall_drop = scenario.profile == Profile::kSlowHosts &&
                             (is_transfer_drop(drop) || drop.reason == Outcome::kMissingPiece);
  if (!is_stall_drop && !is_overload_drop(history, scenario, drop, time)) return;
  std::string verdict = names_no_healthy_node(history, scenario, drop, time) ? "correct" : "wrong";
  if (drop.attribution == Attribution::kUndetermined) verdict = "undetermined";
  history.event_counts["drop_attribution." + verdict] += drop.range.last - drop.range.first + 1;
  if (drop.attribution == Attribution::kCpu)
    history.event_counts["drop_for_cpu"] += drop.range.last - drop.range.first + 1;
}

void check_drop_on_links(const History& history, const Scenario& scenario,
                         const FramesDropped& drop, Duration time) {
  if (is_overload_drop(history, scenario, drop, time)) {
    const FrameKey key{drop.run_id, drop.range.first};
    const Duration delay = time - get_bottleneck_interval(history, scenario).end;
    require_property(delay <= kSettlingTime, "P9: {} is dropped {:.3f} s after the overload's end",
                     key, to_seconds(delay));
    require_property(names_no_healthy_node(history, scenario, drop, time),
                     "wrong name: the drop of {} as {} names the senders [{}] and receiver_id={}, "
                     "expected only the bottleneck",
                     key, get_name(drop.reason), format_senders(drop),
                     drop.receiver_id ? std::to_string(to_integer(*drop.receiver_id)) : "none");
    return;
  }
  const auto end = history.frames.upper_bound({drop.run_id, drop.range.last});
  for (auto entry = history.frames.lower_bound({drop.run_id, drop.range.first}); entry != end;
       ++entry) {
    const auto& [key, frame] = *entry;
    if (is_transfer_drop(drop) && !had_time_for_transfer(history, scenario, frame, time)) continue;
    check_drop_is_unavoidable(history, scenario,
                              {key.run_id, {key.frame_id, key.frame_id}, drop.reason}, time);
  }
}

Goodput measure_goodput(const History& history, const Scenario& scenario) {
  TimeInterval period = get_bottleneck_interval(history, scenario);
  period.begin += kSettlingTime;
  const auto saved_count = std::ranges::count_if(history.frames, [&](const auto& entry) {
    return entry.second.save_time >= period.begin && entry.second.save_time < period.end;
  });
  const double period_s = to_seconds(period.end - period.begin);
  double available_s = period_s;  // No frame can complete while a sender is down.
  for (const TimeInterval& outage : history.sender_outages) {
    available_s -= to_seconds(std::clamp(outage.end, period.begin, period.end) -
                              std::clamp(outage.begin, period.begin, period.end));
  }
  // Every frame needs every sender, but only some frames need a given rack of receivers.
  const Target nodes = get_bottleneck_nodes(scenario);
  const double share = nodes.role == TargetRole::kSenders ? 1 : get_traffic_share(scenario, nodes);
  const double capacity = 1 - share * (1 - scenario.links->bottleneck->capacity_ratio);
  return {static_cast<double>(saved_count) * to_seconds(scenario.frame_period) / period_s,
          std::min(capacity * available_s / period_s, 1.0)};
}

void check_goodput(const History& history, const Scenario& scenario) {
  if (!scenario.links->is_overloaded()) return;
  const Goodput goodput = measure_goodput(history, scenario);
  const double percent = 100 * goodput.saved_fraction / goodput.feasible_fraction;
  const double min_percent =
      scenario.links->bottleneck->kind == BottleneckKind::kPacketRate ? 85 : 95;
  require_property(percent >= min_percent,
                   "P9: {:.1f}% of what the bottleneck can carry is saved, expected at least {}%",
                   percent, min_percent);
}

}  // namespace tfb::simulation
