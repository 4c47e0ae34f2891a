#pragma once

#include "protocol/backup_timing.h"
#include "scheduler/policy/farm_monitor.h"

namespace tfb {

// Decides which saved frames need backups.
class BackupTrigger {
 public:
  BackupTrigger(const ClusterState& state, const FarmMonitor& farm) : state_(state), farm_(farm) {}

  // Returns them in ascending order. A frame that has a backup stays due until its release.
  std::vector<FrameKey> find_due_frames(TimePoint now);

 private:
  struct ReceiverSample {
    Duration hold_time{};  // Of its oldest frame.
    std::int64_t finished_count = 0;
  };

  ReceiverSample sample_receiver(const ReceiverRecord& receiver, TimePoint now) const;
  Duration get_hold_time(const FrameRecord& frame, TimePoint now) const;
  void update_typical_hold_time(TimePoint now);
  bool is_held_too_long(const FrameRecord& frame, TimePoint now) const;

  const ClusterState& state_;
  const FarmMonitor& farm_;
  // Since when no running receiver is known to have the frame in a slot.
  std::map<FrameKey, TimePoint> exposure_times_;
  std::vector<ReceiverSample> samples_;  // Of the latest update; indexed by ReceiverId.
  Duration finished_age_{};              // The present age of the frames that were finished last.
  Duration typical_hold_time_{};
  TimePoint update_time_ = kLongAgo;
};

}  // namespace tfb
