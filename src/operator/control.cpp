#include "operator/control.h"

#include <fmt/format.h>

#include <thread>

#include "operator/enum_names.h"
#include "operator/errors.h"
#include "operator/status_report.h"
#include "scheduler/state/cluster_state.h"

namespace tfb {
namespace {

constexpr Duration kStartRetryPeriod = 100ms;

bool has_unknown_sender(const ClusterStatus& status, const ContinueRunRequest& request) {
  return std::ranges::any_of(status.run.senders, [&](SenderId id) {
    if (to_integer(id) >= status.senders.size()) return false;
    const SenderSummary& sender = status.senders[to_integer(id)];
    return sender.liveness == Liveness::kUnknown &&
           request.selects_sender(sender.profile.name, /*is_in_run=*/true);
  });
}

// Returns the names of the next run's senders. One that was in the previous run must be up, so that
// a restart that cannot succeed is refused at once, and leaves the run alone.
std::vector<std::string> list_next_senders(const ClusterStatus& status,
                                           const ContinueRunRequest& request) {
  std::vector<std::string> names;
  std::vector<std::string> down_names;
  for (std::size_t index = 0; index < status.senders.size(); ++index) {
    const SenderSummary& sender = status.senders[index];
    const bool is_in_run = status.run.contains_sender(static_cast<SenderId>(index));
    if (sender.is_removed || !request.selects_sender(sender.profile.name, is_in_run)) continue;
    names.push_back(sender.profile.name);
    if (is_in_run && sender.liveness == Liveness::kDown) down_names.push_back(sender.profile.name);
  }
  if (!down_names.empty()) {
    throw OperatorError(OperatorError::Kind::kRefused, "a sender is down: exclude it too",
                        down_names);
  }
  if (names.empty())
    throw OperatorError(OperatorError::Kind::kRefused, "no sender of a previous run remains");
  return names;
}

std::vector<std::string> list_retired_names(const ClusterStatus& status,
                                            const NodeSelector& selector) {
  std::vector<std::string> names;
  for (const ReceiverSummary& receiver : status.receivers) {
    const ReceiverProfile& profile = receiver.profile;
    if (receiver.is_retired && matches_selector(selector, profile.name, profile.labels)) {
      names.push_back(profile.name);
    }
  }
  return names;
}

}  // namespace

ClusterControl::ClusterControl(const ClusterConfig& config, std::string description,
                               TimePoint deadline)
    : config_(config),
      client_(config, PeerRole::kOperator),
      description_(std::move(description)),
      deadline_(deadline) {}

CommandResult ClusterControl::start_run(const RunStartOptions& options, bool waits_for_nodes) {
  // With a fixed id, a repeated command cannot start a second run.
  const ClusterStatus status = client_.fetch_leader_status(deadline_);
  const RunId default_id =
      status.run.state == RunState::kRunning ? status.run.run_id : status.next_run_id;
  return submit_start(
      StartRunRequest{options.run_id.value_or(default_id), options.first_frame_id.value_or(0),
                      select_senders(config_, options.senders), select_receivers(options.receivers),
                      options.allow_unready_receivers, !options.first_frame_id},
      waits_for_nodes);
}

CommandResult ClusterControl::stop_run(StopRunRequest request, bool waits_for_outcomes) {
  // With a fixed id, a delayed or repeated request cannot stop the next run.
  if (!request.run_id) request.run_id = client_.fetch_leader_status(deadline_).run.run_id;
  CommandResult result = submit_stop(request);
  if (!result.message.empty()) return result;
  if (waits_for_outcomes) result.run = wait_until_stopped(result.run);
  result.message = result.run.run_id == 0
                       ? "no run has been started"
                       : fmt::format("run {} is {}", result.run.run_id, get_name(result.run.state));
  if (!result.node_names.empty())
    result.message += "; its end is provisional until these senders return";
  return result;
}

// Silent senders get half of the time to return. The rest is for the outcomes.
CommandResult ClusterControl::submit_stop(StopRunRequest request) {
  const TimePoint now = get_current_time();
  try {
    return submit_request(request, {}, now + (deadline_ - now) / 2);
  } catch (const OperatorError& error) {
    if (error.kind != OperatorError::Kind::kUnavailable) throw;
  }
  request.accepts_provisional_end = true;
  return submit_request(request, {});
}

RunInfo ClusterControl::wait_until_stopped(RunInfo run) {
  const auto is_stopped = [&](const ClusterStatus& status) {
    // A continuation inherits the end.
    const bool is_continued = status.run.first_frame_id >= run.first_frame_id &&
                              status.run.end_frame_id &&
                              status.run.end_frame_id <= run.end_frame_id;
    if (is_continued && status.run.is_active()) run = status.run;
    return status.run.run_id != run.run_id || status.run.state == RunState::kStopped;
  };
  client_.wait_for_status(deadline_,
                          "the outcomes of the last frames; if the readouts have ended before "
                          "--last-frame-id, add --readout-ended",
                          is_stopped);
  run.state = RunState::kStopped;
  return run;
}

CommandResult ClusterControl::restart_run(const RunStartOptions& options) {
  if (!options.run_id && options.senders.excluded_patterns.empty() &&
      options.included_senders.empty()) {
    throw std::invalid_argument(
        "a restart needs --exclude, --include or --run-id, so that it is safe to repeat");
  }
  const NodeSelector change =
      select_senders(config_, {options.included_senders, {}, options.senders.excluded_patterns});
  ContinueRunRequest request{0, options.run_id, change.excluded_name_patterns, change.name_patterns,
                             options.allow_unready_receivers};
  const ClusterStatus status = client_.wait_for_status(
      deadline_, "the status of the senders",
      [&](const ClusterStatus& candidate) { return !has_unknown_sender(candidate, request); });
  const RunInfo& run = status.run;
  request.previous_run_id = run.run_id;
  const std::vector<std::string> names = list_next_senders(status, request);
  if (run.state == RunState::kRunning && !options.first_frame_id) return continue_run(request);
  // A change of the senders applies before a planned end. Any other restart follows that end.
  const bool changes_senders =
      !change.name_patterns.empty() || !change.excluded_name_patterns.empty();
  if (run.state == RunState::kStopping && changes_senders && !options.first_frame_id) {
    try {
      return continue_run(request);
    } catch (const OperatorError& error) {
      if (error.kind != OperatorError::Kind::kRefused || !options.run_id) throw;
    }
  }
  if (run.state == RunState::kRunning) {
    request.is_dry_run = true;
    if (CommandResult result = submit_request(request, {}); !result.message.empty()) {
      if (options.first_frame_id == run.first_frame_id) return result;
      throw OperatorError(OperatorError::Kind::kRefused,
                          "the active run is as requested, but begins at frame " +
                              std::to_string(run.first_frame_id) +
                              ": another --first-frame-id needs a new --run-id");
    }
  }
  // A repeat after a stop must not begin to take data again.
  if (!run.is_active() && !options.first_frame_id && !options.run_id) {
    throw OperatorError(OperatorError::Kind::kRefused, "no run is active: use tfb run start");
  }
  const RunInfo stopped = run.state == RunState::kStopping
                              ? wait_until_stopped(run)
                              : stop_run({.run_id = run.run_id}, true).run;
  const FrameId first_frame_id = options.first_frame_id.value_or(stopped.end_frame_id.value_or(0));
  return submit_start(StartRunRequest{options.run_id.value_or(status.next_run_id),
                                      first_frame_id,
                                      {merge_patterns(names)},
                                      run.receivers,
                                      true,
                                      !options.first_frame_id},
                      true);
}

// The wait is bounded, because readouts that pause leave the previous run's last ids open.
CommandResult ClusterControl::continue_run(const ContinueRunRequest& request) {
  CommandResult result = submit_start(request, true);
  const TimePoint end_time = get_current_time() + 2 * config_.timing.frame_deadline;
  client_.wait_for_status(
      deadline_, "the outcomes of the previous run", [&](const ClusterStatus& status) {
        return status.stopping_run_ids.empty() || get_current_time() >= end_time;
      });
  return result;
}

CommandResult ClusterControl::drain_receivers(const SelectorOptions& receivers,
                                              DrainRequest request, bool waits_until_empty) {
  request.receivers = select_receivers(receivers, /*must_be_registered=*/request.is_draining);
  std::vector<std::string> retired_names;
  if (!request.is_draining) {
    retired_names = list_retired_names(client_.fetch_leader_status(deadline_), request.receivers);
  }
  CommandResult result = submit_request(request, request.is_draining ? "draining" : "in service");
  std::erase_if(result.node_names, [&](const std::string& name) {
    return std::ranges::count(retired_names, name) > 0;
  });
  if (result.node_names.empty() && !retired_names.empty()) {
    throw OperatorError(OperatorError::Kind::kRefused,
                        "these receivers are retired, and return to service when they are started",
                        retired_names);
  }
  if (!waits_until_empty) return result;
  std::vector<std::string> busy_names;
  const auto are_empty = [&](const ClusterStatus& status) {
    busy_names.clear();
    for (const ReceiverSummary& receiver : status.receivers) {
      const bool has_frames =
          receiver.building_count + receiver.saved_count + receiver.backup_count > 0;
      if ((has_frames || receiver.may_have_unreported_frames) &&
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
  if (!is_valid_capacity(capacity_hz)) {
    throw std::invalid_argument(
        fmt::format("--hz {} is out of range: expected 0.0001 to 1000000", capacity_hz));
  }
  return submit_request(
      SetCapacityRequest{select_receivers(receivers, /*must_be_registered=*/true), capacity_hz},
      fmt::format("capacity {} frames/s", capacity_hz));
}

CommandResult ClusterControl::retire_receivers(const SelectorOptions& receivers) {
  return submit_request(RetireRequest{select_receivers(receivers)}, "retired");
}

CommandResult ClusterControl::abandon_frames(const AbandonRequest& request) {
  return submit_request(request,
                        "no selected frame waits any longer; tfb events lists the lost ones");
}

CommandResult ClusterControl::replace_replica(const std::string& name) {
  const NodeConfig replica = find_node(config_, NodeRole::kScheduler, name);
  const std::string address = format_endpoint(replica.endpoint);
  return submit_request(MoveReplica{replica.index, address},
                        fmt::format("{} is now at {}", name, address));
}

CommandResult ClusterControl::submit_request(Request request, std::string message,
                                             TimePoint deadline) {
  CommandResult result =
      client_.submit_command({description_, std::move(request)}, std::min(deadline, deadline_));
  if (result.status == CommandStatus::kRefused) {
    throw OperatorError(OperatorError::Kind::kRefused, result.message, result.node_names);
  }
  if (result.message.empty()) result.message = std::move(message);
  return result;
}

CommandResult ClusterControl::submit_start(const Request& request, bool waits_for_nodes) {
  for (;; std::this_thread::sleep_for(kStartRetryPeriod)) {
    try {
      CommandResult result = submit_request(request, {});
      if (result.message.empty())
        result.message = fmt::format("run {} is running", result.run.run_id);
      if (!result.node_names.empty()) result.message += "; not ready";
      return result;
    } catch (const OperatorError& error) {
      if (!waits_for_nodes || error.node_names.empty()) throw;
      if (get_current_time() < deadline_) continue;
      if (error.kind == OperatorError::Kind::kUnavailable) throw;
      throw OperatorError(OperatorError::Kind::kUnavailable,
                          fmt::format("timeout: {}", error.what()), error.node_names);
    }
  }
}

NodeSelector ClusterControl::select_receivers(const SelectorOptions& options,
                                              bool must_be_registered) {
  const auto receivers = list_receivers(config_, client_.fetch_leader_status(deadline_));
  std::vector<std::string> names;
  for (const ReceiverSummary& receiver : receivers) names.push_back(receiver.profile.name);
  NodeSelector selector = make_selector(options, names);
  std::vector<std::string> unregistered_names;
  for (const ReceiverSummary& receiver : receivers) {
    if (must_be_registered && receiver.incarnation == Incarnation{} &&
        matches_selector(selector, receiver.profile.name, receiver.profile.labels)) {
      unregistered_names.push_back(receiver.profile.name);
    }
  }
  if (unregistered_names.empty()) return selector;
  throw OperatorError(OperatorError::Kind::kRefused,
                      "these receivers have never been started, so the change would not apply to "
                      "them: leave them out",
                      unregistered_names);
}

}  // namespace tfb
