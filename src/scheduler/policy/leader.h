#pragma once

#include "scheduler/policy/backup_planner.h"
#include "scheduler/policy/frame_assigner.h"
#include "scheduler/policy/frame_expiry.h"
#include "scheduler/policy/loss_monitor.h"

namespace tfb {

// Turns reports and time into commands, for one term. It applies each command at once to its own
// copy of the state, which is what the committed state will be if the term lasts.
class Leader {
 public:
  // `outage_start_time` is when this replica last had a lasting leader.
  Leader(ClusterState committed_state, const BeginTerm& term, const FarmMonitor& farm,
         const Timing& timing, TimePoint outage_start_time, TimePoint now);

  // Returns false, and proposes nothing, if the state does not allow `command`.
  bool propose_command(const Command& command, TimePoint now);
  void handle_sender_status(const SenderStatus& status, TimePoint now);
  // Acts on the FarmMonitor's latest knowledge of the receiver.
  void handle_receiver_change(ReceiverId receiver_id, TimePoint now);
  void handle_handover(const HandoverReport& report, TimePoint now);
  // Proposes a PathTest, unless a request that its client is still repeating has one that covers
  // it.
  void request_path_test(const TestPaths& test, TimePoint now);
  // The next request needs a new test.
  void end_path_test() { path_request_time_ = kLongAgo; }
  void record_commit(LogPosition position, TimePoint now);
  void advance_time(TimePoint now);
  TimePoint get_next_deadline() const;

  // When the proposed commands should be submitted.
  TimePoint get_submit_time() const { return submit_time_; }
  std::vector<Command> take_commands(std::size_t max_count);

  const ClusterState& get_state() const { return state_; }
  const FrameTracker& get_tracker() const { return tracker_; }
  const LossMonitor& get_loss_monitor() const { return losses_; }
  LeaderEstimates get_estimates(TimePoint now) const;
  bool is_congested() const { return admission_.has_queue(); }

 private:
  void handle_event(const LedgerEvent& event, TimePoint now);
  void handle_slot_report(const ReceiverReport& report, const SlotReport& slot, TimePoint now);
  void handle_unserved_attempt(SenderId sender_id, const AttemptKey& unserved, TimePoint now);
  void revoke_failed_attempts(TimePoint now);
  void drop_expired_frames(TimePoint now);

  ClusterState state_;
  const FarmMonitor& farm_;
  Timing timing_;
  FrameTracker tracker_;
  PolicyContext context_;
  TurnQueue turns_;
  LoadMeter load_;
  AdmissionController admission_;
  AttemptMonitor attempts_;
  LookaheadProber prober_;
  FrameExpiry expiry_;
  FrameAssigner assigner_;
  LossMonitor losses_;
  BackupPlanner backups_;
  std::deque<Command> commands_;
  TimePoint submit_time_ = kNever;
  TimePoint check_time_;
  TimePoint probe_time_;
  Duration report_wait_duration_{};  // Of the consecutive checks that have awaited queued reports.
  TimePoint path_request_time_ = kLongAgo;
  bool was_credit_scarce_ = false;
};

}  // namespace tfb
