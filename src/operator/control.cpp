#include "operator/control.h"

#include <fmt/format.h>

#include <thread>

#include "operator/enum_names.h"
#include "operator/errors.h"
#include "operator/status_report.h"

namespace tfb {
namespace {

constexpr Duration kStartRetryPeriod = 100ms;

}  // namespace

ClusterControl::ClusterControl(const ClusterConfig& config, std::string description,
                               TimePoint deadline)
    : config_(config),
      client_(config, PeerRole::kOperator),
      description_(std::move(description)),
      deadline_(deadline) {}

CommandResult ClusterControl::start_run(const RunStartOptions& options, bool waits_for_nodes) {
  // With a fixed id, a repeated command cannot start a second run.
  const RunInfo run = client_.fetch_leader_status(deadline_).run;
  const RunId default_id = run.state == RunState::kRunning ? run.run_id : run.run_id + 1;
  return submit_start({options.run_id.value_or(default_id), options.first_frame_id.value_or(0),
                       select_senders(config_, options.senders),
                       select_receivers(options.receivers), options.allow_unready_receivers},
                      waits_for_nodes);
}

CommandResult ClusterControl::stop_run(StopRunRequest request, bool waits_for_outcomes) {
  // With a fixed id, a delayed or repeated request cannot stop the next run.
  if (!request.run_id) request.run_id = client_.fetch_leader_status(deadline_).run.run_id;
  CommandResult result = submit_request(request, {});
  if (result.run.run_id != *request.run_id) {
    result.message = fmt::format("run {} is not active; run {} is unchanged", *request.run_id,
                                 result.run.run_id);
    return result;
  }
  if (waits_for_outcomes) result.run = wait_until_stopped(result.run);
  result.message = result.run.run_id == 0
                       ? "no run has been started"
                       : fmt::format("run {} is {}", result.run.run_id, get_name(result.run.state));
  return result;
}

RunInfo ClusterControl::wait_until_stopped(RunInfo run) {
  const auto is_stopped = [&](const ClusterStatus& status) {
    return status.run.run_id != run.run_id || status.run.state == RunState::kStopped;
  };
  client_.wait_for_status(deadline_, "the outcomes of the last frames", is_stopped);
  run.state = RunState::kStopped;
  return run;
}

CommandResult ClusterControl::restart_run(const RunStartOptions& options) {
  if (!options.run_id && options.senders.excluded_patterns.empty()) {
    throw std::invalid_argument(
        "a restart needs --exclude or --run-id, so that it is safe to repeat");
  }
  const ClusterStatus status = client_.fetch_leader_status(deadline_);
  const RunInfo& run = status.run;
  const NodeSelector remaining = select_senders(config_, options.senders);
  std::vector<std::string> names;
  for (const SenderId id : run.senders) {
    const SenderSummary& sender = status.senders.at(to_integer(id));
    if (!matches_selector(remaining, sender.profile.name, {})) continue;
    names.push_back(sender.profile.name);
    // Refuse before the stop, so that a restart that cannot succeed leaves the run alone.
    if (!sender.is_up) {
      throw OperatorError(OperatorError::Kind::kRefused, "a sender is down: exclude it too",
                          {sender.profile.name});
    }
  }
  if (run.state == RunState::kRunning && names.size() == run.senders.size() &&
      options.run_id.value_or(run.run_id) == run.run_id) {
    return {CommandStatus::kDone,
            fmt::format("run {} is already as requested", run.run_id),
            {},
            {},
            run};
  }
  const RunId run_id = options.run_id.value_or(run.run_id + 1);
  if (names.empty() || run_id <= run.run_id) {
    throw OperatorError(OperatorError::Kind::kRefused,
                        names.empty() ? "no sender of a previous run remains"
                                      : fmt::format("run id {} is too low: expected at least {}",
                                                    run_id, run.run_id + 1));
  }
  const RunInfo stopped = stop_run({.run_id = run.run_id}, true).run;
  const FrameId first_frame_id = options.first_frame_id.value_or(stopped.end_frame_id.value_or(0));
  return submit_start({run_id, first_frame_id, {merge_patterns(names)}, run.receivers, true}, true);
}

CommandResult ClusterControl::drain_receivers(const SelectorOptions& receivers,
                                              DrainRequest request, bool waits_until_empty) {
  request.receivers = select_receivers(receivers);
  CommandResult result = submit_request(request, request.is_draining ? "draining" : "in service");
  if (!waits_until_empty) return result;
  std::vector<std::string> busy_names;
  const auto are_empty = [&](const ClusterStatus& status) {
    busy_names.clear();
    for (const ReceiverSummary& receiver : status.receivers) {
      if (receiver.building_count + receiver.saved_count > 0 &&
          matches_selector(request.receivers, receiver.profile.name, receiver.profile.labels)) {
        busy_names.push_back(receiver.profile.name);
      }
    }
    return busy_names.empty();
  };
  try {
    client_.wait_for_status(deadline_, "the receivers to release their frames", are_empty);
  } catch (OperatorError& error) {
    error.node_names = busy_names;
    throw;
  }
  result.message = "drained and empty";
  return result;
}

CommandResult ClusterControl::set_capacity(const SelectorOptions& receivers, double capacity_hz) {
  return submit_request(SetCapacityRequest{select_receivers(receivers), capacity_hz},
                        fmt::format("capacity {} frames/s", capacity_hz));
}

CommandResult ClusterControl::retire_receivers(const SelectorOptions& receivers) {
  return submit_request(RetireRequest{select_receivers(receivers)}, "retired");
}

CommandResult ClusterControl::replace_replica(const std::string& name) {
  const NodeConfig replica = find_node(config_, NodeRole::kScheduler, name);
  const std::string address = format_endpoint(replica.endpoint);
  return submit_request(MoveReplica{replica.index, address},
                        fmt::format("{} is now at {}", name, address));
}

CommandResult ClusterControl::submit_request(Request request, std::string message) {
  CommandResult result = client_.submit_command({description_, std::move(request)}, deadline_);
  if (result.status == CommandStatus::kRefused) {
    throw OperatorError(OperatorError::Kind::kRefused, result.message, result.node_names);
  }
  result.message = std::move(message);
  return result;
}

CommandResult ClusterControl::submit_start(const StartRunRequest& request, bool waits_for_nodes) {
  for (;; std::this_thread::sleep_for(kStartRetryPeriod)) {
    try {
      CommandResult result =
          submit_request(request, fmt::format("run {} is running", *request.run_id));
      if (!result.node_names.empty()) result.message += "; not ready";
      return result;
    } catch (const OperatorError& error) {
      if (!waits_for_nodes || error.node_names.empty() || get_current_time() >= deadline_) throw;
    }
  }
}

NodeSelector ClusterControl::select_receivers(const SelectorOptions& options) {
  std::vector<std::string> names;
  for (const auto& receiver : list_receivers(config_, client_.fetch_leader_status(deadline_))) {
    names.push_back(receiver.profile.name);
  }
  return make_selector(options, names);
}

}  // namespace tfb
