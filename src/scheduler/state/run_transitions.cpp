#include "scheduler/state/transition.h"

namespace tfb {

bool Transition::operator()(const RunChanged& command) {
  const RunInfo& next = command.run;
  if (next.state == RunState::kRunning) {
    return !state_.run.is_active() && !state_.run_catalog.has_started(next.run_id) &&
           !next.senders.empty() && start_run(next);
  }
  const RunInfo* active_run = find_active_run(next.run_id);
  if (active_run == nullptr) return false;
  RunInfo run = *active_run;
  const bool is_latest = run.run_id == state_.run.run_id;
  if (next.state == RunState::kStopping) {
    if (!next.end_frame_id) return false;
    const FrameId end_frame_id = std::max(*next.end_frame_id, run.first_frame_id);
    // An end can only move down: the senders have discarded the pieces beyond it.
    const bool can_stop = run.state == RunState::kRunning || end_frame_id < run.end_frame_id;
    return can_stop && stop_run(std::move(run), end_frame_id);
  }
  if (run.state != RunState::kStopping || has_undecided_frames(run) ||
      (is_latest && !state_.run_catalog.stopping_runs.empty())) {
    return false;
  }
  run.state = RunState::kStopped;
  if (is_latest) state_.is_run_start_open = false;
  return change_run(std::move(run));
}

bool Transition::operator()(const ContinueRun& command) {
  const RunInfo previous = state_.run;
  const RunInfo& next = command.run;
  RunCatalog& catalog = state_.run_catalog;
  if (previous.run_id != command.previous_run_id || !previous.is_active() ||
      (previous.end_frame_id && next.first_frame_id >= previous.end_frame_id) ||
      state_.is_run_start_open || next.state != RunState::kRunning || next.senders.empty() ||
      catalog.has_started(next.run_id) || next.first_frame_id < previous.first_frame_id ||
      !catalog.can_record_continuation()) {
    return false;
  }
  // These frames get no outcome here: the senders pass their pieces on to the next run.
  for (const FrameKey key : list_unsaved_frames(previous.run_id, next.first_frame_id)) {
    end_attempt(key, RevocationCause::kAssignedEarly, {});
    state_.frames.erase(key);
  }
  RunContinued event{
      .previous_run_id = previous.run_id, .run = next, .is_automatic = command.is_automatic};
  std::ranges::set_difference(previous.senders, next.senders,
                              std::back_inserter(event.excluded_senders));
  std::ranges::set_difference(next.senders, previous.senders,
                              std::back_inserter(event.included_senders));
  emit_event(std::move(event));
  catalog.record_continuation(previous, next, command.is_automatic);
  state_.decision_loss.presumed_ends.erase(previous.run_id);
  change_run(catalog.stopping_runs.back());
  return start_run(next) &&
         (!previous.end_frame_id || stop_run(state_.run, *previous.end_frame_id));
}

bool Transition::operator()(const SetRunStart& command) {
  RunInfo run = state_.run;
  const FrameId first_frame_id = command.first_frame_id.value_or(run.first_frame_id);
  if (command.run_id != run.run_id || !run.is_active() ||
      state_.is_run_start_open != command.first_frame_id.has_value() ||
      first_frame_id < run.first_frame_id ||
      first_frame_id > run.end_frame_id.value_or(kMaxFrameId)) {
    return false;
  }
  state_.is_run_start_open = !command.first_frame_id;
  if (first_frame_id == run.first_frame_id) return true;
  for (const FrameKey key : list_unsaved_frames(run.run_id, run.first_frame_id)) {
    if (key.frame_id >= first_frame_id) break;
    end_attempt(key, RevocationCause::kAssignedEarly, {});
    state_.frames.erase(key);
  }
  // What a readout published before the others began has turned out to be no frame of the run.
  for (auto span = state_.history.ranges.spans.lower_bound({run.run_id, run.first_frame_id});
       span != state_.history.ranges.spans.lower_bound({run.run_id, first_frame_id}); ++span) {
    if (!is_drop_reason(span->second.outcome)) continue;
    state_.counters.outcome_counts.at(to_integer(span->second.outcome)) -=
        std::min(span->second.last + 1, first_frame_id) - span->first.frame_id;
  }
  run.first_frame_id = first_frame_id;
  return change_run(std::move(run));
}

bool Transition::operator()(const ReachRunEnd& command) {
  return command.run_id == state_.run.run_id && state_.run.state == RunState::kStopping &&
         !std::exchange(state_.is_run_end_reached, true);
}

// The counters have had these frames in the previous run.
bool Transition::operator()(const FramesInherited& command) {
  const auto [run_id, range, outcome, previous_run_id] = command;
  if (find_active_run(run_id) == nullptr || range.last > kMaxFrameId) return false;
  const std::vector<FrameKey> keys = list_unsaved_frames(run_id, range.first);
  if (!keys.empty() && keys.front().frame_id <= range.last) return false;
  const std::vector<FrameRange> holes = state_.history.ranges.find_holes(run_id, range);
  for (const FrameRange hole : holes) {
    state_.history.record_outcome(run_id, hole, outcome);
    emit_event(FramesInherited{run_id, hole, outcome, previous_run_id});
  }
  return !holes.empty();
}

bool Transition::operator()(const OpenRunEnd& command) {
  if (command.run_id != state_.run.run_id || !state_.run.is_active() ||
      !state_.provisional_runs.empty()) {
    return false;
  }
  std::vector<RunInfo> runs = state_.run_catalog.stopping_runs;
  runs.push_back(state_.run);
  for (const RunInfo& run : runs) {
    std::vector<SenderId> senders = command.senders;
    std::erase_if(senders, [&](SenderId id) { return !run.contains_sender(id); });
    state_.provisional_runs.push_back({run, run.end_frame_id.value_or(kMaxFrameId + 1),
                                       senders.empty() ? run.senders : senders, position_,
                                       state_.is_run_start_open});
    emit_event(RunEndChanged{run.run_id, /*is_provisional=*/true});
  }
  return true;
}

bool Transition::operator()(const ConfirmRunEnd& command) {
  if (command.run_id != state_.run.run_id || state_.provisional_runs.empty() ||
      (state_.run.is_active() && command.min_end_frame_id > 0)) {
    return false;
  }
  confirm_run_end(command);
  return true;
}

// The senders discard the pieces beyond the provisional end, so their frames can only be dropped.
void Transition::confirm_run_end(const ConfirmRunEnd& command) {
  for (ProvisionalRun& provisional : std::exchange(state_.provisional_runs, {})) {
    RunInfo& run = provisional.run;
    const FrameId end = std::min(command.min_end_frame_id, provisional.max_end_frame_id);
    if (run.end_frame_id && end > *run.end_frame_id) {
      if (provisional.was_start_open && run.end_frame_id == run.first_frame_id) {
        run.end_frame_id = run.first_frame_id =
            std::clamp(command.first_frame_id, run.first_frame_id, end);
      }
      for (const FrameRange hole :
           state_.history.ranges.find_holes(run.run_id, {*run.end_frame_id, end - 1})) {
        drop_range({run.run_id, hole}, Outcome::kMissingPiece, provisional.down_senders);
      }
      run.end_frame_id = end;
      change_run(run);
    }
    emit_event(RunEndChanged{run.run_id, /*is_provisional=*/false});
  }
}

RunInfo* Transition::find_active_run(RunId run_id) {
  if (run_id == state_.run.run_id) return state_.run.is_active() ? &state_.run : nullptr;
  std::vector<RunInfo>& runs = state_.run_catalog.stopping_runs;
  const auto run = std::ranges::find(runs, run_id, &RunInfo::run_id);
  return run == runs.end() ? nullptr : &*run;
}

bool Transition::start_run(const RunInfo& run) {
  confirm_run_end();
  state_.run = run;
  state_.run.end_frame_id.reset();
  state_.is_run_end_reached = false;
  state_.counters = {};
  const auto has_no_frames = [&](const auto& entry) {
    const auto frame = state_.frames.lower_bound({entry.first, 0});
    return find_active_run(entry.first) == nullptr &&
           (frame == state_.frames.end() || frame->first.run_id != entry.first);
  };
  std::erase_if(state_.run_senders, has_no_frames);
  std::erase_if(state_.run_piece_ids, has_no_frames);
  state_.run_senders[run.run_id] = run.senders;
  state_.run_catalog.add_to_list(run.run_id, state_.listed_run_ids);
  DecisionLoss& loss = state_.decision_loss;
  if (!loss.is_restoring()) {
    const auto is_forgotten = [&](const auto& entry) {
      return !state_.run_catalog.entries.contains(entry.first);
    };
    std::erase_if(loss.run_start_positions, is_forgotten);
    std::erase_if(loss.presumed_ends, is_forgotten);
    loss.run_start_positions[run.run_id] = position_;
  }
  for (ReceiverRecord& receiver : state_.receivers) {
    receiver.is_selected =
        matches_selector(run.receivers, receiver.profile.name, receiver.profile.labels);
  }
  for (std::size_t index = 0; index < state_.listed_sender_count; ++index) {
    if (run.contains_sender(static_cast<SenderId>(index))) continue;
    state_.run_catalog.add_to_list(run.run_id, state_.senders[index].excluded_run_ids);
  }
  return change_run(state_.run) && emit_sender_list();
}

// Frames beyond the end get their outcome first: the senders then discard such pieces.
bool Transition::stop_run(RunInfo run, FrameId end_frame_id) {
  for (const FrameKey key : list_unsaved_frames(run.run_id, end_frame_id)) {
    drop_range({key.run_id, {key.frame_id, key.frame_id}}, Outcome::kMissingPiece, {});
  }
  run.state = RunState::kStopping;
  run.end_frame_id = end_frame_id;
  return change_run(std::move(run));
}

bool Transition::change_run(RunInfo run) {
  if (run.run_id == state_.run.run_id) state_.run = run;
  for (ProvisionalRun& provisional : state_.provisional_runs) {
    if (provisional.run.run_id == run.run_id) provisional.run = run;
  }
  // A restoration's RecordLoss lists the ends that it has presumed.
  DecisionLoss& loss = state_.decision_loss;
  if (!run.is_active() && loss.presumed_ends.erase(run.run_id) > 0 && !loss.is_restoring()) {
    loss.presumed_ends[run.run_id] = run.end_frame_id.value_or(run.first_frame_id);
  }
  state_.run_catalog.record_change(run);
  state_.history.record_run(run.run_id, run.is_active());
  return emit_event(RunChanged{std::move(run)});
}

std::vector<FrameKey> Transition::list_unsaved_frames(RunId run_id, FrameId first_frame_id) const {
  std::vector<FrameKey> keys;
  for (auto entry = state_.frames.lower_bound({run_id, first_frame_id});
       entry != state_.frames.end() && entry->first.run_id == run_id; ++entry) {
    if (!entry->second.is_saved) keys.push_back(entry->first);
  }
  return keys;
}

bool Transition::has_undecided_frames(const RunInfo& run) const {
  return *run.end_frame_id > run.first_frame_id &&
         !state_.history.ranges.find_holes(run.run_id, {run.first_frame_id, *run.end_frame_id - 1})
              .empty();
}

}  // namespace tfb
