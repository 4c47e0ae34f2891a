// Makes each operation of the OperatorApi a command.
#include <fmt/format.h>

#include <fstream>
#include <thread>

#include "base/overloaded.h"
#include "cli/operator_options.h"
#include "cli/standard_streams.h"
#include "operator/api/operator_api.h"

namespace tfb {
namespace {

constexpr Duration kWatchPeriod = 1s;

struct OperatorCommandState : OperatorOptions {
  Operation operation;
  bool has_explicit_config = false;
};

// Who runs which command line, as this host reports it.
std::string describe_invocation() {
  const char* user = std::getenv("USER");
  std::string text =
      fmt::format("{}@{}: tfb", user != nullptr ? user : std::to_string(getuid()), get_host_name());
  std::ifstream arguments("/proc/self/cmdline");
  std::string argument;
  std::getline(arguments, argument, '\0');
  while (std::getline(arguments, argument, '\0')) text += " " + argument;
  return text.substr(0, kMaxDescriptionBytes);
}

ExitStatus get_exit_status(Answer::Quality quality) {
  if (quality == Answer::Quality::kOutdated) return ExitStatus::kUnavailable;
  return quality == Answer::Quality::kIncomplete ? ExitStatus::kIncomplete : ExitStatus::kSuccess;
}

ExitStatus execute_operation(const OperatorCommandState& state) {
  OperatorApi api(
      {.config_path = state.config_path,
       .has_explicit_config = state.has_explicit_config,
       .description = describe_invocation(),
       .write_record = [](const Json& record) { fmt::print("{}\n", format_json(record)); }});
  const bool watches = state.operation.options->watches;
  for (;;) {
    const TimePoint next_time = get_current_time() + kWatchPeriod;
    const Answer answer = state.operation.execute(api);
    if (watches && !state.prints_json && isatty(STDOUT_FILENO) != 0) fmt::print("\x1b[H\x1b[2J");
    if (answer.format_text != nullptr) state.print_report(answer.report, answer.format_text);
    flush_output();
    for (const std::string& warning : answer.warnings) {
      print_diagnostic(fmt::format("tfb: warning: {}\n", warning));
    }
    if (!watches) return get_exit_status(answer.quality);
    std::this_thread::sleep_until(next_time);
  }
}

void add_option(CLI::App& command, const Parameter& parameter) {
  const std::string& name = parameter.option;
  const std::string& help = parameter.description;
  CLI::Option* option =
      std::visit(Overloaded{[&](bool* target) { return command.add_flag(name, *target, help); },
                            [&](Parameter::Integer* target) {
                              return add_integer_option(command, name, *target, help, parameter.min,
                                                        parameter.max);
                            },
                            [&](auto* target) { return command.add_option(name, *target, help); }},
                 parameter.target);
  if (parameter.is_required) option->required();
  if (parameter.takes_single_value) option->allow_extra_args(false);
  if (!parameter.choices.empty()) option->check(CLI::IsMember(parameter.choices));
  for (const std::string& excluded : parameter.excluded_options) option->excludes(excluded);
}

CLI::App& get_parent_command(CLI::App& app, const std::string& operation_name) {
  if (operation_name.starts_with("replica ")) return get_replica_group(app);
  if (operation_name.starts_with("ledger ")) return get_ledger_group(app);
  if (!operation_name.starts_with("run ")) return app;
  return get_command_group(app, "run", "Start, stop and account for runs");
}

void add_operator_command(CLI::App& app, const std::shared_ptr<OperatorCommandState>& state) {
  const Operation& operation = state->operation;
  CLI::App& command =
      add_json_command(get_parent_command(app, operation.name),
                       operation.name.substr(operation.name.find(' ') + 1), operation.description,
                       operation.example, *state, [state] { return execute_operation(*state); });
  add_config_option(command, state->config_path);
  command.get_option("--config")->each([state](const std::string&) {
    state->has_explicit_config = true;
  });
  command.add_option("--timeout", operation.options->timeout_s,
                     fmt::format("Seconds to wait for the schedulers (default {}; {} with --wait)",
                                 kDefaultTimeoutSeconds, kDefaultWaitSeconds));
  CLI::App* selection = nullptr;
  for (const Parameter& parameter : operation.parameters) {
    if (parameter.caller == Caller::kHttp) continue;
    if (parameter.is_selection && selection == nullptr) {
      selection = command.add_option_group("Selection")->require_option(1, 2);
    }
    add_option(parameter.is_selection ? *selection : command, parameter);
  }
}

}  // namespace

void add_operator_commands(CLI::App& app) {
  for (Operation& operation : create_operations()) {
    const auto state = std::make_shared<OperatorCommandState>();
    state->operation = std::move(operation);
    add_operator_command(app, state);
  }
}

}  // namespace tfb
