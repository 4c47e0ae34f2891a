// The queries of the ledger.
#include <fmt/format.h>

#include "operator/api/export_range.h"
#include "operator/api/ledger_access.h"
#include "operator/client/errors.h"
#include "operator/format/enum_names.h"
#include "operator/format/record_json.h"
#include "operator/reports/event_report.h"
#include "operator/reports/frame_report.h"
#include "operator/reports/run_list.h"
#include "operator/reports/run_report.h"
#include "operator/reports/sender_report.h"
#include "operator/reports/waiting_report.h"

namespace tfb {
namespace {

constexpr std::uint64_t kDefaultLimit = 100;
constexpr std::uint64_t kDefaultPageRecordCount = 1000;

struct QueryOptions : LedgerQueryOptions {
  std::optional<RunId> run_id;
  std::optional<FrameId> frame_id;
  std::optional<FrameId> first_frame_id;
  std::optional<FrameId> last_frame_id;
  std::string outcome;
  std::optional<std::uint64_t> block_frame_count;
  std::optional<std::uint64_t> first_record_index;
  std::string export_cursor;
  bool lists_ranges = false;
  bool lists_waiting_frames = false;
  bool prints_csv = false;
};

void mark_incomplete(Answer& answer, std::string warning) {
  if (answer.quality != Answer::Quality::kOutdated) answer.quality = Answer::Quality::kIncomplete;
  answer.warnings.push_back(std::move(warning));
}

Answer query_waiting_frames(OperatorApi& api, const QueryOptions& options) {
  const ClusterView view = api.get_observer().fetch_view(
      make_deadline(options), {options.run_id, options.limit.value_or(kDefaultLimit)});
  if (!view.get_status().is_caught_up) {
    throw OperatorError(OperatorError::Kind::kUnavailable,
                        fmt::format("no current replica answered ({})", view.describe_replicas()));
  }
  Answer answer{describe_waiting_frames(view.get_status().waits.value()), format_waiting_frames};
  if (!view.has_leader_status()) {
    answer.quality = Answer::Quality::kOutdated;
    answer.warnings = {"no leader answered; the answer may be old"};
  }
  return answer;
}

Answer query_frames(OperatorApi& api, const QueryOptions& options) {
  if (options.lists_waiting_frames) return query_waiting_frames(api, options);
  const FrameRange range{options.first_frame_id.value_or(0),
                         options.last_frame_id.value_or(kMaxFrameId)};
  if (range.first > range.last) {
    throw std::invalid_argument(
        fmt::format("--first {} is above --last {}", range.first, range.last));
  }
  LedgerAccess access(api, options);
  RecordFilter filter = options.make_time_filter(access.get_ledger_time());
  LedgerSession& ledger = access.get_ledger();
  const RunId run_id = ledger.find_run(options.run_id).run_id;
  if (options.frame_id) {
    return access.make_answer(
        describe_frame_history(ledger, access.get_nodes(), {run_id, *options.frame_id}),
        format_frame_history);
  }
  filter.frames = {run_id, range};
  const FrameSelection selection{filter, options.outcome, options.limit.value_or(kDefaultLimit),
                                 options.first_frame_id || !options.since.empty()};
  return access.make_answer(describe_outcomes(ledger, access.get_nodes(), selection),
                            format_outcomes);
}

Answer query_events(OperatorApi& api, const QueryOptions& options) {
  LedgerAccess access(api, options);
  const RecordFilter filter = options.make_time_filter(access.get_ledger_time());
  return access.make_answer(describe_events(access.get_ledger(), access.get_nodes(), filter,
                                            options.limit.value_or(kDefaultLimit)),
                            format_events);
}

Answer query_runs(OperatorApi& api, const QueryOptions& options) {
  LedgerAccess access(api, options);
  const Json report =
      describe_runs(access.get_ledger(), access.get_nodes(), options.limit.value_or(kDefaultLimit));
  Answer answer = access.make_answer(report, format_runs);
  if (!report["max_omitted_run_id"].is_null()) {
    mark_incomplete(answer, fmt::format("a recovery has lost the records of runs with ids up to {}",
                                        report["max_omitted_run_id"].get<RunId>()));
  }
  return answer;
}

Answer query_run_report(OperatorApi& api, const QueryOptions& options) {
  LedgerAccess access(api, options);
  LedgerSession& ledger = access.get_ledger();
  const RunInfo run = ledger.find_run(options.run_id);
  const RunAccount account = read_run_account(ledger, run);
  if (options.prints_csv) {
    return access.qualify_answer({describe_frame_ranges(account), format_frame_ranges_as_csv});
  }
  Json report = describe_run_account(account, options.block_frame_count);
  add_sender_report(ledger, access.get_nodes(), account, ledger.find_run_senders(run.run_id),
                    report);
  if (options.lists_ranges) report["ranges"] = describe_frame_ranges(account);
  return access.make_answer(report, format_run_account);
}

// 0 if the record is about no run.
RunId get_record_run_id(const LedgerRecord& record) {
  if (const auto* change = std::get_if<RunChanged>(&record.event)) return change->run.run_id;
  if (const auto* change = std::get_if<SendersChanged>(&record.event)) return change->run.run_id;
  return get_record_frames(record).value_or(RunFrames{}).run_id;
}

Answer export_ledger(OperatorApi& api, const QueryOptions& options) {
  ExportRange range(options, options.first_record_index.value_or(0), options.export_cursor);
  LedgerAccess access(api, options);
  RecordFilter filter = range.resolve_times(access.get_ledger_time());
  if (options.run_id) {
    access.get_ledger().require_run(*options.run_id);
    filter.frames = RunFrames{*options.run_id};
  }
  const std::set<RunId> partial_run_ids = access.get_ledger().list_partial_runs();
  const auto& write_record = api.get_context().write_record;
  range.check_start(access.get_ledger());
  Json page{{"records", Json::array()}, {"next_index", nullptr}, {"next_cursor", nullptr}};
  const auto add_record = [&](Json record) {
    write_record ? write_record(record) : page["records"].push_back(std::move(record));
  };
  access.get_ledger().visit_records(
      filter,
      [&](const IndexedRecord& entry) {
        if (partial_run_ids.contains(get_record_run_id(entry.record))) return true;
        add_record(describe_record(entry, access.get_nodes()));
        if (page["records"].size() < options.limit.value_or(kDefaultPageRecordCount)) return true;
        page["next_index"] = range.get_next_index(entry);
        page["next_cursor"] = range.format_continuation(entry);
        return false;
      },
      [&](RecordRange gap) { add_record(describe_gap(gap)); },
      range.resolve_indexes(access.get_ledger()));
  if (page["next_cursor"].is_null()) range.check_end(access.get_ledger());
  const std::optional<std::uint64_t> index = range.find_unverified_index(access.get_ledger());
  Answer answer = access.make_answer(std::move(page), nullptr);
  if (index) {
    mark_incomplete(
        answer, fmt::format("a recovery has replaced the records from index {} on, and first_index "
                            "does not say which ones the previous page had: continue with cursor",
                            *index));
  }
  return answer;
}

using Query = Definition<QueryOptions>;

Query add_query(Operations& operations, const std::string& name, const std::string& description,
                const std::string& example, Answer (*execute)(OperatorApi&, const QueryOptions&)) {
  const Query query = add_operation<QueryOptions>(
      operations, {name, Operation::Kind::kLedgerQuery, description, example}, execute);
  add_ledger_source_parameters(query.operation, query.options);
  return query;
}

void add_run_parameter(const Query& query, const std::string& description) {
  query.operation.add_integer("--run-id", query.options.run_id, description, 1, UINT64_MAX);
}

void add_frames_query(Operations& operations) {
  const Query frames = add_query(
      operations, "frames", "List the outcomes of frames, or show one frame's attempts and timings",
      "tfb frames --outcome dropped --since 10m\n  tfb frames --id 123456", query_frames);
  const auto& [operation, options] = frames;
  add_run_parameter(frames, "Default: the only active run, or the latest");
  add_time_parameters(operation, options);
  add_limit_parameter(operation, options, kDefaultLimit);
  operation.add_integer("--first", options.first_frame_id, "The lowest frame id", 0, kMaxFrameId);
  operation.add_integer("--last", options.last_frame_id, "The highest frame id", 0, kMaxFrameId);
  std::vector<std::string> outcomes{"dropped"};
  for (const Outcome outcome : list_frame_outcomes()) outcomes.emplace_back(get_name(outcome));
  operation.add_parameter("--outcome", &options.outcome, "Only frames with this outcome").choices =
      outcomes;
  operation.add_integer("--id", options.frame_id, "Show this frame's history", 0, kMaxFrameId)
      .excluded_options = {"--first", "--last", "--since", "--until", "--outcome", "--limit"};
  Parameter& waiting = operation.add_parameter(
      "--waiting", &options.lists_waiting_frames,
      "List the saved, unreleased frames of all runs, and what each waits for");
  waiting.excluded_options = {"--id",    "--first",   "--last",           "--since",
                              "--until", "--outcome", "--data-directory", "--replica"};
}

void add_run_report_query(Operations& operations) {
  const Query report =
      add_query(operations, "run report", "Account for every frame of a run",
                "tfb run report --run-id 4711 --csv > frames.csv", query_run_report);
  const auto& [operation, options] = report;
  add_run_parameter(report, "Default: the only active run, or the latest");
  operation.add_integer("--block-frames", options.block_frame_count,
                        "Frames per block of the live fraction (default: for at most 100 blocks)",
                        1, UINT64_MAX);
  operation.add_parameter("--ranges", &options.lists_ranges,
                          "Add the ranges of frames in each state");
  Parameter& csv =
      operation.add_parameter("--csv", &options.prints_csv, "Print only those ranges, as CSV");
  csv.excluded_options = {"--json"};
  csv.caller = Caller::kCommandLine;
}

void add_export_query(Operations& operations) {
  const Query query = add_query(
      operations, "ledger export", "Print records as JSON lines",
      "tfb ledger export --data-directory /var/lib/tfb/sched-1 > ledger.jsonl", export_ledger);
  const auto& [operation, options] = query;
  add_run_parameter(query, "Only the records about this run's frames");
  add_time_parameters(operation, options);
  add_limit_parameter(operation, options, kDefaultPageRecordCount).caller = Caller::kHttp;
  operation
      .add_integer("--first-index", options.first_record_index,
                   "The next_index of the previous page", 0, UINT64_MAX)
      .caller = Caller::kHttp;
  Parameter& cursor = operation.add_parameter("--cursor", &options.export_cursor,
                                              "The next_cursor of the previous page");
  cursor.excluded_options = {"--first-index"};
  cursor.caller = Caller::kHttp;
}

}  // namespace

void add_ledger_operations(Operations& operations) {
  add_frames_query(operations);
  add_run_report_query(operations);

  const Query runs =
      add_query(operations, "run list", "List the runs, newest first", "tfb run list", query_runs);
  add_limit_parameter(runs.operation, runs.options, kDefaultLimit);

  const Query events = add_query(
      operations, "events", "List joins, failovers, commands and node conditions, newest first",
      "tfb events --since 1h", query_events);
  add_time_parameters(events.operation, events.options);
  add_limit_parameter(events.operation, events.options, kDefaultLimit);

  add_export_query(operations);
}

}  // namespace tfb
