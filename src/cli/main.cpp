#include <fmt/format.h>

#include "cli/command_line.h"
#include "config/cluster_config.h"
#include "log/log.h"

namespace tfb {
namespace {

void add_commands(CLI::App& app) {
  add_node_commands(app);
  add_storage_commands(app);
  add_check_commands(app);
  add_status_commands(app);
  add_diagnose_command(app);
  add_control_commands(app);
  add_ledger_commands(app);
  add_recording_commands(app);
  add_key_command(app);
}

int report_error(const std::exception& error, ExitStatus status) {
  flush_log();
  fmt::print(stderr, "tfb: error: {}\n", error.what());
  return static_cast<int>(status);
}

int run_command_line(int argument_count, char** arguments) {
  CLI::App app("Time-frame builder: nodes and operator commands", "tfb");
  app.set_version_flag("--version", TFB_VERSION);
  app.require_subcommand(1);
  add_commands(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return static_cast<int>(app.exit(error) == 0 ? ExitStatus::kSuccess : ExitStatus::kBadInput);
  }
  return static_cast<int>(ExitStatus::kSuccess);
}

}  // namespace
}  // namespace tfb

int main(int argument_count, char** arguments) {
  try {
    return tfb::run_command_line(argument_count, arguments);
  } catch (const tfb::ConfigError& error) {
    return tfb::report_error(error, tfb::ExitStatus::kBadInput);
  } catch (const std::exception& error) {
    return tfb::report_error(error, tfb::ExitStatus::kFailure);
  }
}
