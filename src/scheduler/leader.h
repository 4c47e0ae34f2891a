#pragma once

#include "scheduler/attempt_monitor.h"
#include "scheduler/backlog_pacer.h"
#include "scheduler/loss_monitor.h"
#include "scheduler/save_sequencer.h"
#include "scheduler/turn_extender.h"
#include "scheduler/turn_queue.h"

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
  void note_commit(LogPosition position, TimePoint now);
  void advance_time(TimePoint now);
  TimePoint get_next_deadline() const;

  // When the proposed commands should be submitted.
  TimePoint get_submit_time() const { return submit_time_; }
  std::vector<Command> take_commands(std::size_t max_count);

  const ClusterState& get_state() const { return state_; }
  const FrameTracker& get_tracker() const { return tracker_; }
  const LossMonitor& get_loss_monitor() const { return losses_; }

 private:
  struct Wait {
    TimePoint start_time;
    // After a silent failure, a receiver that has reported since this time is preferred.
    TimePoint report_time = kLongAgo;
  };

  void handle_event(const LedgerEvent& event, TimePoint now);
  void handle_slot_report(const ReceiverReport& report, const SlotReport& slot, TimePoint now);
  void handle_unserved_attempt(SenderId sender_id, const AttemptKey& unserved, TimePoint now);
  void finish_attempt(const SlotReport& slot, TimePoint now);
  void save_due_attempts(TimePoint now);
  void revoke_failed_attempts(TimePoint now);
  void complete_frame(FrameKey key, TimePoint now);
  void queue_blocked_frames(TimePoint now);
  bool is_blocked_by_outage(const FrameTracker::Frame& frame, TimePoint now) const;
  void assign_incomplete_frame(FrameKey key, TimePoint now);
  void propose_assignment(FrameKey key, const TurnQueue::Choice& choice, std::uint64_t frame_bytes,
                          std::uint64_t payload_bytes, TimePoint now);
  void assign_frames(TimePoint now);
  bool is_turn_due(FrameKey key, TimePoint now) const;
  void assign_or_refuse(FrameKey key, const Wait& wait, TimePoint now);
  bool fits_any_receiver(std::uint64_t frame_bytes) const;
  void drop_expired_frames(TimePoint now);
  void drop_expired_frame(FrameId frame_id, TimePoint now);
  void probe_next_receivers(TimePoint now);
  bool is_expired(FrameId frame_id, TimePoint now) const;
  std::chrono::microseconds get_age(FrameKey key, TimePoint now) const;

  ClusterState state_;
  const FarmMonitor& farm_;
  Timing timing_;
  FrameTracker tracker_;
  TurnQueue turns_;
  LoadMeter load_;
  TurnExtender extender_;
  AttemptMonitor attempts_;
  BacklogPacer pacer_;
  SaveSequencer saves_;
  LossMonitor losses_;
  std::map<FrameKey, Wait>
      waiting_frames_;  // Without a receiver; complete, or blocked by an outage.
  std::deque<Command> commands_;
  TimePoint submit_time_ = kNever;
  TimePoint outage_start_time_;
  TimePoint start_time_;
  TimePoint reconnect_time_;  // Until then, a receiver with free slots may not have reported.
  TimePoint check_time_;
  TimePoint probe_time_;
  std::size_t turn_count_ = 0;       // In the current probe period.
  std::size_t lookahead_count_ = 0;  // Of receivers to probe.
  LogPosition committed_position_ = 0;
  bool was_credit_exhausted_ = false;
};

}  // namespace tfb
