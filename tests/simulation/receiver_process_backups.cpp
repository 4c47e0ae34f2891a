// The methods of ReceiverProcess and ReceiverHost for backup files.
#include <algorithm>

#include "receiver_process.h"

namespace tfb::simulation {

std::vector<StoredBackup> ReceiverHost::list_backups() const {
  std::vector<StoredBackup> backups;
  for (const auto& [attempt, backup] : backups_) backups.push_back(backup);
  return backups;
}

bool ReceiverHost::has_backup(FrameKey key) const {
  return std::ranges::any_of(backups_, [&](const auto& entry) { return entry.second.key == key; });
}

bool ReceiverHost::has_copy(FrameKey key, FrameDigest frame_digest) const {
  const auto is_copy = [&](const auto& copy) {
    return copy.key == key && copy.frame_digest == frame_digest;
  };
  return std::ranges::any_of(slots_, is_copy) || std::ranges::any_of(list_backups(), is_copy);
}

bool ReceiverHost::has_sealed_slot(FrameKey key) const {
  return std::ranges::any_of(slots_, [&](const Slot& slot) {
    return slot.state >= SlotState::kSealed && slot.key == key;
  });
}

void ReceiverHost::replace_backups(Backups backups) {
  for (const auto& [attempt, backup] : std::exchange(backups_, std::move(backups))) {
    if (backups_.contains(attempt)) continue;
    context_.history.destroyed_backups.insert(attempt);
    if (ReceiverProcess* process = get_receiver_process()) process->notify_backup_lost(attempt);
  }
}

void ReceiverProcess::notify_backup_lost(AttemptId attempt) {
  post_input_after(context_.get_random().draw_duration(0s, 2s),
                   [this, attempt] { receiver_.set_backup_status(attempt, SlotStatus::kMissing); });
}

void ReceiverProcess::list_backups(std::uint64_t /*copy_token*/) {
  post_input_after(0s, [this] {
    for (const StoredBackup& backup : host_.list_backups()) receiver_.add_stored_backup(backup);
  });
}

// A simulated disk is always mounted, so a file that it lacks is shown to be gone.
void ReceiverProcess::find_backup(const StoredBackup& backup) {
  post_input_after(0s, [this, attempt = backup.attempt] {
    receiver_.set_backup_status(
        attempt, host_.backups_.contains(attempt) ? SlotStatus::kComplete : SlotStatus::kMissing);
  });
}

void ReceiverProcess::begin_backup(const Assembly& assembly) {
  if (!begin_output()) return;
  building_backups_.insert(assembly.attempt);
  begin_transfer(assembly);
}

void ReceiverProcess::write_backup(const StoredBackup& backup) {
  receiver_.set_backup_status(backup.attempt, SlotStatus::kWriting, backup.frame_digest);
  post_input_after(context_.draw_sync_time(host_), [this, backup] {
    if (building_backups_.erase(backup.attempt) == 0) return;
    if (host_.full_disk_count > 0) {
      return receiver_.set_backup_status(backup.attempt, SlotStatus::kFailed);
    }
    host_.backups_[backup.attempt] = backup;
    context_.history.completed_attempts.insert(backup.attempt);
    receiver_.set_backup_status(backup.attempt, SlotStatus::kComplete);
  });
}

void ReceiverProcess::delete_backup(const AttemptKey& backup) {
  if (!begin_output()) return;
  const FrameHistory& frame = context_.history.frames[backup.key];
  require_property(frame.is_released || !frame.backups.contains(backup.attempt),
                   "P7: {} deletes a backup of {} that the ledger lists", host_.get_name(),
                   backup.key);
  building_backups_.erase(backup.attempt);
  host_.backups_.erase(backup.attempt);
  cancel_assembly(backup.attempt);
}

}  // namespace tfb::simulation
