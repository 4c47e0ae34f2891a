#pragma once

#include "consensus/consensus.h"
#include "scheduler/policy/leader.h"

namespace tfb {

// Finds changes in the nodes' conditions, which the leader writes to the ledger for diagnosis.
class ConditionObserver {
 public:
  ConditionObserver(const Leader& leader, const FarmMonitor& farm, TimePoint now);

  // Returns nothing until a period after the previous search.
  std::vector<ConditionObserved> find_changes(const Consensus& consensus, TimePoint now);

 private:
  struct SenderTraffic {
    std::size_t lost_connection_count = 0;
    bool is_readout_late = false;
  };

  std::vector<SenderTraffic> survey_senders(TimePoint now) const;
  NodeCondition find_sender_condition(SenderId sender_id, const SenderTraffic& traffic,
                                      TimePoint now) const;
  ConditionObserved find_receiver_condition(ReceiverId receiver_id, TimePoint now);

  const ClusterState& state_;
  const FrameTracker& tracker_;
  const FarmMonitor& farm_;
  TimePoint start_time_;
  TimePoint search_time_;
  Duration leader_stall_time_{};  // At that search.
  std::vector<bool> is_replica_silent_;
  std::vector<std::uint64_t> worker_lost_counts_;  // Indexed by ReceiverId.
};

}  // namespace tfb
