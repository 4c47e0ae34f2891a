#pragma once

#include "scheduler/assignment/turn_queue.h"

namespace tfb {

// Selects the receivers to probe: those whose turn comes within the next few probe periods, so that
// a silent one is known before it gets a frame.
class LookaheadProber {
 public:
  LookaheadProber(const ClusterState& state, const PartitionState& partition,
                  const FarmMonitor& farm, const TurnQueue& turns)
      : state_(state), partition_(partition), farm_(farm), turns_(turns) {}

  void record_turn() { ++turn_count_; }
  void record_commit(LogPosition position) { committed_position_ = position; }
  // Call every progress_period. Returns the upcoming receivers without a recent report or open
  // probe.
  std::vector<ReceiverId> select_receivers(TimePoint now);
  // The number of receivers at the head of the TurnQueue that the probes cover.
  std::size_t get_lookahead_count() const { return lookahead_count_; }

 private:
  const ClusterState& state_;
  const PartitionState& partition_;
  const FarmMonitor& farm_;
  const TurnQueue& turns_;
  std::size_t turn_count_ = 0;  // In the current probe period.
  std::size_t lookahead_count_ = 0;
  LogPosition committed_position_ = 0;
};

}  // namespace tfb
