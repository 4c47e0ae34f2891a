// The commands that run a node.
#include "base/log.h"
#include "cli/command_line.h"
#include "node/receiver/receiver_node.h"
#include "node/scheduler/scheduler_node.h"
#include "node/sender/sender_node.h"
#include "node/stop_signal.h"

namespace tfb {
namespace {

using NodeFunction = std::function<StopCause(ClusterConfig config, const std::string& name)>;

ExitStatus run_node(const NodeArguments& arguments, const NodeFunction& run) {
  ignore_hangup_signal();
  ClusterConfig config = load_cluster_config(arguments.config_path);
  start_logging(arguments.name);
  const bool is_superseded = run(std::move(config), arguments.name) == StopCause::kSuperseded;
  if (is_superseded) {
    log_error("superseded", {{"cause", "another process has this node's name, or it was retired"}});
  }
  log_info("stopped");
  flush_log();
  return is_superseded ? ExitStatus::kSuperseded : ExitStatus::kSuccess;
}

CLI::App& add_node_command(CLI::App& app, const std::string& role, const std::string& description,
                           const std::string& example_name, NodeFunction run) {
  const auto arguments = std::make_shared<NodeArguments>();
  CLI::App& command =
      add_command(app, role, description,
                  fmt::format("tfb {} --config cluster.toml --name {}", role, example_name),
                  [arguments, run = std::move(run)] { return run_node(*arguments, run); });
  add_node_options(command, *arguments);
  return command;
}

}  // namespace

void add_node_commands(CLI::App& app) {
  add_node_command(app, "scheduler", "Run one scheduler replica", "sched-1", run_scheduler_node);
  add_node_command(app, "sender", "Run one sender", "readout-001", run_sender_node);
  const auto options = std::make_shared<ReceiverNodeOptions>();
  CLI::App& receiver =
      add_node_command(app, "receiver", "Run one receiver", "proc-0001",
                       [options](ClusterConfig config, const std::string& name) {
                         return run_receiver_node(std::move(config), name, *options);
                       });
  receiver
      .add_option("--drain-timeout-s", options->drain_timeout_s,
                  "After SIGTERM, how long reconstruction has to release its frames")
      ->check(CLI::Range(0, 86400))
      ->capture_default_str();
  receiver
      .add_option(
          "--quarantine-directory", options->quarantine_directory,
          "Where failed frames are written. Default: DATA_DIRECTORY/quarantine, or for tmpfs "
          "~/.local/state/tfb/CLUSTER_ID/NAME/quarantine")
      ->envname("TFB_QUARANTINE_DIRECTORY");
  receiver
      .add_option("--backup-directory", options->backup_directory,
                  "Backups are written to CLUSTER_ID/NAME in it. Default: 'backups', beside the "
                  "default quarantine directory")
      ->envname("TFB_BACKUP_DIRECTORY");
  receiver.add_option("--fault-file", options->fault_file, "For tests: arms the fault points");
}

}  // namespace tfb
