#pragma once

#include <array>
#include <memory_resource>
#include <set>
#include <span>

#include "protocol/timing.h"
#include "scheduler/assignment/readout_position.h"
#include "scheduler/state/cluster_state.h"

namespace tfb {

// The leader's knowledge of the current run's frames without an outcome: who holds which piece,
// since when, and which ids the readout has passed over. The senders' reports rebuild it.
class FrameTracker {
 public:
  using PieceBits = std::pmr::vector<std::uint64_t>;                 // One bit for each SenderId.
  using AgeOrder = std::pmr::set<std::pair<std::int64_t, FrameId>>;  // By get_age_rank.

  struct Frame {
    bool has_piece_of(SenderId id) const {
      const std::size_t index = to_integer(id);
      return index / 64 < piece_bits.size() && (piece_bits[index / 64] >> index % 64 & 1) != 0;
    }

    FrameId frame_id = 0;
    TimePoint first_piece_time = kNever;
    TimePoint last_piece_time = kLongAgo;    // Of its report.
    TimePoint last_publish_time = kLongAgo;  // Of the piece of last_publisher.
    std::size_t piece_count = 0;
    std::uint64_t frame_bytes = 0;
    std::uint64_t payload_bytes = 0;
    PieceSize largest_piece;  // Its size is 0 for a frame that an earlier leader has completed.
    SenderId first_sender{};
    SenderId last_sender{};
    SenderId last_publisher{};
    bool was_expired = false;  // When it was first reported.
    PieceBits piece_bits;
    AgeOrder::const_iterator age_entry;
    TimePoint majority_time = kNever;  // When most of the pieces had been reported.
  };

  struct Readout {
    FrameId latest_frame_id = 0;
    TimePoint publish_time = kLongAgo;
    // When this leader saw latest_frame_id change. An overflow range has no publish_time.
    TimePoint advance_time = kLongAgo;
    Duration skip_duration{};           // See SenderStatus.
    TimePoint report_time = kLongAgo;   // Of its sender's latest status that left no backlog.
    TimePoint backlog_time = kLongAgo;  // Of the latest one that left some.
    std::optional<StopReport> stop_report;
    std::optional<FrameId> declared_last_frame_id;
    OmissionCounts omissions;
    std::uint64_t piece_bytes = 0;  // Of the latest piece that was not empty.
  };

  using FrameMap = std::pmr::map<FrameId, Frame>;

  FrameTracker(const ClusterState& state, const PartitionState& partition, const Timing& timing);

  const PartitionState& get_partition() const { return partition_; }
  FrameTracker(const FrameTracker&) = delete;
  FrameTracker& operator=(const FrameTracker&) = delete;

  // The bound on the frames that one sender can start follows it.
  void set_frame_rate(double frame_rate_hz);
  // Call at the start of leadership.
  void begin_run(TimePoint now);
  void record_run_change(const RunInfo& run, TimePoint now);
  void record_sender_change(FrameId boundary, TimePoint now);
  // Returns the frames that `status` has completed. It ignores the pieces outside an active run.
  std::vector<FrameId> record_pieces(const SenderStatus& status, TimePoint now);
  void remove_frames(FrameRange range);

  const FrameMap& get_frames() const { return frames_; }
  // Requires a tracked frame. It takes constant time.
  const Frame& get_frame(FrameId frame_id) const {
    const Frame* frame = find_indexed_frame(frame_id);
    return frame != nullptr ? *frame : frames_.at(frame_id);
  }
  // Returns up to `max_count` of the oldest frames whose first piece is from `max_time` or before,
  // by ascending id.
  std::vector<FrameId> list_oldest_frames(TimePoint max_time, std::size_t max_count) const;
  // The time since the frame's first piece, or 0 if the frame is not tracked.
  std::chrono::microseconds get_age(FrameKey key, TimePoint now) const;
  std::vector<SenderId> list_missing_senders(const Frame& frame) const;
  // The missing senders, or the few that have the frame if their ids disagree with the others'.
  std::vector<SenderId> list_responsible_senders(const Frame& frame) const;
  // True if the few readouts that have the tracked frame have jumped over the others' present id,
  // and have stayed ahead. A readout that is merely earlier than the others has that id too.
  bool is_ahead_of_readouts(FrameId frame_id) const;
  // Returns the ranges that the readout has passed over and that can no longer be filled.
  std::vector<FrameRange> take_expired_gaps(TimePoint now);
  // Call before a drop. Returns false if it is of stray ids, and the history has too many of those.
  // Their sender then expires their pieces by itself.
  bool admit_drop(RunFrames frames, TimePoint now);

  // When the series of the latest run started, or kLongAgo if that was before this term.
  TimePoint get_run_start_time() const { return run_start_time_; }
  // The latest of: a frame that most senders had, the start of the run or the term, and a stop.
  TimePoint get_activity_time() const { return activity_time_; }
  // When a frame was last completed, or else the start of the run or the term.
  TimePoint get_completion_time() const { return completion_time_; }
  const Readout& get_readout(SenderId id) const { return readouts_.at(to_integer(id)); }
  const ReadoutPosition& get_position() const { return position_; }
  // The highest id that the latest pieces of most of `senders` have reached. It may be a stray one.
  std::optional<FrameId> find_reached_frame_id(const std::vector<SenderId>& senders) const;
  double estimate_frame_rate_hz(TimePoint now) const {
    return position_.estimate_frame_rate_hz(timing_.batch_period, now);
  }

 private:
  struct SlicePiece {
    FrameId frame_id = 0;
    std::uint64_t size_bytes = 0;
    TimePoint publish_time;
    Frame* frame = nullptr;
    std::uint64_t* word = nullptr;  // The sender's, in frame->piece_bits.
  };

  void add_pieces(SenderId sender_id, std::span<SlicePiece> pieces, TimePoint now,
                  std::vector<FrameId>& complete_frames);
  void restore_position(TimePoint now);
  void record_readout(const SenderStatus& status, TimePoint now);
  bool has_wrong_frame_id(const Frame& frame) const;
  Frame* find_indexed_frame(FrameId frame_id) const {
    const auto entry = frame_index_[get_index_slot(frame_id)];
    return entry != frames_.end() && entry->first == frame_id ? &entry->second : nullptr;
  }
  std::size_t get_index_slot(FrameId frame_id) const {
    return frame_id & (frame_index_.size() - 1);
  }
  void index_frame(FrameMap::iterator entry) { frame_index_[get_index_slot(entry->first)] = entry; }
  // Returns nullptr if the frame is not to be tracked.
  Frame* find_or_add_frame(FrameId frame_id, SenderId sender_id, Duration age, TimePoint now);
  Frame& add_frame(FrameId frame_id, TimePoint first_piece_time, SenderId first_sender,
                   bool was_expired);
  void lower_first_piece_time(Frame& frame, TimePoint time);
  FrameId find_passed_frame_id(TimePoint now);

  const ClusterState& state_;
  const PartitionState& partition_;
  Timing timing_;
  // Every sender's status visits the frames. Scattered over the heap, each visit misses the TLB.
  std::pmr::unsynchronized_pool_resource frame_memory_;
  FrameMap frames_{&frame_memory_};
  // A direct-mapped cache of frames_, by the low bits of the id. Its size is a power of two.
  // An empty slot has frames_.end().
  std::vector<FrameMap::iterator> frame_index_{frames_.end()};
  AgeOrder age_order_{&frame_memory_};  // Of frames_.
  // Bounds what one sender's wrong ids can add. It covers the frames of two deadlines.
  FrameId max_started_count_;
  // Of frames_, by first_sender and was_expired: an old backlog displaces no new frame.
  std::vector<std::array<std::uint32_t, 2>> started_frame_counts_;
  ReadoutPosition position_;
  TimePoint activity_time_;
  TimePoint completion_time_;
  TimePoint run_start_time_ = kLongAgo;
  FrameKey run_start_;             // The first frame of the latest run.
  std::vector<Readout> readouts_;  // Indexed by SenderId.
  // The latest frame that was dropped because most readouts had stopped or fallen behind.
  std::optional<FrameId> lagging_frame_id_;
  FrameId settled_end_ = 0;           // Every lower id has an outcome or is in frames_.
  std::size_t stray_span_count_ = 0;  // In the history, far ahead of the position.
  TimePoint stray_count_time_ = kLongAgo;
};

}  // namespace tfb
