#include "scheduler/state/transition.h"

namespace tfb {

bool Transition::operator()(const RefetchFrame& command) {
  FrameRecord* frame = find_saved_frame(command.key, command.incarnation);
  if (frame == nullptr || frame->attempt != AttemptId{} ||
      command.view_position < frame->copies.slot_position) {
    return false;
  }
  const auto move = state_.moves.find(command.key);
  if (move != state_.moves.end() && move->second.cause == ReturnCause::kFetchStalled) return false;
  if (!state_.has_known_source(command.key)) {
    remove_owner(command.key, ReturnCause::kRecordsLost);
    return true;
  }
  cancel_move(command.key);
  return begin_refetch(command.key, *frame, choose_source(*frame));
}

bool Transition::begin_refetch(FrameKey key, FrameRecord& frame,
                               std::optional<ReceiverId> source_id) {
  set_attempt(key, frame, AttemptId{position_});
  frame.copies.source_id = source_id;
  return emit_event(FrameAssigned{.key = key,
                                  .attempt = frame.attempt,
                                  .receiver_id = *frame.receiver_id,
                                  .incarnation = change_receiver(*frame.receiver_id).incarnation,
                                  .frame_bytes = frame.frame_bytes,
                                  .payload_bytes = frame.payload_bytes,
                                  .is_saved = true});
}

bool Transition::operator()(const RecordDigest& command) {
  FrameRecord* frame = find_saved_frame(command.key, command.incarnation);
  if (frame == nullptr || frame->frame_digest != FrameDigest{} ||
      command.frame_digest == FrameDigest{}) {
    return false;
  }
  frame->frame_digest = command.frame_digest;
  change_receiver(*frame->receiver_id);
  for (const BackupRecord& backup : frame->copies.backups) change_receiver(backup.holder_id);
  return true;
}

bool Transition::operator()(const ReleaseFrame& command) {
  FrameRecord* frame = find_saved_frame(command.key, command.incarnation);
  if (frame == nullptr) return false;
  if (command.result == ReleaseResult::kLost) {
    FrameCopies& copies = frame->copies;
    if (!copies.backups.empty()) return false;
    if (!copies.unlisted_holder_names.empty())
      return std::exchange(copies.unserved_attempt, frame->attempt) != frame->attempt;
  }
  release_frame(command.key, *frame->receiver_id, command.result);
  return true;
}

void Transition::release_frame(FrameKey key, ReceiverId owner_id, ReleaseResult result) {
  const FrameRecord& frame = state_.frames.at(key);
  cancel_move(key);
  end_requeue(key);
  state_.deferrals.erase(key);
  attribute_failures(key, owner_id, result);
  if (result == ReleaseResult::kLost &&
      frame.copies.save_position < state_.decision_loss.uncertain_position) {
    result = ReleaseResult::kUnknown;
  }
  if (!frame.copies.is_late) record_release({key.run_id, {key.frame_id, key.frame_id}}, result);
  if (frame.copies.is_save_restored && result != ReleaseResult::kUnknown &&
      frame.frame_digest != FrameDigest{}) {
    std::vector<FrameDigest>& digests = state_.decision_loss.released_digests;
    if (digests.size() == DecisionLoss::kMaxFrameCount) digests.erase(digests.begin());
    digests.push_back(frame.frame_digest);
    std::erase_if(state_.decision_loss.conflicting_frames, [&](const FrameIdentity& conflict) {
      return conflict.frame_digest == frame.frame_digest;
    });
  }
  emit_event(FrameReleased{key, owner_id, result, frame.payload_bytes, frame.frame_digest,
                           frame.copies.is_late});
  count_releases(frame.copies.is_late ? std::nullopt : std::optional(key.run_id), result, 1);
  if (frame.receiver_id) change_receiver(*frame.receiver_id).remove_frame(key);
  remove_backups(key);
  state_.frames.erase(key);
}

void Transition::record_run_receivers(const PartitionState& partition) {
  std::vector<RunId> open_run_ids;
  std::vector<RunId> own_run_ids;
  for (auto frame = state_.frames.begin(); frame != state_.frames.end();
       frame = state_.frames.upper_bound({frame->first.run_id, kMaxFrameId})) {
    const RunId run_id = frame->first.run_id;
    open_run_ids.push_back(run_id);
    if (state_.find_partition(run_id) == &partition) own_run_ids.push_back(run_id);
  }
  for (ReceiverRecord& receiver : state_.receivers) {
    std::vector<RunId> run_ids;
    std::ranges::set_intersection(std::exchange(receiver.stopped_run_ids, {}), open_run_ids,
                                  std::back_inserter(run_ids));
    if (partition.has_receiver(receiver)) {
      std::ranges::set_union(run_ids, own_run_ids, std::back_inserter(receiver.stopped_run_ids));
    } else {
      receiver.stopped_run_ids = std::move(run_ids);
    }
  }
}

FrameRecord* Transition::find_saved_frame(FrameKey key) {
  const auto entry = state_.frames.find(key);
  return entry != state_.frames.end() && entry->second.is_saved ? &entry->second : nullptr;
}

FrameRecord* Transition::find_saved_frame(FrameKey key, Incarnation incarnation) {
  FrameRecord* frame = find_saved_frame(key);
  const bool is_owner =
      frame != nullptr && frame->receiver_id && has_incarnation(*frame->receiver_id, incarnation);
  return is_owner ? frame : nullptr;
}

}  // namespace tfb
