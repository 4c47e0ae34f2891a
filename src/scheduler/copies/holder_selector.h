#pragma once

#include "scheduler/assignment/host_links.h"
#include "scheduler/copies/backup_queue.h"

namespace tfb {

// Chooses the receiver that stores a backup. A saved frame's safety goes before another run's
// throughput: a delay to that run lowers a receiver's rank and limits it to one transfer, but
// excludes it only from a frame that has copies on two hosts without it.
class HolderSelector {
 public:
  struct Eligibility {
    std::optional<ReceiverId> excluded_host_id;  // The receivers on its host are not eligible.
    // The frame's holders that can find none of its files. Its other holders are not eligible.
    std::vector<ReceiverId> empty_holder_ids;
    PartitionIndex partition_index = 0;  // The one that serves the frame's run.
    bool is_first_backup = false;
    bool is_on_two_hosts = false;     // With the backups that are expected in time.
    bool is_late = false;             // It can no longer wait for a preferred holder's capacity.
    TimePoint start_time = kLongAgo;  // An earlier failure does not show that a holder is unable.
  };

  HolderSelector(const ClusterState& state, const FarmMonitor& farm, const HostLinks& host_links)
      : state_(state), farm_(farm), host_links_(host_links) {}

  // Call periodically, and before choose_holder.
  void update_candidates(PartitionSet congested_partitions, TimePoint now);
  // The receiver is chosen only after those whose latest failure is older.
  void record_failure(ReceiverId holder_id, TimePoint now);
  // It is a failure too. The receiver is not eligible while these calls are repeated.
  void record_blocked_write(ReceiverId holder_id, TimePoint now);
  // Its disk is full. For kBackupCopyTime, it gets no second backup.
  void reserve_for_first_backups(ReceiverId holder_id, TimePoint now);
  void record_success(ReceiverId holder_id);
  // True if the receiver's latest backup has failed at `start_time` or later.
  bool has_failed_since(ReceiverId holder_id, TimePoint start_time) const;
  // True if a receiver on another host than `receiver_id` is in service.
  bool has_remote_candidate(ReceiverId receiver_id) const;
  // Whether or not it is up, has capacity now, or would delay another run.
  bool is_eligible(ReceiverId holder_id, FrameKey key, const Eligibility& eligibility) const;
  // Whether or not it has capacity now.
  bool has_eligible_candidate(FrameKey key, const Eligibility& eligibility) const;
  // In a large farm, it compares a sample of the candidates. `queue` is that of the frame's run.
  std::optional<ReceiverId> choose_holder(FrameKey key, const Eligibility& eligibility,
                                          const BackupQueue& queue, TimePoint now);

 private:
  struct Holder {
    TimePoint up_time = kNever;  // Since when it has been up.
    TimePoint failure_time = kLongAgo;
    TimePoint blocked_time = kLongAgo;  // Of the latest record_blocked_write.
    TimePoint reservation_time = kLongAgo;
    bool has_broken_path = false;   // To a running sender.
    std::ptrdiff_t name_index = 0;  // In the order of the names.
  };

  Holder& get_holder(ReceiverId holder_id);
  bool is_in_other_run(ReceiverId holder_id, const Eligibility& eligibility) const;
  bool delays_other_run(ReceiverId holder_id, const FrameRecord& frame,
                        const Eligibility& eligibility) const;
  bool accepts_backup(ReceiverId holder_id, const Eligibility& eligibility, TimePoint now) const;
  int count_host_copies(ReceiverId holder_id, const FrameRecord& frame) const;
  bool is_near_other_holder(ReceiverId holder_id, const FrameRecord& frame) const;

  const ClusterState& state_;
  const FarmMonitor& farm_;
  const HostLinks& host_links_;
  std::vector<Holder> holders_;  // Indexed by ReceiverId.
  std::vector<ReceiverId> candidates_;
  PartitionSet congested_partitions_;
  std::size_t next_index_ = 0;  // In candidates_, where the next sample begins.
};

// False while a further backup would exceed the memory or link limit of `holder_id`.
bool has_backup_capacity(const ClusterState& state, const FarmMonitor& farm, ReceiverId holder_id,
                         const FrameRecord& added_frame);

}  // namespace tfb
