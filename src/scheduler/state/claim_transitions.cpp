#include "base/check.h"
#include "scheduler/state/claim_rules.h"
#include "scheduler/state/transition.h"

namespace tfb {

bool is_copy_of_listed_frame(const ClusterState& state, const CopyClaim& claim) {
  const FrameRecord* frame = state.find_frame(claim.key);
  if (frame == nullptr || !frame->is_saved) return false;
  const RunUid run_uid = state.run_history.get_run_uid(claim.key.run_id);
  if (frame->frame_digest == FrameDigest{}) return claim.run_uid == run_uid;
  // The file of a run without a uid is named by a token, which a recovery may have lost.
  return claim.frame_digest == frame->frame_digest &&
         (run_uid == RunUid{} || claim.run_uid.value_or(run_uid) == run_uid);
}

bool can_adopt_frame(const ClusterState& state, const CopyClaim& claim) {
  const FrameRecord* frame = state.find_frame(claim.key);
  if (!claim.is_saved || !claim.run_uid || claim.frame_digest == FrameDigest{} ||
      claim.key.run_id == 0 || claim.key.frame_id > kMaxFrameId ||
      claim.payload_bytes == kUnknownBytes || (frame != nullptr && frame->is_saved)) {
    return false;
  }
  return state.run_catalog.has_started(claim.key.run_id) ||
                 state.run_history.find_entry(claim.key.run_id) != nullptr
             ? claim.run_uid == state.run_history.get_run_uid(claim.key.run_id)
             : claim.is_run_journaled ||
                   claim.origin.is_of_cluster(state.decision_loss.cluster_uid);
}

LogPosition get_restored_run_position(const ClusterState& state) {
  return std::max(state.decision_loss.command_position, state.run_reservation_position);
}

std::span<const CopyVerdict> get_verdicts(const ClusterState& state, ReceiverId receiver_id) {
  const ReceiverRecord& receiver = state.get_receiver(receiver_id);
  if (receiver.verdict_position <
      std::max(get_restored_run_position(state), to_integer(receiver.incarnation))) {
    return {};
  }
  return receiver.verdicts;
}

bool Transition::can_hold_copy(const AttachCopy& copy) const {
  if (!has_incarnation(copy.receiver_id, copy.incarnation)) return false;
  const ReceiverRecord& receiver = get_receiver(copy.receiver_id);
  const auto other_frame_count =
      receiver.frames.size() - std::ranges::count(receiver.frames, copy.claim.key);
  return !receiver.is_retired &&
         (!copy.claim.is_slot() || other_frame_count < receiver.profile.slot_count);
}

bool Transition::operator()(const AttachCopy& command) {
  const auto& [receiver_id, incarnation, claim] = command;
  if (!can_hold_copy(command) || !is_copy_of_listed_frame(state_, claim)) return false;
  return claim.is_slot() ? attach_slot(receiver_id, claim) : attach_backup(receiver_id, claim);
}

bool Transition::operator()(const AdoptFrame& command) {
  const CopyClaim& claim = command.copy.claim;
  const bool is_new_run = !state_.run_catalog.has_started(claim.key.run_id);
  if (!can_hold_copy(command.copy) || !can_adopt_frame(state_, claim) ||
      !add_run({{.run_id = claim.key.run_id, .run_uid = *claim.run_uid}})) {
    return false;
  }
  if (is_new_run) state_.run_reservation_position = position_;
  restore_frame(claim.key, {.frame_digest = claim.frame_digest,
                            .payload_bytes = claim.payload_bytes,
                            .frame_bytes = claim.frame_bytes});
  check_invariant((*this)(command.copy), "an adopted frame has its claimant's copy");
  return true;
}

bool Transition::attach_slot(ReceiverId receiver_id, const CopyClaim& claim) {
  const FrameKey key = claim.key;
  FrameRecord& frame = state_.frames.at(key);
  if (frame.receiver_id == receiver_id) return false;
  remove_owner(key, ReturnCause::kCopyClaimed);
  ReceiverRecord& owner = change_receiver(receiver_id);
  owner.frames.push_back(key);
  frame.receiver_id = receiver_id;
  set_attempt(key, frame, AttemptId{position_});
  const std::uint64_t number = ++owner.assignment_count;
  emit_event(FrameAssigned{key, frame.attempt, receiver_id, owner.incarnation, number, number,
                           frame.frame_bytes, frame.payload_bytes, /*is_saved=*/true});
  return (*this)(SaveFrame{key, frame.attempt, {}, claim.frame_digest});
}

bool Transition::attach_backup(ReceiverId holder_id, const CopyClaim& claim) {
  const FrameRecord& frame = state_.frames.at(claim.key);
  if (!frame.copies.can_add_backup(holder_id) ||
      frame.copies.find_backup(claim.backup_attempt) != nullptr) {
    return false;
  }
  add_backup(claim.key, {holder_id, claim.backup_attempt, /*is_saved=*/false, holder_id});
  (*this)(SaveBackup{claim.key, claim.backup_attempt, claim.frame_digest});
  // An attempt that began without a known backup requests released pieces, so it cannot complete.
  if (frame.copies.may_lack_pieces() && !frame.copies.source_id) {
    (*this)(ChangeSource{claim.key, frame.attempt, holder_id});
  }
  return true;
}

bool Transition::operator()(const DisownFrame& command) {
  const FrameRecord* frame = state_.find_frame(command.key);
  if (frame == nullptr || !frame->receiver_id ||
      !has_incarnation(*frame->receiver_id, command.incarnation) ||
      command.view_position < frame->copies.slot_position) {
    return false;
  }
  remove_owner(command.key, ReturnCause::kRecordsLost);
  return true;
}

void Transition::remove_owner(FrameKey key, ReturnCause cause) {
  end_requeue(key);
  cancel_move(key);
  end_attempt(key,
              cause == ReturnCause::kRecordsLost ? RevocationCause::kRecordsLost
                                                 : RevocationCause::kSourceChanged,
              {});
  FrameRecord& frame = state_.frames.at(key);
  const auto owner_id = std::exchange(frame.receiver_id, std::nullopt);
  if (!owner_id) return;
  record_former_owner(key, *owner_id);
  change_receiver(*owner_id).remove_frame(key);
  emit_event(FrameReturned{key, *owner_id, cause});
}

bool Transition::operator()(const SetVerdicts& command) {
  if (!has_incarnation(command.receiver_id, command.incarnation) ||
      command.verdicts.size() > kMaxClaimCount) {
    return false;
  }
  const std::span<const CopyVerdict> previous = get_verdicts(state_, command.receiver_id);
  if (std::ranges::equal(previous, command.verdicts)) return false;
  for (const CopyVerdict& verdict : command.verdicts) {
    if (verdict.action != CopyAction::kQuarantine || std::ranges::count(previous, verdict) > 0)
      continue;
    const CopyClaim& claim = verdict.claim;
    emit_event(CopyQuarantined{claim.key, command.receiver_id, claim.frame_digest,
                               /*is_backup=*/!claim.is_slot()});
  }
  ReceiverRecord& receiver = change_receiver(command.receiver_id);
  receiver.verdicts = command.verdicts;
  receiver.verdict_position = position_;
  return true;
}

}  // namespace tfb
