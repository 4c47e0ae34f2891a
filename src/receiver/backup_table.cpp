#include "receiver/backup_table.h"

#include <algorithm>
#include <utility>

namespace tfb {

namespace {

bool may_have_file(SlotStatus status) {
  return status == SlotStatus::kComplete || status == SlotStatus::kUnreadable ||
         status == SlotStatus::kNotFound;
}

}  // namespace

bool can_reach_source(const ListedFrame& frame, std::uint32_t sender_count) {
  const auto is_listed = [&](SenderId id) { return to_integer(id) < sender_count; };
  return frame.source || std::ranges::all_of(frame.senders, is_listed);
}

void map_sender_ids(ListedFrame& frame, const std::vector<std::string>& sender_names) {
  const std::vector<SenderId>& run_ids = frame.piece_ids.empty() ? frame.senders : frame.piece_ids;
  if (frame.source || frame.sender_names.size() != run_ids.size()) return;
  std::multimap<SenderId, SenderId> piece_ids;  // A name that the file lacks gets an id beyond it.
  for (std::size_t index = 0; index < run_ids.size(); ++index) {
    const auto name = std::ranges::find(sender_names, frame.sender_names[index]);
    piece_ids.emplace(static_cast<SenderId>(name - sender_names.begin()), run_ids[index]);
  }
  frame.senders.clear();
  frame.piece_ids.clear();
  for (const auto& [sender_id, piece_id] : piece_ids) {
    frame.senders.push_back(sender_id);
    frame.piece_ids.push_back(piece_id);
  }
}

void BackupTable::add_stored_backup(const AttemptKey& stored) {
  is_changed_ |=
      backups_
          .try_emplace(stored.attempt, Backup{.key = stored.key,
                                              .status = SlotStatus::kComplete,
                                              .listed_position = to_integer(stored.attempt),
                                              .is_known = false})
          .second;
}

void BackupTable::apply_view(const ReceiverView& view) {
  for (auto next = backups_.begin(); next != backups_.end();) {
    auto& [attempt, backup] = *next++;
    const auto listed = std::ranges::find(view.backups, attempt, &ListedFrame::attempt);
    if (listed != view.backups.end() && listed->key == backup.key) continue;
    if (may_have_file(backup.status) &&
        (!backup.is_known || backup.listed_position < view.loss_position)) {
      is_changed_ = std::exchange(backup.is_saved, false) || is_changed_;
      backup.is_listed = false;
    } else {
      output_.delete_backup({backup.key, attempt});
      backups_.erase(std::prev(next));
    }
  }
  for (const ListedFrame& listed : view.backups) {
    if (!backups_.contains(listed.attempt)) add_backup(listed);
    Backup& backup = backups_.at(listed.attempt);
    backup.is_listed = backup.is_known = true;
    backup.is_orphaned = false;
    backup.is_saved = listed.is_saved;
    backup.listed_position = view.position;
  }
}

void BackupTable::add_backup(const ListedFrame& listed) {
  if (listed.is_saved || !can_reach_source(listed, sender_count_)) {
    backups_[listed.attempt] = {listed.key,
                                listed.is_saved ? SlotStatus::kUnreadable : SlotStatus::kFailed};
    is_changed_ = true;
    if (listed.is_saved) output_.find_backup({listed.key, listed.attempt});
    return;
  }
  backups_[listed.attempt] = {listed.key, SlotStatus::kBuilding};
  output_.begin_backup({.attempt = listed.attempt,
                        .key = listed.key,
                        .slot_index = next_slot_index_++,
                        .frame_bytes = listed.frame_bytes,
                        .senders = listed.senders,
                        .piece_ids = listed.piece_ids,
                        .source = listed.source,
                        .is_saved = true});
}

void BackupTable::set_status(AttemptId attempt, SlotStatus status) {
  const auto entry = backups_.find(attempt);
  if (entry == backups_.end()) return;
  entry->second.status = status;
  is_changed_ = true;
}

std::optional<AttemptKey> BackupTable::find_served_backup(FrameKey key) const {
  // A disk that counts as blocked may only be slow.
  for (const SlotStatus status :
       {SlotStatus::kComplete, SlotStatus::kUnreadable, SlotStatus::kNotFound}) {
    for (const auto& [attempt, backup] : backups_) {
      if (backup.key == key && backup.status == status &&
          (backup.is_listed || backup.is_orphaned)) {
        return AttemptKey{key, attempt};
      }
    }
  }
  return std::nullopt;
}

std::vector<AttemptId> BackupTable::list_unknown_backups() const {
  std::vector<AttemptId> attempts;
  for (const auto& [attempt, backup] : backups_) {
    if (!backup.is_known) attempts.push_back(attempt);
  }
  return attempts;
}

void BackupTable::mark_known_backups(const std::vector<AttemptId>& attempts) {
  for (auto& [attempt, backup] : backups_)
    backup.is_known |= std::ranges::count(attempts, attempt) > 0;
}

void BackupTable::mark_orphaned_backups(const std::vector<AttemptId>& attempts) {
  for (auto& [attempt, backup] : backups_) {
    backup.is_orphaned |= !backup.is_listed && std::ranges::count(attempts, attempt) > 0;
  }
}

bool BackupTable::has_orphaned_backup() const {
  return std::ranges::any_of(backups_, [](const auto& entry) { return entry.second.is_orphaned; });
}

std::vector<AttemptKey> BackupTable::list_orphaned_backups() const {
  std::vector<AttemptKey> orphans;
  for (const auto& [attempt, backup] : backups_) {
    if (backup.is_orphaned && backup.status == SlotStatus::kComplete) {
      orphans.push_back({backup.key, attempt});
    }
  }
  return orphans;
}

void BackupTable::delete_orphaned_backups(FrameKey key) {
  std::erase_if(backups_, [&](const auto& entry) {
    if (entry.second.key != key || !entry.second.is_orphaned) return false;
    output_.delete_backup({key, entry.first});
    return true;
  });
}

std::vector<AttemptKey> BackupTable::list_required_backups() const {
  std::vector<AttemptKey> required;
  for (const auto& [attempt, backup] : backups_) {
    if (backup.is_required && backup.status == SlotStatus::kComplete) {
      required.push_back({backup.key, attempt});
    }
  }
  return required;
}

void BackupTable::apply_handover(const std::vector<AttemptId>& required_attempts) {
  for (auto& [attempt, backup] : backups_) {
    backup.is_required = backup.is_required && std::ranges::count(required_attempts, attempt) > 0;
  }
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
