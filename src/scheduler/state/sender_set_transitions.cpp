// Changes the senders of a run under its id. See journal/sender-sets.md.
#include "scheduler/state/transition.h"

namespace tfb {
namespace {

// Bounds RunInfo. The spans of frames that are undecided or unreleased stay in addition.
constexpr std::size_t kMaxSpanCount = 256;

// The frames from `first_frame_id` on that are or may be saved, ascending.
std::vector<FrameRange> list_built_frames(const ClusterState& state, RunId run_id,
                                          FrameId first_frame_id) {
  OutcomeRanges built;
  for (const auto& [range, outcome] :
       state.history.ranges.list_spans(run_id, {first_frame_id, kMaxFrameId})) {
    if (!is_drop_reason(outcome)) built.fill_range(run_id, range, Outcome::kSaved);
  }
  // A late frame is saved without that outcome.
  for (auto entry = state.frames.lower_bound({run_id, first_frame_id});
       entry != state.frames.end() && entry->first.run_id == run_id; ++entry) {
    const FrameId frame_id = entry->first.frame_id;
    if (entry->second.is_saved) built.fill_range(run_id, {frame_id, frame_id}, Outcome::kSaved);
  }
  std::vector<FrameRange> ranges;
  for (const auto& [first, span] : built.spans) ranges.push_back({first.frame_id, span.last});
  return ranges;
}

void forget_old_spans(const ClusterState& state, const RunInfo& run, FrameId end_frame_id,
                      SenderSets& sets) {
  std::vector<FrameRange> ranges;
  for (std::size_t index = 0; index + kMaxSpanCount < sets.spans.size(); ++index) {
    const FrameRange range{sets.spans[index].first_frame_id,
                           sets.spans[index + 1].first_frame_id - 1};
    const FrameKey first{run.run_id, std::max(range.first, run.first_frame_id)};
    if (range.last < end_frame_id && state.history.ranges.find_first_hole(first) > range.last &&
        state.frames.lower_bound({run.run_id, range.first}) ==
            state.frames.upper_bound({run.run_id, range.last})) {
      ranges.push_back(range);
    }
  }
  sets.replace_ranges(ranges, SenderSets::create_uniform({}));
}

// Removes the senders that only `previous` has from the sets of `range`. No set becomes empty.
void remove_excluded_senders(FrameRange range, const std::vector<SenderId>& previous,
                             const std::vector<SenderId>& next, SenderSets& sets) {
  const SenderSets former_sets = sets;
  for (const auto& [part, senders] : former_sets.split_range(range)) {
    std::vector<SenderId> remaining = *senders;
    std::erase_if(remaining, [&](SenderId id) {
      return std::ranges::binary_search(previous, id) && !std::ranges::binary_search(next, id);
    });
    if (!remaining.empty()) sets.replace_ranges({part}, SenderSets::create_uniform(remaining));
  }
}

std::optional<FrameId> find_first_difference(const SenderSets& sets, const SenderSets& next) {
  for (const auto& [range, next_senders] : next.split_range({0, kMaxFrameId})) {
    for (const auto& [part, senders] : sets.split_range(range)) {
      if (!next_senders->empty() && *senders != *next_senders) return part.first;
    }
  }
  return std::nullopt;
}

// The later command prevails over the request of the `pending` run, except that the leader includes
// no sender that this request has excluded, and that the run keeps its senders rather than none.
void repeat_sender_change(const ClusterState& state, const RunInfo& previous,
                          const SendersChanged& change, RunInfo& pending) {
  const auto is_included = [&](SenderId id) {
    const std::string& name = state.senders[to_integer(id)].profile.name;
    return std::ranges::binary_search(change.included_senders, id) &&
           (!change.is_automatic || pending.auto_exclusion_counts.contains(name));
  };
  if (std::ranges::includes(change.excluded_senders, pending.senders) &&
      std::ranges::none_of(change.included_senders, is_included)) {
    return;
  }
  std::vector<SenderId> senders;
  for (std::size_t index = 0; index < state.listed_sender_count; ++index) {
    const auto id = static_cast<SenderId>(index);
    const bool was_in_run = pending.contains_sender(id);
    if (was_in_run ? !std::ranges::binary_search(change.excluded_senders, id) : is_included(id))
      senders.push_back(id);
    const std::string& name = state.senders[index].profile.name;
    const auto count = change.run.auto_exclusion_counts.find(name);
    if (count != change.run.auto_exclusion_counts.end()) {
      if (was_in_run && previous.contains_sender(id))
        pending.auto_exclusion_counts[name] = count->second;
    } else {
      pending.auto_exclusion_counts.erase(name);
    }
  }
  pending.senders = std::move(senders);
}

}  // namespace

bool Transition::operator()(const ChangeSenders& command) {
  PartitionState* partition = find_partition(command.run_id);
  if (partition == nullptr) return false;
  RunInfo next = partition->run;
  const std::vector<SenderId>& senders = command.senders;
  if (!next.is_active() || senders.empty() ||
      std::ranges::adjacent_find(senders, std::greater_equal()) != senders.end() ||
      to_integer(senders.back()) >= state_.listed_sender_count ||
      !can_take_senders(next.partition_index, senders)) {
    return false;
  }
  const bool have_counts_changed =
      std::exchange(next.auto_exclusion_counts, command.auto_exclusion_counts) !=
      command.auto_exclusion_counts;
  if (senders == next.senders) {
    return have_counts_changed &&
           apply_sender_sets(std::move(next), kMaxFrameId + 1, command.is_automatic);
  }
  const FrameId boundary = command.first_frame_id;
  // An exclusion need not wait for the boundary of an inclusion.
  const bool may_precede_boundary =
      format_version_ >= 5 && std::ranges::includes(next.senders, senders);
  if (boundary < (may_precede_boundary ? next.first_frame_id : next.get_latest_boundary()) ||
      boundary >= next.end_frame_id.value_or(kMaxFrameId + 1)) {
    return false;
  }
  next.sender_set_boundary = std::max(boundary, next.get_latest_boundary());
  next.sender_sets = next.get_sender_sets();
  if (boundary < next.sender_set_boundary)
    remove_excluded_senders({boundary, next.sender_set_boundary - 1}, next.senders, senders,
                            next.sender_sets);
  next.sender_sets.replace_ranges({{next.sender_set_boundary, kMaxFrameId}},
                                  SenderSets::create_uniform(senders));
  next.senders = senders;
  ++next.sender_set_index;
  return apply_sender_sets(std::move(next), boundary, command.is_automatic);
}

bool Transition::operator()(const RestoreSenderSets& command) {
  PartitionState* partition = find_partition(command.descriptor.run.run_id);
  if (partition == nullptr) return false;
  const RunInfo& restored = command.descriptor.run;
  RunInfo next = partition->run;
  const auto has_same_name = [&](SenderId id) {
    const std::size_t index = to_integer(id);
    return index < state_.listed_sender_count &&
           state_.senders[index].profile.name == command.descriptor.sender_names[index];
  };
  const bool is_later = restored.sender_set_index == next.sender_set_index
                            ? restored.auto_exclusion_counts != next.auto_exclusion_counts
                            : restored.sender_set_index > next.sender_set_index;
  if (!state_.decision_loss.is_restoring() || restored.run_uid != next.run_uid ||
      !next.is_active() || !is_later || !command.descriptor.has_sender_names() ||
      !std::ranges::all_of(restored.list_all_senders(), has_same_name)) {
    return false;
  }
  const SenderSets sets = restored.get_sender_sets();
  const FrameId first_frame_id =
      find_first_difference(next.get_sender_sets(), sets).value_or(kMaxFrameId + 1);
  next.sender_sets = next.get_sender_sets();
  // This log may have frames without an outcome whose senders the other has forgotten.
  next.sender_sets.replace_known_ranges(sets);
  next.senders = restored.senders;
  next.sender_set_index = restored.sender_set_index;
  next.sender_set_boundary = restored.sender_set_boundary;
  next.auto_exclusion_counts = restored.auto_exclusion_counts;
  const bool is_automatic = std::ranges::any_of(partition->run.senders, [&](SenderId id) {
    return !next.contains_sender(id) &&
           next.auto_exclusion_counts.contains(state_.senders[to_integer(id)].profile.name);
  });
  return apply_sender_sets(std::move(next), first_frame_id, is_automatic);
}

bool Transition::apply_sender_sets(RunInfo next, FrameId first_frame_id, bool is_automatic) {
  PartitionState& partition = get_partition(next.run_id);
  const RunInfo& run = partition.run;
  // These frames get no outcome here: their senders report them again.
  for (const FrameKey key : list_unsaved_frames(run.run_id, first_frame_id)) {
    end_attempt(key, RevocationCause::kAssignedEarly, {});
    state_.frames.erase(key);
  }
  if (first_frame_id <= kMaxFrameId) {
    next.sender_sets.replace_ranges(list_built_frames(state_, run.run_id, first_frame_id),
                                    run.get_sender_sets());
    forget_old_spans(state_, run, first_frame_id, next.sender_sets);
  }
  SendersChanged event{.run = next,
                       .first_frame_id = first_frame_id,
                       .is_automatic = is_automatic,
                       .sender_names = state_.list_sender_names()};
  std::ranges::set_difference(run.senders, next.senders,
                              std::back_inserter(event.excluded_senders));
  std::ranges::set_difference(next.senders, run.senders,
                              std::back_inserter(event.included_senders));
  take_senders(run.partition_index, event.included_senders);
  for (const SenderId id : event.included_senders) {
    std::erase(state_.senders[to_integer(id)].excluded_run_ids, run.run_id);
  }
  partition.sender_save_counts.end_latest_set(
      run, partition.counters.outcome_counts[to_integer(Outcome::kSaved)]);
  std::vector<SenderId> all_senders;
  std::ranges::set_union(state_.run_senders.at(run.run_id), next.list_all_senders(),
                         std::back_inserter(all_senders));
  state_.run_senders[run.run_id] = std::move(all_senders);
  map_sender_sets(next);
  state_.run_history.record_sender_change({next, event.sender_names});
  DecisionLoss& loss = state_.decision_loss;
  if (!loss.is_restoring()) loss.progress_point = {state_.lineage.epoch_id, position_};
  for (ProvisionalRun& provisional : partition.provisional_runs) {
    if (provisional.run.run_id == run.run_id) provisional.run = next;
  }
  if (format_version_ >= 5 && partition.pending_run)
    repeat_sender_change(state_, run, event, partition.pending_run->run);
  partition.run = std::move(next);
  return emit_event(std::move(event));
}

void Transition::map_sender_sets(const RunInfo& run) {
  if (run.sender_sets.is_empty()) return;
  SenderSets& sets = state_.run_sender_sets[run.run_id] = run.sender_sets;
  const auto piece_ids = state_.run_piece_ids.find(run.run_id);
  if (piece_ids == state_.run_piece_ids.end()) return;
  std::map<SenderId, SenderId> sender_ids;
  for (std::size_t index = 0; const SenderId id : state_.run_senders.at(run.run_id)) {
    sender_ids[piece_ids->second.at(index++)] = id;
  }
  for (std::vector<SenderId>& list : sets.lists) {
    for (SenderId& id : list) id = sender_ids.at(id);
    std::ranges::sort(list);
  }
}

void Transition::restore_frame_senders(const RunDescriptor& descriptor, FrameId frame_id) {
  const RunInfo& run = descriptor.run;
  const RunInfo& recorded = state_.run_history.find_entry(run.run_id)->run;
  if ((run.sender_sets.is_empty() && recorded.sender_sets.is_empty()) ||
      run.get_senders(frame_id) == recorded.get_senders(frame_id) ||
      !descriptor.has_sender_names()) {
    return;
  }
  RunDescriptor merged = *state_.run_history.find_descriptor(run.run_id);
  const auto has_same_name = [&](SenderId id) {
    const std::size_t index = to_integer(id);
    return index < merged.sender_names.size() &&
           merged.sender_names[index] == descriptor.sender_names[index];
  };
  // If the two logs disagree on a piece id, only a receiver's copy can provide the frame.
  const bool can_be_mapped = std::ranges::all_of(run.get_senders(frame_id), has_same_name);
  merged.run.sender_sets = merged.run.get_sender_sets();
  merged.run.sender_sets.replace_ranges(
      {{frame_id, frame_id}},
      can_be_mapped ? run.get_sender_sets() : SenderSets::create_uniform({}));
  if (!merged.has_sender_names()) return;
  state_.run_history.record_sender_change(merged);
  state_.run_senders[run.run_id].clear();
  state_.run_piece_ids.erase(run.run_id);
  map_run_senders(merged);
  PartitionState* partition = find_partition(run.run_id);
  RunInfo* current = partition != nullptr ? &partition->run : find_active_run(run.run_id);
  if (current != nullptr) current->sender_sets = state_.run_sender_sets.at(run.run_id);
}

}  // namespace tfb
