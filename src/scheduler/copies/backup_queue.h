#pragma once

#include <bitset>
#include <set>

#include "scheduler/copies/backup_pacer.h"

namespace tfb {

using PartitionSet = std::bitset<kMaxPartitionCount>;

// The frames of one run that await a backup, and the run's backups in transfer.
class BackupQueue {
 public:
  // With 60 to 250 frames in transfer, this adds 3 to 13% to the senders' load, and copies the
  // frames of a rack within 3 s. BackupPacer starts first backups beyond it.
  static constexpr std::size_t kMaxTransferCount = 8;

  struct Transfer {
    ReceiverId holder_id{};
    std::optional<ReceiverId> source_id;
  };
  // What one frame contributes.
  struct Demand {
    TimePoint due_time = kNever;  // If it awaits its first backup.
    // If a backup can be assigned now. Within the first backups and the others, the earliest leads.
    TimePoint order_time = kNever;
    std::vector<Transfer> transfers;
  };

  BackupQueue(RunId run_id, const ClusterState& state, const FarmMonitor& farm)
      : run_id_(run_id), state_(state), pacer_(farm) {}

  // `demand` is the frame's previous one, or empty, and becomes `next`.
  void replace_demand(FrameKey key, Demand& demand, Demand next);
  // Call in each step, before the methods below.
  void advance_time(PartitionSet congested_partitions, TimePoint now);
  bool has_spare_capacity() const { return pacer_.has_spare_capacity(); }
  // Returns the leading frame of those that await a first backup, or of the others, if the limits
  // allow a further transfer.
  std::optional<FrameKey> find_next_frame(bool is_first_backup) const;
  bool has_first_backup_to_assign() const { return !first_frames_.empty(); }
  // False if a further transfer must go to a receiver that already has one.
  bool can_use_idle_link() const;
  bool has_transfer(ReceiverId holder_id) const { return transfer_counts_.contains(holder_id); }
  // A receiver serves few copies at once, and refuses further ones.
  bool can_use_source(ReceiverId source_id) const;
  void record_first_backup();

 private:
  using Frames = std::set<std::pair<TimePoint, FrameKey>>;

  Frames& get_frames(const Demand& demand) {
    return demand.due_time != kNever ? first_frames_ : further_frames_;
  }

  RunId run_id_;
  const ClusterState& state_;
  BackupPacer pacer_;
  Frames first_frames_;
  Frames further_frames_;
  std::map<ReceiverId, std::size_t> transfer_counts_;  // By holder. None is 0.
  std::map<ReceiverId, std::size_t> source_counts_;    // Likewise by source.
  std::size_t transfer_count_ = 0;
  std::size_t max_transfer_count_ = 0;  // Without the pacer's starts.
  std::size_t start_count_ = 0;
};

}  // namespace tfb
