#pragma once

#include "scheduler/assignment/load_meter.h"
#include "scheduler/assignment/turn_queue.h"

namespace tfb {

// Extends a receiver's turn to a frame group; see protocol/frame_group.h. Its next turn is later by
// one stride for each frame.
class GroupBuilder {
 public:
  GroupBuilder(const ClusterState& state, const FarmMonitor& farm, const LoadMeter& load)
      : state_(state), farm_(farm), load_(load) {}

  // Call before the first frame is assigned. The receiver has credit, and that frame can be delayed
  // by `spare_time`.
  void begin_group(const TurnQueue::Choice& choice, RunId run_id, Duration spare_time);
  // Call after begin_group if the first frame has already lost the wire time of a group. The
  // frames of that group then go to several receivers in parallel. Behind a queue, that would only
  // add packets.
  void shorten_group();
  // Call after each assignment.
  void record_frame(std::uint64_t frame_bytes);
  // Call before any other command, which could invalidate the group's credit.
  void end_group() { free_frame_count_ = 0; }
  bool is_group_open() const { return free_frame_count_ > 0; }
  // Adds the frame to the open group, or ends that group if it has no room for the frame.
  std::optional<TurnQueue::Choice> extend_group(RunId run_id, std::uint64_t frame_bytes);
  // True if `frame_count` frames, of which the oldest has waited for `wait_duration`, should wait
  // for the frames that fill their group.
  bool must_await_frames(std::size_t frame_count, Duration wait_duration) const;

 private:
  const ClusterState& state_;
  const FarmMonitor& farm_;
  const LoadMeter& load_;

  ReceiverId receiver_id_{};
  VirtualTime virtual_time_ = 0;
  RunId run_id_ = 0;
  std::size_t max_frame_count_ = 1;  // Of the latest group, whatever its credit.
  std::size_t free_frame_count_ = 0;
  Duration free_wire_time_{};
};

}  // namespace tfb
