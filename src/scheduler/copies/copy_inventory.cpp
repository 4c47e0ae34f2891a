#include "scheduler/copies/copy_inventory.h"

namespace tfb {

std::vector<ReceiverId> CopyList::list_sources() const {
  std::vector<ReceiverId> sources;
  for (const BackupCopy& backup : backups) {
    if (backup.can_be_fetched() && std::ranges::count(sources, backup.holder_id) == 0) {
      sources.push_back(backup.holder_id);
    }
  }
  if (slot_receiver_id) sources.push_back(*slot_receiver_id);
  return sources;
}

bool CopyList::has_copy_outside(const std::vector<ReceiverId>& receiver_ids) const {
  return pieces == PieceState::kAvailable ||
         std::ranges::any_of(list_sources(), [&](ReceiverId id) {
           return std::ranges::count(receiver_ids, id) == 0;
         });
}

CopyList CopyInventory::list_copies(FrameKey key) const {
  const FrameRecord& frame = state_.frames.at(key);
  CopyList copies{.pieces = get_piece_state(key, frame)};
  if (is_in_owner_slot(key, frame)) copies.slot_receiver_id = frame.receiver_id;
  for (const BackupRecord& backup : frame.copies.backups) {
    if (!backup.is_saved) continue;
    copies.backups.push_back({backup.holder_id, backup.attempt, get_backup_state(backup),
                              frame.get_primary_id() && are_on_one_host(state_, backup.holder_id,
                                                                        *frame.get_primary_id())});
  }
  return copies;
}

// A report lists every frame of its view that the receiver lacks.
bool CopyInventory::is_in_owner_slot(FrameKey key, const FrameRecord& frame) const {
  if (!frame.is_saved || !frame.receiver_id || frame.attempt != AttemptId{} ||
      !farm_.is_receiver_up(state_, *frame.receiver_id, now_)) {
    return false;
  }
  const ReceiverReport& report = farm_.get_receiver(*frame.receiver_id).report;
  return std::ranges::count(report.unplaced_frames, key) == 0 &&
         std::ranges::none_of(report.slots, [&](const SlotReport& slot) {
           return slot.key == key &&
                  (slot.status == SlotStatus::kMissing || slot.status == SlotStatus::kBuilding);
         });
}

PieceState CopyInventory::get_piece_state(FrameKey key, const FrameRecord& frame) const {
  if (frame.copies.are_pieces_released) return PieceState::kReleased;
  const std::vector<SenderId>& sender_ids = state_.get_senders(key);
  const auto [entry, is_new] = set_states_.try_emplace(&sender_ids);
  SetState& senders = entry->second;
  if (is_new) {
    for (const SenderId id : sender_ids) {
      senders.are_up &= farm_.is_sender_up(id, now_);
      senders.are_heard &= farm_.is_sender_heard(id, farm_.get_sender_timeout(), now_);
      senders.missing_piece_position =
          std::max(senders.missing_piece_position, farm_.get_sender(id).missing_piece_position);
    }
  }
  if (!senders.are_up) return PieceState::kSenderDown;
  if (!senders.are_heard) return PieceState::kUnverified;
  if (senders.missing_piece_position == UINT64_MAX) return PieceState::kReleased;
  if (frame.copies.may_lack_pieces()) return PieceState::kUnverified;
  // A frame from a state of version 1 has no save_position.
  return senders.missing_piece_position < std::max<LogPosition>(frame.copies.save_position, 1)
             ? PieceState::kAvailable
             : PieceState::kUnverified;
}

// A report lists every saved backup of its view that the holder cannot read.
BackupState CopyInventory::get_backup_state(const BackupRecord& backup) const {
  BackupState state = BackupState::kHolderDown;
  if (farm_.is_receiver_up(state_, backup.holder_id, now_)) {
    const ReceiverReport& report = farm_.get_receiver(backup.holder_id).report;
    const auto slot = std::ranges::find(report.backups, backup.attempt, &SlotReport::attempt);
    const auto range =
        std::ranges::lower_bound(report.faulty_backups, backup.attempt, {}, &BackupRange::last);
    SlotStatus status = SlotStatus::kComplete;
    if (slot != report.backups.end()) {
      status = slot->status;
    } else if (range != report.faulty_backups.end() && range->first <= backup.attempt) {
      status = range->is_not_found ? SlotStatus::kNotFound : SlotStatus::kUnreadable;
    }
    if (status == SlotStatus::kComplete) return BackupState::kAvailable;
    state = status == SlotStatus::kNotFound ? BackupState::kNotFound : BackupState::kUnreadable;
  }
  return backup.handover_address.empty() ? state : BackupState::kSuperseded;
}

}  // namespace tfb
