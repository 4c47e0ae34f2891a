#pragma once

#include "scheduler/distribution/replica_interface.h"
#include "scheduler/leader/command_proposer.h"
#include "scheduler/runs/exclusion_monitor.h"
#include "scheduler/runs/inclusion_monitor.h"
#include "scheduler/runs/run_boundaries.h"
#include "scheduler/runs/sender_cost_monitor.h"

namespace tfb {

// The run control that a leader does by itself in one partition: it records the senders of its
// cluster file, fixes an open start, notices a planned end, confirms a provisional one, finishes
// continued runs, and excludes and includes senders automatically.
class RunController {
 public:
  RunController(CommandProposer& proposer, const FarmMonitor& farm, const ReplicaOptions& options,
                TimePoint now, PartitionIndex index = 0);

  // Call before CommandProposer::advance_time, which would drop the frames before an open start.
  void advance_time(TimePoint now);
  // True if the frame ids that `command` depends on are not known yet. That ends within the frame
  // deadline, if the command is repeated meanwhile.
  bool must_defer_command(const OperatorCommand& command, TimePoint now);

 private:
  bool must_defer_stop(const StopRunRequest& request, TimePoint now);
  bool must_defer_inclusion(const ContinueRunRequest& request, TimePoint now);
  bool must_defer_start(TimePoint now);
  void start_pending_run(TimePoint now);
  void confirm_provisional_end(TimePoint now);
  void exclude_failed_senders(TimePoint now);
  void include_healthy_senders(TimePoint now);
  RunBoundaries get_boundaries(TimePoint now) const { return {state_, tracker_, timing_, now}; }

  CommandProposer& proposer_;
  const ClusterState& state_;
  const FrameTracker& tracker_;
  const PartitionState& partition_ = tracker_.get_partition();
  const FarmMonitor& farm_;
  const ReplicaOptions& options_;
  const Timing& timing_;
  ExclusionMonitor exclusions_;
  SenderCostMonitor costs_;
  InclusionMonitor inclusions_;
  bool is_list_due_ = true;
  TimePoint check_time_ = kLongAgo;
  TimePoint first_stop_time_ = kLongAgo;  // When the deferred stop was first requested.
  TimePoint latest_stop_time_ = kLongAgo;
  TimePoint inclusion_time_ = kLongAgo;  // Until when inclusions wait for a stall of all readouts.
};

// The senders of the cluster file.
ListSenders make_sender_list(const ReplicaOptions& options);

// True if the latest run is running, or has not reached its planned end.
bool can_continue_run(const PartitionState& partition);
// False if the run of `request` can begin only after the latest has stopped.
bool can_continue_run(const ClusterState& state, const PartitionState& partition,
                      const ContinueRunRequest& request);
std::vector<SenderId> select_next_senders(const ClusterState& state,
                                          const PartitionState& partition,
                                          const ContinueRunRequest& request);

}  // namespace tfb
