#include "scheduler/operator_requests.h"

#include <fmt/core.h>

#include <algorithm>

#include "scheduler/orphaned_backups.h"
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
    return state_.run.is_active() ? check_remaining_capacity(request.receivers) : std::nullopt;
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
    std::vector<std::string> unknown_names;
    for (const auto& [name, id] : state_.receiver_ids) {
      const ReceiverRecord& receiver = state_.get_receiver(id);
      if (receiver.is_retired ||
          !matches_selector(request.receivers, name, receiver.profile.labels)) {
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
      if (report.orphaned_frame_count > 0 ||
          !find_orphaned_backups(report, state_).attempts.empty()) {
        node_names.push_back(state_.get_receiver(id).profile.name);
      }
    }
    if (!node_names.empty()) {
      return "no other receiver can rebuild the frames whose saves a recovery has lost; stop the "
             "hung worker, and let another worker release the frames of";
    }
    repeat_uncertain_retirements(request.receivers);
    return change_receivers(request.receivers,
                            [](ReceiverChanged& change) { change.is_retired = true; });
  }

  Refusal operator()(const AbandonRequest& request) {
    Refusal refusal;
    for (const WaitingFrame& wait : list_waiting_frames(state_, context_.farm, context_.now)) {
      if (wait.key != FrameKey{request.run_id, request.frame_id.value_or(wait.key.frame_id)})
        continue;
      if (wait.cause != WaitCause::kWorker && depends_on_unknown_node(wait.key)) {
        return defer_request(fmt::format(
            "the leader does not know yet whether the nodes with a copy of frame_id={} are up",
            wait.key.frame_id));
      }
      if (context_.leader.get_loss_monitor().is_claimed(wait.key, context_.now)) {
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

  void repeat_uncertain_retirements(const NodeSelector& selector) {
    for (const auto& [name, id] : state_.receiver_ids) {
      const ReceiverRecord& receiver = state_.get_receiver(id);
      if (receiver.is_retirement_uncertain &&
          matches_selector(selector, name, receiver.profile.labels)) {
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
           has_unknown_sender(state_.run_senders.at(key.run_id));
  }

  // The rate of the outcomes falls during an outage and overshoots after it, so it comes last.
  double estimate_frame_rate_hz() const {
    const double rate_hz =
        std::max(context_.leader.get_tracker().estimate_frame_rate_hz(context_.now),
                 context_.leader.get_estimates(context_.now).frame_rate_hz);
    return rate_hz > 0 ? rate_hz : context_.frame_rate_hz;
  }

  Refusal check_remaining_capacity(const NodeSelector& drained_receivers) {
    std::map<Liveness, double> capacities_hz;
    for (const auto& [name, id] : state_.receiver_ids) {
      const ReceiverRecord& receiver = state_.get_receiver(id);
      if (receiver.is_selected && receiver.accepts_frames() &&
          !matches_selector(drained_receivers, name, receiver.profile.labels)) {
        capacities_hz[get_liveness(id)] += receiver.capacity_hz;
      }
    }
    const double capacity_hz = capacities_hz[Liveness::kUp];
    const double rate_hz = estimate_frame_rate_hz();
    if (rate_hz == 0 && has_unknown_sender(state_.run.senders)) {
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
  const auto failure = planner.is_deferred ? CommandStatus::kNotLeader : CommandStatus::kRefused;
  return {.status = refusal ? failure : CommandStatus::kDone,
          .message = refusal.value_or(planner.message),
          .node_names = std::move(planner.node_names),
          .run = context.leader.get_state().run};
}

}  // namespace tfb
