// Where the copies of a saved frame are, beside its owner's slot.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "protocol/ids.h"

namespace tfb {

struct BackupRecord {
  static constexpr std::size_t kVersion2FieldCount = 4;

  ReceiverId holder_id{};
  AttemptId attempt{};  // It identifies the backup, also once that is saved.
  bool is_saved = false;
  std::optional<ReceiverId> source_id;  // Empty: the senders.
  std::string handover_address;         // Of a superseded process of the holder that has the file.
};

// What the users of a holder's link and memory need of a BackupRecord that is not saved yet.
struct OpenBackup {
  bool operator==(const OpenBackup&) const = default;

  AttemptId attempt{};
  std::uint64_t frame_bytes = 0;
};

struct FrameCopies {
  static constexpr std::size_t kVersion2FieldCount = 6;
  static constexpr std::size_t kVersion3FieldCount = 7;
  // A holder that cannot find its file writes another, and either directory may be mounted later.
  static constexpr std::ptrdiff_t kMaxCountPerHolder = 4;
  // A single name prevents the frame's loss.
  static constexpr std::size_t kMaxUnlistedHolderCount = 4;

  // Returns the holder's newest.
  const BackupRecord* find_backup(ReceiverId holder_id) const {
    const auto backup =
        std::ranges::find(backups.rbegin(), backups.rend(), holder_id, &BackupRecord::holder_id);
    return backup == backups.rend() ? nullptr : &*backup;
  }
  const BackupRecord* find_backup(AttemptId attempt) const {
    const auto backup = std::ranges::find(backups, attempt, &BackupRecord::attempt);
    return backup == backups.end() ? nullptr : &*backup;
  }
  bool can_add_backup(ReceiverId holder_id) const {
    const BackupRecord* newest = find_backup(holder_id);
    return (newest == nullptr || newest->is_saved) &&
           std::ranges::count(backups, holder_id, &BackupRecord::holder_id) < kMaxCountPerHolder;
  }

  // After a release was withdrawn, other senders may have applied it.
  bool may_lack_pieces() const { return are_pieces_released || retention_position != 0; }

  void add_unlisted_holder(const std::string& name) {
    if (std::ranges::count(unlisted_holder_names, name) > 0) return;
    if (unlisted_holder_names.size() == kMaxUnlistedHolderCount)
      unlisted_holder_names.erase(unlisted_holder_names.begin());
    unlisted_holder_names.push_back(name);
  }

  LogPosition save_position = 0;  // Of the frame's outcome.
  LogPosition slot_position = 0;  // Of the latest save into an owner's slot.
  ReceiverId retired_owner_id{};  // While the frame has no owner.
  bool are_pieces_released = false;
  std::optional<ReceiverId> source_id;  // Of the owner's open attempt. Empty: the senders.
  std::vector<BackupRecord> backups;    // Oldest first. Only a holder's newest can be open.
  // The save is of lost decisions, and a summary that extends this log may not know it.
  bool is_save_restored = false;
  bool is_late = false;              // As in FrameSaved.
  LogPosition requeue_position = 0;  // Of the RequeueFrame by retired_owner_id in force, or 0.
  // Receivers that may have a copy which the log does not list: jobs after their RetireJob, and
  // former owners with a spare slot. Only an operator records such a frame as lost.
  std::vector<std::string> unlisted_holder_names;
  AttemptId unserved_attempt{};        // Of the owner, if only those copies have prevented a loss.
  LogPosition retention_position = 0;  // Of the latest RetainPieces, or 0.
};

}  // namespace tfb
