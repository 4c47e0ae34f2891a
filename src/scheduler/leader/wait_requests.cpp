#include "scheduler/leader/wait_requests.h"

#include <fmt/core.h>

#include "protocol/node_matcher.h"
#include "scheduler/leader/cluster_summary.h"
#include "scheduler/leader/partition_selection.h"
#include "scheduler/leader/run_requests.h"

namespace tfb {

namespace {

constexpr CommandStatus kReached = CommandStatus::kDone;
constexpr CommandStatus kCancelled = CommandStatus::kRefused;
constexpr CommandStatus kPending = CommandStatus::kNotLeader;

const PartitionState& get_partition(const ClusterState& state, RunId run_id) {
  return state.partitions[select_partition(state, run_id).value_or(state.latest_partition_index)];
}

CommandResult check_run_started(const ClusterState& state, RunId run_id) {
  const PartitionState& partition = get_partition(state, run_id);
  if (state.run_catalog.has_started(run_id)) {
    const bool is_running =
        partition.run.run_id == run_id && partition.run.state == RunState::kRunning;
    return {kReached, fmt::format("run {} {}", run_id, is_running ? "is running" : "has started")};
  }
  const auto& pending_run = partition.pending_run;
  if (!pending_run || pending_run->run.run_id != run_id) {
    return {kCancelled, fmt::format("the pending start of run {} was cancelled", run_id)};
  }
  return {kPending,
          fmt::format("run {} stays pending until run {} has stopped; tfb run stop cancels it",
                      run_id, partition.run.run_id)};
}

CommandResult check_run_stopped(const ClusterState& state, RunId run_id) {
  const PartitionState& partition = get_partition(state, run_id);
  if (run_id == partition.run.run_id && partition.run.state == RunState::kRunning) {
    return {kCancelled, fmt::format("run {} is running: a recovery has lost its stop", run_id)};
  }
  if (is_run_active(state, run_id)) {
    return {kPending,
            fmt::format("run {} has frames without an outcome; if the readouts have ended "
                        "before --last-frame-id, add --readout-ended",
                        run_id)};
  }
  const bool is_end_provisional =
      state.find_partition(run_id) == &partition && !partition.provisional_runs.empty();
  CommandResult result{kReached, describe_stop(state, run_id, is_end_provisional)};
  for (const ProvisionalRun& provisional : partition.provisional_runs) {
    if (provisional.run.run_id != run_id) continue;
    result.node_names = list_sender_names(state, provisional.down_senders);
  }
  if (const RunInfo& run = partition.stopped_run; run.run_id == run_id) result.run = run;
  return result;
}

CommandResult check_boundary_passed(const ClusterState& state, RunId run_id) {
  const PartitionState& partition = get_partition(state, run_id);
  // The run has stopped, and another has its partition.
  if (run_id != 0 && state.find_partition(run_id) == nullptr) return {kReached};
  if (!state.list_stopping_runs(partition).empty())
    return {kPending, "a continued run has frames without an outcome"};
  const RunInfo& run = partition.run;
  if (run.is_active() && state.history.ranges.find_first_hole({run.run_id, run.first_frame_id}) <
                             run.get_latest_boundary()) {
    return {kPending, "an earlier sender set has frames without an outcome"};
  }
  return {kReached};
}

CommandResult check_receivers_empty(const ClusterState& state, const FarmMonitor& farm,
                                    const NodeSelector& selector, TimePoint now) {
  CommandResult cancelled{kCancelled,
                          "the wait is cancelled, because these receivers are no longer draining"};
  CommandResult pending{kPending, "these receivers have not released their frames"};
  CommandResult reached{kReached, "drained and empty"};
  const NodeMatcher matcher(selector);
  for (const auto& [name, id] : state.receiver_ids) {
    const ReceiverRecord& record = state.get_receiver(id);
    if (!matcher.matches_node(record.profile)) continue;
    const ReceiverSummary receiver = summarize_receiver(state, farm, id, now);
    if (!record.is_draining) {
      cancelled.node_names.push_back(name);
    } else if (receiver.building_count + receiver.saved_count + receiver.backup_count > 0 ||
               receiver.may_have_unreported_frames) {
      pending.node_names.push_back(name);
    } else {
      reached.node_names.push_back(name);
    }
  }
  if (!cancelled.node_names.empty()) return cancelled;
  return pending.node_names.empty() ? reached : pending;
}

CommandResult check_receivers_assigned(const ClusterState& state, const WaitRequest& request) {
  const PartitionState* target =
      request.run_id == 0 ? nullptr : state.find_partition(request.run_id);
  CommandResult cancelled{
      kCancelled, "the wait is cancelled, because the assignment of these receivers has ended"};
  CommandResult pending{kPending, "these receivers have not released their frames"};
  CommandResult reached{kReached, request.run_id == 0 ? "in no run, and empty"
                                                      : fmt::format("in run {}", request.run_id)};
  const NodeMatcher matcher(request.receivers);
  for (const auto& [name, id] : state.receiver_ids) {
    const ReceiverRecord& receiver = state.get_receiver(id);
    if (!matcher.matches_node(receiver.profile)) continue;
    if (state.find_owner(receiver) != target || (request.run_id != 0 && target == nullptr)) {
      cancelled.node_names.push_back(name);
    } else {
      const bool is_pending = target != nullptr ? !receiver.is_selected : !receiver.frames.empty();
      (is_pending ? pending : reached).node_names.push_back(name);
    }
  }
  if (!cancelled.node_names.empty()) return cancelled;
  return pending.node_names.empty() ? reached : pending;
}

CommandResult check_goal(const WaitRequest& request, const ClusterState& state,
                         const FarmMonitor& farm, TimePoint now) {
  switch (request.goal) {
    case WaitGoal::kRunStarted:
      return check_run_started(state, request.run_id);
    case WaitGoal::kRunStopped:
      return check_run_stopped(state, state.run_catalog.follow_sender_changes(request.run_id));
    case WaitGoal::kBoundaryPassed:
      return check_boundary_passed(state, request.run_id);
    case WaitGoal::kReceiversEmpty:
      return check_receivers_empty(state, farm, request.receivers, now);
    case WaitGoal::kReceiversAssigned:
      return check_receivers_assigned(state, request);
    case WaitGoal::kNone:
    case WaitGoal::kCount:
      break;
  }
  return {kReached};
}

}  // namespace

CommandResult answer_wait_request(const WaitRequest& request, const ClusterState& committed_state,
                                  const FarmMonitor& farm, TimePoint now) {
  if (committed_state.position < request.position) return {CommandStatus::kNotLeader};
  CommandResult result = check_goal(request, committed_state, farm, now);
  if (result.run.run_id != 0) return result;
  const RunHistory::Entry* entry = committed_state.run_history.find_entry(request.run_id);
  result.run = entry != nullptr && committed_state.find_partition(request.run_id) == nullptr
                   ? entry->run
                   : get_partition(committed_state, request.run_id).run;
  return result;
}

}  // namespace tfb
