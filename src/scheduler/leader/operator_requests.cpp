#include "scheduler/leader/operator_requests.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "protocol/node_matcher.h"
#include "scheduler/copies/copy_inventory.h"
#include "scheduler/copies/waiting_frames.h"
#include "scheduler/leader/partition_selection.h"
#include "scheduler/leader/run_requests.h"

namespace tfb {

namespace {

// One method per request. Each collects its commands, or returns the cause of a refusal.
class RequestPlanner : public RequestPlan {
 public:
  RequestPlanner(const RequestContext& context, std::optional<PartitionIndex> partition_index)
      : context_(context),
        state_(context.proposer.get_state()),
        partition_index_(partition_index) {}

  // The run that the result describes.
  const RunInfo& get_run() const {
    const bool is_known = partition_index_ && *partition_index_ < state_.partitions.size();
    return is_known ? state_.partitions[*partition_index_].run : state_.get_default_partition().run;
  }

  template <typename Request>
  requires std::invocable<RunPlanner, Request> Refusal operator()(const Request& request) {
    if (partition_index_) return RunPlanner(context_, *partition_index_, *this)(request);
    if constexpr (std::is_same_v<Request, ContinueRunRequest>) {
      if (!request.keeps_run_id) return describe_ambiguity(state_, "--from-run-id");
    }
    return describe_ambiguity(state_, "--run-id");
  }

  Refusal operator()(const AssignRequest& request) {
    const PartitionState* partition = nullptr;
    if (request.run_id != RunId{0}) {
      partition_index_ = select_partition(state_, request.run_id);
      if (!partition_index_) return describe_ambiguity(state_, "--run-id");
      if (request.run_id && state_.find_partition(*request.run_id) == nullptr)
        return fmt::format("run {} is not active", *request.run_id);
      partition = &state_.partitions[*partition_index_];
      if (!partition->run.is_active())
        return request.run_id ? fmt::format("run {} is not active", *request.run_id)
                              : "no run is active: use tfb run start";
    }
    if (auto refusal = require_registrations(request.required_names)) return refusal;
    AssignReceivers command{partition != nullptr ? partition->run.run_id : 0};
    const NodeMatcher matcher(request.receivers);
    for (const auto& [name, id] : state_.receiver_ids) {
      if (!matcher.matches_node(state_.get_receiver(id).profile)) continue;
      command.receiver_ids.push_back(id);
      node_names.push_back(name);
    }
    if (node_names.empty()) return "the selection matches no registered receiver";
    message =
        partition != nullptr ? fmt::format("assigned to run {}", command.run_id) : "in no run";
    wait = {WaitGoal::kReceiversAssigned, command.run_id, request.receivers};
    commands.emplace_back(std::move(command));
    return request.is_forced ? std::nullopt
                             : check_remaining_capacities(request.receivers, partition);
  }

  Refusal operator()(const WaitRequest& /*request*/) {
    return "a WaitRequest is answered only from the committed state";
  }

  Refusal operator()(const DrainRequest& request) {
    if (auto refusal = require_registrations(request.required_names)) return refusal;
    const auto set_draining = [&](ReceiverChanged& change) {
      change.is_draining = request.is_draining;
    };
    if (auto refusal = change_receivers(request.receivers, set_draining)) return refusal;
    if (!request.is_draining) {
      end_automatic_drains(request.receivers);
      return describe_undrain();
    }
    message = "draining";
    wait = {.goal = WaitGoal::kReceiversEmpty, .receivers = request.receivers};
    if (request.is_forced || commands.empty()) return std::nullopt;
    return check_remaining_capacities(request.receivers);
  }

  Refusal operator()(const SetCapacityRequest& request) {
    if (!is_valid_capacity(request.capacity_hz)) {
      return fmt::format("capacity_hz={} is out of range: expected 0.0001 to 1000000",
                         request.capacity_hz);
    }
    if (auto refusal = require_registrations(request.required_names)) return refusal;
    message = fmt::format("capacity {} frames/s", request.capacity_hz);
    return change_receivers(request.receivers, [&](ReceiverChanged& change) {
      change.capacity_hz = request.capacity_hz;
    });
  }

  // A receiver that may be running could still deliver the frames that retirement moves. For a
  // hung worker, the operator accepts that.
  Refusal operator()(const RetireRequest& request) {
    std::vector<ReceiverId> hung_ids;
    std::vector<std::string> unknown_names;
    const NodeMatcher matcher(request.receivers);
    for (const auto& [name, id] : state_.receiver_ids) {
      const ReceiverRecord& receiver = state_.get_receiver(id);
      if (receiver.is_retired || !matcher.matches_node(receiver.profile)) {
        continue;
      }
      if (get_liveness(id) == Liveness::kUnknown) unknown_names.push_back(name);
      if (get_liveness(id) == Liveness::kUp) {
        has_hung_worker(id) ? hung_ids.push_back(id) : node_names.push_back(name);
      }
    }
    if (!node_names.empty()) {
      return "only receivers that are stopped or have a hung worker can be retired, and these are "
             "up";
    }
    if (!unknown_names.empty()) {
      node_names = std::move(unknown_names);
      return defer_request("the leader does not know yet whether these receivers are stopped");
    }
    for (const ReceiverId id : hung_ids) {
      const auto is_last_copy = [&](FrameKey key) {
        return has_copy(id, state_.frames.at(key)) && !has_other_copy(key, hung_ids);
      };
      const ReceiverRecord& receiver = state_.get_receiver(id);
      if (std::ranges::any_of(receiver.backups, is_last_copy) ||
          std::ranges::any_of(receiver.frames, is_last_copy)) {
        node_names.push_back(receiver.profile.name);
      }
    }
    if (!node_names.empty()) {
      return "retirement would discard the last available copy of a saved frame; use tfb drain, "
             "and retry when other receivers have copied the frames of";
    }
    for (const ReceiverId id : hung_ids) {
      const ReceiverReport& report = context_.farm.get_receiver(id).report;
      if (!report.claims.empty()) {
        node_names.push_back(state_.get_receiver(id).profile.name);
      }
    }
    if (!node_names.empty()) {
      return "no other receiver can rebuild the frames whose saves a recovery has lost; stop the "
             "hung worker, and let another worker release the frames of";
    }
    message = "retired";
    repeat_uncertain_retirements(request.receivers);
    return change_receivers(request.receivers,
                            [](ReceiverChanged& change) { change.is_retired = true; });
  }

  Refusal operator()(const AbandonRequest& request) {
    Refusal refusal = require_started_run(state_, request.run_id);
    message = "no selected frame waits any longer; tfb events lists the lost ones";
    const RunFrames frames{request.run_id,
                           {request.frame_id.value_or(0), request.frame_id.value_or(kMaxFrameId)}};
    for (const WaitingFrame& wait :
         list_waiting_frames(state_, context_.farm, frames, context_.now)) {
      if (wait.cause != WaitCause::kWorker && depends_on_unknown_node(wait.key)) {
        return defer_request(fmt::format(
            "the leader does not know yet whether the nodes with a copy of frame_id={} are up",
            wait.key.frame_id));
      }
      if (context_.proposer.get_loss_monitor().is_claimed(wait.key, context_.now)) {
        refusal = fmt::format(
            "a superseded receiver process has frame_id={}: start a worker for it, or stop it",
            wait.key.frame_id);
        continue;
      }
      const bool is_blocked =
          wait.cause == WaitCause::kSenders || wait.cause == WaitCause::kHolders;
      const bool is_moving = wait.cause == WaitCause::kSlot || wait.cause == WaitCause::kTransfer;
      if (is_blocked || (is_moving && request.frame_id)) {
        const FrameRecord& frame = state_.frames.at(wait.key);
        AbandonFrame command{wait.key, frame.receiver_id.value_or(frame.copies.retired_owner_id)};
        if (frame.receiver_id && frame.attempt == AttemptId{}) {
          command.view_position = context_.farm.get_receiver(command.owner_id).report.view_position;
          if (command.view_position < frame.copies.slot_position) {
            return defer_request(
                fmt::format("the leader does not know yet whether the owner has frame_id={}",
                            wait.key.frame_id));
          }
        }
        commands.emplace_back(command);
      } else if (!refusal && (request.frame_id || wait.cause != WaitCause::kWorker)) {
        refusal = fmt::format(
            "frame_id={} has waits_for={}, so it can still be reconstructed: see tfb status",
            wait.key.frame_id, get_name(wait.cause));
      }
    }
    if (commands.empty()) return refusal;
    if (refusal)
      message =
          fmt::format("{} frames are lost, and others still wait; {}", commands.size(), *refusal);
    return std::nullopt;
  }

  Refusal operator()(const MoveReplica& request) {
    if (request.replica_index >= context_.options.consensus.replica_count) {
      return fmt::format("replica_index={} is out of range: expected 0 to {}",
                         request.replica_index, context_.options.consensus.replica_count - 1);
    }
    commands.emplace_back(request);
    message = "the replica is now at " + request.address;
    return std::nullopt;
  }

 private:
  Refusal require_registrations(const std::vector<std::string>& names) {
    std::ranges::copy_if(names, std::back_inserter(node_names), [&](const std::string& name) {
      return !state_.receiver_ids.contains(name);
    });
    if (node_names.empty()) return std::nullopt;
    return "these receivers have never been started, so the change would not apply to them: leave "
           "them out";
  }

  // Leaves in node_names only the receivers that the undrain puts in service.
  Refusal describe_undrain() {
    CommandWarning retired{
        "these receivers are retired, and return to service when they are started"};
    CommandWarning unselected{
        fmt::format("run {} does not select these receivers, so they get no frame until a tfb run "
                    "start selects them",
                    state_.get_default_partition().run.run_id)};
    for (const std::string& name : std::exchange(node_names, {})) {
      const ReceiverRecord& receiver = state_.get_receiver(state_.receiver_ids.at(name));
      if (receiver.is_retired) {
        retired.node_names.push_back(name);
      } else if (state_.has_active_run() && state_.find_owner(receiver) == nullptr) {
        unselected.node_names.push_back(name);
      } else {
        node_names.push_back(name);
      }
    }
    if (node_names.empty() && unselected.node_names.empty()) {
      node_names = retired.node_names;
      return retired.message;
    }
    message = node_names.empty() ? "undrained, but not in the run" : "in service";
    if (!retired.node_names.empty()) warnings.push_back(std::move(retired));
    if (!unselected.node_names.empty()) warnings.push_back(std::move(unselected));
    return std::nullopt;
  }

  void end_automatic_drains(const NodeSelector& selector) {
    const NodeMatcher matcher(selector);
    for (const auto& [name, id] : state_.receiver_ids) {
      const ReceiverRecord& receiver = state_.get_receiver(id);
      if (receiver.worker_fault == WorkerFault::kFailing &&
          matcher.matches_node(receiver.profile)) {
        commands.emplace_back(SetWorkerFault{id, receiver.incarnation, WorkerFault::kNone});
      }
    }
  }

  void repeat_uncertain_retirements(const NodeSelector& selector) {
    const NodeMatcher matcher(selector);
    for (const auto& [name, id] : state_.receiver_ids) {
      const ReceiverRecord& receiver = state_.get_receiver(id);
      if (receiver.is_retirement_uncertain && matcher.matches_node(receiver.profile)) {
        commands.emplace_back(
            ReceiverChanged{id, receiver.is_draining, /*is_retired=*/true, receiver.capacity_hz});
      }
    }
  }

  bool has_hung_worker(ReceiverId id) const {
    return state_.get_receiver(id).condition == NodeCondition::kWorkerHung ||
           !context_.farm.get_receiver(id).report.workers.hung_workers.empty();
  }

  static bool has_copy(ReceiverId id, const FrameRecord& frame) {
    const auto is_saved_there = [&](const BackupRecord& backup) {
      return backup.holder_id == id && backup.is_saved;
    };
    return std::ranges::any_of(frame.copies.backups, is_saved_there) ||
           (frame.receiver_id == id && frame.is_saved && frame.attempt == AttemptId{});
  }

  bool has_other_copy(FrameKey key, const std::vector<ReceiverId>& excluded_ids) const {
    return inventory_.list_copies(key).has_copy_outside(excluded_ids);
  }

  Liveness get_liveness(ReceiverId id) const {
    return context_.farm.get_receiver_liveness(state_, id, context_.now);
  }

  bool has_unknown_sender(const std::vector<SenderId>& senders) const {
    return std::ranges::any_of(senders, [&](SenderId id) {
      return context_.farm.get_sender_liveness(id, context_.now) == Liveness::kUnknown;
    });
  }

  bool depends_on_unknown_node(FrameKey key) const {
    const FrameRecord& frame = state_.frames.at(key);
    const auto is_unknown = [&](ReceiverId id) { return get_liveness(id) == Liveness::kUnknown; };
    return (frame.receiver_id && is_unknown(*frame.receiver_id)) ||
           std::ranges::any_of(frame.copies.backups, is_unknown, &BackupRecord::holder_id) ||
           has_unknown_sender(state_.get_senders(key));
  }

  // The rate of the outcomes falls during an outage and overshoots after it, so it comes last.
  double estimate_frame_rate_hz(PartitionIndex index) const {
    const double rate_hz =
        std::max(context_.proposer.get_tracker(index).estimate_frame_rate_hz(context_.now),
                 context_.proposer.get_estimates(context_.now, index).frame_rate_hz);
    // That rate is the sum of all runs.
    return rate_hz > 0 || state_.partitions.size() > 1 ? rate_hz : context_.frame_rate_hz;
  }

  // Of the active runs that lose receivers, which `target` does not.
  Refusal check_remaining_capacities(const NodeSelector& selector,
                                     const PartitionState* target = nullptr) {
    const NodeMatcher matcher(selector);
    for (const PartitionState& partition : state_.partitions) {
      const auto is_lost = [&](const ReceiverRecord& receiver) {
        return partition.has_receiver(receiver) && matcher.matches_node(receiver.profile);
      };
      if (&partition == target || !partition.run.is_active() ||
          std::ranges::none_of(state_.receivers, is_lost))
        continue;
      if (auto refusal = check_remaining_capacity(partition, selector))
        return state_.partitions.size() == 1
                   ? refusal
                   : fmt::format("run {}: {}", partition.run.run_id, *refusal);
    }
    return std::nullopt;
  }

  Refusal check_remaining_capacity(const PartitionState& partition,
                                   const NodeSelector& drained_receivers) {
    std::map<Liveness, double> capacities_hz;
    const NodeMatcher matcher(drained_receivers);
    for (const auto& [name, id] : state_.receiver_ids) {
      const ReceiverRecord& receiver = state_.get_receiver(id);
      if (partition.has_receiver(receiver) && receiver.accepts_frames() &&
          !matcher.matches_node(receiver.profile)) {
        capacities_hz[get_liveness(id)] += receiver.capacity_hz;
      }
    }
    const double capacity_hz = capacities_hz[Liveness::kUp];
    const double rate_hz = estimate_frame_rate_hz(partition.get_index());
    if (rate_hz == 0 && has_unknown_sender(partition.run.senders)) {
      return defer_request("the leader does not know the frame rate yet");
    }
    if (capacity_hz >= rate_hz) return std::nullopt;
    if (capacity_hz + capacities_hz[Liveness::kUnknown] >= rate_hz) {
      return defer_request("the leader does not know yet whether the other receivers are up");
    }
    return fmt::format("the remaining capacity of {:.1f} Hz is below the frame rate of {:.1f} Hz",
                       capacity_hz, rate_hz);
  }

  template <typename Function>
  Refusal change_receivers(const NodeSelector& selector, Function change_receiver) {
    const NodeMatcher matcher(selector);
    for (const auto& [name, id] : state_.receiver_ids) {
      const ReceiverRecord& receiver = state_.get_receiver(id);
      if (!matcher.matches_node(receiver.profile)) continue;
      const ReceiverChanged current{id, receiver.is_draining, receiver.is_retired,
                                    receiver.capacity_hz};
      ReceiverChanged change = current;
      change_receiver(change);
      if (change != current) commands.emplace_back(change);
      node_names.push_back(name);
    }
    if (node_names.empty()) return "the selection matches no registered receiver";
    return std::nullopt;
  }

  const RequestContext& context_;
  const ClusterState& state_;
  std::optional<PartitionIndex> partition_index_;
  const CopyInventory inventory_{state_, context_.farm, context_.now};
};

// The state has no node names of a result, because those of a farm would enlarge every snapshot.
CommandResult repeat_result(const RecordRequest& record, const RunInfo& run) {
  return {
      .status = CommandStatus::kDone,
      .message = record.message,
      .run = run,
      .warnings = {{"the first reply was lost, with its node names and warnings: see tfb status"}},
      .wait = record.wait};
}

}  // namespace

CommandResult execute_operator_command(const OperatorCommand& command,
                                       const RequestContext& context) {
  const ClusterState& state = context.proposer.get_state();
  RequestPlanner planner(context, select_partition(state, context.options, command));
  if (const RecordRequest* record = state.operator_state.find_request(command.request_token)) {
    return repeat_result(*record, planner.get_run());
  }

  if (const Refusal refusal = std::visit(planner, command.request)) {
    return {.status = planner.is_deferred ? CommandStatus::kNotLeader : CommandStatus::kRefused,
            .message = *refusal,
            .node_names = std::move(planner.node_names),
            .run = planner.get_run()};
  }
  planner.wait.position = state.position + 1;
  planner.commands.emplace(planner.commands.begin(), OperatorCommandLogged{command.description});
  planner.commands.emplace_back(
      RecordRequest{command.request_token, planner.message, planner.wait});
  if (auto refusal = context.proposer.propose_request(planner.commands, context.now)) {
    return {.status = CommandStatus::kRefused,
            .message = std::move(*refusal),
            .run = planner.get_run()};
  }
  return {.status = CommandStatus::kDone,
          .message = std::move(planner.message),
          .node_names = std::move(planner.node_names),
          .run = planner.get_run(),
          .warnings = std::move(planner.warnings),
          .wait = std::move(planner.wait)};
}

}  // namespace tfb
