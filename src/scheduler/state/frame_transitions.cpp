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
  if (!is_assignable || !has_credit || !is_accepted ||
      command.frame_bytes > current.profile.slot_bytes) {
    return false;
  }
  ReceiverRecord& receiver = change_receiver(command.receiver_id);
  receiver.assignment_count = command.number;
  // A frame that moves from a retired receiver was saved there, so it uses no turn.
  if (existing == nullptr || !existing->is_saved)
    receiver.next_turn = command.turn + receiver.get_stride();
  receiver.frames.push_back(command.key);
  state_.virtual_time = std::max(state_.virtual_time, command.virtual_time);
  if (existing == nullptr) {
    state_.newest_frame = command.key;
    state_.decision_loss.record_new_frame(command.key);
  }
  FrameRecord& frame = state_.frames[command.key];
  frame.receiver_id = command.receiver_id;
  frame.attempt = AttemptId{position_};
  frame.frame_bytes = command.frame_bytes;
  frame.payload_bytes = command.payload_bytes;
  frame.assignment_age = command.age;
  frame.copies.source_id = choose_source(frame);
  if (frame.is_saved) reset_delivery_counts(command.key);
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
  if (frame == nullptr || frame->is_incomplete()) return false;
  frame->attempt = {};
  change_receiver(*frame->receiver_id);
  frame->copies.slot_position = position_;
  const bool is_copy = frame->is_saved;
  if (!is_copy) record_first_save(command.key, *frame);
  return emit_event(FrameSaved{command.key, command.attempt, *frame->receiver_id,
                               frame->payload_bytes, is_copy, command.age});
}

void Transition::record_first_save(FrameKey key, FrameRecord& frame) {
  frame.is_saved = true;
  frame.copies.save_position = position_;
  DecisionLoss& loss = state_.decision_loss;
  frame.copies.is_save_restored = loss.is_restoring();
  if (!loss.is_restoring()) {
    loss.latest_save_run_id = key.run_id;
    loss.latest_save_position = position_;
    loss.presumed_ends.erase(key.run_id);
  }
  record_outcome({key.run_id, {key.frame_id, key.frame_id}}, Outcome::kSaved);
  if (key.run_id == state_.run.run_id) state_.counters.saved_bytes += frame.payload_bytes;
}

// The range may span a series of runs. A run needs no piece of a sender that it excludes.
bool Transition::operator()(const DropFrames& command) {
  if (!is_drop_reason(command.reason)) return false;
  if (command.receiver_id && !has_receiver(*command.receiver_id)) return false;
  bool has_effect = false;
  for (const auto& [run_id, range] :
       state_.run_catalog.resolve_range(command.run_id, command.range)) {
    const RunInfo* run = find_active_run(run_id);
    if (run == nullptr || run->end_frame_id == 0) continue;
    std::vector<SenderId> senders = command.senders;
    std::erase_if(senders, [&](SenderId id) { return !run->contains_sender(id); });
    const bool has_all_pieces =
        command.reason == Outcome::kTransferTimeout || command.reason == Outcome::kNoBandwidth;
    if (senders.empty() && !command.senders.empty() && !has_all_pieces) continue;
    if (command.reason == Outcome::kOutsideRun) senders.clear();  // They only reported it.
    const FrameRange in_run{std::max(range.first, run->first_frame_id),
                            std::min(range.last, run->end_frame_id.value_or(kMaxFrameId + 1) - 1)};
    for (const FrameRange hole : state_.history.ranges.find_holes(run_id, in_run)) {
      if (command.reason == Outcome::kMissingPiece && senders == run->senders &&
          may_have_lost_outcomes({run_id, hole})) {
        settle_range({run_id, hole}, Outcome::kUnknown);
      } else {
        drop_range({run_id, hole}, command.reason, senders, command.receiver_id);
      }
      has_effect = true;
    }
  }
  return has_effect;
}

FrameRecord* Transition::find_attempt(FrameKey key, AttemptId attempt) {
  const auto entry = state_.frames.find(key);
  const bool is_open =
      entry != state_.frames.end() && attempt != AttemptId{} && entry->second.attempt == attempt;
  return is_open ? &entry->second : nullptr;
}

// An unsaved frame leaves its receiver, which gets its turn back.
void Transition::end_attempt(FrameKey key, RevocationCause cause,
                             const std::vector<SenderId>& senders) {
  FrameRecord& frame = state_.frames.at(key);
  if (frame.attempt == AttemptId{}) return;
  emit_event(
      AttemptRevoked{key, std::exchange(frame.attempt, {}), *frame.receiver_id, cause, senders});
  ReceiverRecord& receiver = change_receiver(*frame.receiver_id);
  if (frame.is_saved) return;
  state_.counters.revocation_count += frame.is_incomplete() ? 0 : 1;
  std::erase(receiver.frames, key);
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
  if (run_id != state_.run.run_id) return;
  state_.counters.outcome_counts.at(to_integer(outcome)) += range.last - range.first + 1;
}

// None of `frames` has an outcome.
void Transition::drop_range(RunFrames frames, Outcome reason, const std::vector<SenderId>& senders,
                            std::optional<ReceiverId> receiver_id) {
  const auto [run_id, range] = frames;
  auto entry = state_.frames.lower_bound({run_id, range.first});
  while (entry != state_.frames.end() && entry->first <= FrameKey{run_id, range.last}) {
    if (reason == Outcome::kTransferTimeout && entry->second.receiver_id)
      receiver_id = entry->second.receiver_id;
    end_attempt(entry->first, RevocationCause::kFrameDropped, senders);
    entry = state_.frames.erase(entry);
  }
  record_outcome(frames, reason);
  emit_event(FramesDropped{run_id, range, reason, senders, receiver_id});
}

}  // namespace tfb
