#include "receiver/backup_table.h"

#include <algorithm>
#include <utility>

namespace tfb {

bool can_reach_source(const ListedFrame& frame, std::uint32_t sender_count) {
  const auto is_listed = [&](SenderId id) { return to_integer(id) < sender_count; };
  return frame.source || std::ranges::all_of(frame.senders, is_listed);
}

BackupTable::BackupTable(const std::vector<AttemptKey>& stored_backups, std::uint32_t sender_count,
                         BackupOutput& output)
    : sender_count_(sender_count), output_(output) {
  for (const AttemptKey& stored : stored_backups) {
    backups_[stored.attempt] = {stored.key, SlotStatus::kComplete};
  }
}

void BackupTable::apply_view(const std::vector<ListedFrame>& listed_backups) {
  std::erase_if(backups_, [&](const auto& entry) {
    const auto listed = std::ranges::find(listed_backups, entry.first, &ListedFrame::attempt);
    const bool is_listed = listed != listed_backups.end() && listed->key == entry.second.key;
    if (!is_listed) output_.delete_backup({entry.second.key, entry.first});
    return !is_listed;
  });
  for (const ListedFrame& listed : listed_backups) {
    if (!backups_.contains(listed.attempt)) add_backup(listed);
    backups_.at(listed.attempt).is_saved = listed.is_saved;
  }
}

void BackupTable::add_backup(const ListedFrame& listed) {
  if (listed.is_saved || !can_reach_source(listed, sender_count_)) {
    backups_[listed.attempt] = {listed.key,
                                listed.is_saved ? SlotStatus::kMissing : SlotStatus::kFailed};
    is_changed_ = true;
    return;
  }
  backups_[listed.attempt] = {listed.key, SlotStatus::kBuilding};
  output_.begin_backup({.attempt = listed.attempt,
                        .key = listed.key,
                        .slot_index = next_slot_index_++,
                        .frame_bytes = listed.frame_bytes,
                        .senders = listed.senders,
                        .piece_ids = listed.piece_ids,
                        .source = listed.source});
}

void BackupTable::set_status(AttemptId attempt, SlotStatus status) {
  const auto entry = backups_.find(attempt);
  if (entry == backups_.end()) return;
  entry->second.status = status;
  is_changed_ = true;
}

bool BackupTable::take_change() { return std::exchange(is_changed_, false); }

std::vector<SlotReport> BackupTable::create_reports() {
  std::vector<SlotReport> reports;
  for (const auto& [attempt, backup] : backups_) {
    if (backup.is_saved && backup.status == SlotStatus::kComplete) continue;
    const bool is_building = backup.status == SlotStatus::kBuilding;
    reports.push_back({backup.key, attempt, backup.status,
                       is_building ? output_.get_progress(attempt).received_bytes : 0});
  }
  return reports;
}

}  // namespace tfb
