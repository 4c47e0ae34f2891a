#include "ledger/run_starts.h"

#include <algorithm>

namespace tfb {

void RunStartIndex::add_page(const LedgerPage& page) {
  start_index_ = std::max(start_index_, page.start_index);
  if (!page.missing.empty())
    first_missing_index_ = std::min(first_missing_index_, page.missing.front().first);
  for (const IndexedRecord& entry : page.records) {
    if (const auto* change = std::get_if<RunChanged>(&entry.record.event)) {
      const RunInfo& run = change->run;
      // The releases without run_uid have no concurrent runs, and the first one no sender lists.
      const bool needs_sender_list = run.run_uid != RunUid{} && !change->is_restored;
      const FirstRecord first{entry.index, run.end_frame_id.has_value(), needs_sender_list};
      if (first_records_.try_emplace(run.run_id, first).second) latest_run_id_ = run.run_id;
    } else if (std::holds_alternative<SendersListed>(entry.record.event) && latest_run_id_) {
      FirstRecord& first = first_records_.at(*latest_run_id_);
      if (first.index + 1 == entry.index) first.needs_sender_list = false;
    }
  }
}

std::set<RunId> RunStartIndex::list_archived_runs() const {
  std::set<RunId> run_ids;
  if (start_index_ == 0) return run_ids;
  // A gap may have the start, or the sender list.
  const std::uint64_t known_count = std::min(first_missing_index_, record_count_);
  for (const auto& [run_id, first] : first_records_) {
    if ((first.has_end && first.index < known_count) ||
        (first.needs_sender_list && first.index + 1 < known_count)) {
      run_ids.insert(run_id);
    }
  }
  return run_ids;
}

std::set<RunId> RunStartIndex::list_runs_starting_from(std::uint64_t first_index) const {
  std::set<RunId> run_ids;
  for (const auto& [run_id, first] : first_records_) {
    if (first.index >= first_index && !first.has_end) run_ids.insert(run_id);
  }
  return run_ids;
}

}  // namespace tfb
