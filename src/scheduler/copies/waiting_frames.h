#pragma once

#include "protocol/waiting_frame.h"
#include "scheduler/health/farm_monitor.h"

namespace tfb {

// Answers a WaitQuery in steps, between which the state may change. It visits each frame once.
class WaitScan {
 public:
  explicit WaitScan(WaitQuery query);

  // Returns true once it has visited the last frame.
  bool visit_frames(const ClusterState& state, const FarmMonitor& farm, std::size_t max_count,
                    TimePoint now);
  WaitReport take_report();

 private:
  void add_frame(WaitingFrame wait);

  WaitQuery query_;
  FrameKey next_key_;
  WaitReport report_;
  std::vector<WaitingFrame> worker_frames_;  // They follow report_.frames.
};

// The saved, unreleased frames in `frames`, in one step. Those that wait for a worker are omitted,
// unless the range has one frame.
std::vector<WaitingFrame> list_waiting_frames(const ClusterState& state, const FarmMonitor& farm,
                                              RunFrames frames, TimePoint now);

}  // namespace tfb
