#pragma once

#include "scheduler/assignment/host_links.h"

namespace tfb {

// Chooses the receiver that stores a backup.
class HolderSelector {
 public:
  struct Eligibility {
    bool allows_owner_host = false;
    // The frame's holders that can find none of its files. Its other holders are not eligible.
    std::vector<ReceiverId> empty_holder_ids;
  };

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
  bool has_eligible_candidate(FrameKey key, const Eligibility& eligibility) const;
  // In a large farm, it compares a sample of the candidates.
  std::optional<ReceiverId> choose_holder(FrameKey key, const Eligibility& eligibility,
                                          TimePoint now);

 private:
  struct Holder {
    TimePoint up_time = kNever;  // Since when it has been up.
    TimePoint failure_time = kLongAgo;
    std::ptrdiff_t name_index = 0;  // In the order of the names.
  };

  bool is_eligible(ReceiverId holder_id, FrameKey key, const Eligibility& eligibility) const;
  bool is_on_owner_host(ReceiverId holder_id, const FrameRecord& frame) const;
  int count_host_copies(ReceiverId holder_id, const FrameRecord& frame) const;
  bool is_near_other_holder(ReceiverId holder_id, const FrameRecord& frame) const;

  const ClusterState& state_;
  const FarmMonitor& farm_;
  const HostLinks& host_links_;
  std::vector<Holder> holders_;  // Indexed by ReceiverId.
  std::vector<ReceiverId> candidates_;
  std::size_t next_index_ = 0;  // In candidates_, where the next sample begins.
};

// False while a further backup would exceed the memory, link or file limit of `holder_id`.
bool has_backup_capacity(const ClusterState& state, const FarmMonitor& farm, ReceiverId holder_id,
                         const FrameRecord& added_frame);

}  // namespace tfb
