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
    backups_[stored.attempt] = {stored.key, SlotStatus::kComplete, false,
                                to_integer(stored.attempt)};
  }
}

void BackupTable::apply_view(const ReceiverView& view) {
  for (auto next = backups_.begin(); next != backups_.end();) {
    auto& [attempt, backup] = *next++;
    const auto listed = std::ranges::find(view.backups, attempt, &ListedFrame::attempt);
    if (listed != view.backups.end() && listed->key == backup.key) continue;
    if (backup.status == SlotStatus::kComplete && backup.listed_position < view.loss_position) {
      is_changed_ = std::exchange(backup.is_saved, false) || is_changed_;
    } else {
      output_.delete_backup({backup.key, attempt});
      backups_.erase(std::prev(next));
    }
  }
  for (const ListedFrame& listed : view.backups) {
    if (!backups_.contains(listed.attempt)) add_backup(listed);
    backups_.at(listed.attempt).is_saved = listed.is_saved;
    backups_.at(listed.attempt).listed_position = view.position;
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
