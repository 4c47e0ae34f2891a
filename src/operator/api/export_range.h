// What one page of an export covers. Its successors keep the first page's times, end and ledger.
#pragma once

#include "operator/api/ledger_access.h"
#include "operator/client/ledger_cursor.h"

namespace tfb {

class ExportRange {
 public:
  // `continuation` is empty for a first page. Throws std::invalid_argument.
  ExportRange(LedgerQueryOptions options, std::uint64_t first_index,
              const std::string& continuation);

  // Only the ages of a first page count back from `now`.
  RecordFilter resolve_times(std::chrono::microseconds now);
  // Throws like check_cursor. Archived records from the first index on are missing from then on.
  void check_start(LedgerSession& ledger) const;
  // Returns the indexes of this page and its successors. They end where the first page's ledger
  // did.
  RecordRange resolve_indexes(LedgerSession& ledger);
  // Call it after the last record. Throws like check_cursor, as after a forced recovery meanwhile.
  void check_end(LedgerSession& ledger) const;
  // Without a cursor: the index of the first recovery before this page. The client's earlier
  // pages may have had other records from there on.
  std::optional<std::uint64_t> find_unverified_index(LedgerSession& ledger) const;
  // The `first_index` of the page that follows `last_entry`.
  std::uint64_t get_next_index(const IndexedRecord& last_entry) const;
  // The `cursor` of the page that follows `last_entry`. Requires both resolutions.
  std::string format_continuation(const IndexedRecord& last_entry) const;

 private:
  void parse_continuation(const std::string& text);

  LedgerQueryOptions options_;
  LedgerCursor start_;
  std::optional<LedgerCursor> end_;
  bool has_start_age_;  // The request's `since` is an age.
  std::optional<RecordFilter> times_;
};

}  // namespace tfb
