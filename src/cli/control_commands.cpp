// The commands that change state.
#include <fmt/format.h>

#include <fstream>

#include "cli/operator_options.h"
#include "operator/control.h"
#include "operator/json_text.h"
#include "operator/record_json.h"

namespace tfb {
namespace {

struct ControlOptions : OperatorOptions {
  RunStartOptions start;
  StopRunRequest stop;
  SelectorOptions receivers;
  bool is_forced = false;
  double capacity_hz = 0;
  std::string replica_name;
  std::optional<RunId> abandoned_run_id;
  std::optional<FrameId> abandoned_frame_id;
};

using ControlAction = CommandResult (*)(ClusterControl&, const ControlOptions&);

// Who runs which command line, as this host reports it.
std::string describe_invocation() {
  const char* user = std::getenv("USER");
  std::string text =
      fmt::format("{}@{}: tfb", user != nullptr ? user : std::to_string(getuid()), get_host_name());
  std::ifstream arguments("/proc/self/cmdline");
  std::string argument;
  std::getline(arguments, argument, '\0');
  while (std::getline(arguments, argument, '\0')) text += " " + argument;
  constexpr std::size_t kMaxDescriptionBytes = 1024;
  return text.substr(0, kMaxDescriptionBytes);
}

std::string format_result(const Json& result) {
  return fill_template(result["nodes"].empty() ? "{message}\n" : "{message}: {nodes}\n", result);
}

struct ControlCommand {
  CLI::App& command;
  ControlOptions& options;
};

ControlCommand add_control_command(CLI::App& parent, const std::string& name,
                                   const std::string& description, const std::string& example,
                                   ControlAction action) {
  const auto options = std::make_shared<ControlOptions>();
  const auto run = [options, action] {
    const ClusterConfig config = load_cluster_config(options->config_path);
    ClusterControl control(config, describe_invocation(), options->make_deadline());
    const CommandResult result = action(control, *options);
    options->print_report({{"message", result.message},
                           {"nodes", result.node_names},
                           {"run", describe_run(result.run)}},
                          format_result);
    return ExitStatus::kSuccess;
  };
  return {add_operator_command(parent, name, description, example, *options, run), *options};
}

// A command on some receivers. It never defaults to all of them.
ControlCommand add_receiver_command(CLI::App& app, const std::string& name,
                                    const std::string& description, const std::string& example,
                                    ControlAction action) {
  const ControlCommand result = add_control_command(app, name, description, example, action);
  SelectorOptions& receivers = result.options.receivers;
  CLI::App& selection = *result.command.add_option_group("Selection")->require_option(1, 2);
  selection.add_option("receivers", receivers.patterns,
                       "Names, with *, ? and ranges such as [01-20]");
  selection.add_option("--label", receivers.labels, "Only receivers with this KEY=VALUE")
      ->allow_extra_args(false);
  return result;
}

void add_run_id_options(CLI::App& command, RunStartOptions& start,
                        const std::string& default_first_frame_id) {
  add_integer_option(command, "--run-id", start.run_id,
                     "Any unused id. Default: the next after the previous run's", 1,
                     UINT64_MAX - 1);
  add_integer_option(command, "--first-frame-id", start.first_frame_id,
                     "Default: " + default_first_frame_id, 0, kMaxFrameId);
}

void add_selector_options(CLI::App& command, const std::string& role, SelectorOptions& selector) {
  command.add_option("--" + role + "s", selector.patterns,
                     "Names, with *, ? and ranges such as [01-20] (default: all)");
  command.add_option("--" + role + "-label", selector.labels,
                     "Only " + role + "s with this KEY=VALUE");
  command.add_option("--exclude-" + role + "s", selector.excluded_patterns, "Leave these out");
}

void add_run_start_command(CLI::App& run) {
  const auto [command, options] = add_control_command(
      run, "start", "Start a run; fail and name the selected nodes that are not ready",
      "tfb run start --run-id 4711 --exclude-senders readout-017 --receiver-label hall=north",
      [](ClusterControl& control, const ControlOptions& given) {
        return control.start_run(given.start, given.waits);
      });
  add_run_id_options(command, options.start,
                     "the first frame that the readouts publish for the run");
  add_selector_options(command, "sender", options.start.senders);
  add_selector_options(command, "receiver", options.start.receivers);
  command.add_flag("--allow-unready-receivers", options.start.allow_unready_receivers,
                   "Start without them; they join when they are ready");
  command.add_flag("--wait", options.waits, "Repeat until the nodes are ready");
}

void add_run_stop_command(CLI::App& run) {
  const auto [command, options] =
      add_control_command(run, "stop", "Stop the run", "tfb run stop --wait",
                          [](ClusterControl& control, const ControlOptions& given) {
                            return control.stop_run(given.stop, given.waits);
                          });
  add_integer_option(command, "--run-id", options.stop.run_id,
                     "Stop no other run than this one. Default: the latest", 1, UINT64_MAX - 1);
  add_integer_option(command, "--last-frame-id", options.stop.last_frame_id,
                     "Default: the newest frame that the senders have", 0, kMaxFrameId);
  command.add_flag("--readout-ended", options.stop.has_readout_ended,
                   "Drop the frames up to --last-frame-id that no readout has published");
  command.add_flag("--drop-incomplete", options.stop.drop_incomplete_frames,
                   "Drop incomplete frames now, instead of at their deadline");
  command.add_flag("--wait", options.waits, "Return when every frame has an outcome");
}

void add_run_restart_command(CLI::App& run) {
  const auto [command, options] = add_control_command(
      run, "restart",
      "Continue as the next run from a frame boundary on, without or with some senders",
      "tfb run restart --exclude readout-017\n  tfb run restart --include readout-017",
      [](ClusterControl& control, const ControlOptions& given) {
        return control.restart_run(given.start);
      });
  add_run_id_options(command, options.start, "the frame ids continue, and no frame is lost");
  command.add_option("--exclude", options.start.senders.excluded_patterns, "Senders to leave out");
  command.add_option("--include", options.start.included_senders, "Senders to add");
  command.add_flag("--allow-unready-receivers", options.start.allow_unready_receivers,
                   "Do not wait until every receiver reaches the added senders");
  options.waits = true;
}

void add_drain_commands(CLI::App& app) {
  const auto [command, options] = add_receiver_command(
      app, "drain", "Assign no more frames to receivers, until they are undrained",
      "tfb drain 'proc-[0601-0640]' --wait",
      [](ClusterControl& control, const ControlOptions& given) {
        return control.drain_receivers(given.receivers, {.is_forced = given.is_forced},
                                       given.waits);
      });
  command.add_flag("--wait", options.waits, "Return when they hold no frame");
  command.add_flag("--force", options.is_forced,
                   "Drain even if the remaining capacity is below the frame rate");
  add_receiver_command(
      app, "undrain", "Return drained receivers to service", "tfb undrain --label rack=r12",
      [](ClusterControl& control, const ControlOptions& given) {
        return control.drain_receivers(given.receivers, {.is_draining = false}, false);
      });
}

void add_capacity_command(CLI::App& app) {
  const auto [command, options] = add_receiver_command(
      app, "capacity", "Change the declared capacity, and so the share, of receivers",
      "tfb capacity --label model=gpu-a --hz 0.25",
      [](ClusterControl& control, const ControlOptions& given) {
        return control.set_capacity(given.receivers, given.capacity_hz);
      });
  command.add_option("--hz", options.capacity_hz, "Frames per second of each receiver")->required();
}

void add_abandon_command(CLI::App& app) {
  const auto [command, options] = add_control_command(
      app, "abandon", "Record as lost the saved frames that wait for nodes which will not return",
      "tfb abandon --run-id 4711", [](ClusterControl& control, const ControlOptions& given) {
        return control.abandon_frames({given.abandoned_run_id.value(), given.abandoned_frame_id});
      });
  add_integer_option(command, "--run-id", options.abandoned_run_id, "The frames' run", 1,
                     UINT64_MAX)
      ->required();
  add_integer_option(command, "--frame-id", options.abandoned_frame_id,
                     "Default: all that wait for senders or holders; see tfb frames --waiting", 0,
                     kMaxFrameId);
}

void add_replace_command(CLI::App& app) {
  const auto [command, options] = add_control_command(
      get_replica_group(app), "replace",
      "Tell every node the address that the cluster file now gives a replica",
      "tfb replica replace sched-2", [](ClusterControl& control, const ControlOptions& given) {
        return control.replace_replica(given.replica_name);
      });
  command.add_option("name", options.replica_name, "The replica")->required();
}

}  // namespace

void add_control_commands(CLI::App& app) {
  CLI::App& run = get_run_group(app);
  add_run_start_command(run);
  add_run_stop_command(run);
  add_run_restart_command(run);
  add_drain_commands(app);
  add_capacity_command(app);
  add_abandon_command(app);
  add_replace_command(app);
  add_receiver_command(
      app, "retire",
      "Remove receivers that are stopped or have a hung worker, and move their saved frames",
      "tfb retire proc-0077", [](ClusterControl& control, const ControlOptions& given) {
        return control.retire_receivers(given.receivers);
      });
}

}  // namespace tfb
