#include "receiver/backup_table.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

namespace tfb {

namespace {

// In one report, of the saved backups that have a SlotReport, and of the ranges for the others.
constexpr std::size_t kMaxFaultCount = 64;

// `is_adjacent`: no readable backup lies between the last range and `attempt`.
void add_to_ranges(AttemptId attempt, bool is_not_found, bool is_adjacent,
                   std::vector<BackupRange>& ranges) {
  const bool is_continued = is_adjacent && ranges.back().is_not_found == is_not_found;
  if (!is_continued && ranges.size() < kMaxFaultCount)
    return ranges.push_back({attempt, attempt, is_not_found});
  // Beyond the limit, some readable backups count as unreadable.
  ranges.back().last = attempt;
  ranges.back().is_not_found &= is_continued;
}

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

void BackupTable::add_stored_backup(const StoredBackup& stored, const ReceiverView* view) {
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
  if (!backups_.contains(stored.attempt)) insert_backup(stored.attempt, backup);
  const auto entry = backups_.find(stored.attempt);
  entry->second.is_corrupt = stored.is_corrupt;
  is_changed_ = true;
  summary_.reset();
  if (view == nullptr) return listings_.reset();
  if (!entry->second.is_listed) handle_unlisted_backup(entry, *view);
}

void BackupTable::insert_backup(AttemptId attempt, const Backup& backup) {
  backups_.emplace(attempt, backup);
  attempts_by_key_.emplace(backup.key, attempt);
}

void BackupTable::record_decision_loss() {
  earlier_journal_.confirmed_backups.clear();
  summary_.reset();
  listings_.reset();
  for (auto& [attempt, backup] : backups_) {
    backup.is_unconfirmed |= may_have_file(backup.status) || backup.status == SlotStatus::kWriting;
    is_changed_ |= std::exchange(backup.verdict, std::nullopt).has_value();
  }
}

void BackupTable::apply_view(const ReceiverView& view) {
  std::vector<Listing> listings;
  listings.reserve(view.backups.size());
  for (const ListedFrame& listed : view.backups)
    listings.push_back({listed.attempt, listed.key, listed.frame_digest, listed.is_saved});
  if (listings_ == listings && view.verdicts.empty() &&
      view.restored_run_position == restored_run_position_) {
    return;
  }
  listings_ = std::move(listings);
  summary_.reset();
  boost::unordered_flat_map<AttemptId, const ListedFrame*> listed_backups(view.backups.size());
  for (const ListedFrame& listed : view.backups) listed_backups.emplace(listed.attempt, &listed);
  const std::size_t previous_count = backups_.size();
  for (auto next = backups_.begin(); next != backups_.end();) {
    const auto entry = next++;
    auto& [attempt, backup] = *entry;
    const auto listed = listed_backups.find(attempt);
    backup.is_listed = listed != listed_backups.end() && backup.is_copy_of(*listed->second);
    if (!backup.is_listed) handle_unlisted_backup(entry, view);
  }
  // The leader ignores the claims of a report that precedes a discard.
  if (backups_.size() < previous_count) {
    is_changed_ |= std::ranges::any_of(backups_, [](const auto& entry) {
      return entry.second.is_unconfirmed && !entry.second.verdict;
    });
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

// A corrupt file is no copy. It stays only if it may be another cluster's.
void BackupTable::handle_unlisted_backup(Backups::iterator entry, const ReceiverView& view) {
  auto& [attempt, backup] = *entry;
  if (backup.is_unconfirmed) update_verdict(attempt, backup, view);
  if (backup.is_unconfirmed && backup.verdict != CopyAction::kDelete &&
      !(backup.is_corrupt && backup.origin.is_of_cluster(view.cluster_uid))) {
    return;
  }
  output_.delete_backup({backup.key, attempt});
  attempts_by_key_.erase({backup.key, attempt});
  backups_.erase(entry);
  if (!collision_reports_.empty()) listings_.reset();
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
  insert_backup(listed.attempt, {.key = listed.key,
                                 .status = SlotStatus::kBuilding,
                                 .is_listed = true,
                                 .run_uid = listed.run_uid,
                                 .frame_digest = listed.frame_digest,
                                 .frame_bytes = listed.frame_bytes,
                                 .origin = origin});
  Backup& backup = backups_.at(listed.attempt);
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
  summary_.reset();
}

std::optional<AttemptKey> BackupTable::find_served_backup(FrameKey key) const {
  // A disk that counts as blocked may only be slow.
  for (const SlotStatus status :
       {SlotStatus::kComplete, SlotStatus::kUnreadable, SlotStatus::kNotFound}) {
    for (auto entry = attempts_by_key_.lower_bound({key, AttemptId{}});
         entry != attempts_by_key_.end() && entry->first == key; ++entry) {
      const Backup& backup = backups_.at(entry->second);
      if (backup.status == status && backup.is_listed) return AttemptKey{key, entry->second};
    }
  }
  return std::nullopt;
}

const BackupTable::Summary& BackupTable::get_summary() const {
  if (summary_) return *summary_;
  Summary& summary = summary_.emplace(Summary{});
  std::size_t fault_count = 0;
  std::size_t lost_count = 0;
  bool is_in_range = false;
  for (const auto& [attempt, backup] : backups_) {
    if (backup.is_unconfirmed && !backup.verdict && backup.status == SlotStatus::kComplete &&
        summary.claims.size() < kMaxBackupCount) {
      summary.claims.push_back(backup.create_claim(attempt));
    }
    const bool is_kept = backup.verdict && backup.status != SlotStatus::kMissing;
    summary.unlisted_count += is_kept || (backup.is_corrupt && !backup.is_listed) ? 1 : 0;
    if (backup.is_run_journaled && backup.run_uid)
      summary.journal.add_run({backup.key.run_id, *backup.run_uid});
    if (!backup.is_unconfirmed && summary.journal.confirmed_backups.size() < kMaxBackupCount)
      summary.journal.confirmed_backups.push_back(attempt);
    const bool is_adjacent = std::exchange(is_in_range, false);
    if (!backup.needs_report()) continue;
    // The leader discards the lost ones that it sees, so all of them get their turn.
    if (!backup.is_saved ||
        (backup.status == SlotStatus::kMissing ? lost_count++ : fault_count++) < kMaxFaultCount) {
      summary.reported_attempts.push_back(attempt);
      is_in_range = is_adjacent && backup.is_saved;
      continue;
    }
    add_to_ranges(attempt, backup.status == SlotStatus::kNotFound, is_adjacent,
                  summary.faulty_backups);
    is_in_range = true;
  }
  return summary;
}

void BackupTable::append_claims(std::vector<CopyClaim>& claims) const {
  std::ranges::copy(get_summary().claims, std::back_inserter(claims));
}

std::uint32_t BackupTable::count_unlisted_backups() const { return get_summary().unlisted_count; }

// The previous process's runs come last. Their files may be on a disk that is mounted later.
void BackupTable::add_to_journal(ReceiverJournalRecord& record) const {
  record.confirmed_backups = get_summary().journal.confirmed_backups;
  record.backup_runs = get_summary().journal.backup_runs;
  for (const JournaledRun run : earlier_journal_.backup_runs) record.add_run(run);
}

std::vector<AttemptKey> BackupTable::list_required_backups() const {
  std::vector<AttemptKey> required;
  for (const auto& [attempt, backup] : backups_) {
    if (required.size() == HandoverReport::kMaxBackupCount) break;
    if (backup.is_required && backup.status == SlotStatus::kComplete) {
      required.push_back({backup.key, attempt});
    }
  }
  return required;
}

void BackupTable::apply_handover(const HandoverReply& reply) {
  const std::set required_attempts(reply.backups.begin(), reply.backups.end());
  for (auto& [attempt, backup] : backups_) {
    if (attempt > reply.last_backup) break;
    backup.is_required = backup.is_required && required_attempts.contains(attempt);
  }
}

bool BackupTable::take_change() { return std::exchange(is_changed_, false); }

std::vector<SlotReport> BackupTable::create_reports() {
  std::vector<SlotReport> reports = collision_reports_;
  for (const auto& [attempt, backup] : backups_) {
    if (backup.needs_report()) reports.push_back(create_report(attempt, backup));
  }
  return reports;
}

void BackupTable::add_to_report(ReceiverReport& report) {
  report.backups = collision_reports_;
  for (const AttemptId attempt : get_summary().reported_attempts)
    report.backups.push_back(create_report(attempt, backups_.at(attempt)));
  report.faulty_backups = get_summary().faulty_backups;
}

SlotReport BackupTable::create_report(AttemptId attempt, const Backup& backup) {
  const bool is_building = backup.status == SlotStatus::kBuilding;
  return {.key = backup.key,
          .attempt = attempt,
          .status = backup.status,
          .received_bytes = is_building ? output_.get_progress(attempt).received_bytes : 0,
          .frame_digest = backup.frame_digest};
}

}  // namespace tfb
