#pragma once

#include <deque>

#include "protocol/timing.h"
#include "scheduler/state/cluster_state.h"

namespace tfb {

// The leader's knowledge of the current run's frames without an outcome: who holds which piece,
// since when, and which ids the readout has passed over. The senders' reports rebuild it.
class FrameTracker {
 public:
  struct Frame {
    TimePoint first_piece_time = kNever;
    TimePoint last_piece_time = kLongAgo;
    std::vector<bool> has_piece;  // Indexed by SenderId.
    std::size_t piece_count = 0;
    std::uint64_t frame_bytes = 0;
    std::uint64_t payload_bytes = 0;
    SenderId first_sender{};
    SenderId last_sender{};
  };

  using FrameMap = std::map<FrameId, Frame>;

  FrameTracker(const ClusterState& state, const Timing& timing);

  // Call when a run starts, and at the start of leadership.
  void begin_run(TimePoint now);
  // Returns the frames that `status`, from a sender of the run, has completed.
  std::vector<FrameId> record_pieces(const SenderStatus& status, TimePoint now);
  void remove_frames(FrameRange range);
  void note_stop(TimePoint now) { activity_time_ = now; }

  const FrameMap& get_frames() const { return frames_; }
  // The time since the frame's first piece, or 0 if the frame is not tracked.
  std::chrono::microseconds get_age(FrameKey key, TimePoint now) const;
  std::vector<SenderId> list_missing_senders(const Frame& frame) const;
  // Returns the ranges that the readout has passed over and that can no longer be filled.
  std::vector<FrameRange> take_expired_gaps(TimePoint now);
  // Returns one past the highest frame id that most senders had, or that follows such an id without
  // a gap. One sender's wrong ids thus add no other ids to the run.
  FrameId find_end_frame_id() const;

 private:
  struct MajorityArrival {
    TimePoint time;
    FrameId frame_id = 0;
  };

  // Returns the end if the frame is not to be tracked.
  FrameMap::iterator find_or_add_frame(FrameId frame_id, SenderId sender_id);
  void record_majority_arrival(FrameId frame_id, TimePoint now);
  FrameId find_passed_frame_id(TimePoint now);

  const ClusterState& state_;
  Timing timing_;
  FrameMap frames_;
  std::vector<std::uint32_t> started_frame_counts_;  // In frames_, by first_sender.
  // When most senders had a frame. Both fields ascend: a lower id removes the higher ones before
  // it, so an id that the readout does not continue from never counts as passed.
  std::deque<MajorityArrival> majority_arrivals_;
  TimePoint activity_time_;
  FrameId settled_end_ = 0;  // Every lower id has an outcome or is in frames_.
};

}  // namespace tfb
