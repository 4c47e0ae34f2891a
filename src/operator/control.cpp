#include "operator/control.h"

#include <fmt/format.h>

#include <random>

#include "operator/client/errors.h"
#include "operator/client/ledger_session.h"
#include "operator/reports/status_report.h"
#include "protocol/node_matcher.h"
#include "scheduler/state/cluster_state.h"

namespace tfb {
namespace {

std::uint64_t create_request_token() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

std::vector<std::string> list_receiver_names(const ClusterConfig& config,
                                             const ClusterStatus& status) {
  std::vector<std::string> names;
  for (const ReceiverSummary& receiver : list_receivers(config, status)) {
    names.push_back(receiver.profile.name);
  }
  return names;
}

}  // namespace

ClusterControl::ClusterControl(const ClusterConfig& config, std::string description,
                               TimePoint deadline, std::uint64_t request_token,
                               std::stop_token cancellation)
    : config_(config),
      client_(config, PeerRole::kOperator, std::move(cancellation)),
      description_(std::move(description)),
      deadline_(deadline),
      request_token_(request_token) {}

CommandResult ClusterControl::start_run(const RunStartOptions& options, bool waits_for_nodes) {
  return resolve_and_submit([&] {
    return StartRunRequest{options.run_id,
                           options.first_frame_id.value_or(0),
                           select_senders(config_, options.senders),
                           select_receivers(options.receivers),
                           options.allow_unready_receivers,
                           !options.first_frame_id,
                           waits_for_nodes};
  });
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
  CommandResult result = resolve_and_submit([&] {
    const NodeSelector change =
        select_senders(config_, {options.included_senders, {}, options.senders.excluded_patterns});
    // With a fixed id, a deferred request cannot change the next run.
    if (request.previous_run_id == 0) request.previous_run_id = fetch_default_run_id().value_or(0);
    request.excluded_patterns = change.excluded_name_patterns;
    request.included_patterns = change.name_patterns;
    request.allow_unready_receivers = options.allow_unready_receivers;
    request.waits_for_nodes = true;
    return request;
  });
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
  const auto create_request = [&](NodeSelector selector) {
    if (request.is_draining) request.required_names = list_configured_receivers(selector);
    request.receivers = std::move(selector);
    return request;
  };
  if (!request.is_draining)
    return resolve_and_submit([&] { return create_request(select_receivers(receivers)); });
  const CommandResult result = submit_removal(receivers, create_request);
  return waits_until_empty && result.wait.goal != WaitGoal::kNone ? wait_for_goal(result) : result;
}

CommandResult ClusterControl::assign_receivers(const SelectorOptions& receivers,
                                               AssignRequest request, bool waits_for_move) {
  const CommandResult result = resolve_and_submit([&] {
    request.receivers = select_receivers(receivers);
    request.required_names = list_configured_receivers(request.receivers);
    return request;
  });
  return waits_for_move ? wait_for_goal(result) : result;
}

CommandResult ClusterControl::set_capacity(const SelectorOptions& receivers, double capacity_hz) {
  if (!is_valid_capacity(capacity_hz)) {
    throw std::invalid_argument(
        fmt::format("--hz {} is out of range: expected 0.0001 to 1000000", capacity_hz));
  }
  return resolve_and_submit([&] {
    const NodeSelector selector = select_receivers(receivers);
    return SetCapacityRequest{selector, capacity_hz, list_configured_receivers(selector)};
  });
}

CommandResult ClusterControl::retire_receivers(const SelectorOptions& receivers) {
  return submit_removal(receivers,
                        [](NodeSelector selector) { return RetireRequest{std::move(selector)}; });
}

CommandResult ClusterControl::abandon_frames(const AbandonRequest& request) {
  return submit_request(request);
}

CommandResult ClusterControl::replace_replica(const std::string& name) {
  return resolve_and_submit([&] {
    const NodeConfig replica = find_node(config_, NodeRole::kScheduler, name);
    return MoveReplica{replica.index, format_endpoint(replica.endpoint)};
  });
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

CommandResult ClusterControl::resolve_and_submit(const std::function<Request()>& resolve_request) {
  Request request;
  try {
    request = resolve_request();
  } catch (const OperatorError& error) {
    if (error.kind != OperatorError::Kind::kRefused) throw;
    if (auto result = fetch_repeated_result()) return *result;
    throw;
  } catch (const ConfigError&) {
    if (auto result = fetch_repeated_result()) return *result;
    throw;
  }
  return submit_request(std::move(request));
}

CommandResult ClusterControl::submit_removal(
    const SelectorOptions& receivers, const std::function<Request(NodeSelector)>& create_request) {
  const ClusterStatus status = client_.fetch_leader_status(deadline_);
  std::vector<std::string> names = list_receiver_names(config_, status);
  std::optional<NodeSelector> selector;
  try {
    selector = make_selector(receivers, names);
  } catch (const OperatorError&) {
    if (auto result = fetch_repeated_result()) return *result;
    std::vector<std::string> known_names = fetch_registered_job_names();
    known_names.insert(known_names.end(), names.begin(), names.end());
    selector = make_selector(receivers, known_names);
    const NodeSelector patterns{selector->name_patterns};
    const NodeMatcher matcher(patterns);
    const auto is_selected = [&](const std::string& name) {
      return matcher.matches_node(name, {});
    };
    if (std::ranges::none_of(names, is_selected))
      return {.message = "the selected jobs have left already", .run = status.run};
  }
  return submit_request(create_request(std::move(*selector)));
}

// The leader looks up the token before it reads the request, and refuses an empty selection.
std::optional<CommandResult> ClusterControl::fetch_repeated_result() {
  if (request_token_ == 0) return std::nullopt;
  const DrainRequest empty_request{.receivers = {.excluded_name_patterns = {"*"}}};
  const CommandResult result =
      client_.submit_command({description_, empty_request, request_token_}, deadline_);
  return result.status == CommandStatus::kDone ? std::optional(result) : std::nullopt;
}

// The state forgets a job's name when another job gets its id.
std::vector<std::string> ClusterControl::fetch_registered_job_names() {
  if (std::ranges::all_of(config_.groups,
                          [](const auto& group) { return group.job_names.empty(); }))
    return {};
  LedgerSession ledger = open_cluster_ledger(client_, client_.fetch_ledger_ends(deadline_));
  std::vector<std::string> names;
  for (const IndexedRecord& entry :
       ledger.find_receiver_records_before({{ledger.get_record_count()}})) {
    const auto* registration = std::get_if<ReceiverRegistered>(&entry.record.event);
    if (registration != nullptr && registration->profile.is_job)
      names.push_back(registration->profile.name);
  }
  return names;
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
  return make_selector(options,
                       list_receiver_names(config_, client_.fetch_leader_status(deadline_)));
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
