#include "receiver/frame_deliverer.h"

#include "base/check.h"

namespace tfb {

FrameDeliverer::FrameDeliverer(const ReceiverOptions& options, SlotTable& table,
                               ReceiverOutput& output)
    : options_(options), table_(table), output_(output) {
  for (const StoredSlot& stored : options.stored_slots)
    table.get_slot(stored.slot_index).delivery.is_possible_redelivery = true;
}

void FrameDeliverer::add_frame(Slot& slot, const ListedFrame& frame) {
  slot.delivery.is_possible_redelivery = frame.is_saved || frame.fence != AttemptId{};
  losses_.add_frame(slot, frame);
}

void FrameDeliverer::apply_listing(SlotIndex slot_index, const ListedFrame& frame) {
  Slot& slot = table_.get_slot(slot_index);
  slot.delivery.is_quarantine_allowed = frame.is_quarantine_allowed;
  LossCounter::apply_listing(slot, frame);
  table_.set_reported_field(slot.delivery.fence, frame.fence);
  if (frame.fence != AttemptId{}) withdraw_offer(slot_index);
}

void FrameDeliverer::deliver_frame(SlotIndex slot_index) {
  Slot& slot = table_.get_slot(slot_index);
  const DeliveryCounter& counter = slot.losses.counter;
  slot.state = SlotState::kSealed;
  if (slot.losses.uncounted_loss || slot.delivery.fence != AttemptId{} ||
      slot.delivery.requeue_backup != AttemptId{}) {
    return;
  }
  if (counter.is_exhausted()) {
    redeliveries_.remove_slot(slot_index);
    if (slot.delivery.is_quarantine_allowed) quarantine_frame(slot_index);
  } else if (counter.is_offer_counted() && is_worker_absent_) {
    redeliveries_.remove_slot(slot_index);
  } else if (counter.has_loss()) {
    redeliveries_.add_slot(
        {slot_index, slot.key, counter.is_delivery_decisive(), slot.losses.batches});
  } else {
    redeliveries_.remove_slot(slot_index);  // A recovered log may lack the loss that it waits for.
    offer_frame(slot_index);
  }
}

void FrameDeliverer::offer_frame(SlotIndex slot_index) {
  Slot& slot = table_.get_slot(slot_index);
  check_invariant(
      slot.state == SlotState::kSealed && slot.is_listed && slot.delivery.fence == AttemptId{},
      "an offered slot is sealed and listed, and has no fence");
  check_invariant(!slot.claim.is_unconfirmed && slot.delivery.requeue_backup == AttemptId{},
                  "an offered frame is confirmed, and the log cannot requeue it");
  losses_.record_offer(slot);
  slot.state = SlotState::kDelivered;
  output_.offer_slot(slot_index, slot.delivery.is_possible_redelivery);
}

void FrameDeliverer::deliver_sealed_frames() {
  for (SlotIndex index = 0; index < table_.get_used_end(); ++index) {
    const Slot& slot = table_.get_slot(index);
    if (slot.is_listed && slot.state == SlotState::kSealed) deliver_frame(index);
  }
}

void FrameDeliverer::quarantine_frame(SlotIndex slot_index) {
  SlotState& state = table_.get_slot(slot_index).state;
  check_invariant(state == SlotState::kSealed, "only a sealed slot is quarantined");
  state = SlotState::kQuarantining;
  output_.quarantine_slot(slot_index);
}

void FrameDeliverer::withdraw_offer(SlotIndex slot_index) {
  SlotState& state = table_.get_slot(slot_index).state;
  if (state == SlotState::kDelivered && output_.withdraw_slot(slot_index))
    state = SlotState::kSealed;
  if (state != SlotState::kDelivered) redeliveries_.remove_slot(slot_index);
}

void FrameDeliverer::withdraw_ownership(SlotIndex slot_index) {
  withdraw_offer(slot_index);
  SlotDelivery& delivery = table_.get_slot(slot_index).delivery;
  delivery.fence = {};
  delivery.is_possible_redelivery = true;
}

void FrameDeliverer::begin_handover(SlotIndex slot_index) {
  withdraw_ownership(slot_index);
  SlotDelivery& delivery = table_.get_slot(slot_index).delivery;
  delivery.is_quarantine_allowed = true;
  delivery.requeue_backup = {};
}

void FrameDeliverer::record_worker_loss(Slot& slot, bool is_abandoned) {
  losses_.record_loss(slot, is_abandoned);
  slot.delivery.has_local_loss = slot.delivery.is_possible_redelivery = true;
}

void FrameDeliverer::begin_requeue(SlotIndex slot_index, AttemptId backup) {
  Slot& slot = table_.get_slot(slot_index);
  check_invariant(slot.state == SlotState::kSealed, "no worker can acquire a requeued frame");
  slot.delivery.requeue_backup = backup;
  redeliveries_.remove_slot(slot_index);
}

void FrameDeliverer::end_requeue(SlotIndex slot_index) {
  Slot& slot = table_.get_slot(slot_index);
  slot.delivery.requeue_backup = {};
  slot.delivery.has_local_loss = false;
  if (slot.is_listed) deliver_frame(slot_index);
}

void FrameDeliverer::advance_redeliveries(const WorkerWatchdog& watchdog, TimePoint now) {
  redeliveries_.advance_time(watchdog, now);
  // The loss of a further redelivery would make an uncounted loss shared.
  const bool has_uncounted_loss = losses_.get_next_deadline() != kNever;
  if (!has_uncounted_loss) {
    if (const auto index = redeliveries_.take_next_slot(watchdog, now)) offer_frame(*index);
  }
  table_.set_reported_field(has_redelivery_, has_uncounted_loss || !redeliveries_.is_empty());
}

TimePoint FrameDeliverer::get_next_deadline() const {
  const TimePoint count_deadline = losses_.get_next_deadline();
  return count_deadline == kNever ? redeliveries_.get_next_deadline() : count_deadline;
}

WorkerReport FrameDeliverer::create_worker_report(const WorkerWatchdog& watchdog, WorkerFault fault,
                                                  TimePoint now) const {
  WorkerReport report = watchdog.create_report(now);
  report.has_redelivery = has_redelivery_;
  report.are_deliveries_failing =
      watchdog.get_consecutive_loss_count() / 2 >= options_.max_delivery_count;
  for (SlotIndex index = 0; index < table_.get_used_end(); ++index) {
    const Slot& slot = table_.get_slot(index);
    if (const auto worker = watchdog.find_hung_worker(index, slot.key, now)) {
      report.hung_workers.push_back(*worker);
    }
    if (!slot.is_listed) continue;
    if (const auto counts = slot.losses.counter.find_unlisted_counts()) {
      report.deliveries.push_back({slot.key, *counts});
    }
    const bool is_sealed = slot.state == SlotState::kSealed;
    const bool is_offered = slot.state == SlotState::kDelivered && !watchdog.is_held(index);
    const AttemptId fence = slot.delivery.fence;
    if (is_sealed && fence != AttemptId{}) report.confirmed_fences.push_back(fence);
    if (is_sealed && slot.losses.counter.is_exhausted()) {
      report.exhausted_frames.push_back(slot.key);
    } else if ((is_sealed || is_offered) && fault != WorkerFault::kNone) {
      report.queued_frames.push_back(slot.key);
    }
  }
  return report;
}

}  // namespace tfb
