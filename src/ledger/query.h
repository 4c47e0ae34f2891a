// What can be asked of a ledger. These types are also sent to operators and to other replicas.
#pragma once

#include "ledger/run_progress.h"
#include "protocol/ledger_record.h"
#include "protocol/run_catalog.h"

namespace tfb {

// Record indexes from `first` up to, but not including, `end`.
struct RecordRange {
  std::uint64_t first = 0;
  std::uint64_t end = 0;
  bool operator==(const RecordRange&) const = default;
};

struct IndexedRecord {
  std::uint64_t index = 0;
  LedgerRecord record;
};

// Bit n stands for alternative n of LedgerEvent, except that the release of a failed or lost frame
// has its own bit, so that it is found without a scan of all releases.
using RecordTypeMask = std::uint64_t;
inline constexpr RecordTypeMask kUnreconstructedRelease = RecordTypeMask{1} << 63;
// The same for the adoption and the release of a late frame.
inline constexpr RecordTypeMask kLateFrameRecord = RecordTypeMask{1} << 62;

template <typename... Events>
RecordTypeMask get_type_mask() {
  return ((RecordTypeMask{1} << LedgerEvent(Events{}).index()) | ...);
}

RecordTypeMask get_type_mask(const LedgerRecord& record);

// The three records of a frame without faults: nearly all of the ledger.
inline RecordTypeMask get_routine_type_mask() {
  return get_type_mask<FrameAssigned, FrameSaved, FrameReleased>();
}

// A record matches if it meets every condition.
struct RecordFilter {
  RecordTypeMask types = ~RecordTypeMask{0};
  std::optional<RunFrames> frames;  // Only records about these frames.
  std::chrono::microseconds min_unix_time = std::chrono::microseconds::min();
  std::chrono::microseconds max_unix_time = std::chrono::microseconds::max();
};

// Returns nullopt if the record is not about frames.
std::optional<RunFrames> get_record_frames(const LedgerRecord& record);
bool has_overlap(const RunFrames& left, const RunFrames& right);
bool matches_filter(const RecordFilter& filter, const LedgerRecord& record);

struct LedgerQuery {
  RecordRange range;
  RecordFilter filter;
  // Return this run's LedgerPage::progress instead of records. `filter` is then ignored.
  std::optional<RunId> summarized_run_id;
  // Also return the latest archived sender list, and each node's registration and retirement.
  bool includes_archived_names = false;
};

// One bounded part of an answer. Repeat the query from `next_index` until that is `range.end`.
struct LedgerPage {
  std::vector<RecordRange> missing;  // Not stored, or damaged. They precede `records`.
  std::vector<IndexedRecord> records;
  RunProgress progress;
  std::uint64_t next_index = 0;
  std::uint64_t start_index = 0;  // The records below it are archived, and were skipped.
};

struct LedgerState {
  std::uint64_t end_index = 0;  // After the last stored record.
  std::uint64_t missing_record_count = 0;
  // Missing records are being copied from a peer. If false, no peer supplied them in time.
  bool is_copying = false;
  bool is_disk_full = false;
};

}  // namespace tfb
