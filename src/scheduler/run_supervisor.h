#pragma once

#include "scheduler/distribution/replica_interface.h"
#include "scheduler/exclusion_monitor.h"
#include "scheduler/policy/leader.h"
#include "scheduler/run_boundaries.h"

namespace tfb {

// The run control that a leader does by itself: it records the senders of its cluster file, fixes
// an open start, notices a planned end, confirms a provisional one, finishes continued runs, and
// applies auto_exclude_after_s.
class RunSupervisor {
 public:
  RunSupervisor(Leader& leader, const FarmMonitor& farm, const ReplicaOptions& options,
                TimePoint now);

  // Call before Leader::advance_time, which would drop the frames before an open start.
  void advance_time(TimePoint now);
  // True if the frame ids that `command` depends on are not known yet. That ends within the frame
  // deadline, if the command is repeated meanwhile.
  bool must_defer_command(const OperatorCommand& command, TimePoint now);

 private:
  bool must_defer_stop(const StopRunRequest& request, TimePoint now);
  bool must_defer_inclusion(const ContinueRunRequest& request, TimePoint now);
  void confirm_provisional_end(TimePoint now);
  void exclude_failed_senders(TimePoint now);
  RunBoundaries get_boundaries(TimePoint now) const { return {state_, tracker_, timing_, now}; }

  Leader& leader_;
  const ClusterState& state_;
  const FrameTracker& tracker_;
  const FarmMonitor& farm_;
  const ReplicaOptions& options_;
  const Timing& timing_;
  ExclusionMonitor exclusions_;
  bool is_list_due_ = true;
  TimePoint check_time_ = kLongAgo;
  TimePoint first_stop_time_ = kLongAgo;  // When the deferred stop was first requested.
  TimePoint latest_stop_time_ = kLongAgo;
  TimePoint inclusion_time_ = kLongAgo;  // Until when inclusions wait for a stall of all readouts.
};

// The senders of the cluster file.
ListSenders make_sender_list(const ReplicaOptions& options);

// True if the latest run is running, or has not reached its planned end.
bool can_continue_run(const ClusterState& state);

// Returns the commands that continue the latest run with `senders`, or none if it ends before the
// boundary. It first proposes an open start, on which the boundary depends. If `senders` replace
// one that blocks the frames, a run without either comes first. The last run gets
// `requested_run_id`.
std::vector<Command> prepare_continuation(Leader& leader, const FarmMonitor& farm,
                                          std::optional<RunId> requested_run_id,
                                          std::vector<SenderId> senders, bool is_automatic,
                                          TimePoint now);

}  // namespace tfb
