#pragma once

#include <functional>

#include "scheduler/assignment/attempt_monitor.h"
#include "scheduler/assignment/frame_expiry.h"
#include "scheduler/assignment/group_builder.h"
#include "scheduler/assignment/lookahead_prober.h"

namespace tfb {

// Queues the frames that wait for an attempt, and assigns, sheds or refuses them, oldest first.
class FrameAssigner {
 public:
  // Applies the command to the state, and calls remove_frames for each frame that it assigns or
  // drops before it returns. Returns false if the state does not allow the command.
  using ProposeCommand = std::function<bool(const Command&, TimePoint)>;

  struct Parts {
    const AdmissionController& admission;
    const AttemptMonitor& attempts;
    const FrameExpiry& expiry;
    const LoadMeter& load;
    LoadLimiter& limiter;
    TurnQueue& turns;
    LookaheadProber& prober;
  };

  FrameAssigner(const PolicyContext& context, const Parts& parts, ProposeCommand propose_command);

  // Call when the frame is complete.
  void queue_frame(FrameKey key, TimePoint now);
  void queue_revoked_frame(FrameKey key, TimePoint now);
  // For an unsaved frame whose attempt an earlier leader has revoked.
  void queue_unassigned_frame(FrameKey key, TimePoint now);
  void remove_frames(RunId run_id, FrameRange range);
  void record_drop(FrameRange range);
  // Call after a run has started or begun to stop, which can end a frame or move it to another run.
  void apply_run_change();

  void assign_frames(TimePoint now);
  // True if assign_frames has stopped at the limit of one step, and must be called again at once.
  bool is_step_full() const;
  // Assigns the frames that lack only the pieces of senders that are down or silent.
  void assign_blocked_frames(TimePoint now);
  // True if the backlog has recently failed to shrink.
  bool is_shedding(TimePoint now) const {
    return now - shed_time_ <
           context_.timing.get_drop_age() / (parts_.admission.is_overloaded() ? 1 : 2);
  }
  // True if the frame's attempt on `receiver_id` is not to be revoked yet, although it lags.
  bool must_keep_attempt(FrameKey key, ReceiverId receiver_id, TimePoint now) const;
  // The deadline test for a retry on any receiver with credit but `failed_receiver`, whose
  // attempt still receives bytes if `is_advancing`.
  bool can_retry(FrameKey key, ReceiverId failed_receiver, Duration available_time,
                 bool is_advancing) const;

 private:
  struct Wait {
    TimePoint start_time;
    // After a silent failure, a receiver that has reported since this time is preferred.
    TimePoint report_time = kLongAgo;
    Duration outage_duration{};  // AttemptMonitor::get_outage_duration at start_time.
  };

  bool is_cluster_full() const;
  std::size_t count_frames_of_other_partitions() const;
  bool has_credit() const;
  bool is_farm_reconnecting(TimePoint now) const;
  Duration get_paced_duration(VirtualTime advance) const;
  bool must_await_receivers(FrameKey key, TimePoint now) const;
  Duration get_max_drain_time(Duration available_time) const;
  bool exceeds_drain_time(std::size_t open_count, Duration max_drain_time) const;
  bool is_too_late_for_backlog(FrameKey key, TimePoint now) const;
  // Requires a frame in new_frames_.
  bool must_prefer_young_frames(TimePoint now) const;
  bool has_room(std::size_t open_count, TimePoint now) const;
  bool is_credit_wait_over(const Wait& wait, TimePoint now) const;
  bool has_idle_backlog(TimePoint now) const;
  bool awaits_credit(FrameKey key, const Wait& wait, TimePoint now);
  bool awaits_extent(FrameKey key, std::uint64_t frame_bytes, TimePoint now);
  std::uint64_t estimate_frame_bytes(const FrameTracker::Frame& frame,
                                     ReceiverId receiver_id) const;
  bool has_unheard_receiver(TimePoint now) const;
  bool is_blocked(FrameId frame_id, const FrameTracker::Frame& frame, TimePoint now) const;
  bool can_bridge_stall(TimePoint now) const;
  Duration get_overhead(std::uint64_t frame_bytes) const;
  bool must_shed(FrameKey key, const Wait& wait, TimePoint end_time, TimePoint now) const;
  FrameId find_last_shed_frame(FrameKey key, TimePoint end_time, TimePoint now) const;
  void shed_held_frames(TimePoint now);
  void admit_frames(TimePoint now);
  // Returns the number of frames that it has visited.
  std::size_t visit_frames(bool is_full_pass, TimePoint now);
  void assign_or_refuse(FrameKey key, const Wait& wait, TimePoint now);
  void propose_assignment(FrameKey key, const TurnQueue::Choice& choice, std::uint64_t frame_bytes,
                          std::uint64_t payload_bytes, TimePoint now);
  void refuse_frame(FrameKey key, std::uint64_t frame_bytes, TimePoint now);
  std::optional<TurnQueue::Choice> extend_group(RunId run_id, std::uint64_t frame_bytes,
                                                TimePoint now);
  void end_group(TimePoint now);
  bool fits_any_receiver(std::uint64_t frame_bytes) const;

  const PolicyContext& context_;
  const ClusterState& state_;
  const PartitionState& partition_;
  Parts parts_;
  ProposeCommand propose_command_;
  GroupBuilder groups_;
  FrameMap<Wait> new_frames_;              // Complete, and not yet admitted.
  FrameMap<Wait> retried_frames_;          // Each replaces an attempt, so it needs no admission.
  TimePoint window_full_time_ = kLongAgo;  // When the window last held a frame that had credit.
  TimePoint paced_time_;  // While the farm is reconnecting: when the virtual time was due.
  TimePoint shed_time_;   // When a frame was last shed from the backlog.
  // The first frame that exceeds_drain_time has delayed since backlog_duration_ was set.
  std::optional<FrameId> held_frame_id_;
  Duration backlog_duration_{};  // Replaces a base duration that was too short for this backlog.
  TimePoint held_shed_time_ = kLongAgo;  // When shed_held_frames last dropped a frame.
  std::size_t step_frame_count_ = 0;     // Assigned or refused by the latest assign_frames.
  std::size_t other_frame_count_ = 0;    // Of other partitions, near the limit of the cluster.
  // Until admission_pacer_ is due, the frames before this one stay passed over.
  FrameKey resume_key_;
  ScanPacer admission_pacer_;
  ScanPacer blocked_pacer_;
  std::optional<bool> has_unheard_receiver_;  // Found once in a step.
};

}  // namespace tfb
