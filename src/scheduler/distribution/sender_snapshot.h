// Creates the SenderSnapshot messages of a state.
#pragma once

#include <set>

#include "scheduler/state/cluster_state.h"

namespace tfb {

// Returns nullptr unless the frame has an open move that needs the senders' pieces.
const FrameMove* find_move_from_senders(const ClusterState& state, FrameKey key);
// As in Decisions.
std::vector<RunId> list_open_run_ids(const ClusterState& state);

// Fills every field of `snapshot` but the lists of frames. No such field grows with the frames.
void describe_cluster(const ClusterState& state, SenderId sender_id, bool has_lost_point,
                      SenderSnapshot& snapshot);

// Lists the frames for one sender, kMaxPartFrameCount in each part, while the state keeps changing.
// It lists a frame again if an event has concerned it since, so the parts add up to the state at
// the time of the last one. See journal/bounded-messages.md.
class SnapshotSplitter {
 public:
  explicit SnapshotSplitter(const ClusterState& state) : state_(state) {}

  // Call for each entry that is applied to the state.
  void record_events(const std::vector<LedgerEvent>& events);
  void record_receipt(const SnapshotReceipt& receipt) { received_count_ = receipt.part_count; }

  bool is_next_part_last() const;
  // True if the next part is not the last, and few parts lack a receipt.
  bool is_part_due() const;
  // Fills the lists of frames.
  SenderSnapshot take_part();

 private:
  void record_change(FrameKey key);

  const ClusterState& state_;
  std::optional<FrameKey> next_key_ = FrameKey{};  // Empty once every frame has been listed.
  std::set<FrameKey> changed_keys_;                // Those below next_key_.
  std::uint32_t part_count_ = 0;
  std::uint32_t received_count_ = 0;
};

}  // namespace tfb
