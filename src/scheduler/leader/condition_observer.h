#pragma once

#include <set>

#include "consensus/consensus.h"
#include "scheduler/leader/command_proposer.h"

namespace tfb {

// Finds changes in the nodes' conditions, which the leader writes to the ledger for diagnosis.
class ConditionObserver {
 public:
  // `outage_start_time` is that of Leader.
  ConditionObserver(const CommandProposer& proposer, const FarmMonitor& farm,
                    TimePoint outage_start_time, TimePoint now);

  // Returns nothing until a period after the previous search.
  std::vector<Command> find_changes(const Consensus& consensus, TimePoint now);

 private:
  struct SenderTraffic {
    std::size_t lost_connection_count = 0;
    bool is_readout_late = false;
  };

  void begin_reconnection(TimePoint outage_end_time);
  void update_reconnection();
  Duration get_max_silence() const;
  RecordSilence measure_silence(TimePoint now) const;
  std::optional<ConditionObserved> find_pause(ReceiverId receiver_id, TimePoint now);
  std::vector<SenderTraffic> survey_senders(TimePoint now) const;
  static void find_late_readouts(const FrameTracker& tracker, std::vector<SenderTraffic>& traffic,
                                 TimePoint now);
  NodeCondition find_sender_condition(SenderId sender_id, const SenderTraffic& traffic,
                                      TimePoint now) const;
  ConditionObserved find_receiver_condition(ReceiverId receiver_id, TimePoint now);

  const ClusterState& state_;
  const CommandProposer& proposer_;
  const FarmMonitor& farm_;
  TimePoint start_time_;
  TimePoint search_time_;
  Duration leader_stall_time_{};  // At that search.
  // After an outage of the schedulers, a receiver that has not reported since keeps its condition
  // until reconnection_deadline_.
  TimePoint outage_end_time_ = kLongAgo;
  TimePoint reconnection_deadline_ = kLongAgo;
  std::set<ReceiverId> reconnecting_receivers_;
  std::map<ReceiverId, std::uint32_t> pause_counts_;  // Of the recorded pauses.
  std::vector<bool> is_replica_silent_;
  std::vector<std::uint64_t> worker_lost_counts_;  // Indexed by ReceiverId.
};

}  // namespace tfb
