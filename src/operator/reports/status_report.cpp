#include "operator/reports/status_report.h"

#include <algorithm>

#include "operator/format/enum_names.h"
#include "operator/format/record_json.h"
#include "operator/reports/drop_report.h"
#include "operator/reports/run_load.h"
#include "operator/reports/waiting_report.h"
#include "protocol/outcome_ranges.h"

namespace tfb {
namespace {

Json describe_measurement(std::optional<double> value) { return value ? Json(*value) : Json(); }

Json describe_histogram(const Histogram& histogram) {
  return {{"upper_bounds", histogram.upper_bounds},
          {"counts", histogram.counts},
          {"sum", histogram.sum}};
}

std::uint32_t count_free_slots(const ReceiverSummary& receiver) {
  const std::uint32_t slot_count = receiver.get_usable_slot_count();
  return slot_count - std::min(slot_count, receiver.building_count + receiver.saved_count);
}

bool takes_frames(const ReceiverSummary& receiver) {
  return receiver.is_ready && !receiver.is_draining && !receiver.is_retired;
}

char get_map_symbol(const ReceiverSummary& receiver) {
  if (receiver.is_retired) return 'R';
  if (!receiver.is_up) return 'x';
  if (receiver.condition == NodeCondition::kWorkerHung) return 'H';
  if (receiver.is_draining) return 'D';
  if (!receiver.is_ready) return '?';
  if (count_free_slots(receiver) == 0) return '#';
  return ".123456789"[std::min(receiver.building_count + receiver.saved_count, 9U)];
}

std::string get_replica_role(const ClusterView& view, ReplicaIndex index) {
  if (view.get_leader_index() == index) return "leader";
  const auto& status = view.replicas[index].status;
  const auto& members = view.get_status().replicas;
  if (view.has_leader_status() && index < members.size()) {
    if (!members[index].is_reachable) return "unreachable";
    return members[index].is_voter ? "follower" : "recovering";
  }
  if (!status) return "unreachable";
  return status->cluster.is_caught_up ? "follower" : "recovering";
}

Json describe_replica(const ClusterView& view, ReplicaIndex index) {
  const ReplicaView& replica = view.replicas[index];
  const auto& members = view.get_status().replicas;
  const bool has_lag = view.has_leader_status() && index < members.size();
  return {{"name", replica.name},
          {"role", get_replica_role(view, index)},
          {"lag_entry_count", has_lag ? Json(members[index].lag_entry_count) : Json()},
          {"missing_record_count",
           replica.status ? Json(replica.status->ledger.missing_record_count) : Json()},
          {"is_disk_full", replica.status && replica.status->ledger.is_disk_full},
          {"is_disk_blocked", view.is_disk_blocked(index)},
          {"error", replica.status ? Json() : Json(replica.error)}};
}

// Only the leader hears every sender.
Json describe_senders(const ClusterConfig& config, const ClusterView& view) {
  const ClusterStatus& status = view.get_status();
  std::uint64_t held_piece_count = 0;
  std::uint64_t held_bytes = 0;
  std::vector<std::string> down_names;
  std::vector<std::string> discarding_names;
  std::vector<std::string> excluded_names;
  std::vector<std::string> auto_excluded_names;
  std::vector<std::string> unreachable_names;
  for (std::size_t index = 0; index < status.senders.size(); ++index) {
    const SenderSummary& sender = status.senders[index];
    if (sender.is_removed) continue;
    if (status.run.is_active() && status.find_run(static_cast<SenderId>(index)) == nullptr) {
      excluded_names.push_back(sender.profile.name);
    }
    held_piece_count += sender.held_piece_count;
    held_bytes += sender.held_bytes;
    if (view.has_leader_status() && !sender.is_up) down_names.push_back(sender.profile.name);
    if (view.has_leader_status() && sender.is_unreachable)
      unreachable_names.push_back(sender.profile.name);
    if (sender.is_auto_excluded) auto_excluded_names.push_back(sender.profile.name);
    if (sender.is_discarding) discarding_names.push_back(sender.profile.name);
  }
  return {{"total", count_nodes(config, NodeRole::kSender)},
          {"up", view.has_leader_status()
                     ? Json(std::ranges::count_if(status.senders, &SenderSummary::is_up))
                     : Json()},
          {"excluded_nodes", excluded_names},
          {"auto_excluded_nodes", auto_excluded_names},
          {"unreachable_nodes", unreachable_names},
          {"is_list_outdated", status.is_caught_up && status.has_other_sender_list},
          {"down_nodes", down_names},
          {"discarding_nodes", discarding_names},
          {"held_piece_count", held_piece_count},
          {"held_bytes", held_bytes}};
}

Json describe_receivers(const std::vector<ReceiverSummary>& receivers,
                        const ClusterStatus& status) {
  const auto count_receivers = [&](const auto& predicate) {
    return std::count_if(receivers.begin(), receivers.end(),
                         [&](const ReceiverSummary& node) { return std::invoke(predicate, node); });
  };
  std::uint64_t slot_count = 0;
  std::uint64_t free_slot_count = 0;
  double capacity_hz = 0;
  std::vector<std::string> down_names;
  std::uint64_t unlisted_backup_count = 0;
  std::vector<std::string> excluded_names;
  for (const ReceiverSummary& receiver : receivers) {
    const auto selects_receiver = [&](const ActiveRun& active) {
      return matches_selector(active.run.receivers, receiver.profile.name, receiver.profile.labels);
    };
    const bool is_in_run = receiver.incarnation != Incarnation{}
                               ? receiver.run_id != 0
                               : std::ranges::any_of(status.runs, selects_receiver);
    if (status.run.is_active() && !receiver.is_retired && !is_in_run) {
      excluded_names.push_back(receiver.profile.name);
    }
    unlisted_backup_count += receiver.unlisted_backup_count;
    if (!receiver.is_up && !receiver.is_retired) down_names.push_back(receiver.profile.name);
    if (!takes_frames(receiver)) continue;
    slot_count += receiver.get_usable_slot_count();
    free_slot_count += count_free_slots(receiver);
    capacity_hz += receiver.profile.capacity_hz;
  }
  const FarmSpeed speed = measure_farm_speed(receivers);
  return {{"total", receivers.size()},
          {"up", count_receivers(&ReceiverSummary::is_up)},
          {"ready", count_receivers(&ReceiverSummary::is_ready)},
          {"draining", count_receivers(&ReceiverSummary::is_draining)},
          {"retired", count_receivers(&ReceiverSummary::is_retired)},
          {"full", count_receivers([](const auto& node) {
             return takes_frames(node) && count_free_slots(node) == 0;
           })},
          {"down_nodes", down_names},
          {"excluded_nodes", excluded_names},
          {"unlisted_backup_count", unlisted_backup_count},
          {"slot_count", slot_count},
          {"free_slot_count", free_slot_count},
          {"capacity_hz", capacity_hz},
          {"measured_count", speed.measured_count},
          {"measured_capacity_hz", describe_measurement(speed.find_capacity_hz())}};
}

// A worker that hangs without a frame is known only by its receiver.
Json describe_hung_workers(const std::vector<ReceiverSummary>& receivers) {
  Json workers = Json::array();
  for (const ReceiverSummary& receiver : receivers) {
    if (receiver.condition == NodeCondition::kWorkerHung && receiver.hung_workers.empty()) {
      workers.push_back({{"receiver", receiver.profile.name}});
    }
    for (const HungWorker& worker : receiver.hung_workers) {
      workers.push_back({{"receiver", receiver.profile.name},
                         {"process_id", worker.process_id == 0 ? Json() : Json(worker.process_id)},
                         {"run_id", worker.key.run_id},
                         {"frame_id", worker.key.frame_id},
                         {"hold_duration_s", worker.hold_duration / 1s}});
    }
  }
  return workers;
}

Json describe_receiver_map(const std::vector<ReceiverSummary>& receivers) {
  constexpr std::size_t kRowLength = 100;
  Json rows = Json::array();
  for (std::size_t first = 0; first < receivers.size(); first += kRowLength) {
    std::string symbols;
    for (std::size_t index = first; index < std::min(first + kRowLength, receivers.size());
         ++index) {
      symbols += get_map_symbol(receivers[index]);
    }
    rows.push_back({{"first_node", receivers[first].profile.name}, {"symbols", symbols}});
  }
  return rows;
}

Json describe_frames(const ClusterStatus& status) {
  const RunCounters& counters = status.counters;
  const std::uint64_t saved_count = counters.outcome_counts[to_integer(Outcome::kSaved)];
  Json by_reason;
  std::uint64_t dropped_count = 0;
  for (const Outcome outcome : list_frame_outcomes()) {
    if (!is_listed_drop_reason(outcome, counters.outcome_counts[to_integer(outcome)])) continue;
    by_reason[std::string(get_name(outcome))] = counters.outcome_counts[to_integer(outcome)];
    dropped_count += counters.outcome_counts[to_integer(outcome)];
  }
  Json frames{{"saved", saved_count}, {"dropped", dropped_count}, {"dropped_by_reason", by_reason}};
  std::uint64_t building_count = 0;
  for (const ReceiverSummary& receiver : status.receivers)
    building_count += receiver.building_count;
  frames["building"] = building_count;
  for (std::size_t index = 0; index < counters.release_counts.size(); ++index) {
    frames[get_name(static_cast<ReleaseResult>(index))] = counters.release_counts[index];
  }
  frames["unknown"] = counters.release_counts[to_integer(ReleaseResult::kUnknown)] +
                      counters.outcome_counts[to_integer(Outcome::kUnknown)];
  const WaitReport waits = status.waits.value_or(WaitReport{});  // Empty if no replica answered.
  frames["pending"] = waits.count_frames();
  frames["waiting"] = summarize_waiting_frames(waits);
  for (std::size_t index = 0; index < counters.discard_counts.size(); ++index) {
    frames["discarded_pieces"][std::string(get_name(static_cast<DiscardCause>(index)))] =
        counters.discard_counts[index];
  }
  frames["saved_bytes"] = counters.saved_bytes;
  frames["retries"] = counters.revocation_count;
  return frames;
}

Json describe_active_runs(const ClusterStatus& status) {
  Json runs = Json::array();
  for (const ActiveRun& active : status.runs) {
    const OutcomeCounts& counts = active.counters.outcome_counts;
    std::uint64_t dropped_count = 0;
    for (const Outcome outcome : list_frame_outcomes())
      dropped_count += is_drop_reason(outcome) ? counts[to_integer(outcome)] : 0;
    Json& run = runs.emplace_back(describe_run(active.run));
    run["is_end_planned"] = active.is_end_planned;
    run["pending_run_id"] = active.pending_run_id ? Json(*active.pending_run_id) : Json();
    run["receiver_count"] =
        std::ranges::count_if(status.receivers, [&](const ReceiverSummary& receiver) {
          return receiver.run_id == active.run.run_id && !receiver.is_retired;
        });
    run["frames"] = {{"saved", counts[to_integer(Outcome::kSaved)]}, {"dropped", dropped_count}};
    for (const ReleaseResult result : {ReleaseResult::kFailed, ReleaseResult::kLost})
      run["frames"][get_name(result)] = active.counters.release_counts[to_integer(result)];
  }
  return runs;
}

Json describe_rates(const ClusterConfig& config, const ClusterStatus& status,
                    double free_slot_count) {
  Json time_until_full_s;
  for (const RunLoad& load : list_run_loads(status)) {
    if (load.fill_rate_hz <= 0) continue;
    const double time_s = std::min(load.free_slot_count, free_slot_count) / load.fill_rate_hz;
    if (time_until_full_s.is_null() || time_s < time_until_full_s) time_until_full_s = time_s;
  }
  // A full farm saves a frame for each release, so its slots are free for moments.
  const auto lacks_credit = [](const RecentDrop& drop) {
    return drop.reason == Outcome::kNoCredit && drop.age < kActiveDropTime;
  };
  if (status.run.is_active() &&
      (free_slot_count == 0 || std::ranges::any_of(status.recent_drops, lacks_credit))) {
    time_until_full_s = 0.0;
  }
  return {
      {"frame_rate_hz", status.frame_rate_hz},
      {"save_rate_hz", status.save_rate_hz},
      {"release_rate_hz", status.release_rate_hz},
      {"max_frame_age_ms", to_milliseconds(status.max_frame_age)},
      {"deadline_margin_ms", to_milliseconds(config.timing.frame_deadline - status.max_frame_age)},
      {"time_until_full_s", time_until_full_s},
      {"utilisation", describe_measurement(find_max_utilisation(status))}};
}

Json describe_node(const SenderSummary& sender) {
  return {{"name", sender.profile.name},
          {"labels", sender.profile.labels},
          {"is_up", sender.is_up},
          {"held_piece_count", sender.held_piece_count},
          {"held_bytes", sender.held_bytes}};
}

Json describe_node(const ReceiverSummary& receiver) {
  return {{"name", receiver.profile.name},
          {"labels", receiver.profile.labels},
          {"is_up", receiver.is_up},
          {"is_ready", receiver.is_ready},
          {"is_draining", receiver.is_draining},
          {"is_retired", receiver.is_retired},
          {"run_id", receiver.run_id != 0 ? Json(receiver.run_id) : Json()},
          {"is_moving", receiver.is_moving},
          {"capacity_hz", receiver.profile.capacity_hz},
          {"measured_capacity_hz", describe_measurement(receiver.measured_capacity_hz)},
          {"slot_count", receiver.profile.slot_count},
          {"free_slot_count", count_free_slots(receiver)},
          {"building_count", receiver.building_count},
          {"saved_count", receiver.saved_count},
          {"backup_count", receiver.backup_count},
          {"unlisted_backup_count", receiver.unlisted_backup_count}};
}

template <typename Summary>
Json describe_nodes(const std::vector<Summary>& summaries) {
  Json nodes = Json::array();
  for (const Summary& summary : summaries) {
    Json& node = nodes.emplace_back(describe_node(summary));
    const bool has_condition = summary.condition != NodeCondition::kRecovered;
    node["condition"] = has_condition ? Json(get_name(summary.condition)) : Json();
  }
  return nodes;
}

}  // namespace

std::vector<ReceiverSummary> list_receivers(const ClusterConfig& config,
                                            const ClusterStatus& status) {
  std::map<std::string, ReceiverSummary> by_name;
  for (const NodeConfig& node : list_nodes(config, NodeRole::kReceiver)) {
    by_name[node.name] = {make_receiver_profile(node)};
  }
  for (const ReceiverSummary& receiver : status.receivers) {
    if (!receiver.has_left) by_name[receiver.profile.name] = receiver;
  }
  std::vector<ReceiverSummary> receivers;
  for (auto& [name, receiver] : by_name) receivers.push_back(std::move(receiver));
  std::sort(receivers.begin(), receivers.end(), [](const auto& left, const auto& right) {
    return is_name_before(left.profile.name, right.profile.name);
  });
  return receivers;
}

Json describe_replicas(const ClusterView& view) {
  Json replicas = Json::array();
  std::size_t voter_count = 0;
  for (ReplicaIndex index = 0; index < view.replicas.size(); ++index) {
    const Json& role = replicas.emplace_back(describe_replica(view, index))["role"];
    voter_count += (role == "leader" || role == "follower") && !view.is_disk_blocked(index);
  }
  const auto leader_index = view.get_leader_index();
  const std::size_t majority = view.replicas.size() / 2 + 1;
  const ClusterStatus& status = view.get_status();
  const bool has_answer = view.find_best_status() != nullptr;
  return {
      {"has_majority", view.has_majority()},
      {"is_rejected", view.is_rejected()},
      {"leader", leader_index ? Json(view.replicas[*leader_index].name) : Json()},
      {"recovery_obstacle", get_name(status.recovery_wait_reason)},
      {"term", status.term},
      {"answered_by", has_answer ? Json(view.replicas.at(status.replica_index).name) : Json()},
      {"ledger_record_count", status.ledger_record_count},
      {"tolerated_failure_count", leader_index ? std::max(voter_count, majority) - majority : 0},
      {"replicas", replicas}};
}

Json describe_status(const ClusterConfig& config, const ClusterView& view, bool lists_nodes) {
  const ClusterStatus& status = view.get_status();
  const std::vector<ReceiverSummary> receivers = list_receivers(config, status);
  Json json = describe_replicas(view);
  json["senders"] = describe_senders(config, view);
  json["receivers"] = describe_receivers(receivers, status);
  json["run"] = describe_run(status.run);
  json["pending_run_id"] = status.pending_run_id ? Json(*status.pending_run_id) : Json();
  json["run"]["is_end_planned"] = status.is_end_planned;
  json["runs"] = describe_active_runs(status);
  json["frames"] = describe_frames(status);
  json["active_drops"] = describe_active_drops(status);
  const double free_slot_count = json["receivers"]["free_slot_count"];
  json["rates"] =
      view.has_leader_status() ? describe_rates(config, status, free_slot_count) : Json();
  json["histograms"] = {{"latency_s", describe_histogram(status.histograms.latency_s)},
                        {"size_bytes", describe_histogram(status.histograms.size_bytes)}};
  json["hung_workers"] = describe_hung_workers(receivers);
  json["receiver_map"] = describe_receiver_map(receivers);
  if (lists_nodes) {
    std::vector<SenderSummary> senders = status.senders;
    std::erase_if(senders, std::mem_fn(&SenderSummary::is_removed));
    json["sender_nodes"] = describe_nodes(senders);
    if (!view.has_leader_status()) {
      for (Json& sender : json["sender_nodes"]) sender["is_up"] = Json();
    }
    json["receiver_nodes"] = describe_nodes(receivers);
  }
  return json;
}

}  // namespace tfb
