#include "scheduler/leader/run_controller.h"

#include <utility>

#include "scheduler/leader/run_requests.h"
#include "scheduler/leader/sender_changes.h"

namespace tfb {

namespace {

// True if over half of the readouts have stalled while another has gone on, and can still
// catch up. The readouts' position then lies in the past.
bool is_position_stale(const RunInfo& run, const FrameTracker& tracker, const Timing& timing,
                       TimePoint now) {
  TimePoint newest_time = kLongAgo;
  for (const SenderId id : run.senders) {
    newest_time = std::max(newest_time, tracker.get_readout(id).publish_time);
  }
  const auto stalled_count = std::ranges::count_if(run.senders, [&](SenderId id) {
    const TimePoint time = tracker.get_readout(id).publish_time;
    return time > now - timing.get_drop_age() && newest_time - time > timing.get_lag_timeout();
  });
  return std::cmp_greater(2 * stalled_count, run.senders.size());
}

}  // namespace

ListSenders make_sender_list(const ReplicaOptions& options) {
  ListSenders list;
  for (const SenderProfile& profile : options.senders) list.names.push_back(profile.name);
  return list;
}

bool can_continue_run(const PartitionState& partition) {
  return partition.run.is_active() && !partition.is_run_end_reached;
}

// Only a change of the senders applies before a planned end.
bool can_continue_run(const ClusterState& state, const PartitionState& partition,
                      const ContinueRunRequest& request) {
  return can_continue_run(partition) && !request.first_frame_id &&
         (partition.run.state == RunState::kRunning ||
          select_next_senders(state, partition, request) != partition.run.senders);
}

std::vector<SenderId> select_next_senders(const ClusterState& state,
                                          const PartitionState& partition,
                                          const ContinueRunRequest& request) {
  std::vector<SenderId> senders;
  for (std::size_t index = 0; index < state.listed_sender_count; ++index) {
    const auto id = static_cast<SenderId>(index);
    if (request.selects_sender(state.senders[index].profile.name,
                               partition.run.contains_sender(id))) {
      senders.push_back(id);
    }
  }
  return senders;
}

RunController::RunController(CommandProposer& proposer, const FarmMonitor& farm,
                             const ReplicaOptions& options, TimePoint now, PartitionIndex index)
    : proposer_(proposer),
      state_(proposer.get_state()),
      tracker_(proposer.get_tracker(index)),
      farm_(farm),
      options_(options),
      timing_(options.consensus.timing),
      exclusions_(state_, tracker_, farm),
      costs_(state_, partition_, options.auto_exclusion_loss_fractions),
      inclusions_(state_, tracker_, farm, options.auto_inclusion_delays,
                  options.auto_exclusion_loss_fractions, now) {
  proposer_.propose_command(make_sender_list(options_), now);
}

void RunController::advance_time(TimePoint now) {
  start_pending_run(now);
  // A list that moves a sender of the active run waits for the end of that run.
  is_list_due_ |= partition_.run.is_active();
  if (!partition_.run.is_active() && std::exchange(is_list_due_, false)) {
    proposer_.propose_command(make_sender_list(options_), now);
  }
  // A new leader first lets the senders' reports arrive.
  if (partition_.is_run_start_open && now - farm_.get_restart_time() >= timing_.replica_timeout) {
    if (const auto start = get_boundaries(now).find_due_start()) {
      proposer_.propose_command(*start, now);
    }
  }
  if (const auto runs = state_.list_stopping_runs(partition_); !runs.empty()) {
    proposer_.propose_command(RunChanged{{runs.front().run_id, RunState::kStopped}}, now);
  }
  confirm_provisional_end(now);
  if (now < check_time_ || !can_continue_run(partition_)) return;
  check_time_ = now + timing_.stall_timeout;
  if (partition_.run.state == RunState::kStopping && get_boundaries(now).has_reached_end()) {
    proposer_.propose_command(ReachRunEnd{partition_.run.run_id}, now);
  } else if (!options_.auto_exclusion_delays.empty() &&
             now - farm_.get_restart_time() >= timing_.drop_margin) {
    exclude_failed_senders(now);
    include_healthy_senders(now);
  }
}

bool RunController::must_defer_command(const OperatorCommand& command, TimePoint now) {
  if (const auto* stop = std::get_if<StopRunRequest>(&command.request)) {
    return must_defer_stop(*stop, now);
  }
  if (std::holds_alternative<StartRunRequest>(command.request)) return must_defer_start(now);
  const auto* continuation = std::get_if<ContinueRunRequest>(&command.request);
  if (continuation == nullptr) return false;
  if (!continuation->keeps_run_id && !can_continue_run(state_, partition_, *continuation)) {
    return partition_.run.state == RunState::kRunning ? must_defer_stop({}, now)
                                                      : must_defer_start(now);
  }
  const auto has_backlog = [&](SenderId id) {
    return farm_.get_sender_liveness(id, now) == Liveness::kUp &&
           tracker_.get_readout(id).report_time < now - farm_.get_sender_timeout();
  };
  const auto backlog_count = std::ranges::count_if(partition_.run.senders, has_backlog);
  // An exclusion does not wait, because it saves the frames that a stalled readout blocks.
  return can_continue_run(partition_) &&
         (std::cmp_greater_equal(2 * backlog_count, partition_.run.senders.size()) ||
          (continuation->excluded_patterns.empty() &&
           (must_defer_inclusion(*continuation, now) ||
            is_position_stale(partition_.run, tracker_, timing_, now))) ||
          (partition_.is_run_start_open && get_boundaries(now).can_start_move_down()));
}

// A stall of all readouts looks like a pause, but puts the position in the past. So an inclusion
// waits until the stall's first frames are at their deadline, by when the readouts have caught up.
// It waits only once, because a detector with bursts pauses all the time.
bool RunController::must_defer_inclusion(const ContinueRunRequest& request, TimePoint now) {
  TimePoint publish_time = kLongAgo;
  bool is_inclusion = false;
  for (std::size_t index = 0; index < state_.listed_sender_count; ++index) {
    const auto id = static_cast<SenderId>(index);
    if (partition_.run.contains_sender(id)) {
      publish_time = std::max(publish_time, tracker_.get_readout(id).publish_time);
    } else {
      is_inclusion |= request.selects_sender(state_.senders[index].profile.name, false);
    }
  }
  if (!is_inclusion) return false;
  if (now - timing_.frame_deadline > inclusion_time_ && publish_time < now - timing_.drop_margin &&
      tracker_.estimate_frame_rate_hz(now) * to_seconds(now - publish_time) > kMissedPeriodCount) {
    inclusion_time_ = publish_time + timing_.frame_deadline;
  }
  return now < inclusion_time_;
}

// The end needs reports from the request's round, and must not discard a complete frame. After the
// drop age, none of the pieces that were published before the request can be saved any more.
bool RunController::must_defer_stop(const StopRunRequest& request, TimePoint now) {
  if (!partition_.run.is_active() || (request.last_frame_id && !request.drop_incomplete_frames)) {
    return false;
  }
  if (now - std::exchange(latest_stop_time_, now) > timing_.get_drop_age()) first_stop_time_ = now;
  const auto reported_count = std::ranges::count_if(partition_.run.senders, [&](SenderId id) {
    return tracker_.get_readout(id).report_time >= first_stop_time_ - timing_.batch_period;
  });
  // Half of the senders suffice only once the others' frames are past saving.
  const bool is_any_late = std::ranges::any_of(partition_.run.senders, [&](SenderId id) {
    const TimePoint time = tracker_.get_readout(id).report_time;
    return time < first_stop_time_ - timing_.batch_period &&
           now - std::max(time, farm_.get_restart_time()) < timing_.get_drop_age();
  });
  const bool lacks_reports =
      std::cmp_less(2 * reported_count, partition_.run.senders.size() + is_any_late);
  // The newest frame may be at the end of a backlog, however long its report takes.
  const auto is_reporting_backlog = [&](SenderId id) {
    const FrameTracker::Readout& readout = tracker_.get_readout(id);
    return readout.report_time < first_stop_time_ - timing_.batch_period &&
           readout.backlog_time > now - timing_.get_drop_age();
  };
  if (lacks_reports && std::ranges::any_of(partition_.run.senders, is_reporting_backlog))
    return true;
  if (lacks_reports ||
      (!request.last_frame_id && get_boundaries(now).has_complete_frame_beyond_end())) {
    return now - first_stop_time_ < timing_.get_drop_age();
  }
  latest_stop_time_ = kLongAgo;
  return false;
}

// The next run would make a provisional end final just before returned senders can raise it.
bool RunController::must_defer_start(TimePoint now) {
  if (partition_.run.is_active()) return false;
  confirm_provisional_end(now);
  return !partition_.provisional_runs.empty() &&
         std::ranges::any_of(partition_.run.senders, [&](SenderId id) {
           return farm_.get_sender_liveness(id, now) == Liveness::kUp &&
                  !tracker_.get_readout(id).stop_report;
         });
}

void RunController::start_pending_run(TimePoint now) {
  const auto& pending = partition_.pending_run;
  if (!pending || partition_.run.is_active()) return;
  // The start ends the pending run. The second command applies only if the start is refused.
  std::vector<Command> commands{RunChanged{pending->run},
                                SetPendingRun{.partition_index = partition_.get_index()}};
  if (pending->is_start_open) commands.emplace_back(SetRunStart{pending->run.run_id});
  proposer_.propose_commands(commands, now);
}

void RunController::confirm_provisional_end(TimePoint now) {
  if (partition_.run.is_active() || partition_.provisional_runs.empty()) return;
  if (const auto confirmation = get_boundaries(now).plan_end_confirmation()) {
    proposer_.propose_command(*confirmation, now);
  }
}

void RunController::exclude_failed_senders(TimePoint now) {
  std::map<SenderId, Duration> durations = exclusions_.update_failures(now);
  for (const auto& [id, duration] : costs_.update_costs(now)) {
    durations[id] = std::max(durations[id], duration);
  }
  if (exclusions_.take_path_test_request()) proposer_.request_path_test({}, now);
  SenderChange change{.senders = partition_.run.senders,
                      .auto_exclusion_counts = partition_.run.auto_exclusion_counts,
                      .is_automatic = true};
  for (const auto& [id, duration] : durations) {
    const std::string& name = state_.senders.at(to_integer(id)).profile.name;
    const auto delay = options_.auto_exclusion_delays.find(name);
    if (delay == options_.auto_exclusion_delays.end() || duration < delay->second) continue;
    std::erase(change.senders, id);
    change.auto_exclusion_counts[name] = inclusions_.count_next_exclusion(id, now);
  }
  if (change.senders == partition_.run.senders || change.senders.empty()) return;
  proposer_.propose_commands(prepare_sender_change(proposer_, tracker_, farm_, change, now), now);
}

// It passes the checks of an operator's inclusion, or is repeated at the next check.
void RunController::include_healthy_senders(TimePoint now) {
  const std::vector<SenderId> senders = inclusions_.update_health(now);
  if (senders.empty() || proposer_.get_claim_arbiter().awaits_claims(now)) return;
  const ContinueRunRequest request{.previous_run_id = partition_.run.run_id,
                                   .included_patterns = list_sender_names(state_, senders),
                                   .keeps_run_id = true};
  if (must_defer_command({.request = request}, now)) return;
  const RequestContext context{
      .proposer = proposer_, .farm = farm_, .options = options_, .now = now};
  RequestPlan plan;
  if (!RunPlanner(context, partition_.get_index(), plan)
           .plan_sender_change(request, /*is_automatic=*/true))
    proposer_.propose_commands(plan.commands, now);
}

}  // namespace tfb
