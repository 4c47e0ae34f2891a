// A segment file holds consecutive records. Its index file is derived from it, and optional.
#pragma once

#include <filesystem>
#include <functional>

#include "base/bytes.h"
#include "ledger/query.h"

namespace tfb {

struct RecordBatch {
  std::uint64_t first_index = 0;
  std::vector<LedgerRecord> records;

  std::uint64_t get_end_index() const { return first_index + records.size(); }
};

// Lets a query skip a segment. It is kept in memory, and is the index file's first block.
struct SegmentSummary {
  RecordRange range;
  std::uint64_t file_bytes = 0;
  RecordTypeMask types = 0;
  std::chrono::microseconds min_unix_time = std::chrono::microseconds::max();
  std::chrono::microseconds max_unix_time = std::chrono::microseconds::min();
  std::map<RunId, FrameRange> frame_bounds;
  bool is_sealed = false;  // Synced, and described by its index file.
};

// The index file's second block.
struct SegmentIndex {
  std::map<RunId, RunProgress> runs;
  Bytes other_records;  // Each record that is not routine, as an encoded IndexedRecord.
};

// Extends the summary by the segment's next record.
void add_record(SegmentSummary& summary, const LedgerRecord& record);
bool may_match_filter(const RecordFilter& filter, const SegmentSummary& summary);

// Returns false to end the scan.
using RecordVisitor = std::function<bool(const IndexedRecord&)>;

// Visits the records of `range` in the segment that starts at `first_index`. Returns the index
// after the last visited one, which is below `range.end` if the file ends or is damaged there.
std::uint64_t scan_segment(const std::filesystem::path& directory, std::uint64_t first_index,
                           RecordRange range, const RecordVisitor& visit);
// Describes the file's leading intact blocks, as far as they are entirely below `end_index`.
SegmentSummary summarize_segment(const std::filesystem::path& directory, std::uint64_t first_index,
                                 std::uint64_t end_index = UINT64_MAX);
// Describes every segment, in order, by its index file if that is current. It changes no file.
std::vector<SegmentSummary> load_segment_summaries(const std::filesystem::path& directory);
// The index after the last intact block of the last segment, even if damage precedes that block.
std::uint64_t find_end_index(const std::filesystem::path& directory);
// The intact blocks in any part of a segment file.
std::vector<RecordBatch> salvage_records(ByteView bytes);

// Returns false if the segment is damaged.
bool write_segment_index(const std::filesystem::path& directory, SegmentSummary summary);
// Returns nullopt if the file is missing or damaged.
std::optional<SegmentIndex> read_segment_index(const std::filesystem::path& directory,
                                               std::uint64_t first_index);

}  // namespace tfb
