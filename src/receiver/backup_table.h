// A receiver's backups, without I/O or clock: it makes its files match the committed view.
#pragma once

#include <map>
#include <set>

#include "protocol/buffer_content.h"
#include "protocol/messages.h"
#include "protocol/receiver_journal.h"

namespace tfb {

// False if the frame needs a sender beyond the `sender_count` of this process's cluster file.
bool can_reach_source(const ListedFrame& frame, std::uint32_t sender_count);

// Methods never call back.
class BackupOutput {
 public:
  virtual ~BackupOutput() = default;
  // Looks for the files of earlier processes, which may be another cluster's. Call
  // BackupTable::add_stored_backup for each. Those named by `copy_token` have run_uid 0.
  virtual void list_backups(std::uint64_t copy_token) = 0;
  // Looks for the file of a saved backup. Call BackupTable::set_status with each new result.
  // A file with another digest is kMissing.
  virtual void find_backup(const StoredBackup& backup) = 0;
  // Builds the frame outside the slots, and writes it to a synced file. Call
  // BackupTable::set_status after each step.
  virtual void begin_backup(const Assembly& assembly) = 0;
  virtual AssemblyProgress get_progress(AttemptId attempt) = 0;
  // Cancels the backup if it is in progress, and deletes its file if it has one.
  virtual void delete_backup(const AttemptKey& backup) = 0;
};

class BackupTable {
 public:
  // `journal` is that of the previous process.
  BackupTable(std::uint32_t sender_count, ReceiverJournalRecord journal, BackupOutput& output)
      : sender_count_(sender_count), earlier_journal_(std::move(journal)), output_(output) {}

  // A file that an earlier process left. If the table has the backup, only is_corrupt changes.
  // `view` is the one that was applied last, or null.
  void add_stored_backup(const StoredBackup& stored, const ReceiverView* view);
  // Deletes the backups that `view` omits, except the unconfirmed ones, and applies its verdicts.
  void apply_view(const ReceiverView& view);
  // kWriting, then kComplete; kFailed or kNoSpace if the file cannot be written; kMissing if it is
  // shown to be deleted or corrupt; kUnreadable or kNotFound until it is kComplete again. Ignored
  // if the backup was deleted meanwhile. `frame_digest` comes with kWriting.
  void set_status(AttemptId attempt, SlotStatus status, FrameDigest frame_digest);

  // Returns the file that is served for `key`: a listed one, readable if possible.
  // Another file may be of another frame with these ids.
  std::optional<AttemptKey> find_served_backup(FrameKey key) const;

  // Every file becomes unconfirmed. Call it before apply_view. See CopyClaim.
  void record_decision_loss();
  void append_claims(std::vector<CopyClaim>& claims) const;
  // The unlisted files that stay because of a verdict, or because they are corrupt.
  std::uint32_t count_unlisted_backups() const;
  void add_to_journal(ReceiverJournalRecord& record) const;

  // For a superseded process: the files that its successor may lack.
  std::vector<AttemptKey> list_required_backups() const;
  void apply_handover(const HandoverReply& reply);

  // Returns true once after each change that the scheduler should learn at once.
  bool take_change();
  // One for each backup that is open or not readable.
  std::vector<SlotReport> create_reports();
  // Sets `backups` and `faulty_backups`, which are bounded.
  void add_to_report(ReceiverReport& report);

 private:
  struct Backup {
    bool is_copy_of(const ListedFrame& listed) const;
    CopyClaim create_claim(AttemptId attempt) const;
    bool needs_report() const {
      return is_listed && (!is_saved || status != SlotStatus::kComplete);
    }

    FrameKey key;
    SlotStatus status{};
    bool is_saved = false;    // In the latest view.
    bool is_listed = false;   // In the latest view.
    bool is_required = true;  // In the latest HandoverReply.
    bool is_unconfirmed = false;
    bool is_run_journaled = true;  // As in CopyClaim, like the next.
    std::optional<RunUid> run_uid;
    FrameDigest frame_digest{};  // The log's, until the copy's is known.
    std::uint64_t frame_bytes = 0;
    std::uint64_t payload_bytes = 0;
    BackupOrigin origin;
    std::optional<CopyAction> verdict;
    bool is_corrupt = false;
  };
  // What each view and report needs, so that they visit no backup unless one has changed.
  struct Summary {
    std::vector<AttemptId> reported_attempts;
    std::vector<BackupRange> faulty_backups;
    std::vector<CopyClaim> claims;
    std::uint32_t unlisted_count = 0;
    ReceiverJournalRecord journal;
  };
  // What a view can change of a listed backup.
  struct Listing {
    bool operator==(const Listing&) const = default;

    AttemptId attempt{};
    FrameKey key;
    FrameDigest frame_digest{};
    bool is_saved = false;
  };
  using Backups = std::map<AttemptId, Backup>;

  const Summary& get_summary() const;
  SlotReport create_report(AttemptId attempt, const Backup& backup);
  void insert_backup(AttemptId attempt, const Backup& backup);
  // Deletes the backup, unless it is unconfirmed and may be needed.
  void handle_unlisted_backup(Backups::iterator entry, const ReceiverView& view);
  void update_verdict(AttemptId attempt, Backup& backup, const ReceiverView& view);
  void add_backup(const ListedFrame& listed, const BackupOrigin& origin);

  std::uint32_t sender_count_;
  ReceiverJournalRecord earlier_journal_;
  BackupOutput& output_;
  Backups backups_;
  std::set<std::pair<FrameKey, AttemptId>> attempts_by_key_;
  mutable std::optional<Summary> summary_;  // Empty after a change of backups_.
  // Of the latest view. Empty if the same view would now have another effect.
  std::optional<std::vector<Listing>> listings_;
  std::vector<SlotReport> collision_reports_;  // Listed backups whose attempt another file has.
  LogPosition restored_run_position_ = 0;      // Of the previous view.
  SlotIndex next_slot_index_ = kMaxSlotCount;  // The transport needs a distinct one.
  bool is_changed_ = false;
};

}  // namespace tfb
