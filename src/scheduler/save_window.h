#pragma once

#include <deque>

#include "scheduler/cluster_state.h"

namespace tfb {

// The saves of the last balance window, and the period in which each receiver's next save keeps its
// count within the balance bound. Only for small farms; see journal/small-farms.md.
class SaveWindow {
 public:
  struct Limit {
    TimePoint release_time = kLongAgo;  // An earlier save would be one too many for a window.
    TimePoint deadline = kNever;        // A later one would leave a window one short.
  };

  struct Limits {
    std::vector<Limit> receivers;  // Indexed by ReceiverId. Empty if no limit applies.
    Duration frame_period{};
  };

  void record_save(ReceiverId receiver_id, std::chrono::microseconds entry_time, TimePoint now);
  // Open attempts count as saved at `now`.
  Limits compute_limits(const ClusterState& state, TimePoint now) const;

 private:
  std::deque<std::pair<std::chrono::microseconds, ReceiverId>> saves_;
  TimePoint latest_save_time_;
};

}  // namespace tfb
