#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <span>
#include <sstream>

#include "base/log.h"
#include "cli/operator_options.h"
#include "cli/standard_streams.h"
#include "config/cluster_config.h"

namespace tfb {
namespace {

void add_commands(CLI::App& app) {
  add_node_commands(app);
  add_storage_commands(app);
  add_check_commands(app);
  add_operator_commands(app);
  add_recording_commands(app);
  add_key_command(app);
  add_api_command(app);
}

int report_error(const std::exception& error, ExitStatus status) {
  flush_log();
  print_diagnostic(fmt::format("tfb: error: {}\n", error.what()));
  return static_cast<int>(status);
}

// CLI11 reports a mistyped command as an absent one.
std::string describe_parse_error(const CLI::App* app, const CLI::Error& error) {
  while (!app->get_subcommands().empty()) app = app->get_subcommands().front();
  std::vector<std::string> names;
  for (const CLI::App* command : app->get_subcommands({})) {
    if (!command->get_name().empty()) names.push_back(command->get_name());
  }
  if (names.empty()) return CLI::FailureMessage::simple(app, error);
  const std::vector<std::string> words = app->remaining();
  return fmt::format("tfb: error: {}: expected one of {}\n",
                     words.empty() ? "the command is missing"
                                   : fmt::format("'{}' is not a command", words.front()),
                     fmt::join(names, ", "));
}

int run_command_line(int argument_count, char** arguments) {
  CLI::App app("Time-frame builder: nodes and operator commands", "tfb");
  app.set_version_flag("--version", TFB_VERSION);
  app.require_subcommand(1);
  app.failure_message(describe_parse_error);
  add_commands(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    std::ostringstream message;
    const bool is_success = app.exit(error, std::cout, message) == 0;
    print_diagnostic(message.str());
    if (!is_success &&
        std::ranges::count(std::span(arguments, argument_count), std::string_view("--json")) > 0) {
      print_json_error(error.what(), {});
    }
    return static_cast<int>(is_success ? ExitStatus::kSuccess : ExitStatus::kBadInput);
  }
  return static_cast<int>(ExitStatus::kSuccess);
}

}  // namespace
}  // namespace tfb

int main(int argument_count, char** arguments) {
  try {
    tfb::reserve_standard_descriptors();
    std::signal(SIGXFSZ, SIG_IGN);  // A file size limit is then a write error like a full disk.
    return tfb::run_command_line(argument_count, arguments);
  } catch (const tfb::ConfigError& error) {
    return tfb::report_error(error, tfb::ExitStatus::kBadInput);
  } catch (const std::exception& error) {
    return tfb::report_error(error, tfb::ExitStatus::kFailure);
  }
}
