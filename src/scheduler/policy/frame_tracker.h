#pragma once

#include <deque>

#include "protocol/timing.h"
#include "scheduler/state/cluster_state.h"

namespace tfb {

// The leader's knowledge of the current run's frames without an outcome: who holds which piece,
// since when, and which ids the readout has passed over. The senders' reports rebuild it.
class FrameTracker {
 public:
  // A single frame id with no other this close below it is an outlier, unless it is the newest.
  static constexpr FrameId kOutlierDistance = 1024;

  struct Frame {
    bool has_piece_of(SenderId id) const {
      return to_integer(id) < has_piece.size() && has_piece[to_integer(id)];
    }

    FrameId frame_id = 0;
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

  // Call at the start of leadership.
  void begin_run(TimePoint now);
  void record_run_change(const RunInfo& run, TimePoint now);
  // Returns the frames that `status` has completed. It ignores the pieces outside an active run.
  std::vector<FrameId> record_pieces(const SenderStatus& status, TimePoint now);
  void remove_frames(FrameRange range);

  const FrameMap& get_frames() const { return frames_; }
  // The time since the frame's first piece, or 0 if the frame is not tracked.
  std::chrono::microseconds get_age(FrameKey key, TimePoint now) const;
  std::vector<SenderId> list_missing_senders(const Frame& frame) const;
  // The missing senders, or the few that have the frame if their ids disagree with the others'.
  std::vector<SenderId> list_responsible_senders(const Frame& frame) const;
  // Returns the ranges that the readout has passed over and that can no longer be filled.
  std::vector<FrameRange> take_expired_gaps(TimePoint now);

  // When the series of the latest run started, or kLongAgo if that was before this term.
  TimePoint get_run_start_time() const { return run_start_time_; }
  // The latest of: a frame that most senders had, the start of the run or the term, and a stop.
  TimePoint get_activity_time() const { return activity_time_; }
  // When a frame was last completed, or else the start of the run or the term.
  TimePoint get_completion_time() const { return completion_time_; }
  // When the sender last reported frames that it will never send.
  TimePoint get_refusal_time(SenderId id) const {
    return readouts_.at(to_integer(id)).refusal_time;
  }
  // The highest id that the latest pieces of most readouts have reached.
  std::optional<FrameId> find_reached_frame_id() const;
  // These three are about the frames that most senders have had within the drop age.
  std::optional<FrameId> get_newest_frame_id() const;
  TimePoint get_first_arrival_time() const;
  double estimate_frame_rate_hz(TimePoint now) const;

 private:
  struct MajorityArrival {
    TimePoint time;
    FrameId frame_id = 0;
  };

  struct Readout {
    FrameId latest_frame_id = 0;
    TimePoint publish_time = kLongAgo;
    TimePoint refusal_time = kLongAgo;
  };

  bool has_wrong_frame_id(const Frame& frame) const;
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
  TimePoint completion_time_;
  TimePoint run_start_time_ = kLongAgo;
  FrameKey run_start_;             // The first frame of the latest run.
  std::vector<Readout> readouts_;  // Indexed by SenderId.
  // The latest frame that was dropped because most readouts had stopped or fallen behind.
  std::optional<FrameId> lagging_frame_id_;
  FrameId settled_end_ = 0;  // Every lower id has an outcome or is in frames_.
};

}  // namespace tfb
