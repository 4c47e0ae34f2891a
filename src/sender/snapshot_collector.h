#pragma once

#include <map>

#include "protocol/messages.h"
#include "protocol/timing.h"

namespace tfb {

// Joins the parts of the snapshots that the replicas send. It has receipts for one replica at a
// time, so the others send only their first parts.
class SnapshotCollector {
 public:
  struct Receipt {
    ReplicaIndex replica = 0;
    SnapshotReceipt message;
  };

  explicit SnapshotCollector(const Timing& timing) : timeout_(timing.get_sender_timeout()) {}

  // False if it lacks an earlier part. The replica must then begin again.
  bool can_add_part(ReplicaIndex replica, const SenderSnapshot& part) const;
  // Requires can_add_part. Returns the snapshot after its last part, and discards all other parts.
  std::optional<SenderSnapshot> add_part(ReplicaIndex replica, SenderSnapshot part);
  void discard_parts(ReplicaIndex replica) { assemblies_.erase(replica); }
  std::optional<Receipt> take_receipt(TimePoint now);

 private:
  struct Assembly {
    void take_frames(SenderSnapshot& part);
    void move_frames_to(SenderSnapshot& snapshot);

    std::uint32_t part_count = 0;
    bool needs_receipt = false;
    FrameMap<UnreleasedFrame> saved_frames;
    FrameMap<bool> held_frames;  // A set: SenderSnapshot::unreleased_frames.
    FrameMap<FrameAssigned> open_attempts;
    std::multimap<FrameKey, BackupAssigned> open_backups;
  };

  Duration timeout_;
  std::map<ReplicaIndex, Assembly> assemblies_;
  ReplicaIndex selected_replica_ = 0;
  TimePoint receipt_time_ = kLongAgo;
};

}  // namespace tfb
