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
  void record_success(ReceiverId holder_id);
  // The receiver is not chosen until the next update_candidates.
  void remove_candidate(ReceiverId holder_id) { std::erase(candidates_, holder_id); }
  bool has_failed(ReceiverId holder_id) const;
  // True if a receiver on another host than the frame's owner is in service.
  bool has_remote_candidate(const FrameRecord& frame) const;
  // The same, without the receivers whose latest backup has failed.
  bool has_healthy_remote_candidate(const FrameRecord& frame) const;
  // Whether or not it has capacity now.
  bool has_eligible_candidate(FrameKey key, bool allows_owner_host) const;
  std::optional<ReceiverId> choose_holder(FrameKey key, bool allows_owner_host,
                                          TimePoint now) const;

 private:
  struct Holder {
    TimePoint up_time = kNever;  // Since when it has been up.
    TimePoint failure_time = kLongAgo;
    std::ptrdiff_t name_index = 0;  // In the order of the names.
  };

  bool is_eligible(ReceiverId holder_id, FrameKey key, bool allows_owner_host) const;
  bool is_on_owner_host(ReceiverId holder_id, const FrameRecord& frame) const;
  int count_host_copies(ReceiverId holder_id, const FrameRecord& frame) const;
  bool has_capacity(ReceiverId holder_id, std::uint64_t frame_bytes) const;
  bool is_near_other_holder(ReceiverId holder_id, const FrameRecord& frame) const;

  const ClusterState& state_;
  const FarmMonitor& farm_;
  const HostLinks& host_links_;
  std::vector<Holder> holders_;  // Indexed by ReceiverId.
  std::vector<ReceiverId> candidates_;
};

}  // namespace tfb
