#include "cli/operator_options.h"

#include <fmt/format.h>

#include <charconv>

#include "base/file_descriptor.h"
#include "cli/standard_streams.h"
#include "config/cluster_config.h"
#include "operator/client/errors.h"
#include "operator/format/text.h"

namespace tfb {
namespace {

ExitStatus report_error(const OperatorOptions& options, const std::string& message,
                        const std::vector<std::string>& node_names, ExitStatus status) {
  print_diagnostic(fmt::format("tfb: error: {}{}{}\n", message, node_names.empty() ? "" : ": ",
                               format_node_names(node_names)));
  if (options.prints_json) print_json_error(message, node_names);
  return status;
}

ExitStatus run_operator_command(const OperatorOptions& options,
                                const std::function<ExitStatus()>& run) {
  try {
    return run();
  } catch (const OperatorError& error) {
    const bool is_refusal = error.kind == OperatorError::Kind::kRefused;
    return report_error(options, error.what(), error.node_names,
                        is_refusal ? ExitStatus::kFailure : ExitStatus::kUnavailable);
  } catch (const ConfigError& error) {
    return report_error(options, error.what(), {}, ExitStatus::kBadInput);
  } catch (const std::invalid_argument& error) {
    return report_error(options, error.what(), {}, ExitStatus::kBadInput);
  } catch (const std::exception& error) {
    return report_error(options, error.what(), {}, ExitStatus::kFailure);
  }
}

}  // namespace

void OperatorOptions::print_report(const Json& report,
                                   std::string (*format_text)(const Json&)) const {
  fmt::print("{}", prints_json ? format_json(report) + "\n" : format_text(report));
  flush_output();
}

void print_json_error(const std::string& message, const std::vector<std::string>& node_names) {
  fmt::print("{}\n", format_json({{"error", message}, {"nodes", node_names}}));
}

void flush_output() { check_system_call(std::fflush(stdout), "write to standard output"); }

CLI::App& add_json_command(CLI::App& parent, const std::string& name,
                           const std::string& description, const std::string& example,
                           OperatorOptions& options, std::function<ExitStatus()> run) {
  CLI::App& command =
      add_command(parent, name, description, example,
                  [&options, run = std::move(run)] { return run_operator_command(options, run); });
  command.add_flag("--json", options.prints_json, "Print JSON");
  return command;
}

CLI::Option* add_integer_option(CLI::App& command, const std::string& name,
                                std::optional<std::uint64_t>& value, const std::string& description,
                                std::uint64_t min, std::uint64_t max) {
  const auto parse_integer = [&value, name, min, max](const std::string& text) {
    const char* end = text.data() + text.size();
    const auto result = std::from_chars(text.data(), end, value.emplace());
    if (result.ec != std::errc() || result.ptr != end || *value < min || *value > max) {
      throw CLI::ValidationError(
          name, fmt::format("'{}' is invalid: expected an integer from {} to {}", text, min, max));
    }
  };
  return command.add_option_function<std::string>(name, parse_integer, description)->type_name("N");
}

CLI::App& get_ledger_group(CLI::App& app) {
  return get_command_group(app, "ledger", "Read or archive the ledger");
}

CLI::App& get_replica_group(CLI::App& app) {
  return get_command_group(app, "replica", "Manage the scheduler replicas");
}

}  // namespace tfb
