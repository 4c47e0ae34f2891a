#pragma once

#include <functional>

#include "scheduler/copies/backup_pacer.h"
#include "scheduler/copies/backup_trigger.h"
#include "scheduler/copies/copy_inventory.h"
#include "scheduler/copies/holder_selector.h"
#include "scheduler/health/scan_pacer.h"

namespace tfb {

// The leader's policy for the copies of saved frames. It keeps two backups of each frame that is
// due, and lets the senders release that frame. It never changes a frame's owner.
class BackupPlanner {
 public:
  // The owner may be dead, so its slot does not count as one of the two copies.
  static constexpr std::size_t kBackupCount = 2;
  // With 60 to 250 frames in transfer, this adds 3 to 13% to the senders' load, and copies the
  // frames of a rack within 3 s. BackupPacer starts first backups beyond it.
  static constexpr std::size_t kMaxTransferCount = 8;

  // It applies the command to `state` at once.
  using ProposeCommand = std::function<bool(const Command& command, TimePoint now)>;

  BackupPlanner(const ClusterState& state, const FarmMonitor& farm, const HostLinks& host_links,
                ProposeCommand propose_command);

  void handle_report(const ReceiverReport& report, TimePoint now);
  void handle_handover(const HandoverReport& report, TimePoint now);
  // `sender_id` lacks the piece that `unserved` asks for.
  void record_missing_piece(SenderId sender_id, const AttemptKey& unserved);
  // While new frames wait for bandwidth (`is_congested`), one backup is in transfer at a time.
  void advance_time(TimePoint now, bool is_congested);

 private:
  struct Plan {
    TimePoint due_time = kNever;
    int failure_count = 0;
    int stall_count = 0;
    bool has_stalled = false;  // In its latest failure, for which the source may be the cause.
    TimePoint retry_time = kLongAgo;
    TimePoint first_backup_time = kNever;
    bool is_piece_missing = false;
    // Since when each running holder has been unable to read its backup.
    std::map<AttemptId, TimePoint> read_failure_times;
    // When a superseded process last reported each backup.
    std::map<AttemptId, TimePoint> handover_times;
  };
  struct Progress {
    std::uint64_t received_bytes = 0;
    bool is_writing = false;
    TimePoint change_time;
    int timeout_factor = 1;
    bool is_write_overdue = false;
  };
  // The backups, saved or open, that need no replacement.
  struct Protection {
    std::vector<AttemptId> attempts;  // Those on other hosts than the owner's come first.
    bool allows_owner_host = false;   // A further one may be on the owner's host.
  };
  using Source = std::optional<ReceiverId>;  // Empty: the senders.

  void update_plans();
  bool is_stalled(FrameKey key, AttemptId attempt, ReceiverId target_id, TimePoint now);
  void discard_failed_backup(const DiscardBackup& discard, ReceiverId holder_id, TimePoint now);
  void discard_other_content(const SlotReport& backup, ReceiverId holder_id, TimePoint now);
  void discard_stalled_backups(FrameKey key, TimePoint now);
  void update_saved_backups(FrameKey key, const CopyList& copies, TimePoint now);
  void replace_stalled_source(FrameKey key, const CopyList& copies, TimePoint now);
  void release_pieces(FrameKey key, const CopyList& copies, TimePoint now);
  void discard_surplus_backups(FrameKey key, const CopyList& copies, TimePoint now);
  void discard_absent_backup(FrameKey key, const CopyList& copies, TimePoint now);
  // True if the holder has been unable to find any file of the frame for kBackupDelay.
  bool is_empty_holder(FrameKey key, ReceiverId holder_id, const CopyList& copies,
                       TimePoint now) const;
  HolderSelector::Eligibility get_eligibility(FrameKey key, const CopyList& copies,
                                              TimePoint now) const;
  // True if the backup is still in transfer kBackupDelay after its assignment.
  bool is_transfer_overdue(const BackupRecord& backup, TimePoint now) const;
  bool needs_further_holder(FrameKey key, TimePoint now) const;
  void assign_backups(const CopyInventory& inventory, bool is_congested, TimePoint now);
  Protection get_protection(FrameKey key,
                            const std::function<bool(const BackupRecord&)>& is_counted,
                            TimePoint now) const;
  Protection get_expected_protection(FrameKey key, TimePoint now) const;
  bool is_read_overdue(FrameKey key, AttemptId attempt, TimePoint now) const;
  bool is_in_service(ReceiverId holder_id, TimePoint now) const;

  const ClusterState& state_;
  const FarmMonitor& farm_;
  LogPosition inherited_position_;  // Backups up to it are those of earlier leaders.
  ProposeCommand propose_command_;
  BackupTrigger trigger_;
  HolderSelector selector_;
  BackupPacer pacer_{state_, farm_};
  std::map<FrameKey, Plan> plans_;
  // Of the open attempts, at this check and at the previous one.
  std::map<AttemptId, Progress> progress_;
  std::map<AttemptId, Progress> previous_progress_;
  std::map<ReceiverId, TimePoint> save_times_;  // Of each holder's latest backup.
  TimePoint check_time_ = kLongAgo;             // Of the latest check.
  ScanPacer check_pacer_;
  bool has_finished_transfer_ = false;
  std::uint64_t overflow_count_ = UINT64_MAX;  // Of the run's frames, at the latest check.
  bool is_ring_blocked_ = false;               // A sender has just overflowed, or is about to.
};

}  // namespace tfb
