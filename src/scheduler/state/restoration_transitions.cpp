// Adds the runs and the saved frames of lost decisions to the state.
#include "base/check.h"
#include "scheduler/state/restored_size.h"
#include "scheduler/state/transition.h"

namespace tfb {

bool Transition::operator()(const BeginRestoration& command) {
  adopt_base_state(command.base_state);
  DecisionLoss& loss = state_.decision_loss;
  loss.lost_points.add_point(state_.get_point());
  loss.lost_points.add_points(command.lost_points);
  begin_epoch(command.epoch_id, command.min_position, command.position_offset);
  // A lost registration may have ended a retirement.
  for (ReceiverRecord& receiver : state_.receivers) {
    receiver.is_retirement_uncertain = receiver.is_retired;
  }
  // The previous leader may have failed during its restoration.
  if (!loss.is_restoring()) ++loss.command_count;
  loss.command_position = state_.position + 1;
  if (command.record) emit_event(*command.record);
  return true;
}

bool Transition::operator()(const ExtendLineage& command) {
  if (!state_.decision_loss.is_restoring()) return false;
  state_.decision_loss.progress_point = command.point;
  state_.lineage.restored_points.add_points(command.points);
  return true;
}

bool Transition::operator()(const MergeSummary& command) {
  if (!state_.decision_loss.is_restoring() || !add_run(command.descriptor)) return false;
  const RunInfo& run = state_.run_history.find_entry(command.descriptor.run.run_id)->run;
  if (const auto entry = state_.run_catalog.entries.find(run.run_id);
      command.series_id != 0 && entry != state_.run_catalog.entries.end()) {
    entry->second.lost_series_id = command.series_id;
  }
  for (const auto& [frame_id, frame_digest, result] : command.releases) {
    const FrameKey key{run.run_id, frame_id};
    const FrameRecord* frame = find_saved_frame(key);
    if (frame == nullptr || frame->frame_digest != frame_digest) continue;
    release_frame(key, frame->receiver_id.value_or(frame->copies.retired_owner_id), result);
  }
  for (const auto& [frame_id, frame] : command.frames) {
    const FrameKey key{run.run_id, frame_id};
    if (find_saved_frame(key) != nullptr) continue;
    restore_frame_senders(command.descriptor, frame_id);
    restore_frame(key, frame);
    FrameCopies& copies = state_.frames.at(key).copies;
    copies.is_save_restored = !command.extends_log || copies.is_late;
  }
  for (const MergeSummary::Span& span : command.spans) merge_span(run, span);
  return true;
}

bool Transition::operator()(const RecordConflicts& command) {
  const auto append_latest = [](auto& list, const auto& added, std::ptrdiff_t max_count) {
    list.insert(list.end(), added.begin(), added.end());
    if (std::ssize(list) > max_count) list.erase(list.begin(), list.end() - max_count);
  };
  DecisionLoss& loss = state_.decision_loss;
  append_latest(loss.conflicting_frames, command.frames, DecisionLoss::kMaxFrameCount);
  append_latest(loss.unverified_frames, command.unverified_frames, kMaxPartFrameCount);
  return !command.frames.empty() || !command.unverified_frames.empty();
}

// A receiver learns of a save or a release before the senders do, so no summary is complete.
bool Transition::operator()(const EndRestoration& command) {
  DecisionLoss& loss = state_.decision_loss;
  if (!loss.is_restoring()) return false;
  for (const RunId run_id : loss.unsettled_run_ids) {
    const RunHistory::Entry* entry = state_.run_history.find_entry(run_id);
    if (entry != nullptr) merge_span(entry->run, {{0, kMaxFrameId}});
  }
  loss.unsettled_run_ids.clear();
  ++loss.command_count;
  loss.command_position = loss.uncertain_position = position_;
  for (PartitionState& partition : state_.partitions)
    partition.uncertain_end = {partition.run.run_id, kMaxFrameId};
  // The runs of the partitions were not restored in their common order.
  if (state_.partitions.size() > 1) {
    for (const auto& entry : state_.receiver_ids) select_partition(entry.second);
  }
  loss.merged_points.add_points(command.merged_points);
  loss.lost_points.add_points(command.merged_points);
  for (const RunId run_id : command.used_run_ids) {
    if (!state_.run_catalog.has_started(run_id)) state_.run_catalog.entries.try_emplace(run_id);
  }
  RunId& forgotten_run_id = state_.run_catalog.forgotten_run_id;
  forgotten_run_id = std::max(forgotten_run_id, command.forgotten_run_id);
  return true;
}

void Transition::merge_span(const RunInfo& run, const MergeSummary::Span& span) {
  if (span.is_beyond_end) return merge_span_beyond_end(run, span);
  const FrameId end = run.end_frame_id.value_or(kMaxFrameId + 1);
  if (end == 0 || !(run.is_active() || state_.decision_loss.is_unsettled(run.run_id))) return;
  const FrameRange range{std::max(span.range.first, run.first_frame_id),
                         std::min(span.range.last, end - 1)};
  for (const FrameRange hole : state_.history.ranges.find_holes(run.run_id, range)) {
    if (is_drop_reason(span.outcome)) {
      drop_range({run.run_id, hole}, span.outcome, {}, std::nullopt, Attribution::kUndetermined);
    } else if (span.outcome == Outcome::kSaved) {
      settle_range({run.run_id, hole}, Outcome::kSaved, span.result);
    } else {
      settle_range({run.run_id, hole}, Outcome::kUnknown);
    }
  }
}

// A late frame has its own records.
void Transition::merge_span_beyond_end(const RunInfo& run, const MergeSummary::Span& span) {
  if (run.is_active() || span.range.first < run.end_frame_id.value_or(kMaxFrameId + 1)) return;
  for (FrameRange rest : state_.history.ranges.find_holes(run.run_id, span.range)) {
    for (auto entry = state_.frames.lower_bound({run.run_id, rest.first});
         entry != state_.frames.end() && entry->first <= FrameKey{run.run_id, rest.last}; ++entry) {
      const FrameId late_id = entry->first.frame_id;
      if (late_id > rest.first)
        settle_range({run.run_id, {rest.first, late_id - 1}}, Outcome::kSaved, span.result);
      rest.first = late_id + 1;
    }
    if (rest.first <= rest.last) settle_range({run.run_id, rest}, Outcome::kSaved, span.result);
  }
}

bool Transition::add_run(const RunDescriptor& descriptor) {
  const RunInfo& run = descriptor.run;
  RunHistory& history = state_.run_history;
  const bool is_known = history.find_entry(run.run_id) != nullptr;
  if (state_.can_use_run_id(run) && !(is_known && run.senders.empty())) {
    add_stopped_run(descriptor);
  } else if (run.run_id == 0 || history.get_run_uid(run.run_id) != run.run_uid) {
    return false;
  } else if (!is_known) {  // It is from format version 3 or earlier, and only the ledger has it.
    RunDescriptor stopped = descriptor;
    stopped.run.state = RunState::kStopped;
    stopped.run.clear_end();
    history.record_descriptor(stopped, /*is_restored=*/true);
  }
  if (state_.run_senders[run.run_id].empty()) {
    map_run_senders(history.get_descriptor(*history.find_entry(run.run_id)));
  }
  return true;
}

void Transition::end_reservation(RunId run_id) {
  const RunHistory::Entry* entry = state_.run_history.find_entry(run_id);
  if (entry == nullptr || !entry->is_reserved()) return;
  state_.run_history.remove_runs([&](RunId other_id) { return other_id == run_id; });
  state_.run_catalog.entries.erase(run_id);
  // The run's senders are now known, and may have the pieces.
  for (auto frame = state_.frames.lower_bound({run_id, 0});
       frame != state_.frames.end() && frame->first.run_id == run_id; ++frame) {
    state_.frames.at(frame->first).copies.are_pieces_released = false;
  }
  emit_event(RunEndChanged{run_id, /*is_provisional=*/false});
}

// The ledger has the run's own sender list while it records the run.
void Transition::add_stopped_run(RunDescriptor descriptor) {
  RunInfo& run = descriptor.run;
  if (run.partition_index >= state_.partitions.size()) run.partition_index = 0;
  end_reservation(run.run_id);
  const bool has_names = descriptor.has_sender_names();
  SendersListed list;
  for (const SenderId id : run.list_all_senders()) {
    list.senders.push_back({id, has_names ? descriptor.sender_names[to_integer(id)]
                                          : "sender#" + std::to_string(to_integer(id))});
  }
  if (!run.senders.empty()) emit_event(std::move(list));
  const FrameId end_frame_id = std::max(run.first_frame_id, run.end_frame_id.value_or(0));
  const std::optional<bool> is_end_inferred = run.is_end_inferred;
  run.state = RunState::kRunning;
  run.clear_end();
  emit_event(RunChanged{run, /*is_restored=*/true});
  run.state = RunState::kStopped;
  run.set_end(end_frame_id, is_end_inferred);
  emit_event(RunChanged{run, /*is_restored=*/true});
  if (run.senders.empty()) emit_event(RunEndChanged{run.run_id, /*is_provisional=*/true});
  emit_sender_list();
  if (end_frame_id > run.first_frame_id)
    state_.decision_loss.unsettled_run_ids.push_back(run.run_id);
  // The next start of a run bounds the catalog again.
  state_.run_catalog.entries.try_emplace(run.run_id);
  state_.run_history.record_descriptor(descriptor, /*is_restored=*/true);
}

// A sender that the log does not list is appended, like a removed one.
void Transition::map_run_senders(const RunDescriptor& descriptor) {
  if (!descriptor.has_sender_names()) return;
  const RunId run_id = descriptor.run.run_id;
  std::map<std::string, SenderId> piece_ids_by_name;
  for (const SenderId id : descriptor.run.list_all_senders()) {
    piece_ids_by_name[descriptor.sender_names[to_integer(id)]] = id;
  }
  std::vector<SenderId>& senders = state_.run_senders[run_id];
  std::vector<SenderId> piece_ids;
  for (std::size_t index = 0; index < state_.senders.size() || !piece_ids_by_name.empty();
       ++index) {
    if (index == state_.senders.size()) {
      state_.senders.push_back({.profile = {piece_ids_by_name.begin()->first}});
    }
    SenderRecord& sender = state_.senders[index];
    if (const auto entry = piece_ids_by_name.extract(sender.profile.name)) {
      senders.push_back(static_cast<SenderId>(index));
      piece_ids.push_back(entry.mapped());
    } else if (format_version_ < 5) {
      state_.run_catalog.add_to_list(run_id, sender.excluded_run_ids);
    }
  }
  if (piece_ids != senders) state_.run_piece_ids[run_id] = std::move(piece_ids);
  map_sender_sets(descriptor.run);
}

void Transition::restore_frame(FrameKey key, const UnreleasedFrame& restored) {
  const RunHistory::Entry* entry = state_.run_history.find_entry(key.run_id);
  FrameRecord& frame = state_.frames[key];
  check_invariant(entry != nullptr && !frame.is_saved, "a restored frame has a run and a free key");
  end_attempt(key, RevocationCause::kRecordsLost, {});
  const std::size_t piece_count = state_.get_senders(key).size();
  // Each piece may need padding.
  const std::uint64_t max_frame_bytes =
      get_aligned_size(restored.payload_bytes) +
      (std::max<std::size_t>(piece_count, 1) - 1) * kPieceAlignmentBytes;
  frame.frame_bytes = restored.frame_bytes != 0
                          ? restored.frame_bytes
                          : cap_restored_size(state_, max_frame_bytes, restored.payload_bytes);
  frame.payload_bytes = restored.payload_bytes;
  frame.frame_digest = restored.frame_digest;
  frame.is_saved = true;
  const bool is_late = !entry->run.contains_frame(key) || state_.history.find_outcome(key);
  frame.copies = {.save_position = position_,
                  .retired_owner_id = kUnknownReceiverId,
                  .are_pieces_released = piece_count == 0,
                  .is_save_restored = true,
                  .is_late = is_late};
  if (!is_late) {
    record_outcome({key.run_id, {key.frame_id, key.frame_id}}, Outcome::kSaved);
    if (PartitionState* partition = find_partition(key.run_id))
      partition->counters.saved_bytes += frame.payload_bytes;
  }
  emit_event(FrameSaved{.key = key,
                        .attempt = AttemptId{position_},
                        .receiver_id = kUnknownReceiverId,
                        .payload_bytes = frame.payload_bytes,
                        .is_copy = is_late,
                        .frame_digest = frame.frame_digest,
                        .is_late = is_late});
}

}  // namespace tfb
