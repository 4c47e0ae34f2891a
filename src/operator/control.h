// Turns the options of the commands that change state into requests. The leader decides each one.
#pragma once

#include "operator/client/cluster_client.h"
#include "operator/client/selectors.h"

namespace tfb {

struct RunStartOptions {
  std::optional<RunId> run_id;
  std::optional<FrameId> first_frame_id;
  SelectorOptions senders;
  SelectorOptions receivers;
  bool allow_unready_receivers = false;
  std::vector<std::string> included_senders;  // Patterns; not for a start.
  std::optional<RunId> previous_run_id;       // Of a restart.
};

// Each method is idempotent, and throws OperatorError on a refusal or at the deadline.
class ClusterControl {
 public:
  // `description` is written to the ledger with each command. `config` outlives the object.
  // `request_token` is as in OperatorCommand; with 0, each request gets a random one.
  ClusterControl(const ClusterConfig& config, std::string description, TimePoint deadline,
                 std::uint64_t request_token = 0, std::stop_token cancellation = {});

  CommandResult start_run(const RunStartOptions& options, bool waits_for_nodes);
  // `request.run_id` defaults to the only active run at the time of the call, or to the latest.
  CommandResult stop_run(StopRunRequest request, bool waits_for_outcomes);
  // Starts the next run with the same nodes, except for `options.senders.excluded_patterns` and
  // `options.included_senders`. Without a first_frame_id, it continues a running run at once.
  CommandResult restart_run(const RunStartOptions& options);
  // Changes the senders of the active run in the same way, under its id. `options.run_id` names
  // that run, and defaults to the latest.
  CommandResult change_senders(const RunStartOptions& options);
  // `request.receivers` is replaced by `receivers`.
  CommandResult drain_receivers(const SelectorOptions& receivers, DrainRequest request,
                                bool waits_until_empty);
  CommandResult assign_receivers(const SelectorOptions& receivers, AssignRequest request,
                                 bool waits_for_move);
  CommandResult set_capacity(const SelectorOptions& receivers, double capacity_hz);
  CommandResult retire_receivers(const SelectorOptions& receivers);
  CommandResult abandon_frames(const AbandonRequest& request);
  // Moves the replica to its address in the cluster file.
  CommandResult replace_replica(const std::string& name);

 private:
  using Request = decltype(OperatorCommand::request);

  CommandResult submit_request(Request request, TimePoint deadline = kNever);
  // `resolve_request` depends on the nodes of the present and on the cluster file, so its failure
  // does not affect a repetition.
  CommandResult resolve_and_submit(const std::function<Request()>& resolve_request);
  // The same for a request that takes `receivers` out of service, as a job that has left is
  // already.
  CommandResult submit_removal(const SelectorOptions& receivers,
                               const std::function<Request(NodeSelector)>& create_request);
  // Returns nullopt unless the schedulers have accepted a request with `request_token_`.
  std::optional<CommandResult> fetch_repeated_result();
  std::vector<std::string> fetch_registered_job_names();
  // Returns the answer to `result.wait`, with the warnings of `result`.
  CommandResult wait_for_goal(CommandResult result, TimePoint deadline = kNever);
  // `request` has only the options that are not in `options`.
  CommandResult submit_sender_change(const RunStartOptions& options, ContinueRunRequest request);
  // Returns nullopt while several runs are active, so that the leader refuses the request.
  std::optional<RunId> fetch_default_run_id();
  NodeSelector select_receivers(const SelectorOptions& options);
  std::vector<std::string> list_configured_receivers(const NodeSelector& selector) const;

  const ClusterConfig& config_;
  ClusterClient client_;
  std::string description_;
  TimePoint deadline_;
  std::uint64_t request_token_;
};

}  // namespace tfb
