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

// Maps ranges of frames to outcomes. Adjacent ranges with one outcome are merged.
struct OutcomeRanges {
  struct Span {
    FrameId last = 0;
    Outcome outcome{};
  };

  std::optional<Outcome> find_outcome(FrameKey key) const;
  // Returns the parts of `range` that have no outcome, ascending.
  std::vector<FrameRange> find_holes(RunId run_id, FrameRange range) const;
  // Frames that already have an outcome keep it.
  void fill_range(RunId run_id, FrameRange range, Outcome outcome);

  std::map<FrameKey, Span> spans;  // By first frame; disjoint.
};

// The outcomes that the scheduler and the senders remember. Beyond kMaxSpanCount, the oldest turn
// into kUnknown; a frame of an active run never loses the fact that it has an outcome.
struct OutcomeHistory {
  static constexpr std::size_t kMaxSpanCount = 16384;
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
