#include "scheduler/run_supervisor.h"

#include <utility>

namespace tfb {

namespace {

// The attempts that wait for an excluded sender would keep their slots until the drop age.
void revoke_blocked_attempts(const ClusterState& state, const FrameTracker& tracker,
                             const RunInfo& next, std::vector<Command>& commands) {
  std::size_t slot_count = 0;
  for (const ReceiverRecord& receiver : state.receivers) {
    if (receiver.is_selected && receiver.accepts_frames())
      slot_count += receiver.profile.slot_count;
  }
  if (2 * state.frames.size() <= slot_count) return;
  for (const auto& [key, frame] : state.frames) {
    if (!frame.is_incomplete() || !frame.receiver_id || key.frame_id >= next.first_frame_id)
      continue;
    auto missing_senders = tracker.list_missing_senders(tracker.get_frames().at(key.frame_id));
    if (std::ranges::includes(next.senders, missing_senders)) continue;
    commands.emplace_back(RevokeAttempt{key, frame.attempt, RevocationCause::kAssignedEarly,
                                        std::move(missing_senders)});
  }
}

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

// True if the sender keeps frames from completing. A readout with a constant latency does not.
bool is_blocking_frames(const Leader& leader, const FarmMonitor& farm, SenderId id, TimePoint now) {
  const Timing& timing = farm.get_timing();
  const FrameTracker::Readout& readout = leader.get_tracker().get_readout(id);
  if (farm.get_sender(id).is_disconnected || farm.get_sender_liveness(id, now) == Liveness::kDown ||
      readout.skip_duration > timing.drop_margin) {
    return true;
  }
  const auto is_cut_off = [&](const auto& entry) {
    return std::ranges::binary_search(farm.get_receiver(entry.second).report.disconnected_senders,
                                      id);
  };
  const auto& receiver_ids = leader.get_state().receiver_ids;
  if (2 * std::ranges::count_if(receiver_ids, is_cut_off) > std::ssize(receiver_ids)) return true;
  const auto is_stalled_by_sender = [&](const SlotReport& slot) {
    const auto frame = leader.get_tracker().get_frames().find(slot.key.frame_id);
    return slot.forecast && slot.forecast->is_stalled &&
           frame != leader.get_tracker().get_frames().end() &&
           now - frame->second.first_piece_time > timing.drop_margin &&
           std::ranges::binary_search(
               slot.overdue_senders.empty() ? slot.missing_senders : slot.overdue_senders, id);
  };
  const auto has_stalled_slot = [&](const auto& entry) {
    return std::ranges::any_of(farm.get_receiver(entry.second).report.slots, is_stalled_by_sender);
  };
  // The fault of a single path may be the receiver's.
  if (std::ranges::count_if(receiver_ids, has_stalled_slot) > 1) return true;
  return std::ranges::any_of(leader.get_tracker().get_frames(), [&](const auto& entry) {
    const FrameTracker::Frame& frame = entry.second;
    const Duration max_age = readout.publish_time < frame.first_piece_time
                                 ? timing.drop_margin
                                 : timing.get_drop_age() / 2;
    return now - frame.first_piece_time > max_age &&
           std::ranges::count(leader.get_tracker().list_responsible_senders(frame), id) > 0;
  });
}

// An inclusion takes effect only after a delay, in which a failed sender would block every frame.
// Returns the continuation that excludes it at once, if `next` replaces senders in such a state.
std::optional<ContinueRun> plan_early_exclusion(const Leader& leader, const FarmMonitor& farm,
                                                const RunBoundaries& boundaries,
                                                const RunInfo& next, TimePoint now) {
  const ClusterState& state = leader.get_state();
  std::vector<SenderId> remaining;
  std::ranges::set_intersection(state.run.senders, next.senders, std::back_inserter(remaining));
  if (remaining.empty() || remaining == state.run.senders || remaining == next.senders)
    return std::nullopt;
  const auto has_failed = [&](SenderId id) {
    return !next.contains_sender(id) && is_blocking_frames(leader, farm, id, now);
  };
  if (std::ranges::none_of(state.run.senders, has_failed)) return std::nullopt;
  RunId run_id = state.run_catalog.find_unused_run_id(state.run.run_id);
  if (run_id == next.run_id) run_id = state.run_catalog.find_unused_run_id(run_id);
  ContinueRun exclusion = boundaries.plan_continuation(run_id, std::move(remaining));
  exclusion.run.first_frame_id = std::min(exclusion.run.first_frame_id, next.first_frame_id);
  return exclusion;
}

}  // namespace

ListSenders make_sender_list(const ReplicaOptions& options) {
  ListSenders list;
  for (const SenderProfile& profile : options.senders) list.names.push_back(profile.name);
  return list;
}

bool can_continue_run(const ClusterState& state) {
  return state.run.is_active() && !state.is_run_end_reached;
}

std::vector<Command> prepare_continuation(Leader& leader, const FarmMonitor& farm,
                                          std::optional<RunId> requested_run_id,
                                          std::vector<SenderId> senders, bool is_automatic,
                                          TimePoint now) {
  const ClusterState& state = leader.get_state();
  const RunBoundaries boundaries(state, leader.get_tracker(), farm.get_timing(), now);
  const bool was_start_open = state.is_run_start_open;
  const FrameId lower_bound = state.run.first_frame_id;
  if (was_start_open) leader.propose_command(boundaries.find_continued_start(senders), now);
  const RunId run_id =
      requested_run_id.value_or(state.run_catalog.find_unused_run_id(state.run.run_id));
  ContinueRun continuation = boundaries.plan_continuation(run_id, std::move(senders));
  continuation.is_automatic = is_automatic;
  const FrameId boundary = continuation.run.first_frame_id;
  if (state.run.end_frame_id && boundary >= *state.run.end_frame_id) return {};
  // A run without frames passes its open start on.
  const bool stays_open = was_start_open && boundary == lower_bound;
  std::optional<ContinueRun> exclusion =
      stays_open ? std::nullopt
                 : plan_early_exclusion(leader, farm, boundaries, continuation.run, now);
  if (exclusion && !requested_run_id) std::swap(exclusion->run.run_id, continuation.run.run_id);
  const ContinueRun& first = exclusion ? *exclusion : continuation;
  std::vector<FramesInherited> inherited = boundaries.list_inherited_frames(first.run);
  if (stays_open) {
    std::erase_if(inherited, [](const auto& frames) { return is_drop_reason(frames.outcome); });
  }
  std::vector<Command> commands;
  revoke_blocked_attempts(state, leader.get_tracker(), first.run, commands);
  commands.emplace_back(first);
  commands.insert(commands.end(), inherited.begin(), inherited.end());
  if (exclusion) {
    continuation.previous_run_id = exclusion->run.run_id;
    commands.emplace_back(continuation);
    for (const FramesInherited& frames : inherited) {
      if (frames.range.last < boundary) continue;
      const FrameRange range{std::max(frames.range.first, boundary), frames.range.last};
      commands.emplace_back(
          FramesInherited{continuation.run.run_id, range, frames.outcome, frames.run_id});
    }
  }
  if (stays_open) commands.emplace_back(SetRunStart{run_id});
  return commands;
}

RunSupervisor::RunSupervisor(Leader& leader, const FarmMonitor& farm, const ReplicaOptions& options,
                             TimePoint now)
    : leader_(leader),
      state_(leader.get_state()),
      tracker_(leader.get_tracker()),
      farm_(farm),
      options_(options),
      timing_(options.consensus.timing),
      exclusions_(state_, tracker_, farm) {
  leader_.propose_command(make_sender_list(options_), now);
}

void RunSupervisor::advance_time(TimePoint now) {
  // A list that moves a sender of the active run waits for the end of that run.
  if (!state_.run.is_active() && std::exchange(is_list_due_, false)) {
    leader_.propose_command(make_sender_list(options_), now);
  }
  // A new leader first lets the senders' reports arrive.
  if (state_.is_run_start_open && now - farm_.get_restart_time() >= timing_.replica_timeout) {
    if (const auto start = get_boundaries(now).find_due_start()) {
      leader_.propose_command(*start, now);
    }
  }
  if (const auto& runs = state_.run_catalog.stopping_runs; !runs.empty()) {
    leader_.propose_command(RunChanged{{runs.front().run_id, RunState::kStopped}}, now);
  }
  confirm_provisional_end(now);
  if (now < check_time_ || !can_continue_run(state_)) return;
  check_time_ = now + timing_.stall_timeout;
  if (state_.run.state == RunState::kStopping && get_boundaries(now).has_reached_end()) {
    leader_.propose_command(ReachRunEnd{state_.run.run_id}, now);
  } else if (!options_.auto_exclusion_delays.empty() &&
             now - farm_.get_restart_time() >= timing_.drop_margin) {
    exclude_failed_senders(now);
  }
}

bool RunSupervisor::must_defer_command(const OperatorCommand& command, TimePoint now) {
  if (const auto* stop = std::get_if<StopRunRequest>(&command.request)) {
    return must_defer_stop(*stop, now);
  }
  // The next run would make a provisional end final just before returned senders can raise it.
  if (std::holds_alternative<StartRunRequest>(command.request) && !state_.run.is_active() &&
      !state_.provisional_runs.empty()) {
    confirm_provisional_end(now);
    return !state_.provisional_runs.empty() &&
           std::ranges::any_of(state_.run.senders, [&](SenderId id) {
             return farm_.get_sender_liveness(id, now) == Liveness::kUp &&
                    !tracker_.get_readout(id).stop_report;
           });
  }
  const auto* continuation = std::get_if<ContinueRunRequest>(&command.request);
  if (continuation == nullptr) return false;
  const auto has_backlog = [&](SenderId id) {
    return farm_.get_sender_liveness(id, now) == Liveness::kUp &&
           tracker_.get_readout(id).report_time < now - farm_.get_sender_timeout();
  };
  const auto backlog_count = std::ranges::count_if(state_.run.senders, has_backlog);
  // An exclusion does not wait, because it saves the frames that a stalled readout blocks.
  return can_continue_run(state_) &&
         (std::cmp_greater_equal(2 * backlog_count, state_.run.senders.size()) ||
          (continuation->excluded_patterns.empty() &&
           (must_defer_inclusion(*continuation, now) ||
            is_position_stale(state_.run, tracker_, timing_, now))) ||
          (state_.is_run_start_open && get_boundaries(now).can_start_move_down()));
}

// A stall of all readouts looks like a pause, but puts the position in the past. So an inclusion
// waits until the stall's first frames are at their deadline, by when the readouts have caught up.
// It waits only once, because a detector with bursts pauses all the time.
bool RunSupervisor::must_defer_inclusion(const ContinueRunRequest& request, TimePoint now) {
  TimePoint publish_time = kLongAgo;
  bool is_inclusion = false;
  for (std::size_t index = 0; index < state_.listed_sender_count; ++index) {
    const auto id = static_cast<SenderId>(index);
    if (state_.run.contains_sender(id)) {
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

// The end needs reports from the request's round. After the drop age, none of the pieces
// that were published before the request can be saved any more.
bool RunSupervisor::must_defer_stop(const StopRunRequest& request, TimePoint now) {
  if (!state_.run.is_active() || (request.last_frame_id && !request.drop_incomplete_frames)) {
    return false;
  }
  if (now - std::exchange(latest_stop_time_, now) > timing_.get_drop_age()) first_stop_time_ = now;
  const auto reported_count = std::ranges::count_if(state_.run.senders, [&](SenderId id) {
    return tracker_.get_readout(id).report_time >= first_stop_time_ - timing_.batch_period;
  });
  // Half of the senders suffice only once the others' frames are past saving.
  const bool is_any_late = std::ranges::any_of(state_.run.senders, [&](SenderId id) {
    const TimePoint time = tracker_.get_readout(id).report_time;
    return time < first_stop_time_ - timing_.batch_period &&
           now - std::max(time, farm_.get_restart_time()) < timing_.get_drop_age();
  });
  if (std::cmp_less(2 * reported_count, state_.run.senders.size() + is_any_late)) {
    return now - first_stop_time_ < timing_.get_drop_age();
  }
  latest_stop_time_ = kLongAgo;
  return false;
}

void RunSupervisor::confirm_provisional_end(TimePoint now) {
  if (state_.run.is_active() || state_.provisional_runs.empty()) return;
  if (const auto confirmation = get_boundaries(now).plan_end_confirmation()) {
    leader_.propose_command(*confirmation, now);
  }
}

void RunSupervisor::exclude_failed_senders(TimePoint now) {
  std::vector<SenderId> remaining = state_.run.senders;
  for (const auto& [sender_id, duration] : exclusions_.update_failures(now)) {
    const auto delay =
        options_.auto_exclusion_delays.find(state_.senders.at(to_integer(sender_id)).profile.name);
    if (delay != options_.auto_exclusion_delays.end() && duration >= delay->second) {
      std::erase(remaining, sender_id);
    }
  }
  if (remaining == state_.run.senders) return;
  for (const Command& command :
       prepare_continuation(leader_, farm_, std::nullopt, std::move(remaining),
                            /*is_automatic=*/true, now)) {
    leader_.propose_command(command, now);
  }
}

}  // namespace tfb
