#pragma once

#include <deque>

#include "scheduler/distribution/replica_interface.h"
#include "scheduler/leader/condition_observer.h"
#include "scheduler/leader/outage_observer.h"
#include "scheduler/leader/run_supervisor.h"
#include "scheduler/leader/supervisor.h"

namespace tfb {

// With more entries in flight, new commands wait and share one entry. find_committed_index relies
// on this limit, also for the logs of earlier releases.
inline constexpr std::uint64_t kMaxUncommittedEntryCount = 8;

// What exists only while a replica leads: it submits the Leader's commands to the log, and answers
// operator commands once they are committed.
class LeaderTerm {
 public:
  // Begins the current term of `consensus`. `outage_start_time` is that of Leader.
  // `committed_state` follows the log, and outlives the object.
  LeaderTerm(const ClusterState& committed_state, const FarmMonitor& farm,
             const ReplicaOptions& options, Consensus& consensus, ReplicaOutput& output,
             TimePoint outage_start_time, TimePoint now, std::chrono::microseconds unix_time);

  void submit_command(std::uint64_t request_id, const OperatorCommand& command,
                      double frame_rate_hz, TimePoint now);
  void handle_sender_status(const SenderStatus& status, TimePoint now);
  // Call after each applied entry.
  void record_commit(LogPosition position, TimePoint now);
  void advance_time(TimePoint now, std::chrono::microseconds unix_time);
  TimePoint get_next_deadline() const;
  // Commands wait until `time`, so that they share one entry.
  void defer_submission(TimePoint time) { min_submit_time_ = time; }
  TimePoint get_last_submit_time() const { return last_submit_time_; }

  bool is_current() const { return consensus_.is_leader() && consensus_.get_term() == number_; }
  // Call before destroying a term that is not current.
  void redirect_pending_commands();

  Leader& get_leader() { return leader_; }
  Supervisor& get_supervisor() { return supervisor_; }
  // Of the frames without an outcome.
  std::chrono::microseconds find_max_frame_age(TimePoint now) const;

 private:
  struct PendingRequest {
    std::uint64_t request_id = 0;
    LogPosition position = 0;  // The request is done when this is committed.
    CommandResult result;
  };

  // Returns kNever while there is no command, or no room for an entry.
  TimePoint get_submit_time() const;
  void add_run_supervisors(TimePoint now);
  bool must_defer_command(const OperatorCommand& command, TimePoint now);

  const ClusterState& committed_state_;
  const FarmMonitor& farm_;
  const ReplicaOptions& options_;
  Consensus& consensus_;
  ReplicaOutput& output_;
  std::uint64_t number_;
  Leader leader_;
  std::deque<RunSupervisor> runs_;  // One for each partition.
  Supervisor supervisor_;
  ConditionObserver observer_;
  OutageObserver outages_;
  std::deque<PendingRequest> requests_;
  RunUid committed_run_uid_ = committed_state_.get_latest_partition().run.run_uid;
  std::uint64_t submitted_entry_count_ = 0;  // Of this term, like the next two.
  std::uint64_t committed_entry_count_ = 0;
  // Up to the first entry that is submitted after the commit of the latest run start, which may be
  // empty. Without it, a forced recovery discards the start, so no request is answered before it.
  // A repeated request also requires an entry.
  std::uint64_t required_entry_count_ = 0;
  TimePoint min_submit_time_ = kLongAgo;
  TimePoint last_submit_time_ = kLongAgo;
};

// The answer of a replica that cannot execute an operator command now.
CommandResult make_redirection(const Consensus& consensus);

}  // namespace tfb
