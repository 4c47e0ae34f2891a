#pragma once

#include <deque>

#include "scheduler/distribution/replica_interface.h"
#include "scheduler/leader/condition_observer.h"
#include "scheduler/leader/node_registrar.h"
#include "scheduler/leader/outage_observer.h"
#include "scheduler/leader/receiver_scanner.h"
#include "scheduler/leader/run_controller.h"

namespace tfb {

// With more entries in flight, new commands wait and share one entry. find_committed_index relies
// on this limit, also for the logs of earlier releases.
inline constexpr std::uint64_t kMaxUncommittedEntryCount = 8;

// Exists only while a replica leads, for one term. It passes reports, requests and time to its
// components, submits their commands to the log, and answers requests once they are committed.
class Leader {
 public:
  // Begins the current term of `consensus`. `outage_start_time` is when this replica last had
  // a lasting leader. `committed_state` follows the log, and outlives the object.
  // `state_copy` equals it.
  Leader(const ClusterState& committed_state, ClusterState state_copy, const FarmMonitor& farm,
         const ReplicaOptions& options, Consensus& consensus, ReplicaOutput& output,
         TimePoint outage_start_time, TimePoint now, std::chrono::microseconds unix_time);

  void submit_command(std::uint64_t request_id, const OperatorCommand& command,
                      double frame_rate_hz, TimePoint now);
  // Returns false if the process must exit.
  template <typename Registration>
  [[nodiscard]] bool handle_registration(const Registration& registration, TimePoint now) {
    return registrar_.handle_registration(registration, now);
  }
  void handle_sender_status(const SenderStatus& status, TimePoint now);
  void handle_discards(const DiscardReport& report, TimePoint now);
  // Call after the FarmMonitor has stored a report of the receiver.
  void handle_receiver_change(ReceiverId receiver_id, TimePoint now) {
    proposer_.handle_receiver_change(receiver_id, now);
  }
  void handle_receiver_disconnect(ReceiverId receiver_id, TimePoint now) {
    proposer_.propose_command(ProbeReceiver{receiver_id}, now);
  }
  void handle_handover(const HandoverReport& report, TimePoint now);
  void complete_release_lookup(const ReleaseLookup& lookup, TimePoint now) {
    proposer_.get_claim_arbiter().complete_lookup(lookup, now);
  }
  // Call after each applied entry.
  void record_commit(LogPosition position, TimePoint now);
  // `frame_rate_hz` is the sum of all runs.
  void advance_time(double frame_rate_hz, TimePoint now, std::chrono::microseconds unix_time);
  TimePoint get_next_deadline() const;
  // Commands wait until `time`, so that they share one entry.
  void defer_submission(TimePoint time) { min_submit_time_ = time; }
  TimePoint get_last_submit_time() const { return last_submit_time_; }
  bool has_retry_command() const { return proposer_.has_retry_command(); }

  bool is_current() const { return consensus_.is_leader() && consensus_.get_term() == term_; }
  // Call before destroying a leader that is not current.
  void redirect_pending_commands();

  // The committed state with every proposed command.
  const ClusterState& get_state() const { return proposer_.get_state(); }
  const LossMonitor& get_loss_monitor() const { return proposer_.get_loss_monitor(); }
  LeaderEstimates get_estimates(TimePoint now, PartitionIndex index) const {
    return proposer_.get_estimates(now, index);
  }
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
  void add_run_controllers(TimePoint now);
  bool must_defer_command(const OperatorCommand& command, TimePoint now);

  const ClusterState& committed_state_;
  const FarmMonitor& farm_;
  const ReplicaOptions& options_;
  Consensus& consensus_;
  ReplicaOutput& output_;
  std::uint64_t term_;
  CommandProposer proposer_;
  std::deque<RunController> runs_;  // One for each partition.
  NodeRegistrar registrar_;
  ReceiverScanner scanner_;
  ConditionObserver observer_;
  OutageObserver outages_;
  std::deque<PendingRequest> requests_;
  RunUid committed_run_uid_ = committed_state_.get_latest_partition().run.run_uid;
  std::uint64_t submitted_entry_count_ = 0;  // Of this term, like the next two.
  std::uint64_t committed_entry_count_ = 0;
  // Up to the first entry that is submitted after the commit of the latest run start, which may be
  // empty. Without it, a forced recovery discards the start, so no request is answered before it.
  // A repeated request also requires an entry, and so does OutageObserver::lacks_witnesses.
  std::uint64_t required_entry_count_ = 0;
  TimePoint min_submit_time_ = kLongAgo;
  TimePoint last_submit_time_ = kLongAgo;
};

// The answer of a replica that cannot execute an operator command now.
CommandResult make_redirection(const Consensus& consensus);

}  // namespace tfb
