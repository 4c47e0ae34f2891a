// Decides which receivers of a partition get no frames because of their workers.
#pragma once

#include "scheduler/health/farm_monitor.h"

namespace tfb {

class WorkerMonitor {
 public:
  WorkerMonitor(const ClusterState& state, const FarmMonitor& farm, TimePoint now,
                PartitionIndex index = 0)
      : state_(state), farm_(farm), partition_index_(index), start_time_(now), rate_time_(now) {}

  // `frame_rate_hz` is that of the last second.
  std::vector<SetWorkerFault> find_changes(double frame_rate_hz, TimePoint now);

 private:
  // The receivers that are up and selected, and that no operator has drained.
  struct FarmSummary {
    double capacity_hz = 0;     // Of those without a WorkerFault.
    int nonfull_count = 0;      // Those of them that have a free slot.
    Duration stall_duration{};  // Shared by most of those without kFailing.
  };

  FarmSummary summarize_farm(TimePoint now) const;
  void record_rate(double frame_rate_hz, TimePoint now);
  bool has_free_slot(ReceiverId receiver_id) const;
  WorkerFault choose_fault(ReceiverId receiver_id, const FarmSummary& summary, TimePoint now);
  bool is_available(ReceiverId receiver_id, TimePoint now) const;
  bool is_blocked_alone(ReceiverId receiver_id, Duration farm_stall_duration, TimePoint now);

  const ClusterState& state_;
  const FarmMonitor& farm_;
  PartitionIndex partition_index_;
  TimePoint start_time_;
  // Indexed by ReceiverId: when the receiver was last stalled together with the farm.
  std::vector<TimePoint> common_stall_times_;
  // Each follows the frame rate at once in one direction, and slowly in the other.
  double min_rate_hz_ = 0;
  double max_rate_hz_ = 0;
  TimePoint rate_time_;
};

// Returns kWorkersFailing, kWorkerHung or kWorkerAbsent if it outranks a full receiver's kFull.
std::optional<NodeCondition> find_worker_condition(const ReceiverRecord& receiver,
                                                   const ReceiverReport& report);

}  // namespace tfb
