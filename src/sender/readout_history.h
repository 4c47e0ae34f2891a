#pragma once

#include <span>
#include <vector>

#include "base/time.h"
#include "protocol/run_catalog.h"

namespace tfb {

// Which frame ids a sender's readout had reached at which time, since its latest saved piece. A
// provisional end needs that for the time of the stop. A single stray id changes nothing.
class ReadoutHistory {
 public:
  // Beyond this many, samples are merged, and a result can include a few later frames.
  static constexpr std::size_t kMaxSampleCount = 4096;

  // Call in the order of publication. `publish_time` is kLongAgo if a reboot has lost it.
  void record_piece(FrameKey key, TimePoint publish_time);
  // For frames without a time. They count from that of the previous piece.
  void record_range(RunId run_id, FrameRange range);
  // No later query is for a time before `time`.
  void remove_samples_before(TimePoint time);

  // The first and the last id up to `time`, in the series that ends with `run_id`.
  std::optional<FrameRange> find_range(const RunCatalog& catalog, RunId run_id,
                                       TimePoint time) const;
  // One past the last id that a piece's time shows to be published by `time`, or 0. find_range
  // also has the ids without a time.
  FrameId find_timed_end(const RunCatalog& catalog, RunId run_id, TimePoint time) const;

 private:
  struct Sequence {
    FrameRange range;
    FrameId step = 0;  // From the id before range.last.
  };
  struct Sample {
    TimePoint time;  // Of its first piece.
    RunId run_id = 0;
    FrameRange range;             // After its last piece.
    TimePoint end_time = kNever;  // Of its last piece, if that has a time.
  };

  std::span<const Sample> get_samples() const {
    return std::span(samples_).subspan(removed_count_);
  }
  void erase_removed_samples();
  void record_frames(RunId run_id, FrameRange range, TimePoint time, bool is_timed);
  void record_sample(const Sample& sample);

  Sequence confirmed_;
  Sequence latest_;  // It differs from confirmed_ after a single id that may be a stray one.
  std::vector<Sample> samples_;
  std::size_t removed_count_ = 0;  // The first ones of samples_, which are erased later.
  std::size_t stride_ = 1;         // Pieces per sample.
  std::size_t merged_count_ = 0;   // Pieces in the last sample.
};

// Combines the results of two histories of one readout.
FrameRange merge_ranges(FrameRange left, FrameRange right);

}  // namespace tfb
