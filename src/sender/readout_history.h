#pragma once

#include <deque>

#include "base/time.h"
#include "protocol/run_catalog.h"

namespace tfb {

// Which frame ids a sender's readout had reached at which time, since its latest saved piece. A
// provisional end needs that for the time of the stop. A single stray id changes nothing.
class ReadoutHistory {
 public:
  // Beyond this many, samples are merged, and a result can include a few later frames.
  static constexpr std::size_t kMaxSampleCount = 4096;

  // Call in the order of publication.
  void record_piece(FrameKey key, TimePoint publish_time);
  // For frames without a time. They count from that of the previous piece.
  void record_range(RunId run_id, FrameRange range);
  // No later query is for a time before `time`.
  void remove_samples_before(TimePoint time);

  // The first and the last id up to `time`, in the series that ends with `run_id`.
  std::optional<FrameRange> find_range(const RunCatalog& catalog, RunId run_id,
                                       TimePoint time) const;

 private:
  struct Sequence {
    FrameRange range;
    FrameId step = 0;  // From the id before range.last.
  };
  struct Sample {
    TimePoint time;  // Of its first piece.
    RunId run_id = 0;
    FrameRange range;  // After its last piece.
  };

  void record_frames(RunId run_id, FrameRange range, TimePoint time);
  void record_sample(const Sample& sample);

  Sequence confirmed_;
  Sequence latest_;  // It differs from confirmed_ after a single id that may be a stray one.
  std::deque<Sample> samples_;
  std::size_t stride_ = 1;        // Pieces per sample.
  std::size_t merged_count_ = 0;  // Pieces in the last sample.
};

// Combines the results of two histories of one readout.
FrameRange merge_ranges(FrameRange left, FrameRange right);

}  // namespace tfb
