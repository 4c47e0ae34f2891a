// The output of `tfb run report`: which frames of a run physics received.
#pragma once

#include "ledger/run_progress.h"
#include "operator/client/ledger_session.h"
#include "operator/format/json.h"
#include "operator/reports/late_frames.h"
#include "protocol/discards.h"

namespace tfb {

// Every frame id of a run, in exactly one state.
struct RunAccount {
  RunInfo run;
  // Every id between the bounds of a stopped run. An active run has only those with a record,
  // because its readouts may never publish the others.
  FrameSet frame_ids;
  bool is_end_provisional = false;
  RunProgress progress;  // Without the ids outside the run, such as a stray piece's.
  std::uint64_t beyond_end_drop_count = 0;
  std::uint64_t beyond_end_save_count = 0;
  std::map<ReleaseResult, std::uint64_t> beyond_end_release_counts;
  bool has_unreleased_frame_beyond_end = false;
  FrameSet unreleased;       // Saved, and waiting for reconstruction.
  FrameSet without_outcome;  // Recorded only in missing records.
  // The ledger lacks the sizes of some saved frames, and of some frames with these results.
  bool are_saved_bytes_incomplete = false;
  std::set<ReleaseResult> results_with_incomplete_bytes;
  DiscardCounts discard_counts{};
  std::uint64_t discarded_frame_count = 0;
  LateFrames late_frames;
};

RunAccount make_run_account(const RunInfo& run, RunProgress progress);
// Also counts the frames that `run` has inherited, and the discarded pieces.
RunAccount read_run_account(LedgerSession& ledger, const RunInfo& run);

// A frame is live if reconstruction has received it, or can still receive it.
std::uint64_t count_live_frames(const RunAccount& account, FrameRange range);
// Null for a run without frames.
Json compute_live_fraction(const RunAccount& account, std::uint64_t live_count);

// By default, a block has the lowest power of ten of frames, from 1,000, that gives at most 100
// blocks. Throws std::invalid_argument if `block_frame_count` gives more than 100,000.
Json describe_run_account(const RunAccount& account,
                          std::optional<std::uint64_t> block_frame_count);
std::string format_run_account(const Json& report);

// The ranges of equal state, by frame id.
Json describe_frame_ranges(const RunAccount& account);
std::string format_frame_ranges_as_csv(const Json& ranges);

}  // namespace tfb
