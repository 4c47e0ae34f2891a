#include "scheduler/recovery/run_advancer.h"

namespace tfb {

bool CommandSequence::add_command(Command command) {
  Effects effects;
  if (!apply_command(state, command, effects)) return false;
  commands.push_back(std::move(command));
  return true;
}

void RunAdvancer::begin_run(const RunDescriptor& descriptor) {
  const RunInfo& run = descriptor.run;
  if (state_.can_use_run_id(run) && descriptor.has_sender_names()) start_run(descriptor);
  if (run.partition_index >= state_.partitions.size()) return;
  const PartitionState& partition = state_.partitions[run.partition_index];
  if (partition.run.run_id != run.run_id || partition.run.run_uid != run.run_uid) return;
  if (run.sender_set_index > partition.run.sender_set_index) list_senders(descriptor);
  sequence_.add_command(RestoreSenderSets{descriptor});
  sequence_.add_command(std::ranges::count(summary_.open_run_ids, run.run_id) > 0
                            ? SetRunStart{run.run_id}
                            : SetRunStart{run.run_id, run.first_frame_id});
}

// A concurrent run may need a later list, or may have stopped before this one was recorded.
bool RunAdvancer::list_senders(const RunDescriptor& descriptor) {
  const auto try_list = [&] {
    sequence_.add_command(ListSenders{descriptor.sender_names});
    return std::ranges::all_of(descriptor.run.list_all_senders(), [&](SenderId id) {
      const std::size_t index = to_integer(id);
      return index < state_.listed_sender_count && index < descriptor.sender_names.size() &&
             state_.senders[index].profile.name == descriptor.sender_names[index];
    });
  };
  if (try_list()) return true;
  for (const PartitionState& other : state_.partitions) {
    if (other.get_index() != descriptor.run.partition_index && !is_continued(other.run))
      end_runs(other, /*must_stop=*/false);
  }
  return try_list();
}

bool RunAdvancer::is_continued(const RunInfo& run) const {
  return summary_.run_catalog.find_last_of_series(run.run_id) != run.run_id;
}

void RunAdvancer::start_run(const RunDescriptor& descriptor) {
  RunInfo run = descriptor.run;
  run.state = RunState::kRunning;
  run.clear_end();
  const auto entry = summary_.run_catalog.entries.find(run.run_id);
  const PartitionState* partition = run.partition_index < state_.partitions.size()
                                        ? &state_.partitions[run.partition_index]
                                        : nullptr;
  const bool is_continuation = partition != nullptr && partition->run.is_active() &&
                               entry != summary_.run_catalog.entries.end() &&
                               entry->second.previous_run_id == partition->run.run_id;
  if (partition != nullptr && !is_continuation) end_runs(*partition, /*must_stop=*/true);
  if (!list_senders(descriptor)) return;
  if (is_continuation) {
    sequence_.add_command(ContinueRun{partition->run.run_id, run,
                                      summary_.runs.find_entry(run.run_id)->is_automatic,
                                      entry->second.changes_senders});
  } else {
    sequence_.add_command(RunChanged{run});
  }
}

void RunAdvancer::end_all_runs() {
  for (const PartitionState& partition : state_.partitions)
    end_runs(partition, /*must_stop=*/false);
  // The summary has forgotten a run that stopped before another one took its senders.
  for (const PartitionState& partition : state_.partitions) {
    if (summary_.runs.find_entry(partition.run.run_id) == nullptr && has_foreign_sender(partition))
      end_runs(partition, /*must_stop=*/true);
  }
}

bool RunAdvancer::has_foreign_sender(const PartitionState& partition) const {
  return std::ranges::any_of(state_.partitions, [&](const PartitionState& other) {
    const auto is_owned = [&](SenderId id) { return state_.owns_sender(other, id); };
    return &other != &partition && std::ranges::any_of(partition.run.senders, is_owned);
  });
}

// The summary does not say which senders were down at a provisional stop.
void RunAdvancer::end_runs(const PartitionState& partition, bool must_stop) {
  const bool is_provisional =
      std::ranges::count(summary_.provisional_run_ids, partition.run.run_id) > 0;
  if (is_provisional) sequence_.add_command(OpenRunEnd{partition.run.run_id});
  for (const RunInfo& run : state_.list_stopping_runs(partition)) end_run(run, must_stop);
  if (partition.run.is_active()) end_run(partition.run, must_stop);
  if (!is_provisional) confirm_provisional_end(partition);
}

void RunAdvancer::end_run(RunInfo run, bool must_stop) {
  const RunInfo latest = get_latest_state(run);
  const bool is_over = must_stop || !latest.is_active();
  if (latest.end_frame_id && latest.end_frame_id <= run.end_frame_id.value_or(UINT64_MAX)) {
    run.set_end(latest.end_frame_id, latest.is_end_inferred);
  } else if (is_over && !run.end_frame_id) {
    run.set_end(state_.history.ranges.find_first_hole({run.run_id, run.first_frame_id}),
                /*is_inferred=*/true);
  }
  run.state = RunState::kStopping;
  sequence_.add_command(RunChanged{run});
  if (!is_over) return;
  if (run.end_frame_id > run.first_frame_id) {
    sequence_.add_command(SettleFrames{run.run_id, {run.first_frame_id, *run.end_frame_id - 1}});
  }
  run.state = RunState::kStopped;
  sequence_.add_command(RunChanged{run});
}

// A stop that has followed the recovery stays provisional.
void RunAdvancer::confirm_provisional_end(const PartitionState& partition) {
  if (get_latest_state(partition.run).is_active()) return;
  ConfirmRunEnd confirmation{partition.run.run_id};
  for (const ProvisionalRun& provisional : partition.provisional_runs) {
    const RunInfo& latest = get_latest_state(provisional.run);
    if (latest.end_frame_id <= provisional.run.end_frame_id) continue;
    confirmation.min_end_frame_id = *latest.end_frame_id;
    confirmation.first_frame_id = latest.first_frame_id;
    // Only the frames that the summary has as dropped are dropped.
    const FrameRange added{
        std::max(latest.first_frame_id, provisional.run.end_frame_id.value_or(0)),
        *latest.end_frame_id - 1};
    for (const FrameRange hole : state_.history.ranges.find_holes(latest.run_id, added)) {
      FrameId frame_id = hole.first;
      for (const auto& [range, outcome] :
           summary_.outcomes.ranges.list_spans(latest.run_id, hole)) {
        if (range.first == frame_id && is_drop_reason(outcome)) frame_id = range.last + 1;
      }
      if (frame_id <= hole.last)
        confirmation.first_unordered_id = std::min(confirmation.first_unordered_id, frame_id);
    }
  }
  sequence_.add_command(confirmation);
}

const RunInfo& RunAdvancer::get_latest_state(const RunInfo& run) const {
  const RunHistory::Entry* entry = summary_.runs.find_entry(run.run_id);
  return entry != nullptr && entry->run.run_uid == run.run_uid ? entry->run : run;
}

}  // namespace tfb
