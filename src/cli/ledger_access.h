// How a command reaches the ledger: through the replicas, or in a scheduler's data directory.
#pragma once

#include "cli/operator_options.h"
#include "operator/ledger_session.h"

namespace tfb {

struct LedgerCommandOptions : OperatorOptions {
  std::string data_directory;
  std::string replica_name;
  bool has_explicit_config = false;
  std::string since;
  std::string until;
  std::optional<std::uint64_t> limit;

  RecordFilter make_time_filter() const;
};

void add_ledger_source_options(CLI::App& command, LedgerCommandOptions& options);
void add_time_options(CLI::App& command, LedgerCommandOptions& options);
void add_limit_option(CLI::App& command, LedgerCommandOptions& options,
                      std::uint64_t default_limit);

class LedgerAccess {
 public:
  explicit LedgerAccess(const LedgerCommandOptions& options);

  LedgerSession& get_ledger() { return *ledger_; }
  NodeDirectory& get_nodes() { return nodes_; }
  // Both are set unless the command reads a data directory.
  const std::optional<ClusterConfig>& get_config() const { return config_; }
  const std::optional<ClusterView>& get_view() const { return view_; }
  // Prints the report with what limits it, and returns the exit status.
  ExitStatus print_report(Json report, std::string (*format_text)(const Json&)) const;
  // Warns on standard error if the answer may be old or incomplete.
  ExitStatus check_answer() const;

 private:
  const LedgerCommandOptions& options_;
  std::optional<ClusterConfig> config_;
  std::optional<ClusterClient> client_;
  std::optional<ClusterView> view_;
  std::optional<LedgerSession> ledger_;
  NodeDirectory nodes_;
};

}  // namespace tfb
