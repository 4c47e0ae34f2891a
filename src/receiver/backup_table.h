// A receiver's backups, without I/O or clock: it makes its files match the committed view.
#pragma once

#include <map>

#include "protocol/messages.h"

namespace tfb {

// False if the frame needs a sender beyond the `sender_count` of this process's cluster file.
bool can_reach_source(const ListedFrame& frame, std::uint32_t sender_count);

// Changes the sender ids of `frame` from the log's to those of this process's cluster file, which
// has `sender_names`. Its pieces keep the ids of their run.
void map_sender_ids(ListedFrame& frame, const std::vector<std::string>& sender_names);

// Methods never call back.
class BackupOutput {
 public:
  virtual ~BackupOutput() = default;
  // Looks for the files of earlier processes with this CopySource::copy_token. Call
  // BackupTable::add_stored_backup for each.
  virtual void list_backups(std::uint64_t copy_token) = 0;
  // Looks for the file of a saved backup. Call BackupTable::set_status with each new result.
  virtual void find_backup(const AttemptKey& backup) = 0;
  // Builds the frame outside the slots, and writes it to a synced file. Call
  // BackupTable::set_status after each step.
  virtual void begin_backup(const Assembly& assembly) = 0;
  virtual AssemblyProgress get_progress(AttemptId attempt) = 0;
  // Cancels the backup if it is in progress, and deletes its file if it has one.
  virtual void delete_backup(const AttemptKey& backup) = 0;
};

class BackupTable {
 public:
  BackupTable(std::uint32_t sender_count, BackupOutput& output)
      : sender_count_(sender_count), output_(output) {}

  // A file that an earlier process left. Ignored if the table has the backup.
  void add_stored_backup(const AttemptKey& stored);
  // Deletes the backups that `view` omits, except complete ones whose decisions may be lost.
  void apply_view(const ReceiverView& view);
  // kWriting, then kComplete; kFailed if the file cannot be written; kMissing if it is shown to be
  // deleted or corrupt; kUnreadable or kNotFound until it is kComplete again. Ignored if the backup
  // was deleted meanwhile.
  void set_status(AttemptId attempt, SlotStatus status);

  // Returns the file that is served for `key`: a listed or an orphaned one, readable if possible.
  // Another file may be of another frame with these ids.
  std::optional<AttemptKey> find_served_backup(FrameKey key) const;

  // See KnownBackups. A file may be the only sign that the log has lost decisions.
  std::vector<AttemptId> list_unknown_backups() const;
  void mark_known_backups(const std::vector<AttemptId>& attempts);

  // See OrphanedBackups.
  void mark_orphaned_backups(const std::vector<AttemptId>& attempts);
  bool has_orphaned_backup() const;
  // Returns the readable ones.
  std::vector<AttemptKey> list_orphaned_backups() const;
  // The frame has been delivered, so this deletes all its orphaned files.
  void delete_orphaned_backups(FrameKey key);

  // For a superseded process: the files that its successor may lack.
  std::vector<AttemptKey> list_required_backups() const;
  void apply_handover(const std::vector<AttemptId>& required_attempts);

  // Returns true once after each change that the scheduler should learn at once.
  bool take_change();
  std::vector<SlotReport> create_reports();

 private:
  struct Backup {
    FrameKey key;
    SlotStatus status{};
    bool is_saved = false;            // In the latest view.
    LogPosition listed_position = 0;  // The latest at which the log is known to have had it.
    bool is_listed = false;           // In the latest view.
    bool is_orphaned = false;
    bool is_required = true;  // In the latest HandoverReply.
    bool is_known = true;     // The log is known to have its assignment.
  };

  void add_backup(const ListedFrame& listed);

  std::uint32_t sender_count_;
  BackupOutput& output_;
  std::map<AttemptId, Backup> backups_;
  SlotIndex next_slot_index_ = kMaxSlotCount;  // The transport needs a distinct one.
  bool is_changed_ = false;
};

}  // namespace tfb
