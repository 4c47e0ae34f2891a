// The commands that query the ledger.
#include <fmt/format.h>

#include "cli/ledger_access.h"
#include "cli/standard_streams.h"
#include "operator/enum_names.h"
#include "operator/errors.h"
#include "operator/event_report.h"
#include "operator/frame_report.h"
#include "operator/record_json.h"
#include "operator/run_report.h"
#include "operator/waiting_report.h"

namespace tfb {
namespace {

constexpr std::uint64_t kDefaultLimit = 100;

struct QueryOptions : LedgerCommandOptions {
  std::optional<RunId> run_id;
  std::optional<FrameId> frame_id;
  std::optional<FrameId> first_frame_id;
  std::optional<FrameId> last_frame_id;
  std::string outcome;
  std::optional<std::uint64_t> block_frame_count;
  bool lists_ranges = false;
  bool lists_waiting_frames = false;
  bool prints_csv = false;
};

ExitStatus show_waiting_frames(const QueryOptions& options) {
  const ClusterConfig config = load_cluster_config(options.config_path);
  const ClusterView view =
      ClusterClient(config, PeerRole::kObserver).fetch_view(options.make_deadline());
  if (!view.get_status().is_caught_up) {
    throw OperatorError(OperatorError::Kind::kUnavailable,
                        fmt::format("no current replica answered ({})", view.describe_replicas()));
  }
  std::vector<WaitingFrame> frames = view.get_status().waiting_frames;
  std::erase_if(frames, [&](const WaitingFrame& frame) {
    return options.run_id && frame.key.run_id != options.run_id;
  });
  options.print_report(describe_waiting_frames(frames, options.limit.value_or(kDefaultLimit)),
                       format_waiting_frames);
  if (view.has_leader_status()) return ExitStatus::kSuccess;
  print_diagnostic("tfb: warning: no leader answered; the answer may be old\n");
  return ExitStatus::kUnavailable;
}

ExitStatus show_frames(const QueryOptions& options) {
  if (options.lists_waiting_frames) return show_waiting_frames(options);
  RecordFilter filter = options.make_time_filter();
  const FrameRange range{options.first_frame_id.value_or(0),
                         options.last_frame_id.value_or(kMaxFrameId)};
  if (range.first > range.last) {
    throw std::invalid_argument(
        fmt::format("--first {} is above --last {}", range.first, range.last));
  }
  LedgerAccess access(options);
  LedgerSession& ledger = access.get_ledger();
  const RunId run_id = ledger.find_run(options.run_id).run_id;
  if (options.frame_id) {
    return access.print_report(
        describe_frame_history(ledger, access.get_nodes(), {run_id, *options.frame_id}),
        format_frame_history);
  }
  filter.frames = {run_id, range};
  const FrameSelection selection{filter, options.outcome, options.limit.value_or(kDefaultLimit),
                                 options.first_frame_id || !options.since.empty()};
  return access.print_report(describe_outcomes(ledger, access.get_nodes(), selection),
                             format_outcomes);
}

ExitStatus show_events(const QueryOptions& options) {
  const RecordFilter filter = options.make_time_filter();
  LedgerAccess access(options);
  return access.print_report(describe_events(access.get_ledger(), access.get_nodes(), filter,
                                             options.limit.value_or(kDefaultLimit)),
                             format_events);
}

ExitStatus show_run_report(const QueryOptions& options) {
  LedgerAccess access(options);
  LedgerSession& ledger = access.get_ledger();
  const RunInfo run = ledger.find_run(options.run_id);
  RunAccount account = read_run_account(ledger, run);
  if (options.prints_csv) {
    options.print_report(describe_frame_ranges(account), format_frame_ranges_as_csv);
    return access.check_answer();
  }
  // The ids of the discard records are translated.
  account.run.senders = ledger.find_run_senders(run.run_id);
  ledger.visit_records(
      {.types = get_type_mask<PiecesDiscarded>()}, [&](const IndexedRecord& entry) {
        const auto& discard = std::get<PiecesDiscarded>(entry.record.event);
        if (discard.run_id == run.run_id) {
          account.discard_counts[discard.sender_id].at(to_integer(discard.cause)) +=
              discard.piece_count;
        }
        return true;
      });
  Json report = describe_run_account(account, options.block_frame_count);
  report["senders"] = access.get_nodes().get_names(account.run.senders);
  report["sender_ids"] = run.senders;
  if (options.lists_ranges) report["ranges"] = describe_frame_ranges(account);
  return access.print_report(report, format_run_account);
}

// 0 if the record is about no run.
RunId get_record_run_id(const LedgerRecord& record) {
  if (const auto* change = std::get_if<RunChanged>(&record.event)) return change->run.run_id;
  return get_record_frames(record).value_or(RunFrames{}).run_id;
}

ExitStatus export_ledger(const QueryOptions& options) {
  RecordFilter filter = options.make_time_filter();
  LedgerAccess access(options);
  if (options.run_id) {
    access.get_ledger().reject_archived_run(*options.run_id);
    filter.frames = RunFrames{*options.run_id};
  }
  const std::set<RunId> partial_run_ids = access.get_ledger().list_partial_runs();
  access.get_ledger().visit_records(
      filter,
      [&](const IndexedRecord& entry) {
        if (partial_run_ids.contains(get_record_run_id(entry.record))) return true;
        fmt::print("{}\n", format_json(describe_record(entry, access.get_nodes())));
        return true;
      },
      [](RecordRange gap) { fmt::print("{}\n", format_json(describe_gap(gap))); });
  flush_output();
  return access.check_answer();
}

struct QueryCommand {
  CLI::App& command;
  QueryOptions& options;

  void add_run_option(const std::string& description) const {
    add_integer_option(command, "--run-id", options.run_id, description, 1, UINT64_MAX);
  }
};

QueryCommand add_query_command(CLI::App& parent, const std::string& name,
                               const std::string& description, const std::string& example,
                               ExitStatus (*run)(const QueryOptions&)) {
  const auto options = std::make_shared<QueryOptions>();
  CLI::App& command = add_operator_command(parent, name, description, example, *options,
                                           [options, run] { return run(*options); });
  add_ledger_source_options(command, *options);
  return {command, *options};
}

void add_frames_command(CLI::App& app) {
  const QueryCommand frames = add_query_command(
      app, "frames", "List the outcomes of frames, or show one frame's attempts and timings",
      "tfb frames --outcome dropped --since 10m\n  tfb frames --id 123456", show_frames);
  const auto& [command, options] = frames;
  frames.add_run_option("Default: the latest run");
  add_time_options(command, options);
  add_limit_option(command, options, kDefaultLimit);
  add_integer_option(command, "--first", options.first_frame_id, "The lowest frame id", 0,
                     kMaxFrameId);
  add_integer_option(command, "--last", options.last_frame_id, "The highest frame id", 0,
                     kMaxFrameId);
  std::vector<std::string> outcomes{"dropped"};
  for (const Outcome outcome : list_frame_outcomes()) outcomes.emplace_back(get_name(outcome));
  command.add_option("--outcome", options.outcome, "Only frames with this outcome")
      ->check(CLI::IsMember(outcomes));
  add_integer_option(command, "--id", options.frame_id, "Show this frame's history", 0, kMaxFrameId)
      ->excludes("--first", "--last", "--since", "--until", "--outcome", "--limit");
  command
      .add_flag("--waiting", options.lists_waiting_frames,
                "List the saved, unreleased frames of all runs, and what each waits for")
      ->excludes("--id", "--first", "--last", "--since", "--until", "--outcome", "--data-directory",
                 "--replica");
}

void add_run_report_command(CLI::App& app) {
  const QueryCommand report =
      add_query_command(get_run_group(app), "report", "Account for every frame of a run",
                        "tfb run report --run-id 4711 --csv > frames.csv", show_run_report);
  const auto& [command, options] = report;
  report.add_run_option("Default: the latest run");
  add_integer_option(command, "--block-frames", options.block_frame_count,
                     "Frames per block of the live fraction (default: for at most 100 blocks)", 1,
                     UINT64_MAX);
  command.add_flag("--ranges", options.lists_ranges, "Add the ranges of frames in each state");
  command.add_flag("--csv", options.prints_csv, "Print only those ranges, as CSV")
      ->excludes("--json");
}

}  // namespace

void add_ledger_commands(CLI::App& app) {
  add_frames_command(app);
  add_run_report_command(app);

  const QueryCommand events = add_query_command(
      app, "events", "List joins, failovers, commands and node conditions, newest first",
      "tfb events --since 1h", show_events);
  add_time_options(events.command, events.options);
  add_limit_option(events.command, events.options, kDefaultLimit);

  const QueryCommand ledger_export = add_query_command(
      get_command_group(app, "ledger", "Read or archive the ledger"), "export",
      "Print records as JSON lines",
      "tfb ledger export --data-directory /var/lib/tfb/sched-1 > ledger.jsonl", export_ledger);
  ledger_export.add_run_option("Only the records about this run's frames");
  add_time_options(ledger_export.command, ledger_export.options);
}

}  // namespace tfb
