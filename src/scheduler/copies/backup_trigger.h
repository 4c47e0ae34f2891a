#pragma once

#include "protocol/backup_timing.h"
#include "scheduler/health/farm_monitor.h"

namespace tfb {

// Decides which saved frames need backups. A scan has two passes over the frames: the first
// measures the typical hold time, and the second finds the frames that are due. A scan of many
// frames takes several slices.
class BackupTrigger {
 public:
  BackupTrigger(const ClusterState& state, const FarmMonitor& farm) : state_(state), farm_(farm) {}

  // Has no effect during a scan.
  void begin_scan(TimePoint now);
  // Call in each step. Visits a slice of the frames if one is due.
  void continue_scan(TimePoint now);
  // Returns them in ascending order. A frame that has a backup stays due until its release.
  std::vector<FrameKey> list_due_frames();
  // From when kBackupCopyTime counts, for a frame that list_due_frames has just returned.
  TimePoint get_due_time(FrameKey key) const { return watched_frames_.at(key).due_time; }

 private:
  enum class Pass : std::uint8_t { kNone, kHoldTimes, kDueFrames };

  struct HeldFrame {
    FrameKey key;
    LogPosition slot_position = 0;
  };

  struct WatchedFrame {
    // Since when no running receiver is known to have the frame in a slot.
    TimePoint exposure_time = kNever;
    // The part of a stall of the farm that the frame has waited through ends at this time.
    TimePoint allowance_end_time = kLongAgo;
    TimePoint due_time = kNever;
  };

  Duration get_age(LogPosition position, TimePoint now) const;
  bool is_typical_receiver(ReceiverId receiver_id, TimePoint now) const;
  void record_hold_time(FrameKey key, const FrameRecord& frame, TimePoint now);
  void record_finished_frames(std::optional<FrameKey> end_key, TimePoint now);
  void update_typical_hold_time(TimePoint now);
  void check_frame(FrameKey key, const FrameRecord& frame, TimePoint now);
  bool is_held_too_long(const FrameRecord& frame, WatchedFrame& watched, TimePoint now) const;

  const ClusterState& state_;
  const FarmMonitor& farm_;
  std::map<FrameKey, WatchedFrame> watched_frames_;  // Those with any of its times.
  Pass pass_ = Pass::kNone;
  FrameKey next_key_;
  TimePoint slice_time_ = kLongAgo;  // The earliest of the next slice.
  // Ascending. The first pass moves each held frame from the second list to the first.
  std::deque<HeldFrame> held_frames_;
  std::deque<HeldFrame> previous_frames_;
  std::vector<Duration> hold_times_;     // By ReceiverId: the longest in this pass.
  std::vector<Duration> finished_ages_;  // Of the previous_frames_ that this pass has not found.
  std::uint64_t reconstructed_count_ = UINT64_MAX;
  Duration finished_age_{};  // Of the frames that were finished last, at update_time_.
  Duration typical_hold_time_{};
  TimePoint update_time_ = kLongAgo;
};

}  // namespace tfb
