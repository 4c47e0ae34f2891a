#include "scheduler/run_supervisor.h"

#include <utility>

namespace tfb {

ListSenders make_sender_list(const ReplicaOptions& options) {
  ListSenders list;
  for (const SenderProfile& profile : options.senders) list.names.push_back(profile.name);
  return list;
}

RunSupervisor::RunSupervisor(Leader& leader, const FarmMonitor& farm, const ReplicaOptions& options,
                             TimePoint now)
    : leader_(leader),
      state_(leader.get_state()),
      tracker_(leader.get_tracker()),
      farm_(farm),
      options_(options),
      timing_(options.consensus.timing) {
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
  if (!options_.auto_exclusion_delays.empty() && now >= exclusion_check_time_) {
    exclusion_check_time_ = now + timing_.stall_timeout;
    exclude_blocking_senders(now);
  }
}

bool RunSupervisor::must_defer_command(const OperatorCommand& command, TimePoint now) const {
  return std::holds_alternative<ContinueRunRequest>(command.request) && state_.is_run_start_open &&
         get_boundaries(now).can_start_move_down();
}

void RunSupervisor::exclude_blocking_senders(TimePoint now) {
  const auto previous_times = std::exchange(blocking_start_times_, find_blocking_senders(now));
  std::vector<SenderId> remaining = state_.run.senders;
  for (auto& [sender_id, start_time] : blocking_start_times_) {
    if (previous_times.contains(sender_id)) start_time = previous_times.at(sender_id);
    start_time = std::max(start_time, tracker_.get_completion_time());
    const auto delay =
        options_.auto_exclusion_delays.find(state_.senders.at(to_integer(sender_id)).profile.name);
    if (delay != options_.auto_exclusion_delays.end() && now - start_time >= delay->second) {
      std::erase(remaining, sender_id);
    }
  }
  // If most senders fail together, the cause is shared, and frames without them are of no use.
  if (remaining == state_.run.senders ||
      2 * blocking_start_times_.size() > state_.run.senders.size()) {
    return;
  }
  if (state_.is_run_start_open) leader_.propose_command(get_boundaries(now).find_start(), now);
  ContinueRun continuation = get_boundaries(now).plan_continuation(
      state_.run_catalog.find_unused_run_id(state_.run.run_id), std::move(remaining));
  continuation.is_automatic = true;
  leader_.propose_command(continuation, now);
}

std::map<SenderId, TimePoint> RunSupervisor::find_blocking_senders(TimePoint now) const {
  const RunInfo& run = state_.run;
  // A piece that is this late is not merely delayed by an election or a reconnect.
  const Duration overdue_age = timing_.get_drop_age() / 2;
  std::map<SenderId, TimePoint> senders;
  if (run.state != RunState::kRunning || now - farm_.get_restart_time() < timing_.drop_margin) {
    return senders;
  }
  const FrameTracker::FrameMap& frames = tracker_.get_frames();
  for (auto entry = frames.lower_bound(run.first_frame_id); entry != frames.end(); ++entry) {
    const FrameTracker::Frame& frame = entry->second;
    if (now - frame.first_piece_time < overdue_age) continue;
    for (const SenderId sender_id : tracker_.list_responsible_senders(frame)) {
      senders.try_emplace(sender_id, frame.first_piece_time);
    }
  }
  for (const SenderId sender_id : run.senders) {
    if (tracker_.get_refusal_time(sender_id) > now - timing_.drop_margin) {
      senders.try_emplace(sender_id, now);
    }
  }
  return senders;
}

}  // namespace tfb
