#pragma once

#include "scheduler/distribution/replica_interface.h"
#include "scheduler/policy/leader.h"
#include "scheduler/run_boundaries.h"

namespace tfb {

// The run control that a leader does by itself: it records the senders of its cluster file, fixes
// an open start, finishes continued runs, and applies auto_exclude_after_s.
class RunSupervisor {
 public:
  RunSupervisor(Leader& leader, const FarmMonitor& farm, const ReplicaOptions& options,
                TimePoint now);

  // Call before Leader::advance_time, which would drop the frames before an open start.
  void advance_time(TimePoint now);
  // True if `command` would fix an open start too early. That ends within the drop age.
  bool must_defer_command(const OperatorCommand& command, TimePoint now) const;

 private:
  void exclude_blocking_senders(TimePoint now);
  // Returns the senders that keep frames from completing, with the time of the oldest such frame.
  std::map<SenderId, TimePoint> find_blocking_senders(TimePoint now) const;
  RunBoundaries get_boundaries(TimePoint now) const { return {state_, tracker_, timing_, now}; }

  Leader& leader_;
  const ClusterState& state_;
  const FrameTracker& tracker_;
  const FarmMonitor& farm_;
  const ReplicaOptions& options_;
  const Timing& timing_;
  bool is_list_due_ = true;
  TimePoint exclusion_check_time_ = kLongAgo;
  std::map<SenderId, TimePoint> blocking_start_times_;
};

// The senders of the cluster file.
ListSenders make_sender_list(const ReplicaOptions& options);

}  // namespace tfb
