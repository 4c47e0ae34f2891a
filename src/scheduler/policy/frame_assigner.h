#pragma once

#include <functional>

#include "scheduler/policy/attempt_monitor.h"
#include "scheduler/policy/backlog_pacer.h"
#include "scheduler/policy/frame_expiry.h"
#include "scheduler/policy/lookahead_prober.h"
#include "scheduler/policy/turn_extender.h"

namespace tfb {

// Queues the frames without a receiver, and assigns or refuses them, oldest first.
class FrameAssigner {
 public:
  // Applies the command to the state, and calls record_assignment or remove_frames for its events
  // before it returns. Returns false if the state does not allow the command.
  using ProposeCommand = std::function<bool(const Command&, TimePoint)>;

  // `outage_start_time` is when this replica last had a lasting leader.
  FrameAssigner(const ClusterState& state, const FarmMonitor& farm, const FrameTracker& tracker,
                const AttemptMonitor& attempts, const FrameExpiry& expiry, const LoadMeter& load,
                TurnQueue& turns, LookaheadProber& prober, ProposeCommand propose_command,
                const Timing& timing, TimePoint outage_start_time, TimePoint now);

  // Both restart the frame's wait for credit.
  void queue_frame(FrameKey key, TimePoint now);
  void queue_revoked_frame(FrameKey key, TimePoint now);
  // Queues the state's frames that have no receiver.
  void queue_unassigned_frames(TimePoint now);
  // Queues the frames that lack only the pieces of senders that are down.
  void queue_blocked_frames(TimePoint now);
  void remove_frames(RunId run_id, FrameRange range);
  // Removes the frames that have had no attempt and are past the end of the stopping `run`.
  void remove_frames_outside(const RunInfo& run);
  void record_assignment(const FrameAssigned& assignment, TimePoint now);
  // Call before the drop of a frame that has reached the drop age.
  void record_expiry(FrameKey key, TimePoint now);

  void assign_frames(TimePoint now);

 private:
  struct Wait {
    TimePoint start_time;
    // After a silent failure, a receiver that has reported since this time is preferred.
    TimePoint report_time = kLongAgo;
  };

  bool is_blocked_by_outage(const FrameTracker::Frame& frame, TimePoint now) const;
  void assign_incomplete_frame(FrameKey key, TimePoint now);
  void propose_assignment(FrameKey key, const TurnQueue::Choice& choice, std::uint64_t frame_bytes,
                          std::uint64_t payload_bytes, TimePoint now);
  bool is_turn_due(FrameKey key, TimePoint now) const;
  Duration get_required_time(FrameId frame_id, TimePoint now) const;
  void assign_or_refuse(FrameKey key, const Wait& wait, TimePoint now);
  bool fits_any_receiver(std::uint64_t frame_bytes) const;
  bool is_expired(FrameId frame_id, TimePoint now) const;

  const ClusterState& state_;
  const FarmMonitor& farm_;
  const FrameTracker& tracker_;
  const AttemptMonitor& attempts_;
  const FrameExpiry& expiry_;
  const LoadMeter& load_;
  TurnQueue& turns_;
  LookaheadProber& prober_;
  ProposeCommand propose_command_;
  Timing timing_;
  TurnExtender extender_;
  BacklogPacer pacer_;
  std::map<FrameKey, Wait> waiting_frames_;  // Complete, or blocked by an outage.
  TimePoint term_start_time_;
  TimePoint reconnect_time_;  // Until then, a receiver with free slots may not have reported.
};

}  // namespace tfb
