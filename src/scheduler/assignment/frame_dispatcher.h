#pragma once

#include "scheduler/assignment/frame_assigner.h"
#include "scheduler/assignment/frame_expiry.h"

namespace tfb {

// Assigns, revokes and drops the unsaved frames of one partition. Only the limit of the
// leader's own thread is shared, so a run's backlog delays no frame of another.
class FrameDispatcher {
 public:
  using ProposeCommand = FrameAssigner::ProposeCommand;

  FrameDispatcher(const ClusterState& state, const PartitionState& partition,
                  const FarmMonitor& farm, const Timing& timing, LoadLimiter& limiter,
                  ProposeCommand propose_command, TimePoint outage_start_time, TimePoint now);
  FrameDispatcher(const FrameDispatcher&) = delete;
  FrameDispatcher& operator=(const FrameDispatcher&) = delete;

  // Call these with the events of every partition, and with its present and former receivers.
  void handle_event(const LedgerEvent& event, TimePoint now);
  void update_receiver(ReceiverId id, TimePoint now) { turns_.update_receiver(id, now); }
  void record_commit(LogPosition position, TimePoint now);

  void record_completion(const CompleteFrame& completion, TimePoint now);
  void drop_unavailable_frames(SenderId sender_id, RunFrames frames, Outcome reason, TimePoint now);
  void record_pieces(const SenderStatus& status, TimePoint now);
  void record_progress(const SlotReport& slot, TimePoint time) {
    attempts_.record_progress(slot, time);
    waits_.record_progress(slot, time);
  }

  bool is_check_due(TimePoint now) const { return now >= check_time_; }
  // A step calls these three in order. `awaits_claims` matters only if a check is due.
  void check_frames(bool awaits_claims, TimePoint now);
  void assign_frames(TimePoint now);
  void end_step() { was_credit_scarce_ = turns_.get_trusted_count() <= 1; }
  TimePoint get_next_deadline() const;

  const FrameTracker& get_tracker() const { return tracker_; }
  const UplinkAccounts& get_uplinks() const { return turns_.get_uplinks(); }
  HostLinks& get_host_links() { return turns_.get_host_links(); }
  ExtentPlanner& get_extents() { return turns_.get_extents(); }
  bool is_trusted(ReceiverId id, TimePoint now) { return turns_.is_trusted(id, now); }
  // True if the sender has just ended a silence of at most the allowance.
  bool has_just_stalled(SenderId sender_id, TimePoint now) const;
  double get_frame_rate_hz() const { return load_.get_frame_rate_hz(); }
  LeaderEstimates get_estimates(TimePoint now) const;
  bool is_congested() const { return admission_.has_queue(); }

 private:
  bool has_run(RunId run_id) const { return state_.find_partition(run_id) == &partition_; }
  // False if `event` is about a receiver of another partition.
  bool concerns_receivers(const LedgerEvent& event) const;
  std::size_t count_parallel_links(TimePoint now);
  void begin_backoff(const FrameRecord& frame, TimePoint now);
  void revoke_failed_attempts(TimePoint now);
  void drop_expired_frames(TimePoint now);

  const ClusterState& state_;
  const PartitionState& partition_;
  const FarmMonitor& farm_;
  Timing timing_;
  LoadLimiter& limiter_;
  ProposeCommand propose_command_;
  FrameTracker tracker_;
  PolicyContext context_;
  TurnQueue turns_;
  LoadMeter load_;
  AdmissionController admission_;
  AttemptMonitor attempts_;
  LookaheadProber prober_;
  WaitRecorder waits_;
  DropAttribution attribution_;
  FrameExpiry expiry_;
  FrameAssigner assigner_;
  TimePoint check_time_;
  TimePoint probe_time_;
  TimePoint step_time_ = kNever;     // Of the work that the latest step has left.
  Duration report_wait_duration_{};  // Of the consecutive checks that have awaited queued reports.
  AttemptId failed_group_id_{};      // Of the latest backoff.
  bool was_credit_scarce_ = false;
  bool is_check_step_ = false;
};

}  // namespace tfb
