#include "operator/api/ledger_access.h"

#include <fmt/core.h>

#include "operator/format/text.h"

namespace tfb {

void add_ledger_source_parameters(Operation& operation, LedgerQueryOptions& options) {
  operation.add_parameter("--replica", &options.replica_name, "Read only this replica's ledger");
  Parameter& directory =
      operation.add_parameter("--data-directory", &options.data_directory,
                              "Read a scheduler's files instead of asking the cluster");
  directory.excluded_options = {"--replica"};
  directory.caller = Caller::kCommandLine;
}

void add_time_parameters(Operation& operation, LedgerQueryOptions& options) {
  operation.add_parameter("--since", &options.since,
                          "A UTC time (2027-01-07T03:30:00Z) or an age (10m)");
  operation.add_parameter("--until", &options.until, "As for --since");
}

Parameter& add_limit_parameter(Operation& operation, LedgerQueryOptions& options,
                               std::uint64_t default_limit) {
  Parameter& limit = operation.add_integer(
      "--limit", options.limit,
      fmt::format("At most this many entries (default {})", default_limit), 1, 1'000'000);
  limit.http_max = 10'000;
  return limit;
}

RecordFilter LedgerQueryOptions::make_time_filter(std::chrono::microseconds now) const {
  RecordFilter filter;
  if (!since.empty()) filter.min_unix_time = parse_time(since, now);
  if (!until.empty()) filter.max_unix_time = parse_time(until, now);
  if (filter.min_unix_time > filter.max_unix_time) {
    throw std::invalid_argument(fmt::format("--since {} is after --until {}", since, until));
  }
  return filter;
}

LedgerAccess::LedgerAccess(OperatorApi& api, const LedgerQueryOptions& options)
    : ledger_time_(get_unix_time()) {
  // A malformed time is refused before any replica is asked.
  for (const std::string& time : {options.since, options.until}) {
    if (!time.empty()) parse_time(time, ledger_time_);
  }
  if (options.data_directory.empty() || api.get_context().has_explicit_config) {
    nodes_.add_config(api.get_config());
  }
  if (!options.data_directory.empty()) {
    ledger_ = open_stored_ledger(options.data_directory);
    ledger_->translate_ids_into(nodes_);
    ledger_->add_registrations(nodes_);
    return;
  }
  std::optional<ReplicaIndex> replica_index;
  if (!options.replica_name.empty()) {
    replica_index = find_node(api.get_config(), NodeRole::kScheduler, options.replica_name).index;
  }
  view_ = api.fetch_view(options);
  if (const ReplicaStatus* status = view_->find_best_status()) ledger_time_ = status->unix_time;
  ledger_ = open_cluster_ledger(api.get_observer(), *view_, replica_index);
  nodes_.add_status(view_->get_status());
  ledger_->translate_ids_into(nodes_);
  if (view_->find_best_status() != nullptr && !view_->has_majority())
    ledger_->add_registrations(nodes_);
}

Answer LedgerAccess::make_answer(Json report, std::string (*format_text)(const Json&)) const {
  report["has_majority"] = view_ ? Json(view_->has_majority()) : Json();
  report["missing_record_count"] = ledger_->count_missing_records();
  return qualify_answer({std::move(report), format_text});
}

Answer LedgerAccess::qualify_answer(Answer answer) const {
  if (const std::uint64_t missing_count = ledger_->count_missing_records(); missing_count > 0) {
    answer.quality = Answer::Quality::kIncomplete;
    answer.warnings.push_back(
        fmt::format("the ledger lacks {} records; the answer may be incomplete", missing_count));
  }
  if (ledger_->lacks_archived_names()) {
    answer.quality = Answer::Quality::kIncomplete;
    answer.warnings.emplace_back(
        "the ledger's *.names file is damaged or absent; nodes may be unnamed");
  }
  if (view_ && !view_->has_majority()) {
    answer.quality = Answer::Quality::kOutdated;
    answer.warnings.emplace_back("there is no scheduler majority; the answer may be old");
  }
  return answer;
}

}  // namespace tfb
