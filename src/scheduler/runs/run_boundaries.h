// Chooses the frame ids at which runs begin and end, from what the leader knows of the readouts.
#pragma once

#include "scheduler/assignment/frame_tracker.h"

namespace tfb {

// Valid until the state or the tracker changes.
class RunBoundaries {
 public:
  RunBoundaries(const ClusterState& state, const FrameTracker& tracker, const Timing& timing,
                TimePoint now)
      : state_(state),
        tracker_(tracker),
        position_(tracker.get_position()),
        timing_(timing),
        now_(now) {}

  // These require an open start. The first returns nullopt while an earlier frame may yet complete.
  std::optional<SetRunStart> find_due_start() const;
  // For a run that continues with `senders`. It is the lower bound if no frame is certain.
  SetRunStart find_continued_start(const std::vector<SenderId>& senders) const;
  // True while delayed pieces can still lower the start.
  bool can_start_move_down() const;
  // One past the last id, once over half of the latest run's readouts have declared theirs.
  std::optional<FrameId> find_declared_end() const;
  // Where a stop ends `run`. Stray ids and one sender's wrong ids add no other ids to the run.
  FrameId find_end_frame_id(const RunInfo& run) const;
  // Returns the highest saved frame of `run` below that end, other than a stray one.
  std::optional<FrameId> find_last_saved_frame_id(const RunInfo& run) const;
  // True if a frame beyond that end has all its pieces and no outcome. A stop would discard it.
  bool has_complete_frame_beyond_end() const;
  // True if the readouts have arrived at the end of the stopping series.
  bool has_reached_end() const;
  // Where a set with `senders` begins, in the latest run or in one that continues it.
  // Within the run, an exclusion may precede the boundary of an inclusion.
  FrameId find_boundary(const std::vector<SenderId>& senders, bool starts_run) const;

  // The frames of the latest run from the boundary of `next` on that are or may be saved. A drop is
  // inherited only if `next` would repeat it; see Transition::drop_range.
  std::vector<FramesInherited> list_inherited_frames(const RunInfo& next) const;
  // For a provisional end. Returns nullopt until enough senders have reported.
  std::optional<ConfirmRunEnd> plan_end_confirmation() const;

 private:
  // How far frames that lack pieces may move a bound.
  struct Reach {
    std::optional<FrameId> live_id;  // Most readouts have reached it, so a gap below it is real.
    FrameId max_minority_id = UINT64_MAX;  // Of an undecided frame that most senders lack.
    FrameId drop_limit = UINT64_MAX;       // See find_drop_limit.
  };

  // For a run that has no more frames to come.
  SetRunStart find_final_start() const;
  SetRunStart make_start(std::optional<FrameId> frame_id) const;
  std::optional<FrameId> find_first_common_frame_id(bool accepts_outliers) const;
  bool is_outlier(FrameId frame_id) const;
  bool is_known(FrameKey key) const;
  // True if the readouts have published the frame out of turn, and have gone on below it.
  bool is_stray(FrameId frame_id) const;
  // True once the run's first pieces have reached the drop age.
  bool has_start_timed_out() const;
  FrameId extend_start(FrameId frame_id) const;
  bool is_complete(FrameId frame_id) const;
  // One past the latest complete frame that is not isolated, or 0.
  FrameId find_complete_end() const;
  // Raises `min_end` to the confirmed position in `run`, and over the known ids that follow.
  FrameId find_position(const RunInfo& run, FrameId min_end, const Reach& reach) const;
  // One past the dropped ids that may be frames of the readouts of `senders`.
  FrameId find_drop_limit(const std::vector<SenderId>& senders,
                          std::optional<FrameId> reached_id) const;
  std::vector<SenderId> select_reporting_senders(std::vector<SenderId> senders,
                                                 Duration max_age) const;
  // The latest id of most senders that still report, if they are at least half of the run's.
  std::optional<FrameId> find_live_frame_id(const RunInfo& run) const;
  FrameId find_exclusion_boundary(FrameId position, FrameId min_boundary,
                                  const std::vector<SenderId>& remaining_senders) const;
  bool has_most_pieces(FrameId frame_id, const FrameTracker::Frame& frame) const;
  // The frames that stalled readouts among `senders` will have published after `duration`, if they
  // catch up.
  FrameId count_frames_after_stall(std::vector<SenderId> senders, Duration duration) const;
  // The frames that the readouts publish in `duration`.
  FrameId count_frames_in(Duration duration) const;

  const ClusterState& state_;
  const FrameTracker& tracker_;
  const PartitionState& partition_ = tracker_.get_partition();
  const ReadoutPosition& position_;
  const Timing& timing_;
  TimePoint now_;
};

}  // namespace tfb
