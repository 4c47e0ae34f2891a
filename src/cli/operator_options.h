// What the operator commands share: options, output and the mapping of errors to exit statuses.
#pragma once

#include "cli/command_line.h"
#include "operator/format/json.h"

namespace tfb {

struct OperatorOptions {
  std::string config_path;
  bool prints_json = false;

  void print_report(const Json& report, std::string (*format_text)(const Json&)) const;
};

// Adds a command with --json, which also applies to its errors. `run` keeps `options` alive.
CLI::App& add_json_command(CLI::App& parent, const std::string& name,
                           const std::string& description, const std::string& example,
                           OperatorOptions& options, std::function<ExitStatus()> run);

// Adds an option for a decimal integer from `min` to `max`. CLI11's own conversion would read
// "010" as octal and accept "-1" for an unsigned type.
CLI::Option* add_integer_option(CLI::App& command, const std::string& name,
                                std::optional<std::uint64_t>& value, const std::string& description,
                                std::uint64_t min, std::uint64_t max);

void print_json_error(const std::string& message, const std::vector<std::string>& node_names);
// Throws if the output could not be written, for example to a full disk.
void flush_output();

CLI::App& get_replica_group(CLI::App& app);
CLI::App& get_ledger_group(CLI::App& app);

}  // namespace tfb
