#pragma once

#include <functional>

#include "scheduler/copies/backup_plan.h"
#include "scheduler/copies/copy_inventory.h"
#include "scheduler/copies/full_senders.h"
#include "scheduler/copies/holder_selector.h"

namespace tfb {

// Decides about the copies of one frame that is due: it ends stalled attempts, lets the senders
// release the frame, discards surplus backups, and tells which further backup the frame needs.
class BackupReviewer {
 public:
  // The owner may be dead, so its slot does not count as one of the two copies.
  static constexpr std::size_t kBackupCount = 2;

  // It applies the command to `state` at once.
  using ProposeCommand = std::function<bool(const Command& command, TimePoint now)>;
  using Source = std::optional<ReceiverId>;  // Empty: the senders.

  BackupReviewer(const ClusterState& state, const FarmMonitor& farm,
                 const FullSenders& full_senders, HolderSelector& selector,
                 const ProposeCommand& propose_command)
      : state_(state),
        farm_(farm),
        full_senders_(full_senders),
        selector_(selector),
        propose_command_(propose_command) {}

  void record_save(ReceiverId holder_id, TimePoint now);
  void discard_failed_backup(const DiscardBackup& discard, ReceiverId holder_id, BackupPlan& plan,
                             TimePoint now);
  // Discards the attempt. If it is for a frame's first backup, second ones give up their space.
  void handle_full_disk(const AttemptKey& backup, ReceiverId holder_id, BackupPlan& plan,
                        TimePoint now);
  void review_frame(FrameKey key, BackupPlan& plan, const CopyInventory& inventory, TimePoint now);

  // True if only an event, or a fault of one of its holders, can give the frame work again.
  bool is_settled(FrameKey key, const CopyList& copies, TimePoint now) const;
  // Includes the attempts that can succeed, and the backups whose holders may soon read them again.
  // `has_spare_capacity` is that of the frame's senders.
  std::size_t count_expected_backups(FrameKey key, const BackupPlan& plan, bool has_spare_capacity,
                                     TimePoint now) const;
  HolderSelector::Eligibility get_eligibility(FrameKey key, const BackupPlan& plan,
                                              const CopyList& copies, TimePoint now) const;
  // Of a further backup, in the order of preference.
  static std::vector<Source> list_sources(const BackupPlan& plan, const CopyList& copies);
  // The open backups that use a link.
  std::vector<BackupQueue::Transfer> list_transfers(FrameKey key, const BackupPlan& plan) const;

 private:
  // The backups, saved or open, that need no replacement.
  struct Protection {
    std::vector<AttemptId> attempts;  // Those on other hosts than the owner's come first.
    std::optional<ReceiverId> excluded_host_id;  // A further one must be on another host than it.
  };

  bool is_stalled(FrameKey key, BackupPlan& plan, AttemptId attempt, ReceiverId target_id,
                  TimePoint now) const;
  bool counts_slot(const FrameRecord& frame, const CopyList& copies, TimePoint now) const;
  void discard_stalled_backups(FrameKey key, BackupPlan& plan, TimePoint now);
  void update_saved_backups(FrameKey key, BackupPlan& plan, const CopyList& copies, TimePoint now);
  void replace_stalled_source(FrameKey key, BackupPlan& plan, const CopyList& copies,
                              TimePoint now);
  void release_pieces(FrameKey key, BackupPlan& plan, const CopyList& copies, TimePoint now);
  // True unless every receiver on another host than `holder_id` is shown to be unable to get a
  // copy.
  bool awaits_other_host(FrameKey key, BackupPlan& plan, const CopyList& copies,
                         ReceiverId holder_id, TimePoint now) const;
  void discard_surplus_backups(FrameKey key, const CopyList& copies, TimePoint now);
  void discard_absent_backup(FrameKey key, const BackupPlan& plan, const CopyList& copies,
                             TimePoint now);
  // True if the backup is still in transfer kBackupDelay after its assignment.
  bool is_transfer_overdue(const BackupRecord& backup, const BackupPlan& plan, TimePoint now) const;
  Protection get_protection(FrameKey key, const BackupFilter& is_counted, TimePoint now) const;
  Protection get_expected_protection(FrameKey key, const BackupPlan& plan, TimePoint now) const;

  const ClusterState& state_;
  const FarmMonitor& farm_;
  const FullSenders& full_senders_;
  HolderSelector& selector_;
  const ProposeCommand& propose_command_;
  LogPosition inherited_position_ = state_.position;  // Backups up to it are earlier leaders'.
  std::size_t displacement_index_ = 0;  // In ReceiverRecord::backups, where the next search begins.
  std::map<ReceiverId, TimePoint> save_times_;  // Of each holder's latest backup.
};

// False if the holder's backups need replacements.
bool is_holder_in_service(const ClusterState& state, const FarmMonitor& farm, ReceiverId holder_id,
                          TimePoint now);

}  // namespace tfb
