#include "receiver/slot_table.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace tfb {

namespace {

// Losses that another frame explains raise the limit, at most to twice its value.
std::uint32_t get_total_delivery_limit(std::uint32_t max_delivery_count,
                                       std::uint32_t explained_loss_count) {
  const std::uint32_t limit = 4 * max_delivery_count;
  return std::min(limit + std::min(explained_loss_count, limit), 255U);
}

// A delivery that ended while no receiver process ran points to a fault of the machine, and does
// not count. A frame can cause that too, by exhausting the memory, so all deliveries have a limit.
std::uint32_t count_lost_workers(const StoredSlot& stored, std::uint32_t max_delivery_count) {
  const bool is_exhausted =
      stored.delivery_count >=
      get_total_delivery_limit(max_delivery_count, stored.ambiguous_loss_count);
  return is_exhausted ? max_delivery_count : stored.lost_worker_count;
}

std::uint32_t count_unobserved_exits(const StoredSlot& stored) {
  const int held_count = stored.state == StoredSlotState::kHeld ? 1 : 0;
  const auto observed_count =
      static_cast<int>(stored.lost_worker_count + stored.ambiguous_loss_count);
  return std::max(static_cast<int>(stored.delivery_count) - observed_count - held_count, 0);
}

}  // namespace

SlotTable::SlotTable(const ReceiverOptions& options, ReceiverOutput& output)
    : options_(options), output_(output), slots_(options.profile.slot_count) {
  for (const StoredSlot& stored : options.stored_slots) {
    const State state = stored.state == StoredSlotState::kSealed ? State::kSealed
                        : stored.state == StoredSlotState::kHeld ? State::kDelivered
                                                                 : State::kReleased;
    slots_.at(stored.slot_index) = {
        .state = state,
        .key = stored.key,
        .is_possible_redelivery = true,
        .lost_worker_count = count_lost_workers(stored, options.max_delivery_count),
        .unobserved_exit_count = count_unobserved_exits(stored),
        .evidence = LossEvidence(stored.ambiguous_loss_count)};
  }
}

std::vector<FrameKey> SlotTable::mark_orphaned_frames(const std::vector<FrameKey>& keys) {
  const std::uint32_t previous_count = count_orphaned_frames();
  std::vector<FrameKey> marked_keys;
  for (Slot& slot : slots_) {
    if (slot.is_from_backup) continue;
    const bool has_frame =
        get_status(slot.state).value_or(SlotStatus::kComplete) == SlotStatus::kComplete;
    const bool has_key = std::ranges::count(keys, slot.key) > 0;
    slot.is_orphaned = has_frame && has_key;
    slot.is_released_orphan = slot.state == State::kReleased && has_key;
    if (!slot.is_orphaned) continue;
    marked_keys.push_back(slot.key);
    if (slot.state == State::kComplete) slot.state = State::kSealed;
    slot.is_listed = slot.is_quarantine_allowed = slot.is_possible_redelivery = true;
    slot.fence = {};
  }
  is_changed_ |= count_orphaned_frames() != previous_count;
  return marked_keys;
}

void SlotTable::mark_conflicting_frames(const std::vector<FrameKey>& keys) {
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    if (!slot.is_orphaned || slot.is_from_backup || std::ranges::count(keys, slot.key) == 0)
      continue;
    slot.lost_worker_count = options_.max_delivery_count;
    slot.redelivery_time.reset();
    withdraw_offer(index);
  }
}

void SlotTable::apply_view(const std::vector<ListedFrame>& frames) {
  has_view_ = true;
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    if (slot.is_orphaned && slot.state == State::kSealed) deliver_frame(index);
    if (slot.is_orphaned || slot.state == State::kEmpty) continue;
    const auto frame =
        std::find_if(frames.begin(), frames.end(),
                     [&](const ListedFrame& candidate) { return candidate.key == slot.key; });
    const bool has_attempt = slot.state == State::kBuilding || slot.state == State::kComplete;
    const bool is_committed = frame != frames.end() && frame->is_saved &&
                              frame->attempt == AttemptId{} && slot.state == State::kComplete;
    slot.is_listed = frame != frames.end() && !slot.is_released_orphan &&
                     (!has_attempt || is_committed || frame->attempt == slot.attempt) &&
                     (has_attempt || frame->is_saved);
    if (!slot.is_listed) discard_frame(index);
  }
  unplaced_frames_.clear();
  blocked_keys_.clear();
  for (const ListedFrame& frame : frames) {
    const bool is_blocked = has_orphaned_frame(frame.key);
    if (is_blocked) blocked_keys_.push_back(frame.key);
    const auto slot_index = find_slot(frame.key);
    if (slot_index && !is_blocked) {
      advance_frame(*slot_index, frame);
    } else {
      unplaced_frames_.push_back(frame);
    }
  }
}

bool SlotTable::has_orphaned_frame(FrameKey key) const {
  return std::ranges::any_of(slots_,
                             [&](const Slot& slot) { return slot.is_orphaned && slot.key == key; });
}

std::uint32_t SlotTable::count_orphaned_frames() const {
  return static_cast<std::uint32_t>(std::ranges::count_if(slots_, &Slot::is_orphaned));
}

bool SlotTable::has_unblocked_frame() const {
  return std::ranges::any_of(blocked_keys_, [&](FrameKey key) { return !has_orphaned_frame(key); });
}

// Returns the listed slot of `key`, or else the lowest empty one, whose pages are the most recent.
std::optional<SlotIndex> SlotTable::find_slot(FrameKey key) const {
  std::optional<SlotIndex> empty_index;
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    if (slots_[index].is_listed && slots_[index].key == key) return index;
    if (!empty_index && slots_[index].state == State::kEmpty) empty_index = index;
  }
  return empty_index;
}

bool SlotTable::begin_load(const AttemptKey& backup, const CopySource& source) {
  const auto slot = std::ranges::find(slots_, State::kEmpty, &Slot::state);
  if (slot == slots_.end() || std::ranges::count(slots_, backup.key, &Slot::key) > 0) return false;
  *slot = {.state = State::kBuilding,
           .key = backup.key,
           .attempt = backup.attempt,
           .is_listed = true,
           .is_orphaned = true,
           .is_from_backup = true,
           .is_quarantine_allowed = true,
           .is_possible_redelivery = true};
  is_load_finished_ = false;
  is_changed_ = true;
  output_.begin_assembly({.attempt = backup.attempt,
                          .key = backup.key,
                          .slot_index = static_cast<SlotIndex>(slot - slots_.begin()),
                          .frame_bytes = options_.profile.slot_bytes,
                          .source = source,
                          .is_saved = true});
  return true;
}

SlotTable::LoadState SlotTable::get_load_state() const {
  if (is_load_finished_) return LoadState::kFinished;
  const auto slot = std::ranges::find(slots_, true, &Slot::is_from_backup);
  if (slot == slots_.end()) return LoadState::kAborted;
  return slot->state == State::kBuilding ? LoadState::kLoading : LoadState::kLoaded;
}

void SlotTable::cancel_load() {
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    if (!slots_[index].is_from_backup) continue;
    output_.cancel_assembly(slots_[index].attempt);
    finish_frame(index, State::kEmpty);
  }
}

void SlotTable::discard_frame(SlotIndex slot_index) {
  Slot& slot = slots_[slot_index];
  // A worker or the quarantine writer still reads these; finish_frame empties the slot.
  if (slot.state == State::kQuarantining) return;
  if (slot.state == State::kDelivered && !output_.withdraw_slot(slot_index)) return;
  if (slot.state == State::kBuilding) output_.cancel_assembly(slot.attempt);
  if (slot.state == State::kBuilding || slot.state == State::kComplete) ++counters_.revoked_count;
  // The credit for a released slot was reported with the release.
  if (slot.state != State::kReleased && slot.state != State::kFailed) is_changed_ = true;
  output_.clear_slot(slot_index);
  slot = {};
  for (Slot& other : slots_) other.evidence.record_other_removal(slot_index);
}

void SlotTable::advance_frame(SlotIndex slot_index, const ListedFrame& frame) {
  Slot& slot = slots_[slot_index];
  const bool has_open_attempt = frame.attempt != AttemptId{};
  if (slot.state == State::kEmpty) {
    slot = {.state = State::kMissing,
            .key = frame.key,
            .is_listed = true,
            .is_possible_redelivery = frame.is_saved || frame.fence != AttemptId{},
            .is_refetch_uncounted = frame.is_saved,
            .is_moved_without_loss = !frame.is_saved && frame.fence != AttemptId{}};
    is_changed_ = is_changed_ || !has_open_attempt;
  }
  // A retired receiver that returns can be assigned its own frame. An open attempt blocks its
  // moves.
  slot.has_redundant_attempt = has_open_attempt && !get_status(slot.state);
  if (slot.has_redundant_attempt) {
    is_changed_ |= std::exchange(slot.attempt, frame.attempt) != frame.attempt;
  }
  slot.is_quarantine_allowed = frame.is_quarantine_allowed;
  slot.listed_counts = frame.delivery_counts;
  slot.lost_worker_count =
      std::max(slot.lost_worker_count, frame.delivery_counts.lost_worker_count);
  slot.refetch_count = std::max(slot.refetch_count, frame.delivery_counts.refetch_count);
  // A move deletes the slot that counts these, so the log takes them with the fence's confirmation.
  if (frame.fence != AttemptId{})
    slot.refetch_count += std::exchange(slot.unobserved_exit_count, 0);
  // The delivery before the first refetch counts too. The previous owner's limit may have been
  // higher, so its count alone must not exhaust the frame here.
  if (!slot.is_moved_without_loss &&
      has_reached_total_limit(slot, slot.refetch_count + (slot.is_refetch_uncounted ? 1 : 0))) {
    slot.lost_worker_count = std::max(slot.lost_worker_count, options_.max_delivery_count);
  }
  is_changed_ |= std::exchange(slot.fence, frame.fence) != frame.fence;
  if (slot.fence != AttemptId{}) withdraw_offer(slot_index);
  const bool was_incomplete = std::exchange(slot.is_incomplete, frame.is_incomplete);
  if (slot.state == State::kBuilding && was_incomplete && !frame.is_incomplete) {
    output_.resume_assembly(slot.attempt);
  }
  if (slot.state == State::kMissing && has_open_attempt && can_build(frame)) {
    slot.state = State::kBuilding;
    slot.attempt = frame.attempt;
    counters_.refetched_count += frame.is_saved ? 1 : 0;
    output_.begin_assembly({frame.attempt, frame.key, slot_index, frame.frame_bytes, frame.senders,
                            frame.is_incomplete, frame.piece_ids, frame.source, frame.is_saved});
    output_.reach_fault_point(FaultPoint::kBuilding);
  } else if (slot.state == State::kComplete && !has_open_attempt) {
    ++counters_.saved_count;
    output_.reach_fault_point(FaultPoint::kAfterSave);
    deliver_frame(slot_index);
  } else if (slot.state == State::kSealed) {
    deliver_frame(slot_index);
  }
}

// A saved frame may predate this process's configuration. It then waits for a restart with larger
// slots, or for the receiver's retirement.
bool SlotTable::can_build(const ListedFrame& frame) const {
  return frame.frame_bytes <= options_.profile.slot_bytes &&
         frame.senders.size() <= options_.max_piece_count &&
         can_reach_source(frame, options_.sender_count);
}

bool SlotTable::is_exhausted(const Slot& slot) const {
  return slot.lost_worker_count >= options_.max_delivery_count;
}

bool SlotTable::has_reached_total_limit(const Slot& slot, std::uint32_t delivery_count) const {
  return delivery_count >= get_total_delivery_limit(options_.max_delivery_count,
                                                    slot.evidence.count_explained_losses());
}

void SlotTable::count_loss(SlotIndex slot_index) {
  Slot& slot = slots_[slot_index];
  if (is_exhausted(slot)) return;
  ++slot.lost_worker_count;
  if (!is_exhausted(slot)) return;
  for (Slot& other : slots_) other.evidence.record_other_exhaustion(slot_index);
}

// The frames of a buffer that is lost again and again are also tried singly, which finds the cause.
bool SlotTable::is_last_delivery(const Slot& slot) const {
  if (slot.refetch_count >= options_.max_delivery_count) return true;
  return (slot.lost_worker_count > 0 || slot.evidence.has_loss()) &&
         slot.lost_worker_count + 1 == options_.max_delivery_count;
}

bool SlotTable::is_in_progress(const Slot& slot) {
  return slot.state == State::kDelivered && slot.is_listed && !slot.is_hung;
}

// The frame is not offered again while the results of others can still identify it as the cause.
// It waits for none that waits for evidence itself, which could close a cycle.
bool SlotTable::awaits_other_frames(const Slot& slot) const {
  if (!slot.is_loss_uncounted) return false;
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    if ((slot.evidence.get_awaited_slot_mask() & get_slot_bit(index)) == 0) continue;
    const Slot& other = slots_[index];
    const bool will_be_offered =
        is_offerable(other) && !is_exhausted(other) && !other.is_loss_uncounted;
    if (is_in_progress(other) || will_be_offered) return true;
  }
  return false;
}

// In a handover, a frame that waits may never be offered.
bool SlotTable::is_offerable(const Slot& slot) const {
  return slot.is_listed && slot.state == State::kSealed && slot.fence == AttemptId{} &&
         !is_handing_over_;
}

// For a last delivery after a shared loss, or if the losses stay ambiguous: no other is offered
// until its next delivery has ended. If it was lost in a stopping process, it must be the first
// frame of the next process, so others also wait for its delays. Otherwise such frames take turns.
const SlotTable::Slot* SlotTable::find_isolated_slot() const {
  const auto get_priority = [](const Slot& slot) {
    return std::tuple(slot.evidence.may_follow_exit() ? slot.refetch_count : 0,
                      is_in_progress(slot), ~slot.offer_sequence);
  };
  const Slot* isolated = nullptr;
  for (const Slot& slot : slots_) {
    // One stopping process can lose it several times, which could reach a low total limit.
    const bool stays_ambiguous =
        slot.refetch_count > options_.max_delivery_count ||
        (slot.evidence.may_follow_exit() && slot.refetch_count >= 2 * slot.lost_worker_count);
    const bool needs_isolation = (slot.is_loss_uncounted && stays_ambiguous) ||
                                 (is_last_delivery(slot) && slot.evidence.needs_isolation());
    if (!needs_isolation || is_exhausted(slot)) continue;
    // The first wait for a survival needs the release of other frames.
    const bool is_ready = is_offerable(slot) && !awaits_other_frames(slot) &&
                          (!slot.survival_deadline || slot.has_survival_timed_out) &&
                          (!slot.redelivery_time || slot.evidence.may_follow_exit());
    if (!is_ready && !is_in_progress(slot)) continue;
    if (isolated == nullptr || get_priority(slot) > get_priority(*isolated)) isolated = &slot;
  }
  return isolated != nullptr && is_in_progress(*isolated) && isolated->is_isolation_overdue
             ? nullptr
             : isolated;
}

void SlotTable::withdraw_offers_for_isolation(const WorkerWatchdog& watchdog) {
  const Slot* isolated = find_isolated_slot();
  if (isolated == nullptr || is_in_progress(*isolated)) return;
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    if (is_in_progress(slots_[index]) && !watchdog.is_held(index)) withdraw_offer(index);
  }
}

// One frame's crash ends every delivery of its worker, so last deliveries take place one at a time.
// The release of the other frame causes the next view.
bool SlotTable::must_wait_for_delivery(const Slot& slot) const {
  if (slot.survival_deadline || awaits_other_frames(slot)) return true;
  const Slot* isolated = find_isolated_slot();
  if (isolated != nullptr && isolated != &slot) return true;
  return is_last_delivery(slot) && std::ranges::any_of(slots_, [&](const Slot& other) {
           return is_in_progress(other) && !other.is_isolation_overdue &&
                  (isolated != nullptr || (is_last_delivery(other) && !other.is_overdue));
         });
}

void SlotTable::end_survival_waits(const WorkerWatchdog& watchdog, TimePoint now) {
  // No frame is left whose release could be the evidence.
  const bool is_stalled = std::ranges::all_of(
      slots_, [](const Slot& slot) { return slot.survival_deadline.has_value(); });
  for (Slot& slot : slots_) {
    if (!slot.survival_deadline) continue;
    if (is_stalled) slot.evidence.record_survival({});
    slot.survival_deadline = std::min(*slot.survival_deadline, now + watchdog.get_timeout());
    const bool has_timed_out = now >= *slot.survival_deadline;
    slot.has_survival_timed_out |= has_timed_out;
    if (has_timed_out) slot.evidence.record_survival_timeout();
    if (has_timed_out || !slot.evidence.awaits_survival()) {
      slot.survival_deadline.reset();
    }
  }
}

// A worker may keep a frame until it gets another, so an isolation has a timeout. If no slot is
// free for a new frame, the next last delivery waits only twice as long as this frame has ever
// taken.
bool SlotTable::check_overdue_deliveries(const WorkerWatchdog& watchdog, TimePoint now) {
  for (Slot& slot : slots_) {
    if (slot.state == State::kDelivered) {
      slot.offer_time = slot.offer_time.value_or(now);
    } else if (const auto offer_time = std::exchange(slot.offer_time, {})) {
      slot.max_delivery_duration = std::max(slot.max_delivery_duration, now - *offer_time);
    }
  }
  const bool is_isolating = find_isolated_slot() != nullptr;
  const bool is_full = get_counters().free_slot_count == 0;
  const Duration max_timeout = watchdog.get_timeout() / 2;
  bool has_changed = false;
  for (Slot& slot : slots_) {
    if (!slot.offer_time) continue;
    const auto check_timeout = [&](bool& is_overdue, Duration timeout) {
      if (is_overdue) return;
      is_overdue = now >= *slot.offer_time + timeout;
      has_changed |= is_overdue;
      if (!is_overdue)
        delivery_deadline_ = std::min(delivery_deadline_, *slot.offer_time + timeout);
    };
    if (is_isolating) check_timeout(slot.is_isolation_overdue, max_timeout);
    if (is_full && slot.evidence.has_loss()) {
      check_timeout(slot.is_overdue,
                    std::clamp(2 * slot.max_delivery_duration, kRedeliveryDelay, max_timeout));
    }
  }
  return has_changed;
}

void SlotTable::advance_deliveries(const WorkerWatchdog& watchdog, TimePoint now) {
  delivery_deadline_ = kNever;
  bool may_offer = check_overdue_deliveries(watchdog, now);
  end_survival_waits(watchdog, now);
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    const bool is_hung = watchdog.find_hung_worker(index, slot.key, now).has_value();
    may_offer |= (is_hung && !slot.is_hung) || slot.is_loss_uncounted;
    slot.is_hung = is_hung;
    delivery_deadline_ = std::min(delivery_deadline_, slot.survival_deadline.value_or(kNever));
  }
  count_attributed_losses();
  withdraw_offers_for_isolation(watchdog);
  if ((may_offer || was_isolating_) && !is_handing_over_) deliver_sealed_frames();
  was_isolating_ = find_isolated_slot() != nullptr;
  if (check_overdue_deliveries(watchdog, now) && !is_handing_over_) deliver_sealed_frames();
}

void SlotTable::deliver_frame(SlotIndex slot_index) {
  Slot& slot = slots_[slot_index];
  slot.state = State::kSealed;
  if (slot.redelivery_time || slot.fence != AttemptId{}) return;
  if (is_exhausted(slot)) {
    if (!slot.is_quarantine_allowed) return;
    slot.state = State::kQuarantining;
    output_.quarantine_slot(slot_index);
  } else if (slot.is_refetch_uncounted && is_worker_absent_) {
    // The offer counts, because a frame that ends the receiver leaves no record of its acquisition.
    slot.redelivery_time = kNever;
  } else if (!must_wait_for_delivery(slot)) {
    if (std::exchange(slot.is_refetch_uncounted, false)) {
      ++slot.refetch_count;
      is_changed_ = true;
    }
    slot.evidence.begin_delivery(find_isolated_slot() == &slot);
    slot.offer_sequence = ++offer_count_;
    slot.is_hung = slot.is_overdue = slot.is_isolation_overdue = false;
    slot.state = State::kDelivered;
    output_.offer_slot(slot_index, slot.is_possible_redelivery);
  }
}

// A worker that needs several frames gets a combination that has not been lost yet, if possible.
// Otherwise the frames take turns.
void SlotTable::deliver_sealed_frames() {
  SlotMask delivered_slot_mask = 0;
  std::vector<SlotIndex> indices;
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    if (slots_[index].state == State::kDelivered) delivered_slot_mask |= get_slot_bit(index);
    if (slots_[index].is_listed && slots_[index].state == State::kSealed) indices.push_back(index);
  }
  std::ranges::stable_sort(indices, {}, [&](SlotIndex index) {
    const Slot& slot = slots_[index];
    const bool fills_batch = delivered_slot_mask != 0;
    return std::pair(fills_batch ? slot.evidence.count_losses_with(delivered_slot_mask) : 0,
                     slot.offer_sequence);
  });
  for (const SlotIndex index : indices) deliver_frame(index);
}

void SlotTable::complete_assembly(AttemptId attempt) {
  for (Slot& slot : slots_) {
    if (slot.state != State::kBuilding || slot.attempt != attempt) continue;
    output_.reach_fault_point(FaultPoint::kBeforeAck);
    slot.state = State::kComplete;
    is_changed_ = true;
    if (slot.is_from_backup) deliver_frame(static_cast<SlotIndex>(&slot - slots_.data()));
  }
}

void SlotTable::release_slot(SlotIndex slot_index) {
  if (slots_.at(slot_index).state != State::kDelivered) return;
  ++counters_.released_count;
  slots_[slot_index].is_loss_uncounted = false;
  for (Slot& other : slots_) other.evidence.record_other_release(slot_index);
  finish_frame(slot_index, State::kReleased);
  count_attributed_losses();
}

void SlotTable::record_worker_loss(SlotIndex slot_index, const WorkerLoss& loss) {
  Slot& slot = slots_.at(slot_index);
  if (slot.state != State::kDelivered) return;
  ++counters_.worker_lost_count;
  slot.is_moved_without_loss = false;
  slot.evidence.record_loss(loss);
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    slots_[index].evidence.record_other_loss(slot_index,
                                             (loss.held_slot_mask & get_slot_bit(index)) != 0);
  }
  // Another frame may have caused the loss, which must not use up this one's last delivery.
  const bool is_ambiguous = is_last_delivery(slot) && !slot.evidence.is_cause(/*hung_slot_mask=*/0);
  slot.refetch_count += is_ambiguous;
  slot.is_loss_uncounted =
      is_ambiguous && !has_reached_total_limit(slot, slot.lost_worker_count + slot.refetch_count);
  if (!slot.is_loss_uncounted) count_loss(slot_index);
  if (slot.is_loss_uncounted && slot.evidence.awaits_survival()) slot.survival_deadline = kNever;
  if (!is_exhausted(slot)) slot.redelivery_time = kNever;
  slot.is_possible_redelivery = true;
  is_changed_ = true;
  if (slot.is_listed && !is_handing_over_) {
    // The end of a last delivery lets the next one begin.
    slot.state = State::kSealed;
    deliver_sealed_frames();
  } else {
    finish_frame(slot_index, State::kSealed);
  }
}

void SlotTable::record_worker_survival(SlotIndex slot_index, const WorkerSurvival& survival) {
  slots_.at(slot_index).evidence.record_survival(survival);
  count_attributed_losses();
}

void SlotTable::record_worker_stop(SlotIndex slot_index) {
  slots_.at(slot_index).evidence.record_stop();
}

void SlotTable::count_attributed_losses() {
  SlotMask hung_slot_mask = 0;
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    if (slots_[index].is_hung) hung_slot_mask |= get_slot_bit(index);
  }
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    if (!slot.is_loss_uncounted || !slot.evidence.is_cause(hung_slot_mask)) continue;
    slot.is_loss_uncounted = false;
    count_loss(index);
    is_changed_ = true;
    if (!is_exhausted(slot)) continue;
    slot.redelivery_time.reset();
    withdraw_offer(index);
    if (is_offerable(slot)) deliver_frame(index);
  }
}

void SlotTable::complete_quarantine(SlotIndex slot_index) {
  if (slots_.at(slot_index).state != State::kQuarantining) return;
  ++counters_.failed_count;
  finish_frame(slot_index, State::kFailed);
}

bool SlotTable::discard_corrupt_frame(FrameKey key) {
  const auto slot = std::ranges::find(slots_, key, &Slot::key);
  if (slot == slots_.end() || !slot->is_listed || slot->is_orphaned || is_handing_over_)
    return false;
  const auto slot_index = static_cast<SlotIndex>(slot - slots_.begin());
  withdraw_offer(slot_index);
  if (slot->state != State::kSealed) return false;
  discard_corrupt_slot(slot_index);
  return true;
}

// Only the owner of a frame that the log lists can fetch it again.
void SlotTable::discard_corrupt_slot(SlotIndex slot_index) {
  Slot& slot = slots_.at(slot_index);
  withdraw_offer(slot_index);
  if (slot.state != State::kSealed && slot.state != State::kQuarantining) return;
  const ListedFrame frame{.key = slot.key, .is_saved = true};
  const bool is_owner = slot.is_listed && !slot.is_orphaned && !is_handing_over_;
  slot.is_listed = slot.is_orphaned = false;
  slot.state = State::kSealed;
  if (!is_owner) return finish_frame(slot_index, State::kEmpty);
  discard_frame(slot_index);
  advance_frame(slot_index, frame);
}

void SlotTable::begin_redelivery_delays(TimePoint now) {
  for (Slot& slot : slots_) {
    if (slot.redelivery_time == kNever) slot.redelivery_time = now + kRedeliveryDelay;
  }
}

void SlotTable::end_redelivery_delays(TimePoint now) {
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    if (now < slot.redelivery_time.value_or(kNever)) continue;
    slot.redelivery_time.reset();
    if (slot.is_listed && !is_handing_over_) deliver_frame(index);
  }
}

TimePoint SlotTable::get_next_deadline() const {
  TimePoint deadline = delivery_deadline_;
  for (const Slot& slot : slots_)
    deadline = std::min(deadline, slot.redelivery_time.value_or(kNever));
  return deadline;
}

void SlotTable::finish_frame(SlotIndex slot_index, State state) {
  Slot& slot = slots_[slot_index];
  slot.state = state;
  is_changed_ = true;
  if (state != State::kSealed && std::exchange(slot.is_from_backup, false)) {
    is_load_finished_ = state != State::kEmpty;
  }
  // No view follows the release of an orphaned frame.
  const bool was_orphaned = state != State::kSealed && std::exchange(slot.is_orphaned, false);
  if (was_orphaned) slot.is_listed = false;
  if (!has_view_ || is_handing_over_ || slot.is_listed) return;
  discard_frame(slot_index);
  if (was_orphaned) deliver_sealed_frames();
  // The journal still has a blocked key as orphaned, and would take the new slot for the old one.
  const auto frame = std::find_if(unplaced_frames_.rbegin(), unplaced_frames_.rend(),
                                  [&](const ListedFrame& candidate) {
                                    return std::ranges::count(blocked_keys_, candidate.key) == 0;
                                  });
  if (frame == unplaced_frames_.rend()) return;
  advance_frame(slot_index, *frame);
  unplaced_frames_.erase(std::next(frame).base());
}

void SlotTable::withdraw_offer(SlotIndex slot_index) {
  State& state = slots_[slot_index].state;
  if (state == State::kDelivered && output_.withdraw_slot(slot_index)) state = State::kSealed;
}

void SlotTable::begin_handover() {
  is_handing_over_ = true;
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    if (slot.state == State::kBuilding) output_.cancel_assembly(slot.attempt);
    if (slot.state == State::kBuilding || slot.state == State::kMissing) slot = {};
    // The log may have saved this frame after the last view.
    if (slot.state == State::kComplete) slot.state = State::kSealed;
    withdraw_offer(index);
    slot.is_listed = slot.state != State::kEmpty;
    slot.is_quarantine_allowed = true;
    slot.fence = {};
    slot.is_possible_redelivery = true;
  }
}

void SlotTable::apply_handover(const std::vector<RequiredFrame>& frames) {
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    if (!slot.is_listed) continue;
    const auto frame = std::ranges::find(frames, slot.key, &RequiredFrame::key);
    slot.is_listed = slot.is_orphaned || frame != frames.end();
    if (!slot.is_listed) {
      withdraw_offer(index);
    } else if ((slot.is_orphaned || frame->is_last_copy) && slot.state == State::kSealed) {
      deliver_frame(index);
    }
  }
}

HandoverReport SlotTable::create_handover_report() const {
  HandoverReport report;
  for (const Slot& slot : slots_) {
    if (!slot.is_listed) continue;
    report.slots.push_back({slot.key, {}, get_status(slot.state).value_or(SlotStatus::kComplete)});
  }
  return report;
}

std::vector<FrameKey> SlotTable::list_held_frames(const WorkerWatchdog& watchdog,
                                                  TimePoint now) const {
  std::vector<FrameKey> keys;
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    const FrameKey key = slots_[index].key;
    if (watchdog.is_held(index) && !watchdog.find_hung_worker(index, key, now)) keys.push_back(key);
  }
  return keys;
}

WorkerReport SlotTable::create_worker_report(const WorkerWatchdog& watchdog, WorkerFault fault,
                                             TimePoint now) const {
  WorkerReport report = watchdog.create_report(now);
  for (SlotIndex index = 0; index < slots_.size(); ++index) {
    const Slot& slot = slots_[index];
    if (const auto worker = watchdog.find_hung_worker(index, slot.key, now)) {
      report.hung_workers.push_back(*worker);
    }
    if (!slot.is_listed || slot.is_orphaned) continue;
    const DeliveryCounts counts{slot.lost_worker_count, slot.refetch_count};
    if (counts != slot.listed_counts) report.deliveries.push_back({slot.key, counts});
    const bool is_sealed = slot.state == State::kSealed;
    const bool is_offered = slot.state == State::kDelivered && !watchdog.is_held(index);
    if (is_sealed && slot.fence != AttemptId{}) report.confirmed_fences.push_back(slot.fence);
    if (is_sealed && is_exhausted(slot)) {
      report.exhausted_frames.push_back(slot.key);
    } else if ((is_sealed || is_offered) && fault != WorkerFault::kNone) {
      report.queued_frames.push_back(slot.key);
    }
  }
  return report;
}

bool SlotTable::take_change() { return std::exchange(is_changed_, false); }

std::optional<SlotStatus> SlotTable::get_status(State state) {
  switch (state) {
    case State::kMissing:
      return SlotStatus::kMissing;
    case State::kBuilding:
      return SlotStatus::kBuilding;
    case State::kComplete:
      return SlotStatus::kComplete;
    case State::kReleased:
      return SlotStatus::kReleased;
    case State::kFailed:
      return SlotStatus::kFailed;
    default:
      return std::nullopt;
  }
}

std::optional<SlotStatus> SlotTable::get_reported_status(const Slot& slot) {
  if (slot.is_from_backup) return std::nullopt;
  const auto status = get_status(slot.state);
  return slot.has_redundant_attempt ? status.value_or(SlotStatus::kComplete) : status;
}

std::vector<SlotReport> SlotTable::create_reports() {
  std::vector<SlotReport> reports;
  for (const Slot& slot : slots_) {
    const auto status = get_reported_status(slot);
    if (!status) continue;
    AssemblyProgress progress;
    if (slot.state == State::kBuilding) progress = output_.get_progress(slot.attempt);
    reports.push_back({slot.key, slot.attempt, *status, progress.received_bytes,
                       std::move(progress.missing_senders), std::nullopt,
                       std::move(progress.overdue_senders), progress.exceeds_declared_rate,
                       std::move(progress.progressing_senders)});
  }
  return reports;
}

bool SlotTable::has_reports() const {
  return std::any_of(slots_.begin(), slots_.end(),
                     [](const Slot& slot) { return get_reported_status(slot).has_value(); });
}

std::vector<FrameKey> SlotTable::list_unplaced_frames() const {
  std::vector<FrameKey> keys;
  keys.reserve(unplaced_frames_.size());
  for (const ListedFrame& frame : unplaced_frames_) keys.push_back(frame.key);
  return keys;
}

ReceiverCounters SlotTable::get_counters() const {
  ReceiverCounters counters = counters_;
  // A released slot is free: the log commits its release before any assignment that uses it.
  const auto free_count = std::count_if(slots_.begin(), slots_.end(), [](const Slot& slot) {
    return slot.state == State::kEmpty || slot.state == State::kReleased ||
           slot.state == State::kFailed;
  });
  counters.free_slot_count = std::max<std::ptrdiff_t>(free_count - std::ssize(unplaced_frames_), 0);
  return counters;
}

}  // namespace tfb
