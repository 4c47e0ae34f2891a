// The output of `tfb run report`: which frames of a run physics received.
#pragma once

#include "ledger/run_progress.h"
#include "operator/json.h"
#include "operator/ledger_session.h"
#include "protocol/discards.h"

namespace tfb {

// Every frame id of a run, in exactly one state.
struct RunAccount {
  RunInfo run;
  // The run's end, or while it has none, the end of what is certain to belong to it.
  FrameId end_frame_id = 0;
  bool is_end_provisional = false;
  RunProgress progress;  // Without the ids outside the run, such as a stray piece's.
  std::uint64_t beyond_end_drop_count = 0;
  std::uint64_t beyond_end_save_count = 0;
  std::map<ReleaseResult, std::uint64_t> beyond_end_release_counts;
  bool has_unreleased_frame_beyond_end = false;
  FrameSet unreleased;       // Saved, and waiting for reconstruction.
  FrameSet without_outcome;  // In flight, or recorded only in missing records.
  std::map<SenderId, DiscardCounts> discard_counts;
};

RunAccount make_run_account(const RunInfo& run, RunProgress progress);
// Also counts the frames that `run` has inherited. Their bytes stay with the earlier run.
RunAccount read_run_account(LedgerSession& ledger, const RunInfo& run);

// By default, a block has the lowest power of ten of frames, from 1,000, that gives at most 100
// blocks. Throws std::invalid_argument if `block_frame_count` gives more than 100,000.
Json describe_run_account(const RunAccount& account,
                          std::optional<std::uint64_t> block_frame_count);
std::string format_run_account(const Json& report);

// The ranges of equal state, by frame id.
Json describe_frame_ranges(const RunAccount& account);
std::string format_frame_ranges_as_csv(const Json& ranges);

}  // namespace tfb
