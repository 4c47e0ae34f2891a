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
  struct HeldFrame {
    FrameKey key;
    LogPosition slot_position = 0;
  };

  void update_finished_age(const std::vector<HeldFrame>& previous_frames, TimePoint now);
  Duration get_age(LogPosition position, TimePoint now) const;
  void update_typical_hold_time(Duration elapsed, TimePoint now);
  bool is_held_too_long(FrameKey key, const FrameRecord& frame, Duration previous_allowance,
                        TimePoint now);

  const ClusterState& state_;
  const FarmMonitor& farm_;
  // Since when no running receiver is known to have the frame in a slot.
  std::map<FrameKey, TimePoint> exposure_times_;
  // The part of a stall of the farm that each frame has waited through, less the time since then.
  std::map<FrameKey, Duration> stall_allowances_;
  // Both as of the latest update.
  std::vector<HeldFrame> held_frames_;
  std::uint64_t reconstructed_count_ = UINT64_MAX;
  Duration finished_age_{};  // The present age of the frames that were finished last.
  Duration typical_hold_time_{};
  TimePoint update_time_ = kLongAgo;
};

}  // namespace tfb
