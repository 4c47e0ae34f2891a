#pragma once

#include <deque>
#include <span>

#include "scheduler/state/cluster_state.h"

namespace tfb {

// Adds the frames and backups of view.receiver_id to `view`, in their form on the wire. Call one of
// the two methods that add them, once.
class ViewEntries {
 public:
  ViewEntries(const ClusterState& state, ReceiverView& view) : state_(state), view_(view) {}

  // Of all entries. A key can be repeated.
  std::deque<FrameKey> list_keys() const;
  void add_all_entries();
  // Adds those of the first `keys`, until they reach `max_cost`. Returns the count of those keys.
  std::ptrdiff_t add_entries(std::span<const FrameKey> keys, std::size_t max_cost);
  // In units of about 1 us and 50 bytes.
  std::size_t get_cost() const;

 private:
  ListedFrame describe_frame(FrameKey key, const FrameRecord& record, AttemptId attempt,
                             bool is_saved) const;
  void describe_attempt(const FrameRecord& record, std::optional<ReceiverId> source_id,
                        ListedFrame& frame);
  void add_own_frame(FrameKey key, const FrameRecord& record);
  void add_moving_frame(FrameKey key, const FrameRecord& record, const FrameMove& move);
  void add_backups(FrameKey key, const FrameRecord& record);
  void complete_entries();

  const ClusterState& state_;
  ReceiverView& view_;
  std::size_t sender_id_count_ = 0;
};

}  // namespace tfb
