#include "scheduler/operator_requests.h"

#include <fmt/core.h>

#include <algorithm>

namespace tfb {

namespace {

// One method per request. Each collects its commands, or returns the cause of a refusal.
class RequestPlanner {
 public:
  using Refusal = std::optional<std::string>;

  explicit RequestPlanner(const RequestContext& context)
      : context_(context), state_(context.leader.get_state()) {}

  Refusal operator()(const StartRunRequest& request) {
    const RunInfo& current = state_.run;
    RunInfo run{.run_id = request.run_id.value_or(current.run_id + 1),
                .state = RunState::kRunning,
                .first_frame_id = request.first_frame_id,
                .senders = select_senders(request.senders),
                .receivers = request.receivers};
    if (current.is_active()) {
      const bool is_repeat = current.state == RunState::kRunning &&
                             request.run_id.value_or(current.run_id) == current.run_id &&
                             run.first_frame_id == current.first_frame_id &&
                             run.senders == current.senders && run.receivers == current.receivers;
      if (is_repeat) return std::nullopt;
      return fmt::format("run {} is still active: stop it first", current.run_id);
    }
    if (run.run_id <= current.run_id) {
      return fmt::format("run_id={} is not above the previous run_id={}", run.run_id,
                         current.run_id);
    }
    if (run.first_frame_id > kMaxFrameId) {
      return fmt::format("first_frame_id={} exceeds {}", run.first_frame_id, kMaxFrameId);
    }
    if (run.senders.empty()) return "the sender selection matches no sender";
    if (auto refusal = check_readiness(run, request.allow_unready_receivers)) return refusal;
    commands.emplace_back(RunChanged{run});
    return std::nullopt;
  }

  Refusal operator()(const StopRunRequest& request) {
    RunInfo run = state_.run;
    const RunId run_id = request.run_id.value_or(run.run_id);
    if (run_id > run.run_id) {
      return fmt::format("run_id={} has not been started: the latest is run_id={}", run_id,
                         run.run_id);
    }
    if (run_id < run.run_id || !run.is_active()) return std::nullopt;
    if (request.last_frame_id > kMaxFrameId) {
      return fmt::format("last_frame_id={} exceeds {}", *request.last_frame_id, kMaxFrameId);
    }
    if (run.state == RunState::kRunning) {
      run.state = RunState::kStopping;
      run.end_frame_id = request.last_frame_id ? *request.last_frame_id + 1
                                               : context_.leader.get_tracker().find_end_frame_id();
      commands.emplace_back(RunChanged{run});
    } else if (request.last_frame_id && *request.last_frame_id + 1 != run.end_frame_id) {
      return fmt::format("run {} is already stopping at another frame id", run.run_id);
    }
    if (request.drop_incomplete_frames) drop_incomplete_frames(run);
    return std::nullopt;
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
    for (const auto& [name, id] : state_.receiver_ids) {
      const ReceiverRecord& receiver = state_.get_receiver(id);
      if (matches_selector(request.receivers, name, receiver.profile.labels) &&
          !receiver.is_retired && !has_hung_worker(id) &&
          context_.farm.is_receiver_up(state_, id, context_.now)) {
        node_names.push_back(name);
      }
    }
    if (!node_names.empty()) {
      return "only receivers that are stopped or have a hung worker can be retired, and these are "
             "up";
    }
    return change_receivers(request.receivers,
                            [](ReceiverChanged& change) { change.is_retired = true; });
  }

  Refusal operator()(const MoveReplica& request) {
    if (request.replica_index >= context_.options.consensus.replica_count) {
      return fmt::format("replica_index={} is out of range: expected 0 to {}",
                         request.replica_index, context_.options.consensus.replica_count - 1);
    }
    commands.emplace_back(request);
    return std::nullopt;
  }

  std::vector<Command> commands;
  std::vector<std::string> node_names;

 private:
  std::vector<SenderId> select_senders(const NodeSelector& selector) const {
    std::vector<SenderId> senders;
    for (std::size_t index = 0; index < context_.options.senders.size(); ++index) {
      const SenderProfile& profile = context_.options.senders[index];
      if (matches_selector(selector, profile.name, profile.labels)) {
        senders.push_back(static_cast<SenderId>(index));
      }
    }
    return senders;
  }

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

  bool is_available(ReceiverId id) const {
    const ReceiverRecord& receiver = state_.get_receiver(id);
    return receiver.is_selected && receiver.accepts_frames() &&
           context_.farm.is_receiver_up(state_, id, context_.now);
  }

  bool is_ready(ReceiverId id, const RunInfo& run) const {
    if (!context_.farm.is_receiver_up(state_, id, context_.now)) return false;
    const auto& disconnected = context_.farm.get_receiver(id).report.disconnected_senders;
    return std::none_of(disconnected.begin(), disconnected.end(),
                        [&](SenderId sender_id) { return run.contains_sender(sender_id); });
  }

  Refusal check_readiness(const RunInfo& run, bool allow_unready_receivers) {
    for (const SenderId id : run.senders) {
      const std::size_t index = to_integer(id);
      if (index >= state_.senders.size() || state_.senders[index].incarnation == Incarnation{} ||
          !context_.farm.is_sender_up(id, context_.now)) {
        node_names.push_back(context_.options.senders[index].name);
      }
    }
    if (!node_names.empty()) return "these senders are not ready";
    bool has_ready_receiver = false;
    for (const auto& [name, id] : state_.receiver_ids) {
      const ReceiverRecord& receiver = state_.get_receiver(id);
      if (!matches_selector(run.receivers, name, receiver.profile.labels) || receiver.is_retired ||
          receiver.is_draining || receiver.worker_fault == WorkerFault::kFailing) {
        continue;
      }
      has_ready_receiver = has_ready_receiver || is_ready(id, run);
      if (!is_ready(id, run)) node_names.push_back(name);
    }
    for (const ReceiverProfile& profile : context_.options.receivers) {
      if (matches_selector(run.receivers, profile.name, profile.labels) &&
          !state_.receiver_ids.contains(profile.name)) {
        node_names.push_back(profile.name);
      }
    }
    if (!has_ready_receiver) return "no selected receiver is ready";
    if (!node_names.empty() && !allow_unready_receivers) return "these receivers are not ready";
    return std::nullopt;
  }

  void drop_incomplete_frames(const RunInfo& run) {
    const FrameTracker& tracker = context_.leader.get_tracker();
    for (const auto& [frame_id, frame] : tracker.get_frames()) {
      auto senders = tracker.list_missing_senders(frame);
      if (senders.empty()) continue;
      commands.emplace_back(
          DropFrames{run.run_id, {frame_id, frame_id}, Outcome::kMissingPiece, std::move(senders)});
    }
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
          .message = refusal.value_or(""),
          .node_names = std::move(planner.node_names),
          .run = context.leader.get_state().run};
}

}  // namespace tfb
