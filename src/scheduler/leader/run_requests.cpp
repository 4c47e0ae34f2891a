#include "scheduler/leader/run_requests.h"

#include <fmt/core.h>

#include <set>
#include <utility>

#include "protocol/node_matcher.h"
#include "scheduler/leader/partition_selection.h"
#include "scheduler/leader/run_controller.h"
#include "scheduler/leader/sender_changes.h"

namespace tfb {

namespace {

// Such a run was begun by a lost request, and already has frames. A start that took it for its own
// would make the readouts repeat their ids.
bool is_start_restored(const ClusterState& state, const PartitionState& partition) {
  return partition.run.run_uid != RunUid{} &&
         !state.decision_loss.run_start_positions.contains(partition.run.run_id);
}

std::string describe_pending_run(const PendingRun& pending) {
  return fmt::format("run {} is pending: cancel it with tfb run stop", pending.run.run_id);
}

Refusal check_first_frame_id(FrameId frame_id) {
  if (frame_id <= kMaxFrameId) return std::nullopt;
  return fmt::format("first_frame_id={} exceeds {}", frame_id, kMaxFrameId);
}

// An automatic exclusion lasts through every `request`, unless that names the sender, or another
// run has taken the sender since the stop. A named sender has no backoff either.
std::map<std::string, std::uint32_t> select_auto_exclusions(const ClusterState& state,
                                                            const PartitionState& partition,
                                                            const ContinueRunRequest& request) {
  std::map<std::string, std::uint32_t> counts;
  for (std::size_t index = 0; index < state.listed_sender_count; ++index) {
    const auto entry = partition.run.auto_exclusion_counts.find(state.senders[index].profile.name);
    if (entry != partition.run.auto_exclusion_counts.end() &&
        !request.selects_sender(entry->first, /*is_in_run=*/false) &&
        request.selects_sender(entry->first, /*is_in_run=*/true) &&
        &state.get_partition(static_cast<SenderId>(index)) == &partition) {
      counts.insert(*entry);
    }
  }
  return counts;
}

// With `accepts_predecessor`, `run_id` may also be of the series whose stop the latest run
// followed.
Refusal check_continued_run(const ClusterState& state, const PartitionState& partition,
                            RunId run_id, bool accepts_predecessor = false) {
  const RunId last_id = state.run_catalog.find_last_of_series(run_id);
  if (run_id == 0 || last_id == partition.run.run_id ||
      (accepts_predecessor && last_id == partition.stopped_run.run_id)) {
    return std::nullopt;
  }
  return require_started_run(state, run_id)
      .value_or(fmt::format("run {} is no longer running", run_id));
}

}  // namespace

Refusal require_started_run(const ClusterState& state, RunId run_id) {
  if (state.run_catalog.has_started(run_id)) return std::nullopt;
  return fmt::format("run_id={} has not been started: the latest is run_id={}", run_id,
                     state.get_latest_partition().run.run_id);
}

bool is_run_active(const ClusterState& state, RunId run_id) {
  return state.find_active_run(run_id) != nullptr;
}

std::string describe_stop(const ClusterState& state, RunId run_id, bool is_end_provisional) {
  const PartitionState& partition = state.partitions[select_partition(state, run_id).value_or(0)];
  if (partition.run.run_id == 0) return "no run has been started";
  const bool is_active = is_run_active(state, run_id);
  if (run_id != partition.run.run_id) {
    return fmt::format("run {} is {}; run {} is unchanged", run_id,
                       is_active ? "stopping" : "not active", partition.run.run_id);
  }
  return fmt::format(
      "run {} is {}{}", run_id, is_active ? "stopping" : "stopped",
      is_end_provisional ? "; its end is provisional until these senders return" : "");
}

std::vector<std::string> list_sender_names(const ClusterState& state,
                                           const std::vector<SenderId>& senders) {
  std::vector<std::string> names;
  for (const SenderId id : senders) names.push_back(state.senders.at(to_integer(id)).profile.name);
  return names;
}

RunPlanner::RunPlanner(const RequestContext& context, PartitionIndex index, RequestPlan& plan)
    : context_(context),
      state_(context.proposer.get_state()),
      new_partition_{.run = {.partition_index = index}},
      partition_(index < state_.partitions.size() ? state_.partitions[index] : new_partition_),
      plan_(plan) {}

RunBoundaries RunPlanner::get_boundaries() const {
  return {state_, get_tracker(), context_.options.consensus.timing, context_.now};
}

Refusal RunPlanner::operator()(const StartRunRequest& request) {
  waits_for_nodes_ = request.waits_for_nodes;
  const RunInfo& current = partition_.run;
  const RunInfo run{.run_id = request.run_id.value_or(
                        state_.find_unused_run_id(state_.get_latest_partition().run.run_id)),
                    .state = RunState::kRunning,
                    .first_frame_id = request.first_frame_id,
                    .senders = select_senders(context_.options, request.senders),
                    .receivers = request.receivers,
                    .partition_index = partition_.get_index(),
                    .is_start_inferred = request.is_start_open};
  if (const auto& pending = partition_.pending_run) return describe_pending_run(*pending);
  plan_.message =
      fmt::format("run {} is running", current.is_active() ? current.run_id : run.run_id);
  if (current.is_active()) {
    const bool is_repeat =
        current.state == RunState::kRunning &&
        request.run_id.value_or(current.run_id) == current.run_id &&
        (request.is_start_open ||
         (!partition_.is_run_start_open && run.first_frame_id == current.first_frame_id)) &&
        run.senders == current.senders && run.receivers == current.receivers;
    if (is_repeat && !is_start_restored(state_, partition_)) return std::nullopt;
    const auto is_owned = [&](SenderId id) { return state_.owns_sender(partition_, id); };
    std::vector<SenderId> owned_senders;
    std::ranges::copy_if(run.senders, std::back_inserter(owned_senders), is_owned);
    if (owned_senders.empty() || run.senders == current.senders)
      return fmt::format("run {} is still active: stop it first", current.run_id);
    plan_.node_names = list_sender_names(state_, owned_senders);
    return fmt::format("run {} is still active: stop it first, or leave out its senders",
                       current.run_id);
  }
  if (run.partition_index == kMaxPartitionCount)
    return fmt::format("{} runs are active, which is the limit", kMaxPartitionCount);
  if (auto refusal = check_receiver_owners(run.receivers)) return refusal;
  if (auto refusal = check_run_id(run.run_id)) return refusal;
  if (auto refusal = check_first_frame_id(run.first_frame_id)) return refusal;
  if (auto refusal = check_senders(run.senders)) return refusal;
  if (auto refusal = check_receivers(run, request.allow_unready_receivers, partition_.is_in_use()))
    return refusal;
  if (!plan_.node_names.empty()) plan_.message += "; not ready";
  plan_.commands.emplace_back(RunChanged{run});
  if (request.is_start_open) plan_.commands.emplace_back(SetRunStart{run.run_id});
  return std::nullopt;
}

Refusal RunPlanner::operator()(const ContinueRunRequest& request) {
  waits_for_nodes_ = request.waits_for_nodes;
  if (request.keeps_run_id) return plan_sender_change(request, /*is_automatic=*/false);
  const RunInfo& current = partition_.run;
  RunInfo next{.run_id = request.run_id.value_or(state_.find_unused_run_id(current.run_id)),
               .state = RunState::kRunning,
               .first_frame_id = request.first_frame_id.value_or(0),
               .senders = select_next_senders(state_, partition_, request),
               .receivers = current.receivers,
               .auto_exclusion_counts = select_auto_exclusions(state_, partition_, request),
               .partition_index = partition_.get_index(),
               .is_start_inferred = !request.first_frame_id};
  if (const auto& pending = partition_.pending_run) {
    if (request.previous_run_id != pending->run.run_id) {
      if (auto refusal = check_continued_run(state_, partition_, request.previous_run_id))
        return refusal;
    }
    if (pending->run.run_id != next.run_id || pending->run.senders != next.senders ||
        pending->run.auto_exclusion_counts != next.auto_exclusion_counts ||
        pending->run.first_frame_id != next.first_frame_id ||
        pending->is_start_open != !request.first_frame_id) {
      return describe_pending_run(*pending);
    }
    await_pending_run(next.run_id);
    return std::nullopt;
  }
  if ((request.first_frame_id ? current.state == RunState::kRunning
                              : can_continue_run(partition_)) &&
      next.senders == current.senders &&
      request.run_id.value_or(current.run_id) == current.run_id) {
    // It may repeat the request that has made this run pending.
    if (auto refusal = check_continued_run(state_, partition_, request.previous_run_id,
                                           request.first_frame_id || request.run_id))
      return refusal;
    plan_.commands.emplace_back(ChangeSenders{.run_id = current.run_id,
                                              .senders = next.senders,
                                              .auto_exclusion_counts = next.auto_exclusion_counts});
    return confirm_active_run(request.first_frame_id);
  }
  if (auto refusal = check_continued_run(state_, partition_, request.previous_run_id))
    return refusal;
  const bool is_continuation = can_continue_run(state_, partition_, request);
  // A repeat after a stop must not begin to take data again.
  if (!is_continuation && !request.first_frame_id && !request.run_id) {
    return current.is_active() ? fmt::format("run {} is no longer running", current.run_id)
                               : "no run is active: use tfb run start";
  }
  if (auto refusal = check_run_id(next.run_id)) return refusal;
  if (auto refusal = check_sender_owners(next.senders)) return refusal;
  if (auto refusal = check_remaining_senders(next.senders)) return refusal;
  if (auto refusal = check_senders(next.senders)) return refusal;
  if (is_continuation) {
    if (auto refusal = plan_continuation(request, next.senders)) return refusal;
    if (!plan_.commands.empty()) return std::nullopt;
    plan_.node_names.clear();
    if (!request.run_id)
      return fmt::format("run {} ends before the change would take effect", current.run_id);
  }
  return plan_pending_run({std::move(next), /*is_start_open=*/!request.first_frame_id});
}

Refusal RunPlanner::plan_sender_change(const ContinueRunRequest& request, bool is_automatic) {
  const RunInfo& run = partition_.run;
  if (auto refusal = check_continued_run(state_, partition_, request.previous_run_id))
    return refusal;
  if (!can_continue_run(partition_)) {
    return run.is_active() ? fmt::format("run {} is no longer running", run.run_id)
                           : "no run is active: use tfb run start";
  }
  const SenderChange change{
      .senders = select_next_senders(state_, partition_, request),
      .auto_exclusion_counts = is_automatic ? run.auto_exclusion_counts
                                            : select_auto_exclusions(state_, partition_, request),
      .is_automatic = is_automatic};
  plan_.wait = {WaitGoal::kBoundaryPassed, partition_.run.run_id};
  if (change.senders == run.senders) {
    plan_.message = fmt::format("run {} already has these senders", run.run_id);
    plan_.commands.emplace_back(
        ChangeSenders{.run_id = run.run_id,
                      .senders = change.senders,
                      .auto_exclusion_counts = change.auto_exclusion_counts});
    return std::nullopt;
  }
  if (change.senders.empty()) return fmt::format("no sender of run {} remains", run.run_id);
  if (auto refusal = check_sender_owners(change.senders)) return refusal;
  if (auto refusal = check_remaining_senders(change.senders)) return refusal;
  if (auto refusal = check_senders(change.senders)) return refusal;
  if (auto refusal = check_inclusion(change.senders, request.allow_unready_receivers))
    return refusal;
  plan_.commands =
      prepare_sender_change(context_.proposer, get_tracker(), context_.farm, change, context_.now);
  for (const Command& command : plan_.commands) {
    if (const auto* set = std::get_if<ChangeSenders>(&command)) {
      plan_.message =
          fmt::format("run {} has {} senders from frame {}{}", run.run_id, set->senders.size(),
                      set->first_frame_id, plan_.node_names.empty() ? "" : "; not ready");
    }
  }
  if (!plan_.commands.empty()) return std::nullopt;
  plan_.node_names.clear();
  return fmt::format("run {} ends before the change would take effect", run.run_id);
}

Refusal RunPlanner::confirm_active_run(std::optional<FrameId> first_frame_id) {
  const RunInfo& run = partition_.run;
  if (first_frame_id && (partition_.is_run_start_open || first_frame_id != run.first_frame_id)) {
    return fmt::format(
        "the active run is as requested, but {}: another --first-frame-id needs a new --run-id",
        partition_.is_run_start_open ? "its start is open"
                                     : fmt::format("begins at frame {}", run.first_frame_id));
  }
  plan_.message = fmt::format("run {} is already as requested", run.run_id);
  plan_.wait = {WaitGoal::kBoundaryPassed, partition_.run.run_id};
  return std::nullopt;
}

// Plans no command if the run ends before the boundary.
Refusal RunPlanner::plan_continuation(const ContinueRunRequest& request,
                                      std::vector<SenderId> senders) {
  if (state_.list_stopping_runs(partition_).size() + 2 >= RunCatalog::kMaxRunCount) {
    return fmt::format("{} continued runs still have frames without an outcome",
                       state_.list_stopping_runs(partition_).size());
  }
  if (auto refusal = check_inclusion(senders, request.allow_unready_receivers)) return refusal;
  const SenderChange change{
      .senders = std::move(senders),
      .auto_exclusion_counts = select_auto_exclusions(state_, partition_, request),
      .starts_run = true,
      .run_id = request.run_id};
  plan_.commands =
      prepare_sender_change(context_.proposer, get_tracker(), context_.farm, change, context_.now);
  for (const Command& command : plan_.commands) {
    if (const auto* continuation = std::get_if<ContinueRun>(&command)) {
      plan_.message = fmt::format("run {} is running{}", continuation->run.run_id,
                                  plan_.node_names.empty() ? "" : "; not ready");
    }
  }
  plan_.wait = {WaitGoal::kBoundaryPassed, partition_.run.run_id};
  return std::nullopt;
}

Refusal RunPlanner::plan_pending_run(const PendingRun& next) {
  if (auto refusal = check_first_frame_id(next.run.first_frame_id)) return refusal;
  // The start would make that end final before the senders can raise it.
  if (partition_.run.is_active() && !partition_.provisional_runs.empty()) {
    return plan_.defer_request(
        fmt::format("run {} is stopping at a provisional end", partition_.run.run_id));
  }
  if (auto refusal =
          check_receivers(next.run, /*allow_unready_receivers=*/true, /*keeps_assignments=*/true))
    return refusal;
  if (!plan_.node_names.empty()) {
    plan_.warnings.push_back(
        {"these receivers are not ready", std::exchange(plan_.node_names, {})});
  }
  if (partition_.run.state == RunState::kRunning) {
    plan_stop(std::nullopt);
    plan_.commands.emplace_back(ReachRunEnd{partition_.run.run_id});
  }
  plan_.commands.emplace_back(SetPendingRun{next, partition_.get_index()});
  await_pending_run(next.run.run_id);
  return std::nullopt;
}

void RunPlanner::await_pending_run(RunId run_id) {
  plan_.message = fmt::format("run {} is pending", run_id);
  plan_.wait = {WaitGoal::kRunStarted, run_id};
}

Refusal RunPlanner::operator()(const StopRunRequest& request) {
  const RunInfo& run = partition_.run;
  const RunId run_id =
      state_.run_catalog.follow_sender_changes(request.run_id.value_or(run.run_id));
  if (const auto& pending = partition_.pending_run;
      pending && (run_id == pending->run.run_id || run_id == run.run_id)) {
    plan_.commands.emplace_back(SetPendingRun{.partition_index = partition_.get_index()});
    plan_.message = fmt::format("the pending start of run {} is cancelled", pending->run.run_id);
    if (run_id != run.run_id) return std::nullopt;
    plan_.warnings.push_back({plan_.message});
  }
  plan_.message = describe_stop(state_, run_id, /*is_end_provisional=*/false);
  plan_.wait = {WaitGoal::kRunStopped, run_id};
  if (run_id != run.run_id) return require_started_run(state_, run_id);
  if (request.drop_incomplete_frames) plan_.commands.emplace_back(ConfirmRunEnd{run.run_id});
  if (!run.is_active()) return std::nullopt;
  if (request.last_frame_id > kMaxFrameId) {
    return fmt::format("last_frame_id={} exceeds {}", *request.last_frame_id, kMaxFrameId);
  }
  if (request.last_frame_id) {
    if (auto refusal = check_last_frame_id(*request.last_frame_id)) return refusal;
  } else if (!request.drop_incomplete_frames && !partition_.is_run_end_reached) {
    if (auto refusal = check_silent_senders(request.accepts_provisional_end)) return refusal;
  }
  plan_stop(request.last_frame_id);
  if (!request.last_frame_id || request.has_readout_ended) {
    plan_.commands.emplace_back(ReachRunEnd{run.run_id});
  }
  if (request.drop_incomplete_frames) drop_incomplete_frames();
  return std::nullopt;
}

Refusal RunPlanner::check_sender_owners(const std::vector<SenderId>& senders) {
  for (const PartitionState& other : state_.partitions) {
    if (&other == &partition_) continue;
    std::vector<SenderId> owned_senders;
    std::ranges::copy_if(senders, std::back_inserter(owned_senders),
                         [&](SenderId id) { return state_.owns_sender(other, id); });
    if (owned_senders.empty()) continue;
    plan_.node_names = list_sender_names(state_, owned_senders);
    return fmt::format("these senders are in run {}: exclude them there first", other.run.run_id);
  }
  return std::nullopt;
}

Refusal RunPlanner::check_receiver_owners(const NodeSelector& selector) {
  const PartitionState* first_owner = nullptr;
  const NodeMatcher matcher(selector);
  for (const auto& [name, id] : state_.receiver_ids) {
    const ReceiverRecord& receiver = state_.get_receiver(id);
    const PartitionState* owner = state_.find_owner(receiver);
    if (owner == nullptr || receiver.is_retired || !matcher.matches_node(receiver.profile))
      continue;
    if (first_owner == nullptr) first_owner = owner;
    if (owner == first_owner) plan_.node_names.push_back(name);
  }
  if (first_owner == nullptr) return std::nullopt;
  return fmt::format(
      "these receivers are in run {}: leave them out, or free them with tfb run unassign",
      first_owner->run.run_id);
}

Refusal RunPlanner::check_run_id(RunId run_id) const {
  if (run_id > kMaxRunId) return fmt::format("run_id={} exceeds {}", run_id, kMaxRunId);
  const RunCatalog& catalog = state_.run_catalog;
  for (const PartitionState& other : state_.partitions) {
    if (other.pending_run && other.pending_run->run.run_id == run_id)
      return describe_pending_run(*other.pending_run);
  }
  if (!catalog.has_started(run_id)) return std::nullopt;
  if (catalog.entries.contains(run_id) || run_id > catalog.forgotten_run_id) {
    return fmt::format("run_id={} has been used: the next unused one is {}", run_id,
                       catalog.find_unused_run_id(run_id));
  }
  return fmt::format("run_id={} may have been used: expected more than {}", run_id,
                     catalog.forgotten_run_id);
}

Refusal RunPlanner::check_senders(const std::vector<SenderId>& senders) {
  if (!has_sender_list(state_, make_sender_list(context_.options).names)) {
    return fmt::format(
        "the leader's cluster file moves or removes senders of run {}: stop it first",
        state_.get_default_partition().run.run_id);
  }
  if (senders.empty()) return "the sender selection matches no sender";
  NodeNames names;
  for (const SenderId id : senders) {
    const SenderRecord& sender = state_.senders.at(to_integer(id));
    const bool is_registered = sender.incarnation != Incarnation{};
    names[is_registered ? context_.farm.get_sender_liveness(id, context_.now) : Liveness::kDown]
        .push_back(sender.profile.name);
  }
  return require_nodes(std::move(names), "these senders are not ready");
}

Refusal RunPlanner::check_remaining_senders(const std::vector<SenderId>& senders) {
  if (senders.empty()) return "no sender of a previous run remains";
  std::vector<SenderId> down_senders;
  std::ranges::copy_if(senders, std::back_inserter(down_senders), [&](SenderId id) {
    return partition_.run.contains_sender(id) &&
           context_.farm.get_sender_liveness(id, context_.now) == Liveness::kDown;
  });
  if (down_senders.empty()) return std::nullopt;
  plan_.node_names = list_sender_names(state_, down_senders);
  return "a sender is down: exclude it too";
}

// Either fault would drop every frame of the next run.
Refusal RunPlanner::check_included_senders(const std::vector<SenderId>& senders) {
  const auto has_readout = [&](SenderId id) {
    return !context_.farm.get_sender(id).is_readout_absent;
  };
  NodeNames by_reachability;
  NodeNames by_readout;
  for (const SenderId id : senders) {
    const std::string& name = state_.senders.at(to_integer(id)).profile.name;
    by_reachability[context_.farm.get_reachability(state_, id, context_.now)].push_back(name);
    by_readout[has_readout(id) ? Liveness::kUp : Liveness::kDown].push_back(name);
  }
  const char* cause =
      "no receiver reaches these senders: check their data links, and restart the receivers if "
      "the senders' addresses in the cluster file are new";
  if (!by_reachability[Liveness::kDown].empty()) {
    plan_.node_names = by_reachability[Liveness::kDown];
    return cause;
  }
  if (auto refusal = require_nodes(by_reachability, cause)) return refusal;
  const char* readout_cause = "no readout has opened the buffer of these senders";
  const auto can_supply_pieces = [&](SenderId id) {
    return context_.farm.is_sender_up(id, context_.now) && has_readout(id);
  };
  if (std::ranges::all_of(partition_.run.senders, can_supply_pieces))
    return require_nodes(by_readout, readout_cause);
  // The run completes no frame now, and a wait would delay the exclusion of the failed sender.
  if (!by_readout[Liveness::kDown].empty())
    plan_.warnings.push_back({readout_cause, by_readout[Liveness::kDown]});
  return std::nullopt;
}

Refusal RunPlanner::check_receivers(const RunInfo& run, bool allow_unready_receivers,
                                    bool keeps_assignments) {
  NodeNames names;
  NodeNames unready_jobs;  // Jobs start and end at any time, so a run waits for none of them.
  const NodeMatcher matcher(run.receivers);
  for (const auto& [name, id] : state_.receiver_ids) {
    const ReceiverRecord& receiver = state_.get_receiver(id);
    const PartitionState* owner = state_.find_owner(receiver);
    const bool is_kept = keeps_assignments && (receiver.is_assigned ||
                                               std::ranges::count(receiver.former_partition_indexes,
                                                                  partition_.get_index()) > 0);
    const bool is_own =
        !receiver.has_left && (partition_.has_receiver(receiver) ||
                               receiver.next_partition_index == partition_.get_index());
    if (owner != nullptr && owner != &partition_) continue;
    if ((is_kept ? is_own : matcher.matches_node(receiver.profile)) && !receiver.is_retired &&
        !receiver.is_draining && receiver.worker_fault != WorkerFault::kFailing) {
      const Liveness readiness = get_readiness(id, run.senders);
      const bool is_optional = receiver.profile.is_job && readiness != Liveness::kUp;
      (is_optional ? unready_jobs : names)[readiness].push_back(name);
    }
  }
  for (const ReceiverProfile& profile : context_.options.receivers) {
    if (matcher.matches_node(profile) && !state_.receiver_ids.contains(profile.name)) {
      names[Liveness::kDown].push_back(profile.name);
    }
  }
  if (names[Liveness::kUp].empty()) {
    for (const auto& [readiness, jobs] : unready_jobs)
      std::ranges::copy(jobs, std::back_inserter(names[readiness]));
  }
  const std::string detail = describe_unreached_sender(names[Liveness::kDown], run);
  if (!names[Liveness::kUp].empty()) {
    const std::string cause = "these receivers are not ready" + detail;
    const Refusal refusal = require_nodes(names, cause.c_str(), allow_unready_receivers);
    return refusal ? refusal : require_path_test(names[Liveness::kUp], {});
  }
  const std::string cause = "no selected receiver is ready" + detail;
  return require_nodes(std::move(names), cause.c_str()).value_or(cause);
}

// Only some receivers test each sender, so their names alone would hide that sender's fault.
std::string RunPlanner::describe_unreached_sender(const std::vector<std::string>& receivers,
                                                  const RunInfo& run) const {
  std::map<SenderId, std::size_t> counts;
  for (const std::string& name : receivers) {
    const auto entry = state_.receiver_ids.find(name);
    if (entry == state_.receiver_ids.end() || get_readiness(entry->second, {}) != Liveness::kUp)
      continue;
    for (const SenderId id :
         context_.farm.get_receiver(entry->second).report.disconnected_senders) {
      if (run.contains_sender(id)) ++counts[id];
    }
  }
  const auto most =
      std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; });
  if (most == counts.end()) return {};
  return fmt::format(" ({} cannot reach {})", most->second,
                     state_.senders.at(to_integer(most->first)).profile.name);
}

// A receiver that is down, or lacks a sender that stays in the run, is no worse off afterwards.
Refusal RunPlanner::check_inclusion(const std::vector<SenderId>& senders,
                                    bool allow_unready_receivers) {
  std::vector<SenderId> included_senders;
  std::ranges::set_difference(senders, partition_.run.senders,
                              std::back_inserter(included_senders));
  if (included_senders.empty()) return std::nullopt;
  if (auto refusal = check_included_senders(included_senders)) return refusal;
  NodeNames names;
  for (const auto& [name, id] : state_.receiver_ids) {
    const ReceiverRecord& receiver = state_.get_receiver(id);
    const auto is_unreachable = [&](SenderId sender_id) {
      return partition_.run.contains_sender(sender_id) &&
             std::ranges::binary_search(senders, sender_id) &&
             context_.farm.is_sender_up(sender_id, context_.now);
    };
    if (partition_.has_receiver(receiver) && receiver.accepts_frames() &&
        get_readiness(id, {}) != Liveness::kDown &&
        std::ranges::none_of(context_.farm.get_receiver(id).report.disconnected_senders,
                             is_unreachable)) {
      names[get_readiness(id, included_senders)].push_back(name);
    }
  }
  const Refusal refusal = require_nodes(names, "these receivers do not reach an included sender",
                                        allow_unready_receivers);
  return refusal ? refusal : require_path_test(names[Liveness::kUp], included_senders);
}

// A test of every path costs as much as one frame for each receiver, all at once. A few paths of
// each node show whether its link works, if every group of senders has a ready receiver.
std::uint32_t RunPlanner::count_path_groups(const std::vector<std::string>& receivers) const {
  constexpr std::size_t kMinGroupSize = 4;
  const std::size_t group_count = std::max<std::size_t>(
      std::min(state_.listed_sender_count, state_.receivers.size()) / kMinGroupSize, 1);
  std::set<std::size_t> groups;
  for (const std::string& name : receivers) {
    groups.insert(to_integer(state_.receiver_ids.at(name)) % group_count);
  }
  return groups.size() == group_count ? static_cast<std::uint32_t>(group_count) : 1;
}

// An idle connection stays open for minutes after its path has failed.
Refusal RunPlanner::require_path_test(const std::vector<std::string>& receivers,
                                      const std::vector<SenderId>& senders) {
  const auto get_test_position = [&](const std::string& name) {
    return context_.farm.get_receiver(state_.receiver_ids.at(name)).report.path_test_position;
  };
  const auto can_test = [&](const std::string& name) {
    return get_test_position(name).has_value();
  };
  if (std::ranges::none_of(receivers, can_test)) return std::nullopt;
  context_.proposer.request_path_test({senders, senders.empty() ? count_path_groups(receivers) : 1},
                                      context_.now);
  std::vector<std::string> names;
  std::ranges::copy_if(receivers, std::back_inserter(names), [&](const std::string& name) {
    return can_test(name) && get_test_position(name) != state_.path_test.position;
  });
  if (names.empty()) {
    context_.proposer.end_path_test();
    return std::nullopt;
  }
  plan_.node_names = std::move(names);
  return plan_.defer_request("these receivers have not finished the test of their data paths");
}

Liveness RunPlanner::get_readiness(ReceiverId id, const std::vector<SenderId>& senders) const {
  const Liveness liveness = context_.farm.get_receiver_liveness(state_, id, context_.now);
  if (liveness != Liveness::kUp) return liveness;
  return context_.farm.get_path_liveness(state_, id, senders, context_.now);
}

Refusal RunPlanner::require_nodes(NodeNames names, const char* cause, bool is_optional) {
  plan_.node_names = std::move(names[Liveness::kDown]);
  std::ranges::copy(names[Liveness::kUnknown], std::back_inserter(plan_.node_names));
  if (plan_.node_names.empty() || is_optional) return std::nullopt;
  return names[Liveness::kUnknown].empty() && !waits_for_nodes_ ? Refusal(cause)
                                                                : plan_.defer_request(cause);
}

// The readouts of senders that are down still publish pieces, which the end would leave out. Those
// of a sender that is paused or cut off are worth waiting for.
Refusal RunPlanner::check_silent_senders(bool accepts_provisional_end) {
  std::vector<SenderId> down_senders;
  std::vector<std::string> names;
  std::size_t silent_count = 0;
  for (const SenderId id : partition_.run.senders) {
    const SenderRecord& sender = state_.senders.at(to_integer(id));
    const SenderHealth& health = context_.farm.get_sender(id);
    const bool has_exited =
        health.status_time < context_.farm.get_restart_time()
            ? health.has_exited || sender.condition == NodeCondition::kDisconnected
            : health.has_exited;
    // A sender that the cluster file has moved or removed cannot register before this run stops.
    const std::vector<SenderProfile>& profiles = context_.options.senders;
    const bool has_lost_id =
        to_integer(id) >= profiles.size() || profiles[to_integer(id)].name != sender.profile.name;
    // One that has exited just now has told its readout's position before.
    if (!has_lost_id &&
        context_.farm.is_sender_heard(id, context_.farm.get_sender_timeout(), context_.now))
      continue;
    down_senders.push_back(id);
    names.push_back(sender.profile.name);
    silent_count += !has_exited && !has_lost_id;
  }
  if (2 * down_senders.size() <= partition_.run.senders.size()) return std::nullopt;
  if (2 * silent_count > partition_.run.senders.size() && !accepts_provisional_end) {
    plan_.node_names = std::move(names);
    return plan_.defer_request("the last frame is unknown while these senders are silent");
  }
  plan_.node_names = std::move(names);
  plan_.message = describe_stop(state_, partition_.run.run_id, /*is_end_provisional=*/true);
  plan_.commands.emplace_back(
      OpenRunEnd{partition_.run.run_id, std::move(down_senders), context_.proposer.get_term()});
  return std::nullopt;
}

Refusal RunPlanner::check_last_frame_id(FrameId last_frame_id) const {
  for (const RunInfo& run : list_active_runs()) {
    const auto saved_id = get_boundaries().find_last_saved_frame_id(run);
    if (saved_id > last_frame_id && run.end_frame_id != last_frame_id + 1) {
      return fmt::format(
          "last_frame_id={} is below frame_id={}, which is saved: omit it, or give a higher one",
          last_frame_id, *saved_id);
    }
  }
  const RunInfo& run = partition_.run;
  if (run.end_frame_id && std::max(last_frame_id + 1, run.first_frame_id) > run.end_frame_id) {
    return fmt::format("run {} is already stopping at end_frame_id={}, which can only be lowered",
                       run.run_id, *run.end_frame_id);
  }
  return std::nullopt;
}

std::vector<RunInfo> RunPlanner::list_active_runs() const {
  std::vector<RunInfo> runs = state_.list_stopping_runs(partition_);
  runs.push_back(partition_.run);
  return runs;
}

// If the readouts have not reached the latest run, the end lies in a run that it continues.
void RunPlanner::plan_stop(std::optional<FrameId> last_frame_id) {
  std::vector<RunInfo> runs = list_active_runs();
  for (auto run = runs.rbegin(); run != runs.rend(); ++run) {
    run->state = RunState::kStopping;
    const FrameId end =
        last_frame_id ? *last_frame_id + 1 : get_boundaries().find_end_frame_id(*run);
    run->set_end(end,
                 /*is_inferred=*/!last_frame_id && end != get_boundaries().find_declared_end());
    plan_.commands.emplace_back(RunChanged{*run});
    if (run->end_frame_id > run->first_frame_id) return;
  }
}

void RunPlanner::drop_incomplete_frames() {
  const FrameTracker& tracker = get_tracker();
  for (const auto& [frame_id, frame] : tracker.get_frames()) {
    auto senders = tracker.list_responsible_senders(frame);
    if (senders.empty()) continue;
    plan_.commands.emplace_back(DropFrames{
        partition_.run.run_id, {frame_id, frame_id}, Outcome::kMissingPiece, std::move(senders)});
  }
}

}  // namespace tfb
