#include "scheduler/operator_requests.h"

#include <fmt/core.h>

#include <algorithm>

#include "scheduler/policy/copy_inventory.h"
#include "scheduler/run_requests.h"
#include "scheduler/waiting_frames.h"

namespace tfb {

namespace {

// One method per request. Each collects its commands, or returns the cause of a refusal.
class RequestPlanner : public RequestPlan {
 public:
  explicit RequestPlanner(const RequestContext& context)
      : context_(context), state_(context.leader.get_state()) {}

  template <typename Request>
  requires std::invocable<RunPlanner, Request> Refusal operator()(const Request& request) {
    return RunPlanner(context_, *this)(request);
  }

  Refusal operator()(const DrainRequest& request) {
    auto refusal = change_receivers(request.receivers, [&](ReceiverChanged& change) {
      change.is_draining = request.is_draining;
    });
    if (!request.is_draining) end_automatic_drains(request.receivers);
    if (refusal || !request.is_draining || request.is_forced || commands.empty()) return refusal;
    double capacity_hz = 0;
    for (const auto& [name, id] : state_.receiver_ids) {
      const ReceiverRecord& receiver = state_.get_receiver(id);
      if (is_available(id) && !matches_selector(request.receivers, name, receiver.profile.labels)) {
        capacity_hz += receiver.capacity_hz;
      }
    }
    if (!state_.run.is_active() || capacity_hz >= context_.frame_rate_hz) return std::nullopt;
    return fmt::format("the remaining capacity of {:.1f} Hz is below the frame rate of {:.1f} Hz",
                       capacity_hz, context_.frame_rate_hz);
  }

  Refusal operator()(const SetCapacityRequest& request) {
    if (!is_valid_capacity(request.capacity_hz)) {
      return fmt::format("capacity_hz={} is out of range: expected 0.0001 to 1000000",
                         request.capacity_hz);
    }
    return change_receivers(request.receivers, [&](ReceiverChanged& change) {
      change.capacity_hz = request.capacity_hz;
    });
  }

  // A receiver that may be running could still deliver the frames that retirement moves. For a
  // hung worker, the operator accepts that.
  Refusal operator()(const RetireRequest& request) {
    std::vector<ReceiverId> hung_ids;
    for (const auto& [name, id] : state_.receiver_ids) {
      const ReceiverRecord& receiver = state_.get_receiver(id);
      if (matches_selector(request.receivers, name, receiver.profile.labels) &&
          !receiver.is_retired && context_.farm.is_receiver_up(state_, id, context_.now)) {
        has_hung_worker(id) ? hung_ids.push_back(id) : node_names.push_back(name);
      }
    }
    if (!node_names.empty()) {
      return "only receivers that are stopped or have a hung worker can be retired, and these are "
             "up";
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
    return change_receivers(request.receivers,
                            [](ReceiverChanged& change) { change.is_retired = true; });
  }

  Refusal operator()(const AbandonRequest& request) {
    Refusal refusal;
    for (const WaitingFrame& wait : list_waiting_frames(state_, context_.farm, context_.now)) {
      if (wait.key != FrameKey{request.run_id, request.frame_id.value_or(wait.key.frame_id)})
        continue;
      const bool is_blocked =
          wait.cause == WaitCause::kSenders || wait.cause == WaitCause::kHolders;
      const bool is_moving = wait.cause == WaitCause::kSlot || wait.cause == WaitCause::kTransfer;
      if (is_blocked || (is_moving && request.frame_id)) {
        const FrameRecord& frame = state_.frames.at(wait.key);
        commands.emplace_back(
            AbandonFrame{wait.key, frame.receiver_id.value_or(frame.copies.retired_owner_id)});
      } else if (!refusal && (request.frame_id || wait.cause != WaitCause::kWorker)) {
        refusal = fmt::format(
            "frame_id={} has waits_for={}, so it can still be reconstructed: see tfb status",
            wait.key.frame_id, get_name(wait.cause));
      }
    }
    return commands.empty() ? refusal : std::nullopt;
  }

  Refusal operator()(const MoveReplica& request) {
    if (request.replica_index >= context_.options.consensus.replica_count) {
      return fmt::format("replica_index={} is out of range: expected 0 to {}",
                         request.replica_index, context_.options.consensus.replica_count - 1);
    }
    commands.emplace_back(request);
    return std::nullopt;
  }

 private:
  void end_automatic_drains(const NodeSelector& selector) {
    for (const auto& [name, id] : state_.receiver_ids) {
      const ReceiverRecord& receiver = state_.get_receiver(id);
      if (receiver.worker_fault == WorkerFault::kFailing &&
          matches_selector(selector, name, receiver.profile.labels)) {
        commands.emplace_back(SetWorkerFault{id, receiver.incarnation, WorkerFault::kNone});
      }
    }
  }

  bool has_hung_worker(ReceiverId id) const {
    return state_.get_receiver(id).condition == NodeCondition::kWorkerHung ||
           !context_.farm.get_receiver(id).report.workers.hung_workers.empty();
  }

  static bool has_copy(ReceiverId id, const FrameRecord& frame) {
    const BackupRecord* backup = frame.copies.find_backup(id);
    return (backup != nullptr && backup->is_saved) ||
           (frame.receiver_id == id && frame.is_saved && frame.attempt == AttemptId{});
  }

  bool has_other_copy(FrameKey key, const std::vector<ReceiverId>& excluded_ids) const {
    return inventory_.list_copies(key).has_copy_outside(excluded_ids);
  }

  bool is_available(ReceiverId id) const {
    const ReceiverRecord& receiver = state_.get_receiver(id);
    return receiver.is_selected && receiver.accepts_frames() &&
           context_.farm.is_receiver_up(state_, id, context_.now);
  }

  template <typename Function>
  Refusal change_receivers(const NodeSelector& selector, Function change_receiver) {
    for (const auto& [name, id] : state_.receiver_ids) {
      const ReceiverRecord& receiver = state_.get_receiver(id);
      if (!matches_selector(selector, name, receiver.profile.labels)) continue;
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
  const CopyInventory inventory_{state_, context_.farm, context_.now};
};

}  // namespace

CommandResult execute_operator_command(const OperatorCommand& command,
                                       const RequestContext& context) {
  RequestPlanner planner(context);
  const auto refusal = std::visit(planner, command.request);
  if (!refusal) {
    context.leader.propose_command(OperatorCommandLogged{command.description}, context.now);
    for (const Command& planned : planner.commands) {
      context.leader.propose_command(planned, context.now);
    }
  }
  return {.status = refusal ? CommandStatus::kRefused : CommandStatus::kDone,
          .message = refusal.value_or(planner.message),
          .node_names = std::move(planner.node_names),
          .run = context.leader.get_state().run};
}

}  // namespace tfb
