#include "base/check.h"
#include "scheduler/state/transition.h"

namespace tfb {

bool Transition::operator()(const AssignFrame& command) {
  if (!has_incarnation(command.receiver_id, command.incarnation)) return false;
  const ReceiverRecord& current = get_receiver(command.receiver_id);
  const FrameRecord* existing = state_.find_frame(command.key);
  const RunInfo* run = find_active_run(command.key.run_id);
  const bool is_assignable = existing != nullptr
                                 ? !existing->receiver_id
                                 : run != nullptr && run->contains_frame(command.key) &&
                                       !state_.history.find_outcome(command.key);
  const bool has_credit = command.number == current.assignment_count + 1 &&
                          command.number <= command.credit_limit &&
                          current.frames.size() < current.profile.slot_count;
  const bool is_accepted = command.is_restored ? !current.is_retired : current.accepts_frames();
  const bool is_in_partition = (existing != nullptr && existing->is_saved) ||
                               (run != nullptr && run->partition_index == current.partition_index);
  if (!is_assignable || !is_in_partition || !has_credit || !is_accepted ||
      !current.has_free_bytes(command.frame_bytes, command.extent_offset)) {
    return false;
  }
  ReceiverRecord& receiver = change_receiver(command.receiver_id);
  receiver.assignment_count = command.number;
  // A frame that moves from a retired receiver was saved there, so it uses no turn.
  if (existing == nullptr || !existing->is_saved)
    receiver.next_turn = command.turn + receiver.get_stride();
  receiver.frames.push_back(command.key);
  receiver.add_extent(command.key, command.frame_bytes, command.extent_offset, position_);
  PartitionState& partition = state_.partitions[receiver.partition_index];
  partition.virtual_time = std::max(partition.virtual_time, command.virtual_time);
  if (existing == nullptr) {
    partition.newest_frame = command.key;
    // Every sender has its piece, so the lost decisions ended before it.
    if (command.key.run_id == partition.uncertain_end.run_id)
      partition.uncertain_end = std::min(partition.uncertain_end, command.key);
  }
  FrameRecord& frame = state_.frames[command.key];
  frame.receiver_id = command.receiver_id;
  frame.frame_bytes = command.frame_bytes;
  frame.payload_bytes = command.payload_bytes;
  frame.assignment_age = command.age;
  set_attempt(command.key, frame, AttemptId{position_});
  frame.copies.source_id = choose_source(frame);
  if (end_requeue(command.key)) {
    const BackupRecord* backup = frame.copies.find_backup(command.receiver_id);
    if (backup != nullptr && backup->is_saved) frame.copies.source_id = command.receiver_id;
  } else if (frame.is_saved) {
    // The frame may have ended its former owner, and must not end every successor.
    reset_delivery_counts(command.key, /*keeps_refetch_count=*/format_version_ >= 5);
  }
  return emit_event(FrameAssigned{
      command.key, frame.attempt, command.receiver_id, command.incarnation, command.number,
      command.credit_limit, frame.frame_bytes, frame.payload_bytes, frame.is_saved, command.age});
}

bool Transition::operator()(const CompleteFrame& command) {
  const auto entry = state_.frames.find(command.key);
  if (entry == state_.frames.end() || !entry->second.is_incomplete()) return false;
  FrameRecord& frame = entry->second;
  if (frame.receiver_id) change_receiver(*frame.receiver_id);
  if (command.frame_bytes > frame.frame_bytes) {
    end_attempt(command.key, RevocationCause::kAssignedEarly, {});
  }
  frame.frame_bytes = command.frame_bytes;
  frame.payload_bytes = command.payload_bytes;
  if (frame.attempt != AttemptId{}) set_attempt(command.key, frame, frame.attempt);
  return true;
}

// No timeout changes the owner of a saved frame.
bool Transition::operator()(const RevokeAttempt& command) {
  const FrameRecord* frame = find_attempt(command.key, command.attempt);
  if (frame == nullptr || frame->is_saved) return false;
  end_attempt(command.key, command.cause, command.missing_senders);
  return true;
}

// The commit point of a frame.
bool Transition::operator()(const SaveFrame& command) {
  FrameRecord* frame = find_attempt(command.key, command.attempt);
  if (frame == nullptr || frame->is_incomplete() ||
      !matches_digest(command.frame_digest, frame->frame_digest)) {
    return false;
  }
  check_invariant(frame->receiver_id.has_value(), "a frame with an open attempt has a receiver");
  frame->frame_digest = command.frame_digest;
  set_attempt(command.key, *frame, {});
  change_receiver(*frame->receiver_id);
  frame->copies.slot_position = position_;
  const bool is_copy = frame->is_saved;
  if (!is_copy) record_first_save(command.key, *frame);
  return emit_event(FrameSaved{command.key, command.attempt, *frame->receiver_id,
                               frame->payload_bytes, is_copy, command.age, frame->frame_digest});
}

void Transition::record_first_save(FrameKey key, FrameRecord& frame) {
  frame.is_saved = true;
  frame.copies.save_position = position_;
  DecisionLoss& loss = state_.decision_loss;
  frame.copies.is_save_restored = loss.is_restoring();
  if (!loss.is_restoring()) {
    loss.progress_point = {state_.lineage.epoch_id, position_};
    loss.presumed_ends.erase(key.run_id);
  }
  record_outcome({key.run_id, {key.frame_id, key.frame_id}}, Outcome::kSaved);
  if (PartitionState* partition = find_partition(key.run_id))
    partition->counters.saved_bytes += frame.payload_bytes;
}

// The range may span several runs of a series, and several sender sets of each.
bool Transition::operator()(const DropFrames& command) {
  if (!is_drop_reason(command.reason)) return false;
  if (command.receiver_id && !has_receiver(*command.receiver_id)) {
    if (format_version_ < 5 || to_integer(*command.receiver_id) >= state_.receivers.size())
      return false;
    // The job has left since the frame's attempt. The frame still needs an outcome.
    DropFrames unattributed = command;
    unattributed.receiver_id.reset();
    return (*this)(unattributed);
  }
  bool has_effect = false;
  for (const auto& [run_id, range] :
       state_.run_catalog.resolve_range(command.run_id, command.range)) {
    const RunInfo* run = find_active_run(run_id);
    if (run == nullptr || run->end_frame_id == 0) continue;
    const FrameRange in_run{std::max(range.first, run->first_frame_id),
                            std::min(range.last, run->end_frame_id.value_or(kMaxFrameId + 1) - 1)};
    for (const auto& [part, senders] : run->split_by_senders(in_run)) {
      has_effect |= drop_frames_of_set(command, {run_id, part}, *senders);
    }
  }
  return has_effect;
}

// A frame needs no piece of a sender that its set excludes.
bool Transition::drop_frames_of_set(const DropFrames& command, RunFrames frames,
                                    const std::vector<SenderId>& set) {
  const auto [run_id, range] = frames;
  std::vector<SenderId> senders = command.senders;
  std::erase_if(senders, [&](SenderId id) { return !std::ranges::binary_search(set, id); });
  const bool has_all_pieces =
      command.reason == Outcome::kTransferTimeout || command.reason == Outcome::kNoBandwidth;
  if (senders.empty() && !command.senders.empty() && !has_all_pieces) return false;
  if (command.reason == Outcome::kOutsideRun) senders.clear();  // They only reported it.
  const std::vector<FrameRange> holes = state_.history.ranges.find_holes(run_id, range);
  for (const FrameRange hole : holes) {
    if (command.reason == Outcome::kMissingPiece && senders == set &&
        may_have_lost_outcomes({run_id, hole})) {
      settle_range({run_id, hole}, Outcome::kUnknown);
    } else {
      drop_range({run_id, hole}, command.reason, senders, command.receiver_id, command.attribution,
                 command.size);
    }
  }
  return !holes.empty();
}

FrameRecord* Transition::find_attempt(FrameKey key, AttemptId attempt) {
  const auto entry = state_.frames.find(key);
  const bool is_open =
      entry != state_.frames.end() && attempt != AttemptId{} && entry->second.attempt == attempt;
  return is_open ? &entry->second : nullptr;
}

void Transition::set_attempt(FrameKey key, FrameRecord& frame, AttemptId attempt) {
  ReceiverRecord& receiver = state_.receivers.at(to_integer(frame.receiver_id.value()));
  if (std::exchange(frame.attempt, attempt) != AttemptId{}) receiver.remove_open_attempt(key);
  if (attempt != AttemptId{}) receiver.open_attempts.push_back(frame.describe_attempt(key));
}

// An unsaved frame leaves its receiver, which gets its turn back.
void Transition::end_attempt(FrameKey key, RevocationCause cause,
                             const std::vector<SenderId>& senders) {
  FrameRecord& frame = state_.frames.at(key);
  if (frame.attempt == AttemptId{}) return;
  check_invariant(frame.receiver_id.has_value(), "a frame with an open attempt has a receiver");
  emit_event(AttemptRevoked{key, frame.attempt, *frame.receiver_id, cause, senders});
  set_attempt(key, frame, {});
  ReceiverRecord& receiver = change_receiver(*frame.receiver_id);
  if (frame.is_saved) return;
  state_.partitions[receiver.partition_index].counters.revocation_count +=
      frame.is_incomplete() ? 0 : 1;
  receiver.remove_frame(key);
  receiver.next_turn -= std::min(receiver.next_turn, receiver.get_stride());
  frame.receiver_id.reset();
}

void Transition::end_attempts(ReceiverId receiver_id, RevocationCause cause) {
  cancel_moves(receiver_id);
  for (const FrameKey key : std::vector(get_receiver(receiver_id).frames)) {
    end_attempt(key, cause, {});
  }
}

void Transition::record_outcome(RunFrames frames, Outcome outcome) {
  const auto [run_id, range] = frames;
  state_.history.record_outcome(run_id, range, outcome);
  PartitionState* partition = find_partition(run_id);
  if (partition == nullptr) return;
  partition->counters.outcome_counts.at(to_integer(outcome)) += range.last - range.first + 1;
  if (outcome == Outcome::kSaved) partition->sender_save_counts.record_saves(partition->run, range);
}

// None of `frames` has an outcome.
void Transition::drop_range(RunFrames frames, Outcome reason, const std::vector<SenderId>& senders,
                            std::optional<ReceiverId> receiver_id, Attribution attribution,
                            const std::optional<FrameSize>& size) {
  const auto [run_id, range] = frames;
  if (attribution != Attribution::kNone && attribution != Attribution::kSchedulerLoad &&
      senders.empty() && !receiver_id)
    attribution = Attribution::kUndetermined;
  auto entry = state_.frames.lower_bound({run_id, range.first});
  while (entry != state_.frames.end() && entry->first <= FrameKey{run_id, range.last}) {
    if (entry->second.copies.is_late) {
      ++entry;
      continue;
    }
    check_invariant(!entry->second.is_saved || format_version_ < 4,
                    "a saved frame is never dropped");
    if (reason == Outcome::kTransferTimeout && attribution == Attribution::kNone &&
        entry->second.receiver_id)
      receiver_id = entry->second.receiver_id;
    end_attempt(entry->first, RevocationCause::kFrameDropped, senders);
    entry = state_.frames.erase(entry);
  }
  if (format_version_ >= 4) inherit_drops(frames);
  for (const FrameRange hole : state_.history.ranges.find_holes(run_id, range)) {
    record_outcome({run_id, hole}, reason);
    emit_event(FramesDropped{run_id, hole, reason, senders, receiver_id, attribution, size});
  }
}

}  // namespace tfb
