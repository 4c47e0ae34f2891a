#include "node/scheduler/scheduler_metrics.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "node/scheduler/measured_metrics.h"
#include "operator/format/enum_names.h"
#include "operator/reports/drop_report.h"
#include "protocol/node_matcher.h"
#include "protocol/outcome_ranges.h"

namespace tfb {
namespace {

void add_outcome_metric(std::string_view name, std::string_view help, const OutcomeCounts& counts,
                        MetricsPage& page, std::optional<RunId> run_id = std::nullopt) {
  for (std::size_t index = 0; index < counts.size(); ++index) {
    const auto outcome = static_cast<Outcome>(index);
    if (outcome != Outcome::kSaved && !is_drop_reason(outcome)) continue;
    std::map<std::string, std::string> labels{{"outcome", std::string(get_name(outcome))}};
    if (run_id) labels["run_id"] = std::to_string(*run_id);
    page.add_counter(name, help, counts[index], {labels.begin(), labels.end()});
  }
}

// The sample without a sender keeps the metric present while the run has every sender.
void add_exclusion_metric(const ClusterStatus& status, MetricsPage& page) {
  constexpr std::string_view kHelp = "1 for each sender that is not in the active run.";
  page.add_gauge("run_excluded_sender", kHelp, 0);
  if (!status.run.is_active()) return;
  for (std::size_t index = 0; index < status.senders.size(); ++index) {
    const SenderSummary& sender = status.senders[index];
    if (sender.is_removed || status.find_run(static_cast<SenderId>(index)) != nullptr) continue;
    page.add_gauge("run_excluded_sender", kHelp, 1,
                   {{"sender", sender.profile.name},
                    {"cause", sender.is_auto_excluded ? "automatic" : "operator"}});
  }
}

void add_sender_loss_metrics(const ClusterStatus& status, MetricsPage& page) {
  constexpr std::string_view kLiveHelp =
      "The share of the active run's frames that are saved with the sender's piece.";
  const auto get_fraction = [](const RunCounters& counters,
                               std::optional<std::uint64_t> saved_count = std::nullopt) {
    const OutcomeCounts& counts = counters.outcome_counts;
    const std::uint64_t frame_count = std::reduce(counts.begin(), counts.end());
    return frame_count == 0
               ? 1
               : static_cast<double>(saved_count.value_or(counts[to_integer(Outcome::kSaved)])) /
                     static_cast<double>(frame_count);
  };
  double run_fraction = get_fraction(status.counters);
  for (const ActiveRun& active : status.runs)
    run_fraction = std::min(run_fraction, get_fraction(active.counters));
  page.add_gauge(
      "run_live_fraction",
      "The share of the latest run's frames that are saved, or the lowest of the active runs.",
      run_fraction);
  // It keeps the metric present without a run.
  if (!status.run.is_active()) page.add_gauge("run_sender_live_fraction", kLiveHelp, run_fraction);
  for (const SenderSummary& sender : status.senders) {
    if (sender.is_removed || !status.run.is_active()) continue;
    const auto run = std::ranges::find(status.runs, sender.run_id,
                                       [](const ActiveRun& active) { return active.run.run_id; });
    const RunCounters& counters = run != status.runs.end() ? run->counters : status.counters;
    page.add_gauge("run_sender_live_fraction", kLiveHelp,
                   get_fraction(counters, sender.saved_frame_count),
                   {{"sender", sender.profile.name}});
  }
  for (const SenderSummary& sender : status.senders) {
    if (sender.is_removed) continue;
    page.add_counter("frames_dropped_by_sender_total",
                     "Frames of all runs that were dropped by the sender's own fault.",
                     sender.drop_count, {{"sender", sender.profile.name}});
  }
}

void add_run_metrics(const ClusterStatus& status, MetricsPage& page) {
  page.add_gauge("run_id", "The latest run's number.", status.run.run_id);
  page.add_gauge("run_active", "1 while a run is running or stopping.",
                 status.run.state != RunState::kStopped);
  add_outcome_metric("frames_total", "Frames of the latest run, by outcome.",
                     status.counters.outcome_counts, page);
  // Without a run, the latest keeps the metric present.
  for (const ActiveRun& active :
       status.runs.empty() ? std::vector<ActiveRun>{{status.run, status.counters}} : status.runs) {
    add_outcome_metric("run_frames_total", "Frames of each active run, by outcome.",
                       active.counters.outcome_counts, page, active.run.run_id);
  }
  add_outcome_metric("all_runs_frames_total", "Frames of all runs, by outcome.",
                     status.total_outcome_counts, page);
  page.add_gauge("run_sender_set_index", "The changes of the senders within the latest run.",
                 status.run.sender_set_index);
  add_exclusion_metric(status, page);
  add_sender_loss_metrics(status, page);
  constexpr std::array kResultNames = {"reconstructed", "failed", "lost", "unknown"};
  static_assert(kResultNames.size() == to_integer(ReleaseResult::kCount));
  for (std::size_t index = 0; index < kResultNames.size(); ++index) {
    page.add_counter("released_frames_total", "Saved frames of the latest run, by result.",
                     status.counters.release_counts[index], {{"result", kResultNames[index]}});
  }
  for (std::size_t index = 0; index < kResultNames.size(); ++index) {
    page.add_counter("all_runs_released_frames_total", "Saved frames of all runs, by result.",
                     status.total_release_counts[index], {{"result", kResultNames[index]}});
  }
  for (std::size_t index = 0; index < status.counters.discard_counts.size(); ++index) {
    page.add_counter("discarded_pieces_total", "Pieces discarded in the latest run, by cause.",
                     status.counters.discard_counts[index],
                     {{"cause", std::string(get_name(static_cast<DiscardCause>(index)))}});
  }
  page.add_counter("saved_bytes_total", "Payload saved in the latest run.",
                   status.counters.saved_bytes);
  page.add_counter("revocations_total", "Attempts revoked in the latest run.",
                   status.counters.revocation_count);
}

void add_drop_metrics(const ClusterStatus& status, MetricsPage& page) {
  constexpr std::string_view kHelp = "Time since the latest drop, by reason and responsible node.";
  if (status.recent_drops.empty()) {
    page.add_gauge("last_drop_age_seconds", kHelp, std::numeric_limits<double>::infinity());
  }
  for (const RecentDrop& drop : status.recent_drops) {
    page.add_gauge("last_drop_age_seconds", kHelp, to_seconds(drop.age),
                   {{"attribution", get_name(drop.attribution)},
                    {"outcome", std::string(get_name(drop.reason))},
                    {"responsible", get_responsible_name(drop, status)}});
  }
}

void add_farm_metrics(const ClusterConfig& config, const ClusterStatus& status, MetricsPage& page) {
  std::set<std::string> unregistered_names;
  std::vector<NodeConfig> receivers = list_nodes(config, NodeRole::kReceiver);
  std::set<std::string_view> registered_names;
  for (const ReceiverSummary& receiver : status.receivers)
    registered_names.insert(receiver.profile.name);
  std::erase_if(receivers,
                [&](const NodeConfig& node) { return registered_names.contains(node.name); });
  // Such a receiver cannot be drained, so it counts only while a run expects it.
  for (const ActiveRun& active : status.runs) {
    const NodeMatcher matcher(active.run.receivers);
    for (const NodeConfig& receiver : receivers) {
      if (matcher.matches_node(receiver.name, receiver.settings.labels))
        unregistered_names.insert(receiver.name);
    }
  }
  double ready_count = 0;
  double down_count = 0;
  double slot_count = 0;
  double used_slot_count = 0;
  double capacity_hz = 0;
  for (const ReceiverSummary& receiver : status.receivers) {
    down_count += !receiver.is_up && !receiver.is_draining && !receiver.is_retired;
    if (!receiver.is_ready) continue;
    ++ready_count;
    slot_count += receiver.get_usable_slot_count();
    used_slot_count +=
        std::min(receiver.get_usable_slot_count(), receiver.building_count + receiver.saved_count);
    capacity_hz += receiver.profile.capacity_hz;
  }
  page.add_gauge("farm_ready_receivers", "Receivers that can take frames.", ready_count);
  page.add_gauge("farm_down_receivers", "Receivers that are down without a drain.",
                 down_count + static_cast<double>(unregistered_names.size()));
  page.add_gauge("farm_slots", "Slots of the ready receivers.", slot_count);
  page.add_gauge("farm_free_slots", "Free slots of the ready receivers.",
                 slot_count - used_slot_count);
  page.add_gauge("farm_capacity_hz", "Declared capacity of the ready receivers.", capacity_hz);
}

// The sample without a receiver keeps the metric present in a healthy farm.
void add_condition_metric(std::string_view name, std::string_view help, NodeCondition condition,
                          const ClusterStatus& status, MetricsPage& page) {
  page.add_gauge(name, help, 0);
  for (const ReceiverSummary& receiver : status.receivers) {
    if (receiver.condition != condition || receiver.is_retired) continue;
    page.add_gauge(name, help, 1, {{"receiver", receiver.profile.name}});
  }
}

void add_waiting_metrics(const WaitReport& waits, MetricsPage& page) {
  std::uint64_t unprotected_count = 0;
  for (std::uint8_t index = 0; index < to_integer(WaitCause::kCount); ++index) {
    page.add_gauge("waiting_frames", "Saved, unreleased frames, by what they wait for.",
                   waits.groups.at(index).frame_count, {{"waits_for", get_name(WaitCause{index})}});
    unprotected_count += waits.groups.at(index).unprotected_count;
  }
  page.add_gauge("unprotected_frames",
                 "Saved frames in no running receiver's slot, and without a readable backup.",
                 unprotected_count);
}

void add_leader_metrics(const ClusterConfig& config, const ClusterStatus& status,
                        MetricsPage& page) {
  const auto is_available = [](const ReplicaSummary& replica) {
    return replica.is_voter && replica.is_reachable && !replica.is_disk_blocked;
  };
  const std::ptrdiff_t majority_count = std::ssize(status.replicas) / 2 + 1;
  page.add_gauge(
      "tolerated_replica_failures", "Replicas that can fail without loss of majority.",
      std::count_if(status.replicas.begin(), status.replicas.end(), is_available) - majority_count);
  const auto is_down = [&](SenderId sender_id) {
    return !status.senders.at(to_integer(sender_id)).is_up;
  };
  auto down_count = std::ranges::count_if(status.run.senders, is_down);
  for (const ActiveRun& active : status.runs) {
    if (active.run.run_id != status.run.run_id)
      down_count += std::ranges::count_if(active.run.senders, is_down);
  }
  page.add_gauge("run_down_senders",
                 "Senders of the latest run, or of any active one, that are down.", down_count);
  page.add_gauge("frame_rate_hz", "Frames in the last second.", status.frame_rate_hz);
  page.add_gauge("save_rate_hz", "Frames saved in the last second.", status.save_rate_hz);
  page.add_gauge("release_rate_hz", "Releases in the last second.", status.release_rate_hz);
  page.add_gauge("max_frame_age_seconds", "The slowest frame of the last second.",
                 to_seconds(status.max_frame_age));
  page.add_gauge("drop_age_seconds", "The age at which a frame is dropped.",
                 to_seconds(config.timing.get_drop_age()));
  add_farm_metrics(config, status, page);
  if (status.waits) add_waiting_metrics(*status.waits, page);
  add_condition_metric("farm_worker_hung", "1 for each receiver with a hung worker.",
                       NodeCondition::kWorkerHung, status, page);
  add_condition_metric("farm_workers_failing", "1 for each receiver that fails healthy frames.",
                       NodeCondition::kWorkersFailing, status, page);
}

}  // namespace

void add_scheduler_metrics(const NodeContext& context, const ClusterStatus& status,
                           const LedgerState& ledger, MetricsPage& page) {
  const bool is_leader = status.is_caught_up && status.leader_index == status.replica_index;
  page.add_gauge("scheduler_leader", "1 on the leader.", is_leader);
  page.add_gauge("scheduler_caught_up", "1 once the replica has caught up.", status.is_caught_up);
  page.add_gauge("scheduler_term", "The Raft term.", status.term);
  page.add_gauge("scheduler_ledger_records", "Ledger records applied.", status.ledger_record_count);
  page.add_gauge("scheduler_missing_ledger_records", "Ledger records that this replica lacks.",
                 ledger.missing_record_count);
  std::error_code error;
  const auto space = std::filesystem::space(context.node.data_directory, error);
  if (!error) {
    page.add_gauge("scheduler_disk_available_bytes", "Free space for the log and the ledger.",
                   space.available);
  }
  // The counters are replicated, so their series continue through a failover.
  if (status.is_caught_up) add_run_metrics(status, page);
  if (status.is_caught_up) add_drop_metrics(status, page);
  if (is_leader) add_leader_metrics(context.config, status, page);
  add_measured_metrics(status, page);
}

void add_state_check_metrics(const StateCheckCounters& counters, MetricsPage& page) {
  page.add_counter("scheduler_confirmed_state_checksums_total",
                   "State checksums that a majority of the replicas shares.",
                   counters.confirmed_count);
  page.add_counter("scheduler_state_mismatches_total", "State checksums that differ from a peer's.",
                   counters.mismatch_count);
}

void add_scrub_metrics(const ScrubCounters& counters, MetricsPage& page) {
  page.add_counter("scheduler_ledger_scrub_passes_total", "Verifications of all ledger files.",
                   counters.pass_count);
  page.add_counter("scheduler_damaged_ledger_segments_total", "Ledger segments found damaged.",
                   counters.damaged_segment_count);
}

}  // namespace tfb
