#include <set>

#include "scheduler/state/copy_rules.h"
#include "scheduler/state/transition.h"

namespace tfb {

namespace {

// True if the owner's slot would be the last copy outside the host of `target_id`.
bool needs_owner_slot(const ClusterState& state, const FrameRecord& frame, ReceiverId target_id) {
  const auto is_elsewhere = [&](const BackupRecord& backup) {
    return backup.is_saved && !are_on_one_host(state, backup.holder_id, target_id);
  };
  return frame.copies.may_lack_pieces() &&
         !are_on_one_host(state, frame.receiver_id.value(), target_id) &&
         std::ranges::none_of(frame.copies.backups, is_elsewhere);
}

}  // namespace

bool Transition::operator()(const BeginMove& command) {
  const FrameRecord* frame = state_.find_frame(command.key);
  const bool is_fetching = command.cause == ReturnCause::kFetchStalled;
  const bool has_new_source = format_version_ >= 5 && is_fetching && command.source;
  if (frame == nullptr || !frame->is_saved ||
      ((frame->attempt != AttemptId{}) != is_fetching && !has_new_source) || !frame->receiver_id ||
      frame->receiver_id == command.receiver_id || state_.moves.contains(command.key) ||
      state_.deferrals.contains(command.key) ||
      !has_incarnation(command.receiver_id, command.incarnation) ||
      (command.source && command.source->holder_id && !has_receiver(*command.source->holder_id))) {
    return false;
  }
  const ReceiverRecord& target = get_receiver(command.receiver_id);
  if (!target.accepts_frames() || target.assignment_count >= command.credit_limit ||
      target.frames.size() >= target.profile.slot_count ||
      !target.has_free_bytes(frame->frame_bytes, command.extent_offset)) {
    return false;
  }
  end_attempt(command.key, RevocationCause::kSourceChanged, {});
  ReceiverRecord& receiver = change_receiver(command.receiver_id);
  const std::uint64_t number = ++receiver.assignment_count;
  receiver.add_extent(command.key, frame->frame_bytes, command.extent_offset, position_);
  change_receiver(*frame->receiver_id);
  state_.moves[command.key] = {
      command.receiver_id, AttemptId{position_}, command.cause,
      is_fetching && !has_new_source ? MoveSource{frame->copies.source_id} : command.source};
  state_.moves[command.key].leaves_spare_slot =
      format_version_ >= 5 && !is_fetching && needs_owner_slot(state_, *frame, command.receiver_id);
  emit_event(FrameReturned{command.key, *frame->receiver_id, command.cause});
  return emit_event(FrameAssigned{command.key, AttemptId{position_}, command.receiver_id,
                                  command.incarnation, number, command.credit_limit,
                                  frame->frame_bytes, frame->payload_bytes, /*is_saved=*/true});
}

bool Transition::operator()(const FinishMove& command) {
  const auto entry = state_.moves.find(command.key);
  if (entry == state_.moves.end() || entry->second.attempt != command.attempt) return false;
  FrameRecord& frame = state_.frames.at(command.key);
  if (frame.attempt != AttemptId{} || !matches_digest(command.frame_digest, frame.frame_digest)) {
    return false;
  }
  const FrameMove move = entry->second;
  // The copies have changed since the move began, and the owner would not keep its slot.
  if (format_version_ >= 5 && move.cause != ReturnCause::kFetchStalled && !move.leaves_spare_slot &&
      needs_owner_slot(state_, frame, move.receiver_id)) {
    return false;
  }
  state_.moves.erase(entry);
  if (move.leaves_spare_slot)
    frame.copies.add_unlisted_holder(get_receiver(*frame.receiver_id).profile.name);
  if (move.cause == ReturnCause::kExhausted) {
    state_.failures[command.key].receivers.push_back(*frame.receiver_id);
  }
  if (move.cause != ReturnCause::kQueued) reset_delivery_counts(command.key);
  change_receiver(*frame.receiver_id).remove_frame(command.key);
  change_receiver(move.receiver_id).frames.push_back(command.key);
  frame.receiver_id = move.receiver_id;
  frame.copies.slot_position = position_;
  return emit_event(FrameSaved{command.key,
                               move.attempt,
                               move.receiver_id,
                               frame.payload_bytes,
                               /*is_copy=*/true,
                               {},
                               frame.frame_digest});
}

bool Transition::operator()(const CancelMove& command) {
  const auto entry = state_.moves.find(command.key);
  if (entry == state_.moves.end() || entry->second.attempt != command.attempt) return false;
  cancel_move(command.key);
  return true;
}

bool Transition::operator()(const AllowQuarantine& command) {
  const FrameRecord* frame = state_.find_frame(command.key);
  if (frame == nullptr || !frame->is_saved || !frame->receiver_id ||
      std::exchange(state_.failures[command.key].is_quarantine_allowed, true)) {
    return false;
  }
  change_receiver(*frame->receiver_id);
  return true;
}

bool Transition::operator()(const RecordDeliveries& command) {
  const FrameRecord* frame = find_saved_frame(command.key, command.incarnation);
  if (frame == nullptr) return false;
  const auto failures = state_.failures.find(command.key);
  const DeliveryCounts stored =
      failures == state_.failures.end() ? DeliveryCounts{} : failures->second.counts;
  const DeliveryCounts counts = merge_counts(stored, command.counts);
  if (counts == stored) return false;
  state_.failures[command.key].counts = counts;
  change_receiver(*frame->receiver_id);
  return true;
}

bool Transition::operator()(const DeferDelivery& command) {
  const FrameRecord* frame = find_saved_frame(command.key);
  if (frame == nullptr || state_.deferrals.contains(command.key) == command.is_deferred) {
    return false;
  }
  cancel_move(command.key);
  if (command.is_deferred) {
    state_.deferrals[command.key] = AttemptId{position_};
  } else {
    state_.deferrals.erase(command.key);
  }
  if (frame->receiver_id) change_receiver(*frame->receiver_id);
  return true;
}

bool Transition::operator()(const SetWorkerFault& command) {
  if (!has_incarnation(command.receiver_id, command.incarnation) ||
      get_receiver(command.receiver_id).worker_fault == command.fault) {
    return false;
  }
  set_worker_fault(command.receiver_id, command.fault);
  return true;
}

// The ledger shows kFailing as a drain.
void Transition::set_worker_fault(ReceiverId receiver_id, WorkerFault fault) {
  ReceiverRecord& receiver = change_receiver(receiver_id);
  const bool was_failing = std::exchange(receiver.worker_fault, fault) == WorkerFault::kFailing;
  const bool is_failing = fault == WorkerFault::kFailing;
  if (was_failing == is_failing) return;
  if (was_failing) receiver.failed_healthy_count = 0;
  emit_event(ReceiverChanged{receiver_id, is_failing || receiver.is_draining, receiver.is_retired,
                             receiver.capacity_hz});
}

void Transition::cancel_move(FrameKey key) {
  const auto node = state_.moves.extract(key);
  if (!node) return;
  const FrameMove& move = node.mapped();
  change_receiver(move.receiver_id).extents.remove_extent(key);
  change_receiver(*state_.frames.at(key).receiver_id);
  emit_event(AttemptRevoked{key, move.attempt, move.receiver_id, RevocationCause::kMoveCancelled});
}

bool Transition::leave_former_runs(ReceiverId id, const PartitionState* partition) {
  ReceiverRecord& receiver = state_.receivers.at(to_integer(id));
  const PartitionState* owner = state_.find_owner(receiver);
  if (partition != nullptr && owner == partition) return false;
  bool has_effect = false;
  for (auto next = state_.moves.begin(); next != state_.moves.end();) {
    const auto [key, move] = *next++;
    if (move.receiver_id != id) continue;
    cancel_move(key);
    has_effect = true;
  }
  if (partition != nullptr) return has_effect;
  has_effect |= !std::exchange(receiver.stopped_run_ids, {}).empty();
  // The selection of a stopped run lasts until the next start.
  if (owner == nullptr && receiver.is_selected) {
    change_receiver(id).is_selected = false;
    receiver.former_partition_indexes.push_back(receiver.partition_index);
    has_effect = true;
  }
  return has_effect;
}

void Transition::cancel_moves(ReceiverId receiver_id) {
  for (auto next = state_.moves.begin(); next != state_.moves.end();) {
    const auto [key, move] = *next++;
    if (move.receiver_id == receiver_id || state_.frames.at(key).receiver_id == receiver_id) {
      cancel_move(key);
    }
  }
}

// The counts may be at their limit, and the next owner would then never offer the frame.
void Transition::reset_delivery_counts(FrameKey key, bool keeps_refetch_count) {
  const auto failures = state_.failures.find(key);
  if (failures == state_.failures.end()) return;
  DeliveryCounts& counts = failures->second.counts;
  counts = {.refetch_count = keeps_refetch_count ? counts.refetch_count : 0};
}

// A reconstruction proves that the frame was not the cause of its earlier failures.
void Transition::attribute_failures(FrameKey key, ReceiverId owner_id, ReleaseResult result) {
  const auto failures = state_.failures.extract(key);
  if (result != ReleaseResult::kReconstructed || !has_receiver(owner_id)) return;
  if (failures) {
    const FrameFailures& record = failures.mapped();
    std::set<ReceiverId> receiver_ids(record.receivers.begin(), record.receivers.end());
    receiver_ids.insert(record.requeuing_receivers.begin(), record.requeuing_receivers.end());
    for (const ReceiverId receiver_id : receiver_ids) {
      if (has_receiver(receiver_id))
        ++state_.receivers[to_integer(receiver_id)].failed_healthy_count;
    }
  }
  state_.receivers.at(to_integer(owner_id)).failed_healthy_count = 0;
}

}  // namespace tfb
