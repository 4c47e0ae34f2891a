#pragma once

#include "scheduler/policy/attempt_monitor.h"

namespace tfb {

// Finds the frames that have reached the drop age, and the reason to report for each.
class FrameExpiry {
 public:
  // The scheduler had no lasting leader from `outage_start_time` to `term_start_time`.
  FrameExpiry(const ClusterState& state, const FarmMonitor& farm, const FrameTracker& tracker,
              const AttemptMonitor& attempts, const Timing& timing, TimePoint outage_start_time,
              TimePoint term_start_time);

  // Returns one drop per expired frame, by ascending frame id.
  std::vector<DropFrames> find_drops(TimePoint now) const;
  // How long the frame has waited for this term, or through the latest stall of this leader.
  Duration get_outage_time(const FrameTracker::Frame& frame) const;

 private:
  // Returns nullopt while the senders' reports may still complete the frame.
  std::optional<DropFrames> make_drop(FrameId frame_id, const FrameTracker::Frame& frame,
                                      TimePoint now) const;

  const ClusterState& state_;
  const FarmMonitor& farm_;
  const FrameTracker& tracker_;
  const AttemptMonitor& attempts_;
  Timing timing_;
  TimePoint outage_start_time_;
  TimePoint term_start_time_;
};

}  // namespace tfb
