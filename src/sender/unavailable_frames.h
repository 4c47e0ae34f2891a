#pragma once

#include "base/bytes.h"
#include "base/time.h"
#include "protocol/outcome_ranges.h"
#include "protocol/run_catalog.h"

namespace tfb {

// The readout had published the ids below `end_frame_id` at `time`; see SenderOptions::clock_id.
struct TimedEnd {
  std::uint64_t clock_id = 0;
  TimePoint time;
  FrameId end_frame_id = 0;
};

// The frames that a sender will never send, until the log has dropped them too. The sender reports
// them to the scheduler and refuses their pieces, across its restarts.
class UnavailableFrames {
 public:
  // Unreadable `stored_state` counts as empty, like a lost disk.
  explicit UnavailableFrames(ByteView stored_state);

  void add_range(RunId run_id, FrameRange range, Outcome reason);
  // Call for a saved frame's piece. Returns true if the state must be stored.
  bool record_release(FrameKey key);
  // True if a piece of `key` may repeat one that was saved and released.
  bool may_be_released(FrameKey key) const { return key <= highest_released_key_; }
  // Makes may_be_released true for every frame, until restore_releases.
  void forget_releases();
  // Takes the saved frames of `run_id` from the log. Returns true if the state has changed.
  bool restore_releases(RunId run_id, const OutcomeHistory& history);
  // Forgets the ranges in which every frame has an outcome or is outside its run.
  void remove_decided(const RunInfo& latest_run, const RunCatalog& catalog,
                      const OutcomeHistory& history);
  // Moves each range to the runs that it belongs to. Returns true if the state has changed.
  bool resolve_keys(const RunCatalog& catalog);
  // Encodes the lowest ranges, as many as fit.
  Bytes encode_state(std::size_t max_size_bytes) const;

  // The last ids of the readout, which the ranges alone do not tell. They are part of the state.
  void set_readout_frames(RunFrames frames, TimedEnd timed_end);
  const TimedEnd& get_timed_end() const { return timed_end_; }
  const std::optional<RunFrames>& get_readout_frames() const { return readout_frames_; }
  const OutcomeRanges& get_ranges() const { return ranges_; }

 private:
  OutcomeRanges ranges_;
  FrameKey highest_released_key_;
  std::optional<RunFrames> readout_frames_;
  TimedEnd timed_end_;  // Of readout_frames_.
};

}  // namespace tfb
