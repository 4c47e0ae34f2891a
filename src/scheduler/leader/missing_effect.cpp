#include "scheduler/leader/missing_effect.h"

#include <fmt/core.h>

#include "base/overloaded.h"

namespace tfb {

namespace {

using Change = std::optional<std::string>;

Change find_missing_run_change(const ClusterState& state, const RunInfo& next) {
  if (next.state == RunState::kRunning) return fmt::format("the start of run {}", next.run_id);
  const RunInfo* run = state.find_active_run(next.run_id);
  if (run == nullptr || run->state != RunState::kRunning) return std::nullopt;
  return fmt::format("the stop of run {}", next.run_id);
}

Change find_missing_assignment(const ClusterState& state, const AssignReceivers& command) {
  for (const ReceiverId id : command.receiver_ids) {
    const ReceiverRecord& receiver = state.get_receiver(id);
    const PartitionState* owner = state.find_owner(receiver);
    if ((owner == nullptr ? 0 : owner->run.run_id) != command.run_id)
      return fmt::format("the assignment of {}", receiver.profile.name);
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> describe_missing_effect(const ClusterState& state,
                                                   const Command& command) {
  const Change missing_change = std::visit(
      Overloaded{
          [&](const RunChanged& change) { return find_missing_run_change(state, change.run); },
          [&](const AssignReceivers& change) { return find_missing_assignment(state, change); },
          [](const ContinueRun& change) -> Change {
            return fmt::format("the start of run {}", change.run.run_id);
          },
          [&](const ChangeSenders& change) -> Change {
            const RunInfo* run = state.find_active_run(change.run_id);
            if (run != nullptr && run->senders == change.senders) return std::nullopt;
            return fmt::format("the change of the senders of run {}", change.run_id);
          },
          [](const SetPendingRun& change) -> Change {
            if (!change.pending_run) return std::nullopt;
            return fmt::format("the pending start of run {}", change.pending_run->run.run_id);
          },
          [&](const ReceiverChanged& change) -> Change {
            return fmt::format("the change of {}",
                               state.get_receiver(change.receiver_id).profile.name);
          },
          [&](const AbandonFrame& change) -> Change {
            if (!state.frames.contains(change.key)) return std::nullopt;
            return fmt::format("the loss of frame_id={}", change.key.frame_id);
          },
          // The others prepare or complete one of those, and may have nothing left to do.
          [](const auto&) -> Change { return std::nullopt; }},
      command);
  if (!missing_change) return std::nullopt;
  return fmt::format("the replicated state has refused {}: see tfb status", *missing_change);
}

}  // namespace tfb
