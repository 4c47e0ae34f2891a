#include "receiver/slot_table.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tfb {

SlotTable::SlotTable(const ReceiverOptions& options, ReceiverOutput& output)
    : options_(options), output_(output), slots_(options.profile.slot_count) {
  for (const StoredSlot& stored : options.stored_slots) {
    const State state = stored.state == StoredSlotState::kSealed ? State::kSealed
                        : stored.state == StoredSlotState::kHeld ? State::kDelivered
                                                                 : State::kReleased;
    slots_.at(stored.slot_index) = {.state = state,
                                    .key = stored.key,
                                    .frame_digest = stored.frame_digest,
                                    .frame_bytes = stored.frame_bytes,
                                    .is_possible_redelivery = true,
                                    .deliveries = {options.max_delivery_count, stored}};
    slot_end_ = std::max(slot_end_, stored.slot_index + 1);
    extents_.add_stored_extent(stored.slot_index, stored.key, stored.extent);
  }
}

void SlotTable::apply_view(const std::vector<ListedFrame>& frames) {
  struct Match {
    std::optional<SlotIndex> slot_index;  // The first listed one.
    bool has_unconfirmed_copy = false;
  };
  has_view_ = true;
  blocked_frames_.clear();
  std::vector<std::pair<FrameKey, std::size_t>> frame_indexes(frames.size());
  for (std::size_t index = 0; index < frames.size(); ++index) {
    frame_indexes[index] = {frames[index].key, index};
  }
  if (!std::ranges::is_sorted(frame_indexes)) std::ranges::sort(frame_indexes);
  std::vector<Match> matches(frames.size());
  for (SlotIndex index = 0; index < slot_end_; ++index) {
    const Slot& slot = slots_[index];
    if (slot.state == State::kEmpty) continue;
    const auto entry = std::ranges::lower_bound(frame_indexes, std::pair(slot.key, std::size_t{0}));
    const bool is_found = entry != frame_indexes.end() && entry->first == slot.key;
    apply_listing(index, is_found ? &frames[entry->second] : nullptr);
    if (!is_found) continue;
    Match& match = matches[entry->second];
    match.has_unconfirmed_copy |= slot.is_unconfirmed;
    if (slot.is_listed && !match.slot_index) match.slot_index = index;
  }
  while (slot_end_ > 0 && slots_[slot_end_ - 1].state == State::kEmpty) --slot_end_;
  extents_.apply_view(frames);
  unplaced_frames_.clear();
  SlotIndex empty_index = 0;  // The lowest, whose pages are the most recent.
  for (std::size_t index = 0; index < frames.size(); ++index) {
    while (empty_index < slot_end_ && slots_[empty_index].state != State::kEmpty) ++empty_index;
    const SlotIndex slot_index = matches[index].slot_index.value_or(empty_index);
    if (slot_index < slots_.size() && !matches[index].has_unconfirmed_copy) {
      advance_frame(slot_index, frames[index]);
    } else {
      unplaced_frames_.push_back(frames[index]);
    }
  }
}

// `frame` is the view's entry with the slot's key, or null.
void SlotTable::apply_listing(SlotIndex slot_index, const ListedFrame* frame) {
  Slot& slot = slots_[slot_index];
  if (slot.is_unconfirmed && frame != nullptr) confirm_slot(slot, *frame);
  if (slot.is_unconfirmed) return;
  const bool has_attempt = slot.state == State::kBuilding || slot.state == State::kComplete;
  const bool is_committed = frame != nullptr && frame->is_saved && frame->attempt == AttemptId{} &&
                            slot.state == State::kComplete;
  // The leader must learn of an open attempt that has fetched other content.
  const bool has_other_content = frame != nullptr && slot.state != State::kMissing &&
                                 (!has_attempt || is_committed) &&
                                 !matches_digest(slot.frame_digest, frame->frame_digest);
  slot.is_listed = frame != nullptr && !has_other_content &&
                   (!has_attempt || is_committed || frame->attempt == slot.attempt) &&
                   (has_attempt || frame->is_saved);
  if (!slot.is_listed) discard_frame(slot_index);
}

void SlotTable::discard_frame(SlotIndex slot_index) {
  Slot& slot = slots_[slot_index];
  check_invariant(!slot.is_unconfirmed || slot.verdict,
                  "an unconfirmed copy stays until its verdict");
  // A worker or the quarantine writer still reads these; finish_frame empties the slot.
  if (slot.state == State::kQuarantining) return;
  if (slot.state == State::kDelivered && !output_.withdraw_slot(slot_index)) return;
  if (slot.state == State::kBuilding) output_.cancel_assembly(slot.attempt);
  if (slot.state == State::kBuilding || slot.state == State::kComplete) ++counters_.revoked_count;
  // The credit for a released slot was reported with the release.
  if (slot.state != State::kReleased && slot.state != State::kFailed) is_changed_ = true;
  output_.clear_slot(slot_index);
  extents_.free_extent(slot_index);
  slot = {};
  redeliveries_.remove_slot(slot_index);
}

void SlotTable::advance_frame(SlotIndex slot_index, const ListedFrame& frame) {
  Slot& slot = slots_[slot_index];
  const bool has_open_attempt = frame.attempt != AttemptId{};
  if (slot.state == State::kEmpty) {
    slot = {.state = State::kMissing,
            .key = frame.key,
            .is_listed = true,
            .is_possible_redelivery = frame.is_saved || frame.fence != AttemptId{},
            .deliveries = {options_.max_delivery_count, /*is_refetch=*/frame.is_saved}};
    slot_end_ = std::max(slot_end_, slot_index + 1);
    is_changed_ = is_changed_ || !has_open_attempt;
  }
  // A retired receiver that returns can be assigned its own frame. An open attempt blocks its
  // moves.
  slot.has_redundant_attempt = has_open_attempt && !get_status(slot.state);
  if (slot.has_redundant_attempt) {
    is_changed_ |= std::exchange(slot.attempt, frame.attempt) != frame.attempt;
  }
  slot.run_uid = frame.run_uid;
  slot.frame_bytes = frame.frame_bytes;
  slot.payload_bytes = frame.payload_bytes;
  if (frame.is_saved || frame.frame_digest != FrameDigest{}) slot.saved_digest = frame.frame_digest;
  const bool is_digest_unlisted =
      frame.is_saved && frame.frame_digest == FrameDigest{} && slot.frame_digest != FrameDigest{};
  is_changed_ |= !std::exchange(slot.is_digest_unlisted, is_digest_unlisted) && is_digest_unlisted;
  slot.is_quarantine_allowed = frame.is_quarantine_allowed;
  slot.deliveries.apply_view(frame);
  is_changed_ |= std::exchange(slot.fence, frame.fence) != frame.fence;
  if (slot.fence != AttemptId{}) withdraw_offer(slot_index);
  const bool was_incomplete = std::exchange(slot.is_incomplete, frame.is_incomplete);
  if (slot.state == State::kBuilding && was_incomplete && !frame.is_incomplete) {
    output_.resume_assembly(slot.attempt);
  }
  if (slot.state == State::kMissing) {
    advance_missing_frame(slot_index, frame);
  } else if (slot.state == State::kComplete && !has_open_attempt) {
    ++counters_.saved_count;
    output_.reach_fault_point(FaultPoint::kAfterSave);
    deliver_frame(slot_index);
  } else if (slot.state == State::kSealed) {
    deliver_frame(slot_index);
  }
}

// Senders push an attempt's pieces only once, so a refetch is requested only with an extent.
void SlotTable::advance_missing_frame(SlotIndex slot_index, const ListedFrame& frame) {
  Slot& slot = slots_[slot_index];
  const bool has_open_attempt = frame.attempt != AttemptId{};
  if (!can_build(frame) || (!has_open_attempt && frame.frame_bytes == 0)) return;
  if (!slot.extent || slot.extent->size_bytes < frame.frame_bytes) {
    extents_.free_extent(slot_index);
    slot.extent = extents_.reserve_extent(slot_index, frame);
  }
  is_changed_ |= std::exchange(slot.is_blocked, !slot.extent) != !slot.extent;
  if (!slot.extent) blocked_frames_[slot_index] = frame;
  if (!slot.extent || !has_open_attempt) return;
  const Extent extent = *slot.extent;
  slot.state = State::kBuilding;
  slot.attempt = frame.attempt;
  counters_.refetched_count += frame.is_saved ? 1 : 0;
  output_.begin_assembly({frame.attempt,
                          frame.key,
                          slot_index,
                          frame.frame_bytes,
                          frame.senders,
                          frame.is_incomplete,
                          frame.piece_ids,
                          frame.source,
                          frame.is_saved,
                          frame.run_uid,
                          frame.frame_digest,
                          {},
                          frame.payload_bytes,
                          extent});
  output_.reach_fault_point(FaultPoint::kBuilding);
}

// A saved frame may predate this process's configuration. It then waits for a restart with larger
// slots, or for the receiver's retirement.
bool SlotTable::can_build(const ListedFrame& frame) const {
  return frame.frame_bytes <= options_.profile.slot_bytes &&
         frame.senders.size() <= options_.max_piece_count &&
         can_reach_source(frame, options_.sender_count);
}

void SlotTable::advance_deliveries(const WorkerWatchdog& watchdog, TimePoint now) {
  count_losses(watchdog, now);
  execute_verdicts();
  if (!is_handing_over_) deliver_sealed_frames();
  redeliveries_.advance_time(watchdog, now);
  // The loss of a further redelivery would make an uncounted loss shared.
  const bool has_uncounted_loss = get_count_deadline() != kNever;
  if (!has_uncounted_loss) {
    if (const auto index = redeliveries_.take_next_slot(watchdog, now)) offer_frame(*index);
  }
  const bool has_redelivery = has_uncounted_loss || !redeliveries_.is_empty();
  is_changed_ |= std::exchange(has_redelivery_, has_redelivery) != has_redelivery;
}

void SlotTable::deliver_frame(SlotIndex slot_index) {
  Slot& slot = slots_[slot_index];
  slot.state = State::kSealed;
  if (slot.uncounted_loss || slot.fence != AttemptId{} || slot.requeue_backup != AttemptId{})
    return;
  if (slot.deliveries.is_exhausted()) {
    redeliveries_.remove_slot(slot_index);
    if (!slot.is_quarantine_allowed) return;
    slot.state = State::kQuarantining;
    output_.quarantine_slot(slot_index);
  } else if (slot.deliveries.is_offer_counted() && is_worker_absent_) {
    redeliveries_.remove_slot(slot_index);
  } else if (slot.deliveries.has_loss()) {
    redeliveries_.add_slot(
        {slot_index, slot.key, slot.deliveries.is_delivery_decisive(), slot.partner_keys});
  } else {
    offer_frame(slot_index);
  }
}

void SlotTable::offer_frame(SlotIndex slot_index) {
  Slot& slot = slots_[slot_index];
  check_invariant(slot.state == State::kSealed && slot.is_listed && slot.fence == AttemptId{},
                  "an offered slot is sealed and listed, and has no fence");
  is_changed_ |= slot.deliveries.record_offer();
  slot.state = State::kDelivered;
  slot.is_delivery_shared = false;
  output_.offer_slot(slot_index, slot.is_possible_redelivery);
}

void SlotTable::deliver_sealed_frames() {
  for (SlotIndex index = 0; index < slot_end_; ++index) {
    if (slots_[index].is_listed && slots_[index].state == State::kSealed) deliver_frame(index);
  }
}

void SlotTable::complete_assembly(AttemptId attempt, FrameDigest frame_digest) {
  for (Slot& slot : get_used_slots()) {
    if (slot.state != State::kBuilding || slot.attempt != attempt) continue;
    output_.reach_fault_point(FaultPoint::kBeforeAck);
    slot.state = State::kComplete;
    slot.frame_digest = frame_digest;
    is_changed_ = true;
  }
}

void SlotTable::release_slot(SlotIndex slot_index) {
  if (slots_.at(slot_index).state != State::kDelivered) return;
  ++counters_.released_count;
  finish_frame(slot_index, State::kReleased);
}

void SlotTable::complete_quarantine(SlotIndex slot_index) {
  if (slots_.at(slot_index).state != State::kQuarantining) return;
  if (slots_[slot_index].verdict) return remove_unconfirmed_copy(slot_index);
  ++counters_.failed_count;
  finish_frame(slot_index, State::kFailed);
}

bool SlotTable::discard_corrupt_frame(FrameKey key) {
  const std::span slots = get_used_slots();
  const auto slot = std::ranges::find(slots, key, &Slot::key);
  if (slot == slots.end() || !slot->is_listed || is_handing_over_) return false;
  const auto slot_index = static_cast<SlotIndex>(slot - slots.begin());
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
  const bool is_owner = slot.is_listed && !is_handing_over_;
  slot.is_listed = slot.is_unconfirmed = false;
  slot.state = State::kSealed;
  if (!is_owner) return finish_frame(slot_index, State::kEmpty);
  discard_frame(slot_index);
  advance_frame(slot_index, frame);
}

TimePoint SlotTable::get_next_deadline() const {
  const TimePoint count_deadline = get_count_deadline();
  return count_deadline == kNever ? redeliveries_.get_next_deadline() : count_deadline;
}

void SlotTable::finish_frame(SlotIndex slot_index, State state) {
  Slot& slot = slots_[slot_index];
  slot.state = state;
  redeliveries_.remove_slot(slot_index);
  if (state == State::kReleased && slot.is_listed && !is_handing_over_) {
    ++unreported_release_count_;
    return;
  }
  is_changed_ = true;
  if (!has_view_ || is_handing_over_ || slot.is_listed || slot.is_unconfirmed) return;
  discard_frame(slot_index);
  place_frame(slot_index);
}

void SlotTable::place_frame(SlotIndex slot_index) {
  if (is_handing_over_) return;
  for (const auto& [index, frame] : std::exchange(blocked_frames_, {}))
    advance_missing_frame(index, frame);
  const auto frame = std::find_if(
      unplaced_frames_.rbegin(), unplaced_frames_.rend(),
      [&](const ListedFrame& candidate) { return !has_unconfirmed_copy(candidate.key); });
  if (frame == unplaced_frames_.rend()) return;
  advance_frame(slot_index, *frame);
  unplaced_frames_.erase(std::next(frame).base());
}

void SlotTable::withdraw_offer(SlotIndex slot_index) {
  State& state = slots_[slot_index].state;
  if (state == State::kDelivered && output_.withdraw_slot(slot_index)) state = State::kSealed;
  if (state != State::kDelivered) redeliveries_.remove_slot(slot_index);
}

void SlotTable::begin_handover() {
  is_handing_over_ = true;
  for (SlotIndex index = 0; index < slot_end_; ++index) {
    Slot& slot = slots_[index];
    if (slot.state == State::kBuilding) output_.cancel_assembly(slot.attempt);
    if (slot.state == State::kBuilding || slot.state == State::kMissing) slot = {};
    // The log may have saved this frame after the last view.
    if (slot.state == State::kComplete) slot.state = State::kSealed;
    withdraw_offer(index);
    slot.is_listed = slot.state != State::kEmpty;
    slot.is_quarantine_allowed = true;
    slot.fence = slot.requeue_backup = {};
    slot.is_possible_redelivery = true;
  }
}

void SlotTable::apply_handover(const std::vector<RequiredFrame>& frames) {
  for (SlotIndex index = 0; index < slot_end_; ++index) {
    Slot& slot = slots_[index];
    if (!slot.is_listed) continue;
    const auto frame = std::ranges::find(frames, slot.key, &RequiredFrame::key);
    slot.is_listed =
        frame != frames.end() && matches_digest(slot.frame_digest, frame->frame_digest);
    // A superseded process gets no verdict.
    if (slot.is_unconfirmed && !slot.is_listed) slot.verdict = CopyAction::kQuarantine;
    slot.is_unconfirmed = slot.verdict.has_value();
    if (!slot.is_listed) {
      withdraw_offer(index);
    } else if (frame->is_last_copy && slot.state == State::kSealed && !slot.is_unconfirmed) {
      deliver_frame(index);
    }
  }
}

HandoverReport SlotTable::create_handover_report() const {
  HandoverReport report;
  for (const Slot& slot : get_used_slots()) {
    if (!slot.is_listed) continue;
    report.slots.push_back({slot.key, {}, get_status(slot.state).value_or(SlotStatus::kComplete)});
    report.slots.back().frame_digest = slot.frame_digest;
  }
  return report;
}

std::vector<FrameKey> SlotTable::list_held_frames(const WorkerWatchdog& watchdog,
                                                  TimePoint now) const {
  std::vector<FrameKey> keys;
  for (SlotIndex index = 0; index < slot_end_; ++index) {
    const FrameKey key = slots_[index].key;
    if (watchdog.is_held(index) && !watchdog.find_hung_worker(index, key, now)) keys.push_back(key);
  }
  return keys;
}

WorkerReport SlotTable::create_worker_report(const WorkerWatchdog& watchdog, WorkerFault fault,
                                             TimePoint now) const {
  WorkerReport report = watchdog.create_report(now);
  report.requeue_requests = requeue_requests_;
  report.has_redelivery = has_redelivery_;
  report.are_deliveries_failing =
      watchdog.get_consecutive_loss_count() / 2 >= options_.max_delivery_count;
  for (SlotIndex index = 0; index < slot_end_; ++index) {
    const Slot& slot = slots_[index];
    if (const auto worker = watchdog.find_hung_worker(index, slot.key, now)) {
      report.hung_workers.push_back(*worker);
    }
    if (!slot.is_listed) continue;
    if (const auto counts = slot.deliveries.find_unlisted_counts()) {
      report.deliveries.push_back({slot.key, *counts});
    }
    const bool is_sealed = slot.state == State::kSealed;
    const bool is_offered = slot.state == State::kDelivered && !watchdog.is_held(index);
    if (is_sealed && slot.fence != AttemptId{}) report.confirmed_fences.push_back(slot.fence);
    if (is_sealed && slot.deliveries.is_exhausted()) {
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
  if (slot.is_unconfirmed || slot.is_blocked) return std::nullopt;
  const auto status = get_status(slot.state);
  return slot.has_redundant_attempt ? status.value_or(SlotStatus::kComplete) : status;
}

std::vector<SlotReport> SlotTable::create_reports() {
  std::vector<SlotReport> reports;
  for (const Slot& slot : get_used_slots()) {
    const auto status = get_reported_status(slot);
    if (!status) continue;
    AssemblyProgress progress;
    if (slot.state == State::kBuilding) progress = output_.get_progress(slot.attempt);
    reports.push_back({slot.key, slot.attempt, *status, progress.received_bytes,
                       std::move(progress.missing_senders), std::nullopt,
                       std::move(progress.overdue_senders), progress.exceeds_declared_rate,
                       std::move(progress.progressing_senders), slot.frame_digest});
  }
  return reports;
}

bool SlotTable::has_reports() const {
  const auto has_report = [](const Slot& slot) { return get_reported_status(slot).has_value(); };
  return std::ranges::count_if(get_used_slots(), has_report) > unreported_release_count_;
}

bool SlotTable::has_delivered_frame() const {
  return std::ranges::any_of(get_used_slots(),
                             [](const Slot& slot) { return slot.state == State::kDelivered; });
}

std::vector<FrameKey> SlotTable::list_unplaced_frames() const {
  std::vector<FrameKey> keys;
  keys.reserve(unplaced_frames_.size());
  for (const ListedFrame& frame : unplaced_frames_) keys.push_back(frame.key);
  for (const auto& [slot_index, frame] : blocked_frames_) keys.push_back(frame.key);
  return keys;
}

// New frames must not take the space that a blocked frame waits for.
std::vector<Extent> SlotTable::list_unlisted_extents() const {
  if (!blocked_frames_.empty()) return {{0, options_.profile.buffer_bytes}};
  return extents_.list_unlisted_extents();
}

std::vector<DigestReport> SlotTable::list_unlisted_digests() const {
  std::vector<DigestReport> digests;
  for (const Slot& slot : get_used_slots()) {
    if (slot.is_listed && slot.is_digest_unlisted) digests.push_back({slot.key, slot.frame_digest});
  }
  return digests;
}

ReceiverCounters SlotTable::get_counters() const {
  ReceiverCounters counters = counters_;
  // A released slot is free: the log commits its release before any assignment that uses it.
  const auto free_count = std::ssize(slots_) - slot_end_ +
                          std::ranges::count_if(get_used_slots(), [](const Slot& slot) {
                            return !slot.is_unconfirmed &&
                                   (slot.state == State::kEmpty || slot.state == State::kReleased ||
                                    slot.state == State::kFailed);
                          });
  counters.free_slot_count = std::max<std::ptrdiff_t>(free_count - std::ssize(unplaced_frames_), 0);
  counters.used_bytes = extents_.count_used_bytes();
  return counters;
}

}  // namespace tfb
