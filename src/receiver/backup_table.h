// A receiver's backups, without I/O or clock: it makes its files match the committed view.
#pragma once

#include <map>

#include "protocol/messages.h"

namespace tfb {

// False if the frame needs a sender beyond the `sender_count` of this process's cluster file.
bool can_reach_source(const ListedFrame& frame, std::uint32_t sender_count);

// Methods never call back.
class BackupOutput {
 public:
  virtual ~BackupOutput() = default;
  // Builds the frame outside the slots, and writes it to a synced file. Call
  // BackupTable::set_status after each step.
  virtual void begin_backup(const Assembly& assembly) = 0;
  virtual AssemblyProgress get_progress(AttemptId attempt) = 0;
  // Cancels the backup if it is in progress, and deletes its file if it has one.
  virtual void delete_backup(const AttemptKey& backup) = 0;
};

class BackupTable {
 public:
  // `stored_backups` are the files that an earlier process left.
  BackupTable(const std::vector<AttemptKey>& stored_backups, std::uint32_t sender_count,
              BackupOutput& output);

  // Deletes the backups that `view` omits, except complete ones whose decisions may be lost.
  void apply_view(const ReceiverView& view);
  // kWriting, then kComplete; kFailed if the file cannot be written; kMissing if it was complete
  // and is now absent or corrupt. Ignored if the backup was deleted meanwhile.
  void set_status(AttemptId attempt, SlotStatus status);

  // Returns true once after each change that the scheduler should learn at once.
  bool take_change();
  std::vector<SlotReport> create_reports();

 private:
  struct Backup {
    FrameKey key;
    SlotStatus status{};
    bool is_saved = false;            // In the latest view.
    LogPosition listed_position = 0;  // The latest at which the log is known to have had it.
  };

  void add_backup(const ListedFrame& listed);

  std::uint32_t sender_count_;
  BackupOutput& output_;
  std::map<AttemptId, Backup> backups_;
  SlotIndex next_slot_index_ = kMaxSlotCount;  // The transport needs a distinct one.
  bool is_changed_ = false;
};

}  // namespace tfb
