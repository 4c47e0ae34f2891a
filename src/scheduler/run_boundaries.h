// Chooses the frame ids at which runs begin and end, from what the leader knows of the readouts.
#pragma once

#include "scheduler/policy/frame_tracker.h"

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
  // Returns one past the highest frame id that most senders had, or that follows such an id without
  // a gap. Stray ids and one sender's wrong ids thus add no other ids to the run.
  FrameId find_end_frame_id(const RunInfo& run) const {
    return find_position(run, std::nullopt, std::nullopt, UINT64_MAX);
  }
  // Returns the highest saved frame of `run` that is no stray.
  std::optional<FrameId> find_last_saved_frame_id(const RunInfo& run) const;
  // True if the readouts have arrived at the end of the stopping series.
  bool has_reached_end() const;
  // Returns the command that continues the latest run with `senders`.
  ContinueRun plan_continuation(RunId run_id, std::vector<SenderId> senders) const;

  // The outcomes that `next`, which is about to continue the latest run, must not decide again.
  std::vector<FramesInherited> list_inherited_frames(const RunInfo& next) const;
  // For a provisional end. Returns nullopt until enough senders have reported.
  std::optional<ConfirmRunEnd> plan_end_confirmation() const;

 private:
  FrameId find_published_end(const RunInfo& next) const;
  // For a run that has no more frames to come.
  SetRunStart find_final_start() const;
  SetRunStart make_start(std::optional<FrameId> frame_id) const;
  std::optional<FrameId> find_first_common_frame_id(bool accepts_outliers) const;
  bool is_outlier(FrameId frame_id) const;
  bool is_known(FrameKey key) const;
  // True once the run's first pieces have reached the drop age.
  bool has_start_timed_out() const;
  FrameId extend_start(FrameId frame_id) const;
  // The readouts' position in `run`: one past their last id. With `reached_id`, the latest id of
  // the readouts that go on, it takes no minority's frame ahead of them, and no drop from
  // `drop_limit` on.
  // It passes a gap before incomplete frames only up to `majority_id`, which most of them have.
  FrameId find_position(const RunInfo& run, std::optional<FrameId> reached_id,
                        std::optional<FrameId> majority_id, FrameId drop_limit) const;
  // One past the dropped ids that may be frames of the readouts of `senders`.
  FrameId find_drop_limit(const std::vector<SenderId>& senders,
                          std::optional<FrameId> reached_id) const;
  // The position's tolerance for ids that the readouts leave out, or have not reported yet.
  FrameId estimate_max_gap() const;
  std::vector<SenderId> select_reporting_senders(std::vector<SenderId> senders,
                                                 Duration max_age) const;
  // The latest id of most senders that still report, if they are at least half of the run's.
  std::optional<FrameId> find_live_frame_id(const RunInfo& run) const;
  FrameId find_exclusion_boundary(FrameId position,
                                  const std::vector<SenderId>& remaining_senders) const;
  bool has_most_pieces(FrameId frame_id, const FrameTracker::Frame& frame) const;
  // The frames that the readouts publish in `duration`.
  FrameId count_frames_in(Duration duration) const;

  const ClusterState& state_;
  const FrameTracker& tracker_;
  const ReadoutPosition& position_;
  const Timing& timing_;
  TimePoint now_;
};

}  // namespace tfb
