#include "scheduler/state/copy_rules.h"
#include "scheduler/state/transition.h"

namespace tfb {

namespace {

void remove_open_backup(ReceiverRecord& holder, AttemptId attempt) {
  std::erase_if(holder.open_backups,
                [&](const OpenBackup& backup) { return backup.attempt == attempt; });
}

}  // namespace

bool Transition::operator()(const AssignBackup& command) {
  FrameRecord* frame = find_saved_frame(command.key);
  if (frame == nullptr || !has_receiver(command.holder_id) ||
      (command.source_id ? !has_receiver(*command.source_id) : frame->copies.are_pieces_released) ||
      (frame->receiver_id == command.holder_id && command.source_id != command.holder_id) ||
      !frame->copies.can_add_backup(command.holder_id) ||
      get_receiver(command.holder_id).is_retired ||
      (format_version_ < 5 && frame->copies.find_backup(command.holder_id) == nullptr &&
       get_receiver(command.holder_id).backups.size() >= kMaxBackupCount)) {
    return false;
  }
  return add_backup(command.key,
                    {command.holder_id, AttemptId{position_}, false, command.source_id});
}

bool Transition::add_backup(FrameKey key, const BackupRecord& backup) {
  FrameRecord& frame = state_.frames.at(key);
  ReceiverRecord& holder = change_receiver(backup.holder_id);
  if (frame.copies.find_backup(backup.holder_id) == nullptr) holder.backups.push_back(key);
  frame.copies.backups.push_back(backup);
  holder.open_backups.push_back({backup.attempt, frame.frame_bytes});
  return emit_event(BackupAssigned{key, backup.attempt, backup.holder_id, holder.incarnation,
                                   frame.frame_bytes, backup.source_id});
}

bool Transition::operator()(const SaveBackup& command) {
  FrameRecord* frame = find_saved_frame(command.key);
  if (frame == nullptr || !matches_digest(command.frame_digest, frame->frame_digest)) return false;
  auto& backups = frame->copies.backups;
  const auto backup = std::ranges::find(backups, command.attempt, &BackupRecord::attempt);
  if (backup == backups.end() || backup->is_saved) return false;
  backup->is_saved = true;
  remove_open_backup(change_receiver(backup->holder_id), command.attempt);
  return emit_event(BackupSaved{command.key, command.attempt, backup->holder_id});
}

bool Transition::operator()(const DiscardBackup& command) {
  FrameRecord* frame = find_saved_frame(command.key);
  if (frame == nullptr) return false;
  auto& backups = frame->copies.backups;
  const auto backup = std::ranges::find(backups, command.attempt, &BackupRecord::attempt);
  if (backup == backups.end() ||
      (format_version_ >= 5 && !can_discard_backup(state_, *frame, *backup, command.cause))) {
    return false;
  }
  const ReceiverId holder_id = backup->holder_id;
  ReceiverRecord& holder = change_receiver(holder_id);
  if (backup->is_saved && backup->source_id == holder_id) holder.discard_position = position_;
  if (backup->is_saved && command.is_holder_down) holder.replacement_position = position_;
  backups.erase(backup);
  remove_open_backup(holder, command.attempt);
  if (frame->copies.find_backup(holder_id) == nullptr) std::erase(holder.backups, command.key);
  return emit_event(BackupDiscarded{command.key, command.attempt, holder_id, command.cause});
}

bool Transition::operator()(const RelocateBackup& command) {
  FrameRecord* frame = find_saved_frame(command.key);
  if (frame == nullptr || command.handover_address.size() > kMaxAddressBytes) return false;
  auto& backups = frame->copies.backups;
  const auto backup = std::ranges::find(backups, command.attempt, &BackupRecord::attempt);
  return backup != backups.end() && backup->is_saved &&
         std::exchange(backup->handover_address, command.handover_address) !=
             command.handover_address;
}

// An open attempt keeps the former address. It stalls, and the leader replaces it.
bool Transition::operator()(const ChangeCopyAddress& command) {
  if (!has_incarnation(command.receiver_id, command.incarnation) ||
      command.copy_address.size() > kMaxAddressBytes ||
      command.copy_address == get_receiver(command.receiver_id).copy_address) {
    return false;
  }
  change_receiver(command.receiver_id).copy_address = command.copy_address;
  return true;
}

bool Transition::operator()(const ReleasePieces& command) {
  FrameRecord* frame = find_saved_frame(command.key);
  if (frame == nullptr || (format_version_ >= 5 && !can_release_pieces(state_, command)) ||
      std::exchange(frame->copies.are_pieces_released, true)) {
    return false;
  }
  for (const BackupRecord& backup : std::vector(frame->copies.backups)) {
    if (backup.is_saved || backup.source_id) continue;
    (*this)(DiscardBackup{command.key, backup.attempt, BackupDiscardCause::kPieceMissing});
  }
  emit_event(PiecesReleased{command.key});
  if (const auto source_id = choose_source(*frame)) {
    (*this)(ChangeSource{command.key, frame->attempt, source_id});
  }
  return true;
}

bool Transition::operator()(const RetainPieces& command) {
  FrameRecord* frame = find_saved_frame(command.key);
  if (frame == nullptr || !frame->copies.are_pieces_released ||
      command.sender_position < frame->copies.retention_position ||
      to_integer(command.sender_id) >= state_.senders.size()) {
    return false;
  }
  frame->copies.retention_position = position_;
  // No attempt can use the pieces of a run whose senders are unknown.
  if (state_.get_senders(command.key).empty()) return emit_event(PiecesReleased{command.key});
  frame->copies.are_pieces_released = false;
  return emit_event(PiecesRetained{command.key, command.sender_id});
}

bool Transition::operator()(const ChangeSource& command) {
  FrameRecord* frame = find_attempt(command.key, command.attempt);
  if (frame == nullptr || !frame->is_saved ||
      (command.source_id && !has_receiver(*command.source_id))) {
    return false;
  }
  if (!command.source_id && state_.get_senders(command.key).empty()) {
    remove_owner(command.key, ReturnCause::kRecordsLost);
    return true;
  }
  end_attempt(command.key, RevocationCause::kSourceChanged, {});
  return begin_refetch(command.key, *frame, command.source_id);
}

bool Transition::operator()(const AbandonFrame& command) {
  const FrameRecord* frame = find_saved_frame(command.key);
  if (frame == nullptr || (frame->receiver_id && frame->attempt == AttemptId{} &&
                           command.view_position < frame->copies.slot_position)) {
    return false;
  }
  release_frame(command.key, command.owner_id, ReleaseResult::kLost);
  return true;
}

// The owner's own backup needs no network. Of the others, the newest has the holder that was up
// most recently.
std::optional<ReceiverId> Transition::choose_source(const FrameRecord& frame) {
  if (!frame.copies.may_lack_pieces()) return std::nullopt;
  std::optional<ReceiverId> source_id;
  for (const BackupRecord& backup : frame.copies.backups) {
    if (!backup.is_saved) continue;
    source_id = backup.holder_id;
    if (source_id == frame.receiver_id) break;
  }
  return source_id;
}

void Transition::remove_backups(FrameKey key) {
  for (const BackupRecord& backup : state_.frames.at(key).copies.backups) {
    ReceiverRecord& holder = change_receiver(backup.holder_id);
    std::erase(holder.backups, key);
    remove_open_backup(holder, backup.attempt);
  }
}

// A saved backup is a file, which outlives the holder's process.
void Transition::discard_backups(ReceiverId holder_id, BackupDiscardCause cause) {
  for (const FrameKey key : std::vector(get_receiver(holder_id).backups)) {
    for (const BackupRecord& backup : std::vector(state_.frames.at(key).copies.backups)) {
      const bool is_kept = backup.is_saved && cause == BackupDiscardCause::kHolderRestarted;
      if (backup.holder_id != holder_id || is_kept) continue;
      (*this)(DiscardBackup{key, backup.attempt, cause});
    }
  }
}

}  // namespace tfb
