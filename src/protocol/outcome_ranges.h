#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/ids.h"
#include "tfb/outcome.h"

namespace tfb {

// True if the ledger can drop a frame with `outcome`. Those of kOutsideRun were published too long
// before their run started.
constexpr bool is_drop_reason(Outcome outcome) {
  return is_drop(outcome) || outcome == Outcome::kOutsideRun;
}

// True if the reports list `outcome`. They omit kOutsideRun unless it has occurred.
constexpr bool is_listed_drop_reason(Outcome outcome, std::uint64_t frame_count) {
  return frame_count > 0 ? is_drop_reason(outcome) : is_drop(outcome);
}

enum class ReleaseResult : std::uint8_t;

// Maps ranges of frames to the outcomes of their building or of their reconstruction. Adjacent
// ranges with one outcome are merged.
template <typename Value>
struct FrameRangeMap {
  struct Span {
    FrameId last = 0;
    Value outcome{};
  };

  std::optional<Value> find_outcome(FrameKey key) const;
  // Returns the parts of `range` that have no outcome, ascending.
  std::vector<FrameRange> find_holes(RunId run_id, FrameRange range) const;
  // Returns the lowest id from `first` on that has no outcome.
  FrameId find_first_hole(FrameKey first) const {
    const std::vector<FrameRange> holes = find_holes(first.run_id, {first.frame_id, kMaxFrameId});
    return holes.empty() ? kMaxFrameId + 1 : holes.front().first;
  }
  // Frames that already have an outcome keep it.
  void fill_range(RunId run_id, FrameRange range, Value outcome);
  // Returns the parts of `range` that have an outcome, ascending.
  std::vector<std::pair<FrameRange, Value>> list_spans(RunId run_id, FrameRange range) const;
  // Removes the spans of other runs first, and then the lowest.
  void limit_span_count(std::size_t max_count, RunId latest_run_id);

  std::map<FrameKey, Span> spans;  // By first frame; disjoint.
};

using OutcomeRanges = FrameRangeMap<Outcome>;
using ReleaseRanges = FrameRangeMap<ReleaseResult>;

// The outcomes that the scheduler and the senders remember. Beyond kMaxSpanCount, the oldest turn
// into kUnknown; a frame of an active run never loses the fact that it has an outcome.
struct OutcomeHistory {
  static constexpr std::size_t kMaxSpanCount = 16384;
  // Spans of stray ids cannot be merged, so the leader adds none beyond this count.
  static constexpr std::size_t kMaxStraySpanCount = kMaxSpanCount / 2;
  static constexpr std::size_t kVersion1FieldCount = 2;

  std::optional<Outcome> find_outcome(FrameKey key) const;
  void record_outcome(RunId run_id, FrameRange range, Outcome outcome);
  // Call with each new state of a run.
  void record_run(RunId run_id, bool is_active);

  OutcomeRanges ranges;
  RunId forgotten_run_id = 0;  // The stopped runs up to this one may have lost spans.
  std::vector<RunId> active_run_ids;
};

}  // namespace tfb
