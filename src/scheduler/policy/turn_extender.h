#pragma once

#include "scheduler/policy/load_meter.h"
#include "scheduler/policy/turn_queue.h"

namespace tfb {

// Lets one turn cover several small frames that wait together, so that each sender sends their
// pieces in one packet train. A packet on a cold connection costs more than its payload. The
// receiver's next turn is later by as many strides. See journal/multi-frame-turns.md.
class TurnExtender {
 public:
  TurnExtender(const ClusterState& state, const FarmMonitor& farm, const LoadMeter& load)
      : state_(state), farm_(farm), load_(load) {}

  // The receiver has credit.
  void begin_turn(ReceiverId receiver_id, std::size_t max_frame_count);
  // Call for the first attempt of each frame.
  void record_frame() { free_frame_count_ -= is_turn_open(); }
  // Call before any other command, which could invalidate the turn's credit.
  void end_turn() { free_frame_count_ = 0; }
  bool is_turn_open() const { return free_frame_count_ > 0; }
  // Returns the receiver of the open turn, if it can take a first attempt of this size.
  std::optional<TurnQueue::Choice> find_extension(std::uint64_t frame_bytes) const;

 private:
  std::size_t count_turn_frames(ReceiverId receiver_id) const;

  const ClusterState& state_;
  const FarmMonitor& farm_;
  const LoadMeter& load_;

  ReceiverId receiver_id_{};
  std::size_t free_frame_count_ = 0;
};

}  // namespace tfb
