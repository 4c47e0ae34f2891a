#include "node/scheduler/release_service.h"

#include <sys/resource.h>

#include "base/log.h"
#include "operator/client/ledger_session.h"

namespace tfb {
namespace {

ReleaseLookup::Coverage add_ledger_events(Ledger& ledger, ReleaseLookup& lookup) {
  bool has_archived_records = false;
  LedgerSession session(
      [&](const LedgerQuery& query) {
        LedgerPage page = ledger.read_page(query);
        has_archived_records |= page.start_index > 0;
        return page;
      },
      lookup.record_count);
  for (auto first = lookup.frames.begin(); first != lookup.frames.end();) {
    const auto [run_id, first_frame_id] = first->first;
    first = lookup.frames.upper_bound({run_id, UINT64_MAX});
    session.visit_records(
        {.frames = RunFrames{run_id, {first_frame_id, std::prev(first)->first.frame_id}}},
        [&](const IndexedRecord& entry) {
          lookup.add_event(entry.record.event);
          return true;
        });
  }
  using enum ReleaseLookup::Coverage;
  if (session.count_missing_records() == 0) return has_archived_records ? kArchived : kComplete;
  const LedgerState state = ledger.get_state();
  return state.missing_record_count > 0 && !state.is_copying ? kDamaged : kUnavailable;
}

}  // namespace

void ReleaseService::add_lookup(ReleaseLookup lookup, Callback on_complete) {
  jobs_.add_job([this, lookup = std::move(lookup), on_complete = std::move(on_complete)]() mutable {
    setpriority(PRIO_PROCESS, 0, 0);  // This thread has inherited the priority of the replica's.
    try {
      lookup.coverage = add_ledger_events(ledger_, lookup);
    } catch (const std::exception& error) {
      log_error("release_lookup_failed", {{"cause", error.what()}});
      lookup.coverage = ReleaseLookup::Coverage::kUnavailable;
    }
    loop_.get_task_queue()->post_task(std::bind_front(on_complete, std::move(lookup)));
  });
}

}  // namespace tfb
