// Answers queries from the files of a ledger directory.
#pragma once

#include <atomic>
#include <mutex>

#include "ledger/segment.h"

namespace tfb {

std::filesystem::path get_ledger_directory(const std::filesystem::path& data_directory);

// Knows the segments, and reads them without holding its lock. Thread-safe. It changes no file,
// so it also serves a directory that a running scheduler appends to.
class LedgerReader {
 public:
  // Called with the first index of a segment that has fewer intact records than its summary says.
  using DamageCallback = std::function<void(std::uint64_t first_index)>;

  // Loads the summaries. Throws if the directory is unreadable or has an unknown format version.
  explicit LedgerReader(std::filesystem::path directory);

  // Reads from at most one segment.
  LedgerPage read_page(const LedgerQuery& query, const DamageCallback& on_damage = {}) const;
  std::vector<RecordRange> find_missing_ranges(RecordRange range) const;
  // The records below it are archived: neither read nor missing.
  std::uint64_t get_start_index() const { return start_index_; }
  void set_start_index(std::uint64_t start_index) { start_index_ = start_index; }
  // The index after the last stored record.
  std::uint64_t get_end_index() const;
  // The last segment that starts at or before `index`.
  std::optional<SegmentSummary> find_segment(std::uint64_t index) const;
  // Includes the files without an intact record, which the constructor found.
  std::vector<SegmentSummary> list_segments() const;
  // Replaces the summary with the same first index, or removes it if `summary` has no records.
  void update_segment(const SegmentSummary& summary);

 private:
  // Returns the first segment in `range` that may match, and adds the gaps before it to `missing`.
  std::optional<SegmentSummary> select_segment(RecordRange range, const RecordFilter& filter,
                                               std::vector<RecordRange>& missing) const;

  std::filesystem::path directory_;
  std::atomic<std::uint64_t> start_index_;
  mutable std::mutex mutex_;
  std::map<std::uint64_t, SegmentSummary> segments_;  // By first index; they do not overlap.
};

}  // namespace tfb
