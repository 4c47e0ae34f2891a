#include "node/scheduler/outcome_service.h"

#include <sys/resource.h>

#include "base/codec.h"
#include "base/log.h"
#include "operator/client/ledger_session.h"

namespace tfb {
namespace {

OutcomeRanges find_ledger_outcomes(Ledger& ledger, const OutcomeRequest& request,
                                   std::uint64_t record_count) {
  const std::set<FrameId> frame_ids(request.frame_ids.begin(), request.frame_ids.end());
  bool has_archived_records = false;
  LedgerSession session(
      [&](const LedgerQuery& query) {
        LedgerPage page = ledger.read_page(query);
        has_archived_records |= page.start_index > 0;
        return page;
      },
      record_count);
  OutcomeRanges outcomes;
  const auto add_outcomes = [&](FrameRange range, Outcome outcome) {
    for (auto id = frame_ids.lower_bound(range.first); id != frame_ids.end() && *id <= range.last;
         ++id) {
      outcomes.fill_range(request.run_id, {*id, *id}, outcome);
    }
  };
  const RunFrames frames{request.run_id, {*frame_ids.begin(), *frame_ids.rbegin()}};
  session.visit_records(
      {get_type_mask<FrameSaved, FramesDropped, FrameRecordsLost, FramesInherited>(), frames},
      [&](const IndexedRecord& entry) {
        Outcome outcome = Outcome::kSaved;
        if (const auto* drop = std::get_if<FramesDropped>(&entry.record.event))
          outcome = drop->reason;
        if (const auto* loss = std::get_if<FrameRecordsLost>(&entry.record.event))
          outcome = loss->outcome;
        if (const auto* inherited = std::get_if<FramesInherited>(&entry.record.event))
          outcome = inherited->outcome;
        add_outcomes(get_record_frames(entry.record).value().range, outcome);
        return true;
      });
  if (session.count_missing_records() == 0) {
    add_outcomes(frames.range, has_archived_records ? Outcome::kUnknown : Outcome::kOutsideRun);
  } else if (const LedgerState state = ledger.get_state();
             state.missing_record_count > 0 && !state.is_copying) {
    add_outcomes(frames.range, Outcome::kUnknown);
  }
  return outcomes;
}

}  // namespace

void OutcomeService::add_request(ConnectionId connection, OutcomeRequest request,
                                 std::uint64_t record_count) {
  if (!waiting_connections_.insert(connection).second) return;
  jobs_.add_job([this, connection, request = std::move(request), record_count] {
    setpriority(PRIO_PROCESS, 0, 0);  // This thread has inherited the priority of the replica's.
    OutcomeReply reply;
    try {
      reply.outcomes = find_ledger_outcomes(ledger_, request, record_count);
    } catch (const std::exception& error) {
      log_error("outcome_lookup_failed", {{"cause", error.what()}});
    }
    loop_.get_task_queue()->post_task(
        [this, connection, message = encode(SenderMessage{std::move(reply)})] {
          waiting_connections_.erase(connection);
          output_.send_to_node(connection, message);
        });
  });
}

}  // namespace tfb
