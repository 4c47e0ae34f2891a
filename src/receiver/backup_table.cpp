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

bool BackupTable::Backup::is_copy_of(const ListedFrame& listed) const {
  const bool is_corrupt = frame_digest == FrameDigest{};
  return listed.key == key &&
         (!is_unconfirmed || is_corrupt || matches_digest(frame_digest, listed.frame_digest));
}

// Only a saved frame gets a backup.
CopyClaim BackupTable::Backup::create_claim(AttemptId attempt) const {
  return {key,
          attempt,
          run_uid,
          frame_digest,
          frame_bytes,
          payload_bytes,
          /*is_saved=*/true,
          /*is_released=*/false,
          is_run_journaled,
          origin};
}

void BackupTable::add_stored_backup(const StoredBackup& stored) {
  const Backup backup{
      .key = stored.key,
      .status = SlotStatus::kComplete,
      .is_unconfirmed = std::ranges::count(earlier_journal_.confirmed_backups, stored.attempt) == 0,
      .is_run_journaled = earlier_journal_.has_run({stored.key.run_id, stored.run_uid}),
      .run_uid = stored.is_version2 ? std::nullopt : std::optional(stored.run_uid),
      .frame_digest = stored.frame_digest,
      .frame_bytes = stored.frame_bytes,
      .payload_bytes = stored.payload_bytes,
      .origin = stored.origin};
  is_changed_ |= backups_.try_emplace(stored.attempt, backup).second;
}

void BackupTable::record_decision_loss() {
  earlier_journal_.confirmed_backups.clear();
  for (auto& [attempt, backup] : backups_) {
    backup.is_unconfirmed |= may_have_file(backup.status) || backup.status == SlotStatus::kWriting;
    is_changed_ |= std::exchange(backup.verdict, std::nullopt).has_value();
  }
}

void BackupTable::apply_view(const ReceiverView& view) {
  for (auto next = backups_.begin(); next != backups_.end();) {
    auto& [attempt, backup] = *next++;
    const auto listed = std::ranges::find(view.backups, attempt, &ListedFrame::attempt);
    backup.is_listed = listed != view.backups.end() && backup.is_copy_of(*listed);
    if (backup.is_listed) continue;
    if (backup.is_unconfirmed) update_verdict(attempt, backup, view);
    if (backup.is_unconfirmed && backup.verdict != CopyAction::kDelete) continue;
    output_.delete_backup({backup.key, attempt});
    backups_.erase(std::prev(next));
  }
  restored_run_position_ = view.restored_run_position;
  collision_reports_.clear();
  for (const ListedFrame& listed : view.backups) {
    if (!backups_.contains(listed.attempt))
      add_backup(listed, {view.cluster_uid, {view.epoch_id, view.position}});
    Backup& backup = backups_.at(listed.attempt);
    if (!backup.is_listed) {
      collision_reports_.push_back({listed.key, listed.attempt,
                                    listed.is_saved ? SlotStatus::kNotFound : SlotStatus::kFailed});
      continue;
    }
    is_changed_ |= std::exchange(backup.is_unconfirmed, false);
    backup.verdict.reset();
    backup.is_saved = listed.is_saved;
    backup.is_run_journaled = true;
    backup.run_uid = listed.run_uid;
    backup.payload_bytes = listed.payload_bytes;
    if (backup.frame_digest == FrameDigest{}) backup.frame_digest = listed.frame_digest;
  }
}

void BackupTable::update_verdict(AttemptId attempt, Backup& backup, const ReceiverView& view) {
  std::optional<CopyAction> action = backup.verdict;
  if (action == CopyAction::kLeave && view.restored_run_position != restored_run_position_)
    action.reset();
  const auto verdict =
      std::ranges::find(view.verdicts, backup.create_claim(attempt), &CopyVerdict::claim);
  if (verdict != view.verdicts.end()) action = verdict->action;
  is_changed_ |= std::exchange(backup.verdict, action) != action;
}

void BackupTable::add_backup(const ListedFrame& listed, const BackupOrigin& origin) {
  Backup& backup = backups_[listed.attempt] = {.key = listed.key,
                                               .status = SlotStatus::kBuilding,
                                               .is_listed = true,
                                               .run_uid = listed.run_uid,
                                               .frame_digest = listed.frame_digest,
                                               .frame_bytes = listed.frame_bytes,
                                               .origin = origin};
  if (listed.is_saved || !can_reach_source(listed, sender_count_)) {
    backup.status = listed.is_saved ? SlotStatus::kUnreadable : SlotStatus::kFailed;
    is_changed_ = true;
    if (!listed.is_saved) return;
    return output_.find_backup(
        {listed.key, listed.attempt, listed.run_uid, listed.frame_digest, listed.frame_bytes});
  }
  output_.begin_backup({.attempt = listed.attempt,
                        .key = listed.key,
                        .slot_index = next_slot_index_++,
                        .frame_bytes = listed.frame_bytes,
                        .senders = listed.senders,
                        .piece_ids = listed.piece_ids,
                        .source = listed.source,
                        .is_saved = true,
                        .run_uid = listed.run_uid,
                        .frame_digest = listed.frame_digest,
                        .origin = origin});
}

void BackupTable::set_status(AttemptId attempt, SlotStatus status, FrameDigest frame_digest) {
  const auto entry = backups_.find(attempt);
  if (entry == backups_.end()) return;
  entry->second.status = status;
  if (status == SlotStatus::kWriting) entry->second.frame_digest = frame_digest;
  is_changed_ = true;
}

std::optional<AttemptKey> BackupTable::find_served_backup(FrameKey key) const {
  // A disk that counts as blocked may only be slow.
  for (const SlotStatus status :
       {SlotStatus::kComplete, SlotStatus::kUnreadable, SlotStatus::kNotFound}) {
    for (const auto& [attempt, backup] : backups_) {
      if (backup.key == key && backup.status == status && backup.is_listed) {
        return AttemptKey{key, attempt};
      }
    }
  }
  return std::nullopt;
}

void BackupTable::append_claims(std::vector<CopyClaim>& claims) const {
  for (const auto& [attempt, backup] : backups_) {
    if (backup.is_unconfirmed && !backup.verdict && backup.status == SlotStatus::kComplete &&
        claims.size() < kMaxClaimCount) {
      claims.push_back(backup.create_claim(attempt));
    }
  }
}

std::uint32_t BackupTable::count_unlisted_backups() const {
  return static_cast<std::uint32_t>(std::ranges::count_if(backups_, [](const auto& entry) {
    return entry.second.verdict && entry.second.status != SlotStatus::kMissing;
  }));
}

// The previous process's runs come last. Their files may be on a disk that is mounted later.
void BackupTable::add_to_journal(ReceiverJournalRecord& record) const {
  for (const auto& [attempt, backup] : backups_) {
    if (backup.is_run_journaled && backup.run_uid)
      record.add_run({backup.key.run_id, *backup.run_uid});
    if (!backup.is_unconfirmed && record.confirmed_backups.size() < kMaxBackupCount) {
      record.confirmed_backups.push_back(attempt);
    }
  }
  for (const JournaledRun run : earlier_journal_.backup_runs) record.add_run(run);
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
  std::vector<SlotReport> reports = collision_reports_;
  for (const auto& [attempt, backup] : backups_) {
    if (!backup.is_listed || (backup.is_saved && backup.status == SlotStatus::kComplete)) continue;
    const bool is_building = backup.status == SlotStatus::kBuilding;
    reports.push_back({backup.key, attempt, backup.status,
                       is_building ? output_.get_progress(attempt).received_bytes : 0});
    reports.back().frame_digest = backup.frame_digest;
  }
  return reports;
}

}  // namespace tfb
