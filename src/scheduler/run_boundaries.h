// Chooses the frame ids at which runs begin and end, from what the leader knows of the readouts.
#pragma once

#include "scheduler/policy/frame_tracker.h"

namespace tfb {

// Valid until the state or the tracker changes.
class RunBoundaries {
 public:
  RunBoundaries(const ClusterState& state, const FrameTracker& tracker, const Timing& timing,
                TimePoint now)
      : state_(state), tracker_(tracker), timing_(timing), now_(now) {}

  // These require an open start. The first returns nullopt while an earlier frame may yet complete.
  std::optional<SetRunStart> find_due_start() const;
  SetRunStart find_start() const;
  // True while delayed pieces can still lower the result of find_start.
  bool can_start_move_down() const;
  // Returns one past the highest frame id that most senders had, or that follows such an id without
  // a gap. One sender's wrong ids thus add no other ids to the run.
  FrameId find_end_frame_id(const RunInfo& run) const;
  // Returns the command that continues the latest run with `senders`.
  ContinueRun plan_continuation(RunId run_id, std::vector<SenderId> senders) const;

 private:
  std::optional<FrameId> find_first_common_frame_id() const;
  // True once the run's first pieces have reached the drop age.
  bool has_start_timed_out() const;
  FrameId extend_start(FrameId frame_id) const;
  FrameId find_lowest_free_frame_id() const;
  FrameId find_exclusion_boundary(const std::vector<SenderId>& remaining_senders) const;
  bool has_most_pieces(FrameId frame_id, const FrameTracker::Frame& frame) const;

  const ClusterState& state_;
  const FrameTracker& tracker_;
  const Timing& timing_;
  TimePoint now_;
};

}  // namespace tfb
