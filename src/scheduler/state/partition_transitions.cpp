// Keeps the senders and the receivers of concurrent runs disjoint. See journal/concurrent-runs.md.
#include "protocol/node_matcher.h"
#include "scheduler/state/transition.h"

namespace tfb {

namespace {

bool has_left_partition(const ReceiverRecord& receiver, const PartitionState& partition) {
  return std::ranges::count(receiver.former_partition_indexes, partition.get_index()) > 0;
}

ReceiverChanged describe_assignment(ReceiverId id, const ReceiverRecord& receiver, RunId run_id) {
  return {.receiver_id = id,
          .is_draining = receiver.is_draining || receiver.is_shutting_down,
          .is_retired = receiver.is_retired,
          .capacity_hz = receiver.capacity_hz,
          .assigned_run_id = run_id};
}

}  // namespace

bool Transition::can_take_senders(PartitionIndex index,
                                  const std::vector<SenderId>& senders) const {
  if (state_.decision_loss.is_restoring()) return true;
  return std::ranges::none_of(state_.partitions, [&](const PartitionState& other) {
    return other.get_index() != index &&
           std::ranges::any_of(senders, [&](SenderId id) { return state_.owns_sender(other, id); });
  });
}

bool Transition::can_take_receivers(const RunInfo& run) const {
  if (state_.decision_loss.is_restoring()) return true;
  const bool is_pending = run.partition_index < state_.partitions.size() &&
                          state_.partitions[run.partition_index].pending_run;
  const NodeMatcher matcher(run.receivers);
  return is_pending || std::ranges::none_of(state_.receivers, [&](const ReceiverRecord& receiver) {
           const PartitionState* owner = state_.find_owner(receiver);
           return owner != nullptr && owner->get_index() != run.partition_index &&
                  !receiver.is_retired && matcher.matches_node(receiver.profile);
         });
}

void Transition::take_senders(PartitionIndex index, const std::vector<SenderId>& senders) {
  for (const SenderId id : senders) {
    if (format_version_ >= 5 && to_integer(id) < state_.senders.size())
      state_.senders[to_integer(id)].partition_index = index;
  }
  // The summary has the confirmation, which may have raised that end.
  if (state_.decision_loss.is_restoring()) return;
  for (PartitionState& other : state_.partitions) {
    const auto is_in_run = [&](SenderId id) { return other.run.contains_sender(id); };
    if (other.get_index() != index && !other.run.is_active() &&
        std::ranges::any_of(senders, is_in_run))
      confirm_run_end(other);
  }
}

void Transition::select_receivers(const PartitionState& partition, bool is_continuation) {
  const PartitionIndex index = partition.get_index();
  const NodeMatcher matcher(partition.run.receivers);
  for (std::uint32_t id = 0; id < state_.receivers.size(); ++id) {
    ReceiverRecord& receiver = state_.receivers[id];
    const PartitionState* owner = state_.find_owner(receiver);
    if (!is_continuation) std::erase(receiver.former_partition_indexes, index);
    if ((owner != nullptr && owner != &partition) || (is_continuation && receiver.is_assigned) ||
        has_left_partition(receiver, partition))
      continue;
    if (matcher.matches_node(receiver.profile)) {
      receiver.is_assigned = false;
      move_receiver(ReceiverId{id}, index, /*awaits_releases=*/false);
    } else if (receiver.next_partition_index.value_or(receiver.partition_index) == index) {
      receiver.is_selected = receiver.is_assigned = false;
      receiver.next_partition_index.reset();
    }
  }
}

void Transition::select_partition(ReceiverId id) {
  ReceiverRecord& receiver = state_.receivers[to_integer(id)];
  const PartitionState& current =
      state_.partitions[receiver.next_partition_index.value_or(receiver.partition_index)];
  if (receiver.is_assigned && current.is_in_use()) return;
  // The latest start has left out the other runs' receivers, so its selection is the narrowest.
  std::vector<const PartitionState*> candidates;
  for (const PartitionState& partition : state_.partitions) candidates.push_back(&partition);
  std::ranges::stable_sort(candidates, std::greater(), &PartitionState::start_position);
  if (format_version_ < 5 || receiver.is_selected || receiver.next_partition_index)
    candidates.insert(candidates.begin(), &current);
  std::erase_if(candidates, [&](const PartitionState* partition) {
    return !matches_selector(partition->run.receivers, receiver.profile.name,
                             receiver.profile.labels) ||
           has_left_partition(receiver, *partition);
  });
  const auto in_use = std::ranges::find_if(candidates, &PartitionState::is_in_use);
  // A restart may still continue the stopped run.
  if (format_version_ >= 5 && receiver.is_assigned && in_use == candidates.end()) return;
  receiver.is_assigned = receiver.is_selected = false;
  receiver.next_partition_index.reset();
  if (candidates.empty()) return;
  const PartitionState* selected = in_use != candidates.end() ? *in_use : candidates.front();
  move_receiver(id, selected->get_index(), /*awaits_releases=*/false);
}

// An unsaved frame is always on a receiver of its run's partition.
void Transition::move_receiver(ReceiverId id, PartitionIndex index, bool awaits_releases) {
  ReceiverRecord& receiver = state_.receivers[to_integer(id)];
  receiver.next_partition_index.reset();
  receiver.is_selected = true;
  if (receiver.partition_index == index) return;
  change_receiver(id);
  if (awaits_releases ? !receiver.frames.empty() : state_.has_unsaved_frame(id)) {
    receiver.is_selected = false;
    receiver.next_partition_index = index;
    return;
  }
  // It keeps its phase, so that the receivers' turns stay spread.
  const VirtualTime former_time = state_.partitions[receiver.partition_index].virtual_time;
  const VirtualTime stride = receiver.get_stride();
  receiver.next_turn = state_.partitions[index].virtual_time +
                       (receiver.next_turn % stride + stride - former_time % stride) % stride;
  receiver.partition_index = index;
}

void Transition::finish_receiver_moves(std::size_t first_index) {
  const std::size_t end_index = effects_.changed_receivers.size();
  for (std::size_t index = first_index; index < end_index; ++index) {
    const ReceiverId id = effects_.changed_receivers[index];
    const ReceiverRecord& receiver = get_receiver(id);
    if (!receiver.next_partition_index || !receiver.frames.empty() || receiver.has_left) continue;
    move_receiver(id, *receiver.next_partition_index, /*awaits_releases=*/true);
    emit_event(describe_assignment(id, receiver, state_.get_partition(id).run.run_id));
  }
}

bool Transition::operator()(const AssignReceivers& command) {
  const PartitionState* partition = command.run_id == 0 ? nullptr : find_partition(command.run_id);
  if ((command.run_id != 0 && (partition == nullptr || !partition->run.is_active())) ||
      !std::ranges::all_of(command.receiver_ids, [&](ReceiverId id) { return has_receiver(id); })) {
    return false;
  }
  bool has_effect = false;
  for (const ReceiverId id : command.receiver_ids) {
    if (format_version_ >= 5) has_effect |= leave_former_runs(id, partition);
    const PartitionState* owner = state_.find_owner(get_receiver(id));
    if (owner == partition) continue;
    ReceiverRecord& receiver = change_receiver(id);
    receiver.is_assigned = has_effect = true;
    if (format_version_ >= 5 && owner != nullptr)
      receiver.former_partition_indexes.push_back(owner->get_index());
    if (partition != nullptr) {
      std::erase(receiver.former_partition_indexes, partition->get_index());
      move_receiver(id, partition->get_index(), /*awaits_releases=*/true);
    } else {
      receiver.is_selected = false;
      receiver.next_partition_index.reset();
    }
    emit_event(describe_assignment(id, receiver, receiver.is_selected ? command.run_id : 0));
  }
  return has_effect;
}

}  // namespace tfb
