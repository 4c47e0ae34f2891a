#include "operator/reports/run_list.h"

#include "base/overloaded.h"
#include "operator/format/json_text.h"
#include "operator/format/record_json.h"
#include "operator/format/text.h"

namespace tfb {
namespace {

struct ListedRun {
  RunInfo run;
  // Null if the ledger lacks the record, or has it only from a restoration.
  Json start_time;
  Json stop_time;
};

}  // namespace

Json describe_runs(LedgerSession& ledger, const NodeDirectory& nodes, std::uint64_t limit) {
  std::vector<RunId> run_ids;
  std::map<RunId, ListedRun> runs;
  const auto read_record = [&](const IndexedRecord& entry) {
    const auto record_change = [&](const RunChanged& change) {
      const auto [listed, is_new] = runs.try_emplace(change.run.run_id);
      auto& [run, start_time, stop_time] = listed->second;
      if (is_new) run_ids.push_back(change.run.run_id);
      const Json time =
          change.is_restored ? Json() : Json(format_unix_time(entry.record.unix_time));
      if (is_new && !change.run.end_frame_id) start_time = time;
      if ((is_new || run.is_active()) && !change.run.is_active()) stop_time = time;
      run = change.run;
    };
    const auto record_senders = [&](const SendersChanged& change) {
      if (runs.contains(change.run.run_id)) runs.at(change.run.run_id).run = change.run;
    };
    const auto record_end = [&](const RunEndChanged& change) {
      if (change.end_frame_id && runs.contains(change.run_id))
        runs.at(change.run_id).run.end_frame_id = change.end_frame_id;
    };
    std::visit(Overloaded{record_change, record_senders, record_end, [](const auto&) {}},
               entry.record.event);
  };
  ledger.visit_run_records(read_record);
  Json entries = Json::array();
  for (auto id = run_ids.rbegin(); id != run_ids.rend() && entries.size() < limit; ++id) {
    const auto& [run, start_time, stop_time] = runs.at(*id);
    Json& entry = entries.emplace_back(describe_run(run));
    entry["senders"] = nodes.get_names(run.senders);
    entry["start_time"] = start_time;
    entry["stop_time"] = stop_time;
  }
  // A full list of later runs has no gap.
  const RunId omitted_id = ledger.find_max_omitted_run_id();
  const bool is_complete = omitted_id == 0 || (entries.size() == limit &&
                                               std::ranges::all_of(entries, [&](const Json& entry) {
                                                 return entry["run_id"] > omitted_id;
                                               }));
  return {{"runs", entries}, {"max_omitted_run_id", is_complete ? Json() : Json(omitted_id)}};
}

std::string format_runs(const Json& report) {
  return format_objects(report["runs"], {"run_id", "state", "first_frame_id", "end_frame_id",
                                         "start_time", "stop_time", "senders"});
}

}  // namespace tfb
