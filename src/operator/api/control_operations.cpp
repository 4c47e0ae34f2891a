// The commands that change state.
#include "operator/api/operator_api.h"
#include "operator/control.h"
#include "operator/format/json_text.h"
#include "operator/format/record_json.h"

namespace tfb {
namespace {

struct ControlOptions : CommonOptions {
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

Json describe_result(const CommandResult& result) {
  Json warnings = Json::array();
  for (const CommandWarning& warning : result.warnings) {
    warnings.push_back({{"message", warning.message}, {"nodes", warning.node_names}});
  }
  return {{"message", result.message},
          {"nodes", result.node_names},
          {"run", describe_run(result.run)},
          {"warnings", warnings}};
}

std::string format_message(const Json& item) {
  return fill_template(item["nodes"].empty() ? "{message}\n" : "{message}: {nodes}\n", item);
}

std::string format_result(const Json& result) {
  std::string text = format_message(result);
  for (const Json& warning : result["warnings"]) text += "warning: " + format_message(warning);
  return text;
}

using ControlCommand = Definition<ControlOptions>;

ControlCommand add_control_command(Operations& operations, const std::string& name,
                                   const std::string& description, const std::string& example,
                                   ControlAction action) {
  return add_operation<ControlOptions>(
      operations, {name, Operation::Kind::kCommand, description, example},
      [action](OperatorApi& api, const ControlOptions& options) {
        const ClusterConfig& config = api.get_config();
        const CallContext& context = api.get_context();
        ClusterControl control(config, context.description, make_deadline(options),
                               context.request_token, context.cancellation);
        return Answer{describe_result(action(control, options)), format_result};
      });
}

// A command on some receivers. It never defaults to all of them.
ControlCommand add_receiver_command(Operations& operations, const std::string& name,
                                    const std::string& description, const std::string& example,
                                    ControlAction action) {
  const ControlCommand result = add_control_command(operations, name, description, example, action);
  SelectorOptions& receivers = result.options.receivers;
  Parameter& names = result.operation.add_parameter("receivers", &receivers.patterns,
                                                    "Names, with *, ? and ranges such as [01-20]");
  Parameter& labels = result.operation.add_parameter("--label", &receivers.labels,
                                                     "Only receivers with this KEY=VALUE");
  names.is_selection = labels.is_selection = labels.takes_single_value = true;
  return result;
}

void add_run_id_options(Operation& command, RunStartOptions& start,
                        const std::string& default_first_frame_id) {
  command.add_integer("--run-id", start.run_id,
                      "Any unused id. Default: the next after the previous run's", 1,
                      UINT64_MAX - 1);
  command.add_integer("--first-frame-id", start.first_frame_id,
                      "Default: " + default_first_frame_id, 0, kMaxFrameId);
}

void add_selector_options(Operation& command, const std::string& role, SelectorOptions& selector) {
  command.add_parameter("--" + role + "s", &selector.patterns,
                        "Names, with *, ? and ranges such as [01-20] (default: all)");
  command.add_parameter("--" + role + "-label", &selector.labels,
                        "Only " + role + "s with this KEY=VALUE");
  command.add_parameter("--exclude-" + role + "s", &selector.excluded_patterns, "Leave these out");
}

void add_run_start_command(Operations& operations) {
  const auto [command, options] = add_control_command(
      operations, "run start", "Start a run; fail and name the selected nodes that are not ready",
      "tfb run start --run-id 4711 --exclude-senders readout-017 --receiver-label hall=north",
      [](ClusterControl& control, const ControlOptions& given) {
        return control.start_run(given.start, given.waits);
      });
  add_run_id_options(command, options.start,
                     "the first frame that the readouts publish for the run");
  add_selector_options(command, "sender", options.start.senders);
  add_selector_options(command, "receiver", options.start.receivers);
  command.add_parameter("--allow-unready-receivers", &options.start.allow_unready_receivers,
                        "Start without them; they join when they are ready");
  command.add_parameter("--wait", &options.waits, "Repeat until the nodes are ready");
}

void add_run_stop_command(Operations& operations) {
  const auto [command, options] =
      add_control_command(operations, "run stop", "Stop the run", "tfb run stop --wait",
                          [](ClusterControl& control, const ControlOptions& given) {
                            return control.stop_run(given.stop, given.waits);
                          });
  command.add_integer("--run-id", options.stop.run_id,
                      "Stop no other run than this one. Required while several are active", 1,
                      UINT64_MAX - 1);
  command.add_integer("--last-frame-id", options.stop.last_frame_id,
                      "Default: the newest frame that the senders have", 0, kMaxFrameId);
  command.add_parameter("--readout-ended", &options.stop.has_readout_ended,
                        "Drop the frames up to --last-frame-id that no readout has published");
  command.add_parameter("--drop-incomplete", &options.stop.drop_incomplete_frames,
                        "Drop incomplete frames now, instead of at their deadline");
  command.add_parameter("--wait", &options.waits, "Return when every frame has an outcome");
}

void add_run_restart_command(Operations& operations) {
  const auto [command, options] = add_control_command(
      operations, "run restart",
      "Continue as the next run from a frame boundary on, without or with some senders",
      "tfb run restart --exclude readout-017\n  tfb run restart --include readout-017",
      [](ClusterControl& control, const ControlOptions& given) {
        return control.restart_run(given.start);
      });
  add_run_id_options(command, options.start, "the frame ids continue, and no frame is lost");
  command.add_integer("--from-run-id", options.start.previous_run_id,
                      "The run to continue. Required while several are active", 1, UINT64_MAX - 1);
  command.add_parameter("--exclude", &options.start.senders.excluded_patterns,
                        "Senders to leave out");
  command.add_parameter("--include", &options.start.included_senders, "Senders to add");
  command.add_parameter("--allow-unready-receivers", &options.start.allow_unready_receivers,
                        "Do not wait until every receiver reaches the added senders");
  options.waits = true;
}

ControlCommand add_sender_command(Operations& operations, const std::string& name,
                                  const std::string& description) {
  const ControlCommand result =
      add_control_command(operations, name, description, "tfb " + name + " readout-017",
                          [](ClusterControl& control, const ControlOptions& given) {
                            return control.change_senders(given.start);
                          });
  result.operation.add_integer(
      "--run-id", result.options.start.run_id,
      "The run to change, or one that it continues. Required while several are active", 1,
      UINT64_MAX - 1);
  result.options.waits = true;
  return result;
}

void add_sender_commands(Operations& operations) {
  const std::string help = "Names, with *, ? and ranges such as [01-20]";
  const ControlCommand exclude =
      add_sender_command(operations, "run exclude",
                         "Build the run's frames without these senders, from a frame boundary on");
  exclude.operation.add_parameter("senders", &exclude.options.start.senders.excluded_patterns, help)
      .is_required = true;
  const ControlCommand include =
      add_sender_command(operations, "run include",
                         "Build the run's frames with these senders too, from a frame boundary on");
  include.operation.add_parameter("senders", &include.options.start.included_senders, help)
      .is_required = true;
  include.operation.add_parameter("--allow-unready-receivers",
                                  &include.options.start.allow_unready_receivers,
                                  "Do not wait until every receiver reaches them");
}

void add_assign_commands(Operations& operations) {
  const ControlCommand assign = add_receiver_command(
      operations, "run assign",
      "Add receivers to a run; each first releases its frames of another run",
      "tfb run assign 'proc-[0601-0640]' --run-id 4712 --wait",
      [](ClusterControl& control, const ControlOptions& given) {
        return control.assign_receivers(
            given.receivers, {.run_id = given.start.run_id, .is_forced = given.is_forced},
            given.waits);
      });
  assign.operation.add_integer("--run-id", assign.options.start.run_id,
                               "Required while several runs are active", 1, UINT64_MAX - 1);
  const ControlCommand unassign = add_receiver_command(
      operations, "run unassign",
      "Take receivers out of their runs, so that another run can start on them",
      "tfb run unassign 'proc-[0601-0640]' --wait",
      [](ClusterControl& control, const ControlOptions& given) {
        return control.assign_receivers(given.receivers,
                                        {.run_id = 0, .is_forced = given.is_forced}, given.waits);
      });
  for (const auto& [command, options] : {assign, unassign}) {
    command.add_parameter("--wait", &options.waits,
                          "Return when they hold no frame of their former run");
    command.add_parameter("--force", &options.is_forced,
                          "Even if that run's remaining capacity is below its frame rate");
  }
}

void add_drain_commands(Operations& operations) {
  const auto [command, options] = add_receiver_command(
      operations, "drain", "Assign no more frames to receivers, until they are undrained",
      "tfb drain 'proc-[0601-0640]' --wait",
      [](ClusterControl& control, const ControlOptions& given) {
        return control.drain_receivers(given.receivers, {.is_forced = given.is_forced},
                                       given.waits);
      });
  command.add_parameter("--wait", &options.waits, "Return when they hold no frame");
  command.add_parameter("--force", &options.is_forced,
                        "Drain even if the remaining capacity is below the frame rate");
  add_receiver_command(
      operations, "undrain", "Return drained receivers to service", "tfb undrain --label rack=r12",
      [](ClusterControl& control, const ControlOptions& given) {
        return control.drain_receivers(given.receivers, {.is_draining = false}, false);
      });
}

void add_capacity_command(Operations& operations) {
  const auto [command, options] = add_receiver_command(
      operations, "capacity", "Change the declared capacity, and so the share, of receivers",
      "tfb capacity --label model=gpu-a --hz 0.25",
      [](ClusterControl& control, const ControlOptions& given) {
        return control.set_capacity(given.receivers, given.capacity_hz);
      });
  command.add_parameter("--hz", &options.capacity_hz, "Frames per second of each receiver")
      .is_required = true;
}

void add_abandon_command(Operations& operations) {
  const auto [command, options] = add_control_command(
      operations, "abandon",
      "Record as lost the saved frames that wait for nodes which will not return",
      "tfb abandon --run-id 4711", [](ClusterControl& control, const ControlOptions& given) {
        return control.abandon_frames({given.abandoned_run_id.value(), given.abandoned_frame_id});
      });
  command.add_integer("--run-id", options.abandoned_run_id, "The frames' run", 1, UINT64_MAX)
      .is_required = true;
  command.add_integer("--frame-id", options.abandoned_frame_id,
                      "Default: all that wait for senders or holders; see tfb frames --waiting", 0,
                      kMaxFrameId);
}

void add_replace_command(Operations& operations) {
  const auto [command, options] = add_control_command(
      operations, "replica replace",
      "Tell every node the address that the cluster file now gives a replica",
      "tfb replica replace sched-2", [](ClusterControl& control, const ControlOptions& given) {
        return control.replace_replica(given.replica_name);
      });
  command.add_parameter("name", &options.replica_name, "The replica").is_required = true;
}

}  // namespace

void add_control_operations(Operations& operations) {
  add_run_start_command(operations);
  add_run_stop_command(operations);
  add_sender_commands(operations);
  add_run_restart_command(operations);
  add_assign_commands(operations);
  add_drain_commands(operations);
  add_capacity_command(operations);
  add_abandon_command(operations);
  add_replace_command(operations);
  add_receiver_command(
      operations, "retire",
      "Remove receivers that are stopped or have a hung worker, and move their saved frames",
      "tfb retire proc-0077", [](ClusterControl& control, const ControlOptions& given) {
        return control.retire_receivers(given.receivers);
      });
}

}  // namespace tfb
