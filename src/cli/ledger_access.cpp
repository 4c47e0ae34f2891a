#include "cli/ledger_access.h"

#include <fmt/format.h>

#include "cli/standard_streams.h"
#include "operator/text.h"

namespace tfb {

void add_ledger_source_options(CLI::App& command, LedgerCommandOptions& options) {
  CLI::Option* replica =
      command.add_option("--replica", options.replica_name, "Read only this replica's ledger");
  command
      .add_option("--data-directory", options.data_directory,
                  "Read a scheduler's files instead of asking the cluster")
      ->excludes(replica);
  command.get_option("--config")->each([&options](const std::string&) {
    options.has_explicit_config = true;
  });
}

void add_time_options(CLI::App& command, LedgerCommandOptions& options) {
  command.add_option("--since", options.since, "A UTC time (2027-01-07T03:30:00Z) or an age (10m)");
  command.add_option("--until", options.until, "As for --since");
}

void add_limit_option(CLI::App& command, LedgerCommandOptions& options,
                      std::uint64_t default_limit) {
  constexpr std::uint64_t kMaxLimit = 1'000'000;
  add_integer_option(command, "--limit", options.limit,
                     fmt::format("At most this many entries (default {})", default_limit), 1,
                     kMaxLimit);
}

RecordFilter LedgerCommandOptions::make_time_filter() const {
  RecordFilter filter;
  const auto now = get_unix_time();
  if (!since.empty()) filter.min_unix_time = parse_time(since, now);
  if (!until.empty()) filter.max_unix_time = parse_time(until, now);
  if (filter.min_unix_time > filter.max_unix_time) {
    throw std::invalid_argument(fmt::format("--since {} is after --until {}", since, until));
  }
  return filter;
}

LedgerAccess::LedgerAccess(const LedgerCommandOptions& options) : options_(options) {
  if (options.data_directory.empty() || options.has_explicit_config) {
    nodes_.add_config(config_.emplace(load_cluster_config(options.config_path)));
  }
  if (!options.data_directory.empty()) {
    ledger_ = open_stored_ledger(options.data_directory);
    ledger_->translate_sender_ids(nodes_);
    ledger_->add_registrations(nodes_);
    return;
  }
  std::optional<ReplicaIndex> replica_index;
  if (!options.replica_name.empty()) {
    replica_index = find_node(*config_, NodeRole::kScheduler, options.replica_name).index;
  }
  view_ = client_.emplace(*config_, PeerRole::kObserver).fetch_view(options.make_deadline());
  ledger_ = open_cluster_ledger(*client_, *view_, replica_index);
  nodes_.add_status(view_->get_status());
  ledger_->translate_sender_ids(nodes_);
  if (view_->find_best_status() != nullptr && !view_->has_majority())
    ledger_->add_registrations(nodes_);
}

ExitStatus LedgerAccess::print_report(Json report, std::string (*format_text)(const Json&)) const {
  report["has_majority"] = view_ ? Json(view_->has_majority()) : Json();
  report["missing_record_count"] = ledger_->count_missing_records();
  options_.print_report(report, format_text);
  return check_answer();
}

ExitStatus LedgerAccess::check_answer() const {
  const std::uint64_t missing_count = ledger_->count_missing_records();
  if (missing_count > 0) {
    print_diagnostic(
        fmt::format("tfb: warning: the ledger lacks {} records; the answer may be incomplete\n",
                    missing_count));
  }
  if (view_ && !view_->has_majority()) {
    print_diagnostic("tfb: warning: there is no scheduler majority; the answer may be old\n");
    return ExitStatus::kUnavailable;
  }
  return missing_count > 0 ? ExitStatus::kIncomplete : ExitStatus::kSuccess;
}

}  // namespace tfb
