#pragma once

#include "scheduler/policy/host_links.h"

namespace tfb {

// Chooses the receiver that stores a backup.
class HolderSelector {
 public:
  HolderSelector(const ClusterState& state, const FarmMonitor& farm, const HostLinks& host_links)
      : state_(state), farm_(farm), host_links_(host_links) {}

  // Call periodically, and before choose_holder.
  void update_candidates(TimePoint now);
  // The receiver is chosen only after those whose latest failure is older.
  void record_failure(ReceiverId holder_id, TimePoint now);
  std::optional<ReceiverId> choose_holder(FrameKey key, TimePoint now) const;

 private:
  struct Holder {
    TimePoint up_time = kNever;  // Since when it has been up.
    TimePoint failure_time = kLongAgo;
    std::ptrdiff_t name_index = 0;  // In the order of the names.
  };

  bool has_capacity(ReceiverId holder_id, std::uint64_t frame_bytes) const;
  bool is_near_other_holder(ReceiverId holder_id, const FrameRecord& frame) const;

  const ClusterState& state_;
  const FarmMonitor& farm_;
  const HostLinks& host_links_;
  std::vector<Holder> holders_;  // Indexed by ReceiverId.
  std::vector<ReceiverId> candidates_;
};

}  // namespace tfb
