// The commands that show the present state.
#include <fmt/format.h>

#include <thread>

#include "cli/operator_options.h"
#include "operator/cluster_client.h"
#include "operator/status_report.h"

namespace tfb {
namespace {

constexpr Duration kWatchPeriod = 1s;

struct StatusOptions : OperatorOptions {
  bool lists_nodes = false;
  bool watches = false;
};

ExitStatus get_exit_status(const ClusterView& view) {
  return view.has_majority() ? ExitStatus::kSuccess : ExitStatus::kUnavailable;
}

ExitStatus show_status(const StatusOptions& options) {
  const ClusterConfig config = load_cluster_config(options.config_path);
  ClusterClient client(config, PeerRole::kObserver);
  for (;;) {
    const TimePoint next_time = get_current_time() + kWatchPeriod;
    const ClusterView view = client.fetch_view(options.make_deadline());
    const bool redraws = options.watches && !options.prints_json && isatty(STDOUT_FILENO) != 0;
    if (redraws) fmt::print("\x1b[H\x1b[2J");
    options.print_report(describe_status(config, view, options.lists_nodes), format_status);
    if (!options.watches) return get_exit_status(view);
    std::this_thread::sleep_until(next_time);
  }
}

ExitStatus list_replicas(const OperatorOptions& options) {
  ClusterClient client(load_cluster_config(options.config_path), PeerRole::kObserver);
  const ClusterView view = client.fetch_view(options.make_deadline());
  options.print_report(describe_replicas(view), format_replicas);
  return get_exit_status(view);
}

}  // namespace

void add_status_commands(CLI::App& app) {
  const auto options = std::make_shared<StatusOptions>();
  CLI::App& status = add_operator_command(
      app, "status", "Show the schedulers, the run, the rates and a map of the receivers",
      "tfb status --watch", *options, [options] { return show_status(*options); });
  status.add_flag("--nodes", options->lists_nodes, "List every sender and receiver");
  status.add_flag("--watch", options->watches, "Repeat every second, until interrupted");

  add_operator_command(get_replica_group(app), "list",
                       "Show each replica's role and lag, and the failures still tolerated",
                       "tfb replica list", *options, [options] { return list_replicas(*options); });
}

}  // namespace tfb
