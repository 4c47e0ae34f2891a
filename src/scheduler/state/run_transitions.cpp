#include "base/codec.h"
#include "scheduler/state/transition.h"

namespace tfb {

bool Transition::operator()(const RunChanged& command) {
  const RunInfo& next = command.run;
  if (next.state == RunState::kRunning) {
    const PartitionIndex index = next.partition_index;
    if (index >= kMaxPartitionCount ||
        (index < state_.partitions.size() && state_.partitions[index].run.is_active()) ||
        !state_.can_use_run_id(next) || next.senders.empty() ||
        !can_take_senders(index, next.senders) || !can_take_receivers(next)) {
      return false;
    }
    while (state_.partitions.size() <= index) {
      const auto added_index = static_cast<PartitionIndex>(state_.partitions.size());
      state_.partitions.emplace_back().run.partition_index = added_index;
    }
    return start_run(next);
  }
  const RunInfo* active_run = find_active_run(next.run_id);
  if (active_run == nullptr) return false;
  RunInfo run = *active_run;
  PartitionState& partition = get_partition(run.run_id);
  const bool is_latest = run.run_id == partition.run.run_id;
  if (next.state == RunState::kStopping) {
    if (!next.end_frame_id) return false;
    const FrameId end_frame_id = std::max(*next.end_frame_id, run.first_frame_id);
    // An end can only move down: the senders have discarded the pieces beyond it.
    const bool can_stop = run.state == RunState::kRunning || end_frame_id < run.end_frame_id;
    if (next.is_end_inferred)  // An end below the start has become the start.
      run.is_end_inferred =
          end_frame_id == next.end_frame_id ? next.is_end_inferred : run.is_start_inferred;
    return can_stop && stop_run(std::move(run), end_frame_id);
  }
  if (run.state != RunState::kStopping || has_undecided_frames(run) ||
      (is_latest && !state_.list_stopping_runs(partition).empty())) {
    return false;
  }
  run.state = RunState::kStopped;
  if (is_latest) partition.is_run_start_open = false;
  if (is_latest && format_version_ >= 5) record_run_receivers(partition);
  return change_run(std::move(run));
}

bool Transition::operator()(const ContinueRun& command) {
  PartitionState* partition = find_partition(command.previous_run_id);
  if (partition == nullptr) return false;
  const RunInfo previous = partition->run;
  const RunInfo& next = command.run;
  RunCatalog& catalog = state_.run_catalog;
  if (previous.partition_index != next.partition_index || !previous.is_active() ||
      (previous.end_frame_id && next.first_frame_id >= previous.end_frame_id) ||
      partition->is_run_start_open || next.state != RunState::kRunning || next.senders.empty() ||
      !state_.can_use_run_id(next) || next.first_frame_id < previous.get_latest_boundary() ||
      !catalog.can_record_continuation() || !can_take_senders(next.partition_index, next.senders)) {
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
  end_reservation(next.run_id);
  catalog.record_continuation(previous, next, command.is_automatic);
  // A snapshot of an earlier version lacks the field, and must equal the replay of its entries.
  const std::optional<bool> changes_senders =
      format_version_ <= kPositionalVersion ? false : command.changes_senders;
  if (changes_senders && catalog.entries.contains(next.run_id))
    catalog.entries.at(next.run_id).changes_senders = *changes_senders;
  state_.decision_loss.presumed_ends.erase(previous.run_id);
  change_run(catalog.stopping_runs.back());
  start_run(next);
  if (format_version_ >= 4) state_.run_history.entries.back().is_automatic = command.is_automatic;
  partition->run.is_end_inferred = previous.is_end_inferred;
  return !previous.end_frame_id || stop_run(partition->run, *previous.end_frame_id);
}

bool Transition::operator()(const SetRunStart& command) {
  PartitionState* partition = find_partition(command.run_id);
  if (partition == nullptr) return false;
  RunInfo run = partition->run;
  const FrameId first_frame_id = command.first_frame_id.value_or(run.first_frame_id);
  if (!run.is_active() || partition->is_run_start_open != command.first_frame_id.has_value() ||
      first_frame_id < run.first_frame_id ||
      first_frame_id > run.end_frame_id.value_or(kMaxFrameId)) {
    return false;
  }
  partition->is_run_start_open = !command.first_frame_id;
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
    partition->counters.outcome_counts.at(to_integer(span->second.outcome)) -=
        std::min(span->second.last + 1, first_frame_id) - span->first.frame_id;
  }
  run.first_frame_id = first_frame_id;
  return change_run(std::move(run));
}

bool Transition::operator()(const ReachRunEnd& command) {
  PartitionState* partition = find_partition(command.run_id);
  if (partition == nullptr) return false;
  return partition->run.state == RunState::kStopping &&
         !std::exchange(partition->is_run_end_reached, true);
}

// The counters have had these frames in the previous run.
bool Transition::operator()(const FramesInherited& command) {
  const auto [run_id, range, outcome, previous_run_id] = command;
  if (find_active_run(run_id) == nullptr || range.last > kMaxFrameId) return false;
  if (!list_unsaved_frames(run_id, range.first, range.last).empty()) return false;
  const std::vector<FrameRange> holes = state_.history.ranges.find_holes(run_id, range);
  for (const FrameRange hole : holes) {
    state_.history.record_outcome(run_id, hole, outcome);
    emit_event(FramesInherited{run_id, hole, outcome, previous_run_id});
  }
  return !holes.empty();
}

// A drop beyond a boundary may be that of a wrong id, so it stands only once a later run of the
// series fails to build the frame too. No id is dropped twice, and no complete frame is discarded.
void Transition::inherit_drops(RunFrames frames) {
  const auto& entries = state_.run_catalog.entries;
  for (auto entry = entries.find(frames.run_id);
       entry != entries.end() && entry->second.previous_run_id != 0;
       entry = entries.find(entry->second.previous_run_id)) {
    const RunId earlier_id = entry->second.previous_run_id;
    for (const auto& [range, outcome] :
         state_.history.ranges.list_spans(earlier_id, frames.range)) {
      if (!is_drop_reason(outcome)) continue;
      for (const FrameRange hole : state_.history.ranges.find_holes(frames.run_id, range)) {
        record_outcome({frames.run_id, hole}, outcome);
        emit_event(FramesInherited{frames.run_id, hole, outcome, earlier_id});
      }
    }
  }
}

bool Transition::operator()(const OpenRunEnd& command) {
  PartitionState* partition = find_partition(command.run_id);
  if (partition == nullptr) return false;
  if (!partition->run.is_active() || !partition->provisional_runs.empty()) {
    return false;
  }
  std::vector<RunInfo> runs = state_.list_stopping_runs(*partition);
  runs.push_back(partition->run);
  for (const RunInfo& run : runs) {
    std::vector<SenderId> senders = command.senders;
    std::erase_if(senders, [&](SenderId id) { return !run.contains_sender(id); });
    partition->provisional_runs.push_back({run, run.end_frame_id.value_or(kMaxFrameId + 1),
                                           senders.empty() ? run.senders : senders, position_,
                                           partition->is_run_start_open, command.term});
    emit_event(RunEndChanged{run.run_id, /*is_provisional=*/true});
  }
  return true;
}

bool Transition::operator()(const ConfirmRunEnd& command) {
  PartitionState* partition = find_partition(command.run_id);
  if (partition == nullptr) return false;
  if (partition->provisional_runs.empty() ||
      (partition->run.is_active() && command.min_end_frame_id > 0)) {
    return false;
  }
  confirm_run_end(*partition, command);
  return true;
}

// The senders discard the pieces beyond the provisional end, so none of their frames is saved.
// One that may have followed the stop is no certain drop of the run.
void Transition::confirm_run_end(PartitionState& partition, const ConfirmRunEnd& command) {
  for (ProvisionalRun& provisional : std::exchange(partition.provisional_runs, {})) {
    RunInfo& run = provisional.run;
    const FrameId end = std::min(command.min_end_frame_id, provisional.max_end_frame_id);
    if (run.end_frame_id && end > *run.end_frame_id) {
      if (provisional.was_start_open && run.end_frame_id == run.first_frame_id) {
        run.end_frame_id = run.first_frame_id =
            std::clamp(command.first_frame_id, run.first_frame_id, end);
      }
      for (const FrameRange hole :
           state_.history.ranges.find_holes(run.run_id, {*run.end_frame_id, end - 1})) {
        // Lost decisions may have saved these frames.
        if (format_version_ >= 4 && run.run_id == partition.uncertain_end.run_id &&
            hole.first < partition.uncertain_end.frame_id) {
          settle_range({run.run_id, hole}, Outcome::kUnknown);
          continue;
        }
        const FrameId unordered_id =
            std::clamp(command.first_unordered_id, hole.first, hole.last + 1);
        if (unordered_id > hole.first) {
          drop_range({run.run_id, {hole.first, unordered_id - 1}}, Outcome::kMissingPiece,
                     provisional.down_senders);
        }
        if (unordered_id > hole.last) continue;
        const FrameRange unordered{unordered_id, hole.last};
        record_outcome({run.run_id, unordered}, Outcome::kUnknown);
        emit_event(FrameRecordsLost{.run_id = run.run_id,
                                    .range = unordered,
                                    .outcome = Outcome::kUnknown,
                                    .is_unordered = true});
      }
      run.end_frame_id = end;
      if (run.is_end_inferred) run.is_end_inferred = true;
      change_run(run);
    }
    emit_event(RunEndChanged{run.run_id, /*is_provisional=*/false});
  }
}

RunInfo* Transition::find_active_run(RunId run_id) {
  if (PartitionState* partition = find_partition(run_id))
    return partition->run.is_active() ? &partition->run : nullptr;
  std::vector<RunInfo>& runs = state_.run_catalog.stopping_runs;
  const auto run = std::ranges::find(runs, run_id, &RunInfo::run_id);
  return run == runs.end() ? nullptr : &*run;
}

bool Transition::start_run(const RunInfo& run) {
  PartitionState& partition = state_.partitions.at(run.partition_index);
  confirm_run_end(partition);
  take_senders(run.partition_index, run.senders);
  // A run that was pending keeps the receivers too.
  const bool is_continuation = partition.is_in_use();
  if (format_version_ >= 5 && !is_continuation) partition.start_position = position_;
  state_.latest_partition_index = run.partition_index;
  if (!partition.run.is_active()) end_reservation(run.run_id);
  partition.run = run;
  partition.run.clear_end();
  partition.is_run_end_reached = false;
  partition.counters = {};
  partition.sender_save_counts = {};
  const auto has_no_frames = [&](const auto& entry) {
    const auto frame = state_.frames.lower_bound({entry.first, 0});
    return find_active_run(entry.first) == nullptr &&
           (frame == state_.frames.end() || frame->first.run_id != entry.first);
  };
  std::erase_if(state_.run_senders, has_no_frames);
  std::erase_if(state_.run_piece_ids, has_no_frames);
  std::erase_if(state_.run_sender_sets, has_no_frames);
  state_.run_senders[run.run_id] = run.list_all_senders();
  map_sender_sets(run);
  if (format_version_ >= 4) {
    state_.run_history.remove_runs([&](RunId run_id) {
      return !state_.run_catalog.entries.contains(run_id) && !state_.run_senders.contains(run_id);
    });
    state_.run_history.record_descriptor({partition.run, state_.list_sender_names()});
  }
  DecisionLoss& loss = state_.decision_loss;
  if (!loss.is_restoring()) {
    const auto is_forgotten = [&](const auto& entry) {
      return !state_.run_catalog.entries.contains(entry.first);
    };
    std::erase_if(loss.run_start_positions, is_forgotten);
    std::erase_if(loss.presumed_ends, is_forgotten);
    loss.run_start_positions[run.run_id] = position_;
    loss.progress_point = {state_.lineage.epoch_id, position_};
  }
  select_receivers(partition, is_continuation);
  for (std::size_t index = 0; format_version_ < 5 && index < state_.listed_sender_count; ++index) {
    if (run.contains_sender(static_cast<SenderId>(index))) continue;
    state_.run_catalog.add_to_list(run.run_id, state_.senders[index].excluded_run_ids);
  }
  return change_run(partition.run) && emit_sender_list();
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
  PartitionState& partition = state_.partitions.at(run.partition_index);
  if (run.run_id == partition.run.run_id) partition.run = run;
  for (ProvisionalRun& provisional : partition.provisional_runs) {
    if (provisional.run.run_id == run.run_id) provisional.run = run;
  }
  // In format version 3, a restoration's RecordLoss lists the ends that it has presumed.
  DecisionLoss& loss = state_.decision_loss;
  if (!run.is_active() && loss.presumed_ends.erase(run.run_id) > 0 && !loss.is_restoring()) {
    loss.presumed_ends[run.run_id] = run.end_frame_id.value_or(run.first_frame_id);
  }
  state_.run_catalog.record_change(run, state_.history.active_run_ids);
  state_.run_history.record_change(run);
  state_.history.record_run(run.run_id, run.is_active());
  return emit_event(RunChanged{std::move(run)});
}

std::vector<FrameKey> Transition::list_unsaved_frames(RunId run_id, FrameId first_frame_id,
                                                      FrameId last_frame_id) const {
  std::vector<FrameKey> keys;
  for (auto entry = state_.frames.lower_bound({run_id, first_frame_id});
       entry != state_.frames.end() && entry->first <= FrameKey{run_id, last_frame_id}; ++entry) {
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
