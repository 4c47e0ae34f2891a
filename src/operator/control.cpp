#include "operator/control.h"

#include <fmt/format.h>

#include <random>

#include "operator/client/errors.h"
#include "operator/reports/status_report.h"
#include "protocol/node_matcher.h"
#include "scheduler/state/cluster_state.h"

namespace tfb {
namespace {

std::uint64_t create_request_token() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

}  // namespace

ClusterControl::ClusterControl(const ClusterConfig& config, std::string description,
                               TimePoint deadline, std::uint64_t request_token)
    : config_(config),
      client_(config, PeerRole::kOperator),
      description_(std::move(description)),
      deadline_(deadline),
      request_token_(request_token) {}

CommandResult ClusterControl::start_run(const RunStartOptions& options, bool waits_for_nodes) {
  return submit_request(
      StartRunRequest{options.run_id, options.first_frame_id.value_or(0),
                      select_senders(config_, options.senders), select_receivers(options.receivers),
                      options.allow_unready_receivers, !options.first_frame_id, waits_for_nodes});
}

CommandResult ClusterControl::stop_run(StopRunRequest request, bool waits_for_outcomes) {
  // With a fixed id, a deferred request cannot stop the next run.
  if (!request.run_id) request.run_id = fetch_default_run_id();
  CommandResult result;
  try {
    // Silent senders get half of the time to return. The rest is for the outcomes.
    const TimePoint now = get_current_time();
    result = submit_request(request, now + (deadline_ - now) / 2);
  } catch (const OperatorError& error) {
    if (error.kind != OperatorError::Kind::kUnavailable) throw;
    request.accepts_provisional_end = true;
    result = submit_request(request);
  }
  return waits_for_outcomes ? wait_for_goal(result) : result;
}

CommandResult ClusterControl::restart_run(const RunStartOptions& options) {
  if (!options.run_id && options.senders.excluded_patterns.empty() &&
      options.included_senders.empty()) {
    throw std::invalid_argument(
        "a restart needs --exclude, --include or --run-id, so that it is safe to repeat");
  }
  return submit_sender_change(options, {.previous_run_id = options.previous_run_id.value_or(0),
                                        .run_id = options.run_id,
                                        .first_frame_id = options.first_frame_id});
}

CommandResult ClusterControl::change_senders(const RunStartOptions& options) {
  return submit_sender_change(
      options, {.previous_run_id = options.run_id.value_or(0), .keeps_run_id = true});
}

CommandResult ClusterControl::submit_sender_change(const RunStartOptions& options,
                                                   ContinueRunRequest request) {
  const NodeSelector change =
      select_senders(config_, {options.included_senders, {}, options.senders.excluded_patterns});
  // With a fixed id, a deferred request cannot change the next run.
  if (request.previous_run_id == 0) request.previous_run_id = fetch_default_run_id().value_or(0);
  request.excluded_patterns = change.excluded_name_patterns;
  request.included_patterns = change.name_patterns;
  request.allow_unready_receivers = options.allow_unready_receivers;
  request.waits_for_nodes = true;
  CommandResult result = submit_request(std::move(request));
  if (result.wait.goal == WaitGoal::kRunStarted) return wait_for_goal(result);
  try {
    wait_for_goal(result, get_current_time() + 2 * config_.timing.frame_deadline);
  } catch (const OperatorError& error) {
    // The change is committed. Readouts that pause leave the last ids before its boundary open.
    result.warnings.push_back({error.what()});
  }
  return result;
}

CommandResult ClusterControl::drain_receivers(const SelectorOptions& receivers,
                                              DrainRequest request, bool waits_until_empty) {
  request.receivers = select_receivers(receivers);
  if (request.is_draining) request.required_names = list_configured_receivers(request.receivers);
  const CommandResult result = submit_request(request);
  return waits_until_empty ? wait_for_goal(result) : result;
}

CommandResult ClusterControl::assign_receivers(const SelectorOptions& receivers,
                                               AssignRequest request, bool waits_for_move) {
  request.receivers = select_receivers(receivers);
  request.required_names = list_configured_receivers(request.receivers);
  const CommandResult result = submit_request(request);
  return waits_for_move ? wait_for_goal(result) : result;
}

CommandResult ClusterControl::set_capacity(const SelectorOptions& receivers, double capacity_hz) {
  if (!is_valid_capacity(capacity_hz)) {
    throw std::invalid_argument(
        fmt::format("--hz {} is out of range: expected 0.0001 to 1000000", capacity_hz));
  }
  const NodeSelector selector = select_receivers(receivers);
  return submit_request(
      SetCapacityRequest{selector, capacity_hz, list_configured_receivers(selector)});
}

CommandResult ClusterControl::retire_receivers(const SelectorOptions& receivers) {
  return submit_request(RetireRequest{select_receivers(receivers)});
}

CommandResult ClusterControl::abandon_frames(const AbandonRequest& request) {
  return submit_request(request);
}

CommandResult ClusterControl::replace_replica(const std::string& name) {
  const NodeConfig replica = find_node(config_, NodeRole::kScheduler, name);
  return submit_request(MoveReplica{replica.index, format_endpoint(replica.endpoint)});
}

CommandResult ClusterControl::submit_request(Request request, TimePoint deadline) {
  const std::uint64_t token = request_token_ != 0 ? request_token_ : create_request_token();
  CommandResult result = client_.submit_command({description_, std::move(request), token},
                                                std::min(deadline, deadline_));
  if (result.status == CommandStatus::kRefused) {
    throw OperatorError(OperatorError::Kind::kRefused, result.message, result.node_names);
  }
  return result;
}

CommandResult ClusterControl::wait_for_goal(CommandResult result, TimePoint deadline) {
  CommandResult answer = submit_request(std::move(result.wait), deadline);
  answer.warnings = std::move(result.warnings);
  return answer;
}

std::optional<RunId> ClusterControl::fetch_default_run_id() {
  const ClusterStatus status = client_.fetch_leader_status(deadline_);
  return status.runs.size() > 1 ? std::nullopt : std::optional(status.run.run_id);
}

NodeSelector ClusterControl::select_receivers(const SelectorOptions& options) {
  std::vector<std::string> names;
  for (const ReceiverSummary& receiver :
       list_receivers(config_, client_.fetch_leader_status(deadline_))) {
    names.push_back(receiver.profile.name);
  }
  return make_selector(options, names);
}

std::vector<std::string> ClusterControl::list_configured_receivers(
    const NodeSelector& selector) const {
  std::vector<std::string> names;
  const NodeMatcher matcher(selector);
  for (const NodeConfig& node : list_nodes(config_, NodeRole::kReceiver)) {
    if (matcher.matches_node(node.name, node.settings.labels)) names.push_back(node.name);
  }
  return names;
}

}  // namespace tfb
