// Finds the record at which each run starts. That record decides which archive has the run.
#pragma once

#include <map>
#include <set>

#include "ledger/query.h"

namespace tfb {

// A run has several RunChanged records without an end, because an open start moves. With concurrent
// runs, an archive can separate them. Only the first is directly followed by the sender list.
class RunStartIndex {
 public:
  static RecordTypeMask get_record_types() { return get_type_mask<RunChanged, SendersListed>(); }

  explicit RunStartIndex(std::uint64_t record_count) : record_count_(record_count) {}

  // The pages cover the whole ledger in order, with at least get_record_types().
  void add_page(const LedgerPage& page);
  // The runs that have records, but started below the ledger's start index.
  std::set<RunId> list_archived_runs() const;
  std::set<RunId> list_runs_starting_from(std::uint64_t first_index) const;

 private:
  struct FirstRecord {
    std::uint64_t index = 0;
    bool has_end = false;
    bool needs_sender_list = false;  // To be a start.
  };

  std::uint64_t record_count_;
  std::uint64_t start_index_ = 0;
  std::uint64_t first_missing_index_ = UINT64_MAX;
  std::optional<RunId> latest_run_id_;  // Of the latest entry of first_records_.
  std::map<RunId, FirstRecord> first_records_;
};

}  // namespace tfb
