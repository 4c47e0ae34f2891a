#include "scheduler/copies/frame_mover.h"

#include <utility>

#include "scheduler/copies/frame_sample.h"

namespace tfb {

namespace {

template <typename T>
bool contains_element(const std::vector<T>& elements, T element) {
  return std::ranges::find(elements, element) != elements.end();
}

bool has_claimed_slot(const ReceiverReport& report) {
  return std::ranges::any_of(report.claims, &CopyClaim::is_slot);
}

// A frame also gets no slot beside claimed copies. ClaimArbiter decides about those.
bool lacks_space(const ReceiverReport& owner, FrameKey key) {
  return contains_element(owner.unplaced_frames, key) && !has_claimed_slot(owner);
}

// No worker of the owner holds the frame, or can acquire it.
bool has_confirmed(const ReceiverReport& owner, FrameKey key, const FrameMove& move) {
  const auto is_missing = [&](const SlotReport& slot) {
    return slot.key == key && slot.status == SlotStatus::kMissing;
  };
  return contains_element(owner.workers.confirmed_fences, move.attempt) ||
         (move.cause == ReturnCause::kFetchStalled &&
          owner.view_position >= to_integer(move.attempt) &&
          (std::ranges::any_of(owner.slots, is_missing) || lacks_space(owner, key)));
}

// True if a worker acquired the frame before its owner saw the move, which then only occupies the
// target's slot. The owner withdraws an offer in the step in which it sees the move. If that worker
// has exhausted the frame, only a move with kExhausted attributes the exits to the owner, and lets
// the target deliver it.
bool was_acquired(const ReceiverReport& owner, FrameKey key, const FrameMove& move) {
  return move.cause == ReturnCause::kQueued &&
         (contains_element(owner.workers.exhausted_frames, key) ||
          (owner.view_position >= to_integer(move.attempt) && !has_confirmed(owner, key, move)));
}

// Returns the owner's slot reports, or none if it has no attempt of a saved frame.
std::span<const SlotReport> get_fetch_reports(const ClusterState& state, const FarmMonitor& farm,
                                              ReceiverId owner_id) {
  if (std::ranges::none_of(state.get_receiver(owner_id).open_attempts, &OpenAttempt::is_saved))
    return {};
  return farm.get_receiver(owner_id).report.slots;
}

}  // namespace

bool has_free_credit(const ClusterState& state, const FarmMonitor& farm, ReceiverId receiver_id) {
  const ReceiverRecord& receiver = state.get_receiver(receiver_id);
  return farm.get_receiver(receiver_id).report.credit_limit > receiver.assignment_count &&
         receiver.frames.size() < receiver.profile.slot_count;
}

FrameMover::FrameMover(const ClusterState& state, const FarmMonitor& farm, const Timing& timing,
                       ProposeCommand propose_command)
    : state_(state), farm_(farm), timing_(timing), propose_command_(std::move(propose_command)) {}

void FrameMover::advance_time(TimePoint now) {
  // The last report of a receiver that has exited with its worker counts too.
  for (std::size_t index = 0; index < state_.receivers.size(); ++index) {
    const ReceiverReport& report = farm_.get_receiver(static_cast<ReceiverId>(index)).report;
    for (const auto& [key, counts] : report.workers.deliveries) {
      propose_command_(RecordDeliveries{key, report.incarnation, counts}, now);
    }
  }
  for (const auto& [key, move] : std::map(state_.moves)) check_move(key, move, now);
  std::erase_if(progress_, [&](const auto& entry) { return !state_.moves.contains(entry.first); });
  std::erase_if(exhaustion_times_,
                [&](const auto& entry) { return !state_.frames.contains(entry.first); });
  targets_.reset();
  run_targets_.clear();
  moving_owners_.clear();
  for (const auto& entry : state_.moves) {
    moving_owners_.insert(*state_.frames.at(entry.first).receiver_id);
  }
  is_target_awaited_ = false;
  extent_requests_.clear();
  const CopyInventory& inventory = inventory_.emplace(state_, farm_, now);
  std::erase_if(fetches_, [&](const auto& entry) {
    const FrameRecord* frame = state_.find_frame(entry.first);
    return frame == nullptr || frame->attempt == AttemptId{};
  });
  ++scan_index_;
  unbuilt_keys_.clear();
  const auto previous_unbuilt_times = std::exchange(unbuilt_times_, {});
  std::map<FrameKey, ReturnCause> waiting_frames;  // The oldest gets the next free slot.
  for (std::size_t index = 0; index < state_.receivers.size(); ++index) {
    const auto owner_id = static_cast<ReceiverId>(index);
    if (!farm_.is_receiver_up(state_, owner_id, now)) continue;
    for (const SlotReport& slot : get_fetch_reports(state_, farm_, owner_id)) {
      if (slot.status != SlotStatus::kBuilding || !is_waiting(slot.key, owner_id)) continue;
      const FrameRecord& frame = state_.frames.at(slot.key);
      if (frame.is_saved && frame.attempt == slot.attempt &&
          is_fetch_stalled(slot, fetches_[slot.key], inventory, now)) {
        waiting_frames.emplace(slot.key, ReturnCause::kFetchStalled);
      }
    }
    if (const std::vector<FrameKey> keys = list_unbuilt_frames(owner_id); !keys.empty()) {
      const auto previous = previous_unbuilt_times.find(owner_id);
      const TimePoint time = unbuilt_times_[owner_id] =
          previous == previous_unbuilt_times.end() ? now : previous->second;
      for (const FrameKey key : keys) {
        if (now - time < timing_.frame_deadline) break;
        waiting_frames.emplace(key, ReturnCause::kFetchStalled);
        unbuilt_keys_.insert(key);
      }
    }
    const WorkerReport& workers = farm_.get_receiver(owner_id).report.workers;
    for (const FrameKey key : workers.exhausted_frames) {
      if (is_waiting(key, owner_id)) waiting_frames.emplace(key, ReturnCause::kExhausted);
    }
    if (state_.receivers[index].worker_fault == WorkerFault::kNone) continue;
    for (const FrameKey key : sample_frames(workers.queued_frames, scan_index_)) {
      if (is_waiting(key, owner_id)) waiting_frames.emplace(key, ReturnCause::kQueued);
    }
  }
  std::erase_if(cancellation_counts_,
                [&](const auto& entry) { return state_.get_receiver(entry.first).frames.empty(); });
  for (const auto& [key, cause] : waiting_frames) {
    const ReceiverId owner_id = *state_.frames.at(key).receiver_id;
    if (cause == ReturnCause::kExhausted) {
      handle_exhausted_frame(key, owner_id, now);
    } else {
      try_move(key, owner_id, cause, now);
    }
  }
}

bool FrameMover::has_awaited_credit() const {
  return is_target_awaited_ && std::ranges::any_of(full_targets_, [&](ReceiverId id) {
           return has_free_credit(state_, farm_, id);
         });
}

void FrameMover::check_move(FrameKey key, const FrameMove& move, TimePoint now) {
  const ReceiverId owner_id = *state_.frames.at(key).receiver_id;
  const ReceiverReport* owner = farm_.find_report(state_, owner_id);
  const ReceiverReport* target = farm_.find_report(state_, move.receiver_id);
  if (owner != nullptr && was_acquired(*owner, key, move)) {
    propose_command_(CancelMove{key, move.attempt}, now);
    return;
  }
  Progress& progress = progress_.try_emplace(key, Progress{0, now}).first->second;
  if (owner != nullptr && target != nullptr) {
    const auto slot = std::ranges::find(target->slots, move.attempt, &SlotReport::attempt);
    const bool is_reported = slot != target->slots.end();
    if (is_reported && slot->status == SlotStatus::kComplete && has_confirmed(*owner, key, move) &&
        farm_.is_receiver_up(state_, move.receiver_id, now) &&
        propose_command_(FinishMove{key, move.attempt, slot->frame_digest}, now)) {
      exhaustion_times_.erase(key);
      // The owner's other frames have only waited for their turn.
      for (auto& [other_key, time] : exhaustion_times_) {
        if (is_waiting(other_key, owner_id)) time = now;
      }
      return;
    }
    if (is_reported && slot->received_bytes > progress.received_bytes) {
      progress = {slot->received_bytes, now};
    }
  }
  if (now - progress.time < timing_.frame_deadline) return;
  cancellation_times_[move.receiver_id] = now;
  ++cancellation_counts_[owner_id];
  propose_command_(CancelMove{key, move.attempt}, now);
}

// Also records the progress. BackupPlanner changes the source of a stalled attempt first.
bool FrameMover::is_fetch_stalled(const SlotReport& slot, Fetch& fetch,
                                  const CopyInventory& inventory, TimePoint now) const {
  const bool is_new = std::exchange(fetch.attempt, slot.attempt) != slot.attempt;
  fetch.attempt_count += is_new ? 1 : 0;
  if (is_new || slot.received_bytes > fetch.progress.received_bytes) {
    fetch.progress = {slot.received_bytes, now};
  }
  const CopyList copies = inventory.list_copies(slot.key);
  const std::optional<ReceiverId> source_id = state_.frames.at(slot.key).copies.source_id;
  const std::vector<ReceiverId> sources = copies.list_sources();
  if (source_id ? !contains_element(sources, *source_id)
                : copies.pieces != PieceState::kAvailable) {
    fetch.progress.time = now;
  }
  const Duration duration = now - fetch.progress.time;
  return source_id ? fetch.attempt_count > sources.size() && duration >= timing_.frame_deadline
                   : duration >= kSenderFetchTimeout;
}

// An owner that has restarted with a smaller buffer or another sender list begins no fetch of some
// frames.
std::vector<FrameKey> FrameMover::list_unbuilt_frames(ReceiverId owner_id) const {
  const ReceiverReport& report = farm_.get_receiver(owner_id).report;
  std::vector<FrameKey> missing_keys;
  for (const SlotReport& slot : get_fetch_reports(state_, farm_, owner_id)) {
    if (slot.status == SlotStatus::kMissing) missing_keys.push_back(slot.key);
  }
  std::vector<FrameKey> keys;
  const auto add_frames = [&](const std::vector<FrameKey>& reported_keys, bool needs_attempt) {
    for (const FrameKey key : sample_frames(reported_keys, scan_index_)) {
      if (!is_waiting(key, owner_id)) continue;
      const FrameRecord& frame = state_.frames.at(key);
      const bool has_seen_attempt =
          frame.attempt != AttemptId{} && report.view_position >= to_integer(frame.attempt);
      if (frame.is_saved && report.view_position >= frame.copies.slot_position &&
          (has_seen_attempt || !needs_attempt)) {
        keys.push_back(key);
      }
    }
  };
  add_frames(missing_keys, /*needs_attempt=*/true);
  if (!has_claimed_slot(report)) add_frames(report.unplaced_frames, /*needs_attempt=*/false);
  return keys;
}

void FrameMover::handle_exhausted_frame(FrameKey key, ReceiverId owner_id, TimePoint now) {
  RunTargets& targets = get_run_targets(key.run_id, now);
  // The exits on a receiver that fails healthy frames prove nothing about this one.
  const bool has_failed_twice =
      state_.get_receiver(owner_id).failed_healthy_count == 0 &&
      std::ranges::any_of(get_failures(key).receivers,
                          [&](ReceiverId receiver_id) { return receiver_id != owner_id; });
  const bool has_possible_target =
      targets.has_usable_slot && std::ranges::any_of(targets.possible_ids, [&](ReceiverId id) {
        const auto usable = targets.usable_bytes.find(id);
        if (usable != targets.usable_bytes.end() &&
            usable->second < get_extent_bytes(state_.frames.at(key).frame_bytes))
          return false;
        return id != owner_id && !contains_element(get_failures(key).receivers, id);
      });
  const TimePoint exhaustion_time = exhaustion_times_.try_emplace(key, now).first->second;
  if (has_failed_twice || !has_possible_target || now - exhaustion_time >= kSecondReceiverTimeout) {
    propose_command_(AllowQuarantine{key}, now);
    targets.has_usable_slot = true;
    targets.usable_bytes.clear();
  } else {
    try_move(key, owner_id, ReturnCause::kExhausted, now);
  }
}

void FrameMover::try_move(FrameKey key, ReceiverId owner_id, ReturnCause cause, TimePoint now) {
  if (moving_owners_.contains(owner_id)) return;
  std::optional<MoveSource> source;
  if (cause != ReturnCause::kFetchStalled) {
    source = choose_source(key, owner_id, /*is_in_slot=*/true);
  } else if (unbuilt_keys_.contains(key)) {
    source = choose_source(key, owner_id, /*is_in_slot=*/false);
    if (!source) return;
  }
  list_targets(now);
  std::vector<ReceiverId> excluded_ids = get_failures(key).receivers;
  excluded_ids.push_back(owner_id);
  const OwnerRanking& ranking = get_run_targets(key.run_id, now).ranking;
  const OwnerRank rank =
      ranking.is_run_active() && cause != ReturnCause::kFetchStalled
          ? OwnerRank::kOwnRun
          : ranking.find_best_rank(state_.frames.at(key).frame_bytes, excluded_ids);
  const auto find_offset = [&](const Target& target) {
    return find_extent_offset(state_, farm_, target.receiver_id, state_.frames.at(key).frame_bytes);
  };
  const auto is_eligible = [&](const Target& target) {
    return ranking.is_eligible(target.receiver_id, rank) &&
           !contains_element(excluded_ids, target.receiver_id);
  };
  const auto best = std::ranges::find_if(
      *targets_, [&](const Target& target) { return is_eligible(target) && find_offset(target); });
  if (best == targets_->end() || best->is_busy) {
    is_target_awaited_ = is_target_awaited_ || best != targets_->end();
    if (++get_run_targets(key.run_id, now).waiting_frame_count > kMaxWaitingFrameCount) return;
    extent_requests_.push_back({key});
    for (const Target& target : *targets_) {
      if (is_eligible(target)) extent_requests_.back().receiver_ids.push_back(target.receiver_id);
    }
    return;
  }
  const ReceiverReport& report = farm_.get_receiver(best->receiver_id).report;
  if (!propose_command_(BeginMove{key, best->receiver_id, report.incarnation, report.credit_limit,
                                  cause, source, find_offset(*best).value()},
                        now)) {
    return;
  }
  moving_owners_.insert(owner_id);
  auto node = targets_->extract(best);
  node.value().is_busy = true;
  targets_->insert(std::move(node));
}

// The owner's data link may have failed, while its reports still confirm the move.
std::optional<MoveSource> FrameMover::choose_source(FrameKey key, ReceiverId owner_id,
                                                    bool is_in_slot) const {
  const auto entry = cancellation_counts_.find(owner_id);
  const std::size_t count = entry == cancellation_counts_.end() ? 0 : entry->second;
  if (is_in_slot && count == 0) return std::nullopt;
  const CopyList copies = inventory_.value().list_copies(key);
  std::vector<std::optional<MoveSource>> sources(is_in_slot ? 1 : 0);
  for (const ReceiverId id : copies.list_sources()) {
    if (id != owner_id || !is_in_slot) sources.emplace_back(MoveSource{id});
  }
  if (copies.pieces == PieceState::kAvailable) sources.emplace_back(MoveSource{});
  return sources.empty() ? std::nullopt : sources[count % sources.size()];
}

bool FrameMover::is_waiting(FrameKey key, ReceiverId owner_id) const {
  const FrameRecord* frame = state_.find_frame(key);
  return frame != nullptr && frame->receiver_id == owner_id && !state_.moves.contains(key) &&
         !state_.deferrals.contains(key) && !get_failures(key).is_quarantine_allowed;
}

const FrameFailures& FrameMover::get_failures(FrameKey key) const {
  static const FrameFailures none;
  const auto entry = state_.failures.find(key);
  return entry == state_.failures.end() ? none : entry->second;
}

void FrameMover::list_targets(TimePoint now) {
  if (targets_) return;
  targets_.emplace();
  full_targets_.clear();
  std::set<ReceiverId> busy_receivers;
  for (const auto& entry : state_.moves) busy_receivers.insert(entry.second.receiver_id);
  for (std::size_t index = 0; index < state_.receivers.size(); ++index) {
    const auto id = static_cast<ReceiverId>(index);
    const ReceiverRecord& receiver = state_.receivers[index];
    const ReceiverReport& report = farm_.get_receiver(id).report;
    if (!receiver.accepts_frames() || !farm_.is_receiver_up(state_, id, now) ||
        report.workers.is_stalled() || is_full_of_exhausted_frames(id)) {
      continue;
    }
    if (!has_free_credit(state_, farm_, id) && !busy_receivers.contains(id))
      full_targets_.push_back(id);
    const auto cancellation = cancellation_times_.find(id);
    targets_->insert({.has_broken_path = !farm_.find_broken_paths(state_, id, now).empty(),
                      .has_last_delivery_failed = report.workers.has_last_delivery_failed,
                      .is_busy = busy_receivers.contains(id) || !has_free_credit(state_, farm_, id),
                      .cancellation_time = cancellation == cancellation_times_.end()
                                               ? kLongAgo
                                               : cancellation->second,
                      .frame_count = receiver.frames.size(),
                      .turn_proximity = UINT64_MAX - receiver.next_turn,
                      .receiver_id = id});
  }
}

FrameMover::RunTargets& FrameMover::get_run_targets(RunId run_id, TimePoint now) {
  if (const auto entry = run_targets_.find(run_id); entry != run_targets_.end())
    return entry->second;
  RunTargets targets{OwnerRanking(state_, farm_, run_id, now)};
  const OwnerRank max_rank =
      targets.ranking.is_run_active() ? OwnerRank::kOwnRun : OwnerRank::kStoppedRun;
  std::vector<ReceiverId> exhausted_ids;
  for (std::uint32_t index = 0; index < state_.receivers.size(); ++index) {
    const ReceiverId id{index};
    const ReceiverRecord& receiver = state_.receivers[index];
    if (!targets.ranking.is_eligible(id, max_rank) ||
        receiver.worker_fault == WorkerFault::kFailing) {
      continue;
    }
    targets.possible_ids.push_back(id);
    const std::vector<FrameKey>& exhausted_keys =
        farm_.get_receiver(id).report.workers.exhausted_frames;
    if (receiver.profile.buffer_bytes != 0 &&
        std::ranges::any_of(exhausted_keys, [&](FrameKey key) { return is_waiting(key, id); })) {
      std::vector<Extent> extents;
      for (const FrameExtent& entry : receiver.extents.entries) {
        if (contains_element(exhausted_keys, entry.key) && is_waiting(entry.key, id))
          extents.push_back(entry.extent);
      }
      targets.usable_bytes[id] =
          FreeExtents(receiver.profile.buffer_bytes, extents).get_max_bytes();
    }
    if (is_full_of_exhausted_frames(id)) exhausted_ids.push_back(id);
  }
  targets.has_usable_slot = exhausted_ids.size() < targets.possible_ids.size();
  // A free slot elsewhere does not free these in turn if its receiver lacks the bytes.
  if (!targets.usable_bytes.empty()) {
    for (const ReceiverId id : exhausted_ids) targets.usable_bytes[id] = 0;
  }
  return run_targets_.emplace(run_id, std::move(targets)).first->second;
}

bool FrameMover::is_full_of_exhausted_frames(ReceiverId receiver_id) const {
  return std::ranges::count_if(farm_.get_receiver(receiver_id).report.workers.exhausted_frames,
                               [&](FrameKey key) { return is_waiting(key, receiver_id); }) >=
         state_.get_receiver(receiver_id).profile.slot_count;
}

}  // namespace tfb
