#pragma once

#include <deque>

#include "protocol/backup_timing.h"
#include "scheduler/copies/copy_inventory.h"
#include "scheduler/copies/full_senders.h"

namespace tfb {

// Decides which saved frames need backups. It keeps each receiver's frames in the order of their
// saves, and lists a frame when that becomes old or loses its slot. So a frame that is released in
// time is never visited.
class BackupTrigger {
 public:
  struct Verdict {
    TimePoint due_time = kNever;  // From when kBackupCopyTime counts; kNever if it is not due.
    // If it is not due: when to check it again, or kNever if take_frames will list it in time.
    TimePoint check_time = kNever;
  };

  BackupTrigger(const ClusterState& state, const FarmMonitor& farm, const FullSenders& full_senders)
      : state_(state), farm_(farm), full_senders_(full_senders) {}

  // Call for each event, after its command has been applied.
  void record_event(const LedgerEvent& event);
  // Call periodically. It visits every receiver.
  void check_receivers(TimePoint now);
  // Returns up to about `max_count` frames that may need backups. They may have been released.
  std::vector<FrameKey> take_frames(std::size_t max_count, TimePoint now);
  // For a saved frame. `exposure_time` is since when no running receiver is known to have it in a
  // slot, or kNever; the caller keeps it between calls. A frame that has a backup stays due.
  Verdict check_frame(FrameKey key, const CopyInventory& inventory, TimePoint& exposure_time,
                      TimePoint now) const;

 private:
  struct HeldFrame {
    FrameKey key;
    LogPosition slot_position = 0;  // It may be that of a later command of the same range.
  };
  struct Owner {
    bool is_down = false;
    bool is_queued = false;        // In queued_owner_ids_.
    std::deque<HeldFrame> frames;  // Saved in its slots and not moving, oldest first.
    // The first of these have been listed for their age, and since the receiver is down.
    std::size_t old_count = 0;
    std::size_t exposed_count = 0;
    LogPosition old_position = 0;  // Of the latest frame that has been listed for its age.
  };
  struct HoldSample {
    TimePoint time;
    Duration typical_hold_time{};
  };
  // Of the receivers of one partition, so that concurrent runs have their own.
  struct HoldTimes {
    std::vector<LogPosition> finished_positions;  // Of the slots, since the latest check.
    TimePoint finished_save_time = kLongAgo;      // Of the frames that were finished last.
    // Oldest first. The sum of time and typical_hold_time falls along the list.
    std::deque<HoldSample> samples;
  };

  Duration get_age(LogPosition position, TimePoint now) const;
  Duration get_owner_processing_time(ReceiverId receiver_id) const;
  Owner* find_loaded_owner(ReceiverId receiver_id);
  void load_owners();
  // Returns the frame's slot_position if the owner's list had it.
  std::optional<LogPosition> remove_frame(ReceiverId owner_id, FrameKey key);
  // After the cancellation of its move.
  void restore_frame(FrameKey key);
  // True if the frame's age is that of its entry in the owner's list.
  bool is_in_first_slot(FrameKey key, const FrameRecord& frame) const;
  void update_hold_times(HoldTimes& times, std::vector<Duration>& oldest_ages, TimePoint now) const;
  std::optional<FrameKey> take_owner_frame(ReceiverId owner_id, TimePoint now);
  // True if a sender of the frame is full while its run's receivers have a free slot. The frames
  // are then the reason that nothing is built, so their hold times show no stall of the workers.
  bool blocks_new_frames(FrameKey key) const;
  bool has_old_frame(ReceiverId owner_id, TimePoint now) const;
  void scan_frames(std::size_t max_count, std::vector<FrameKey>& keys);

  const ClusterState& state_;
  const FarmMonitor& farm_;
  const FullSenders& full_senders_;
  std::vector<Owner> owners_;  // By ReceiverId. Those from loaded_count_ on are not loaded.
  std::size_t loaded_count_ = 0;
  std::deque<ReceiverId> queued_owner_ids_;  // They have frames to list, and take turns.
  std::deque<FrameKey> retired_keys_;        // Of the frames of retired owners.
  std::array<HoldTimes, kMaxPartitionCount> hold_times_;
  std::array<bool, kMaxPartitionCount> has_free_slot_{};
  // One scan in a term finds the frames whose events preceded it.
  std::optional<FrameKey> scan_key_ = FrameKey{};
};

}  // namespace tfb
