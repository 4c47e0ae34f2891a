// The commands that change state, including their retries and waits.
#pragma once

#include "operator/cluster_client.h"
#include "operator/selectors.h"

namespace tfb {

struct RunStartOptions {
  std::optional<RunId> run_id;
  std::optional<FrameId> first_frame_id;
  SelectorOptions senders;
  SelectorOptions receivers;
  bool allow_unready_receivers = false;
  std::vector<std::string> included_senders;  // Patterns; only for a restart.
};

// Each method is idempotent, and throws OperatorError on a refusal or at the deadline.
class ClusterControl {
 public:
  // `description` is written to the ledger with each command. `config` outlives the object.
  ClusterControl(const ClusterConfig& config, std::string description, TimePoint deadline);

  CommandResult start_run(const RunStartOptions& options, bool waits_for_nodes);
  // `request.run_id` defaults to the latest run at the time of the call.
  CommandResult stop_run(StopRunRequest request, bool waits_for_outcomes);
  // Starts the next run with the same nodes, except for `options.senders.excluded_patterns` and
  // `options.included_senders`. Without a first_frame_id, it continues a running run at once.
  CommandResult restart_run(const RunStartOptions& options);
  // `request.receivers` is replaced by `receivers`.
  CommandResult drain_receivers(const SelectorOptions& receivers, DrainRequest request,
                                bool waits_until_empty);
  CommandResult set_capacity(const SelectorOptions& receivers, double capacity_hz);
  CommandResult retire_receivers(const SelectorOptions& receivers);
  CommandResult abandon_frames(const AbandonRequest& request);
  // Moves the replica to its address in the cluster file.
  CommandResult replace_replica(const std::string& name);

 private:
  using Request = decltype(OperatorCommand::request);

  // `message` describes a success, unless the leader has its own.
  CommandResult submit_request(Request request, std::string message, TimePoint deadline = kNever);
  CommandResult submit_stop(StopRunRequest request);
  CommandResult submit_start(const Request& request, bool waits_for_nodes);
  CommandResult continue_run(const ContinueRunRequest& request);
  RunInfo wait_until_stopped(RunInfo run);
  NodeSelector select_receivers(const SelectorOptions& options, bool must_be_registered = false);

  const ClusterConfig& config_;
  ClusterClient client_;
  std::string description_;
  TimePoint deadline_;
};

}  // namespace tfb
