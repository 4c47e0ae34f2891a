#include "receiver/loss_counter.h"

#include <algorithm>

#include "base/check.h"

namespace tfb {

LossCounter::LossCounter(const ReceiverOptions& options, SlotTable& table,
                         RedeliveryQueue& redeliveries)
    : options_(options), table_(table), redeliveries_(redeliveries) {
  for (const StoredSlot& stored : options.stored_slots)
    table.get_slot(stored.slot_index).losses.counter = {options.max_delivery_count, stored};
}

void LossCounter::record_offer(Slot& slot) {
  check_invariant(!slot.losses.uncounted_loss, "a frame's loss is counted before its next offer");
  if (slot.losses.counter.record_offer()) table_.mark_changed();
  slot.losses.is_delivery_shared = false;
}

void LossCounter::record_loss(Slot& slot, bool is_abandoned) {
  check_invariant(!slot.losses.uncounted_loss, "a delivery is lost at most once");
  ++table_.get_event_counters().worker_lost_count;
  slot.losses.uncounted_loss = SlotLosses::UncountedLoss{is_abandoned};
}

// A process that has abandoned a frame may be stopping, and then loses its further frames too. It
// has half the worker timeout for that. A process that has exited loses no further frame.
void LossCounter::mark_shared_deliveries(const WorkerWatchdog& watchdog, TimePoint now) {
  const auto is_new_loss = [](const Slot& slot) {
    return slot.losses.uncounted_loss && slot.losses.uncounted_loss->time == kNever;
  };
  if (std::ranges::none_of(table_.get_used_slots(), is_new_loss)) return;
  const auto batch = std::make_shared<std::vector<FrameKey>>();
  std::size_t redelivery_count = 0;
  for (const Slot& slot : table_.get_used_slots()) {
    if (!slot.losses.uncounted_loss) continue;
    batch->push_back(slot.key);
    redelivery_count += slot.losses.counter.has_loss() ? 1 : 0;
  }
  std::ranges::sort(*batch);
  for (SlotIndex index = 0; index < table_.get_used_end(); ++index) {
    Slot& slot = table_.get_slot(index);
    SlotLosses& losses = slot.losses;
    if (!is_new_loss(slot)) {
      losses.is_delivery_shared |= losses.uncounted_loss || watchdog.is_held(index);
      continue;
    }
    SlotLosses::UncountedLoss& loss = *losses.uncounted_loss;
    loss.time = now;
    loss.deadline = now + std::min(watchdog.get_timeout() / 2, options_.max_stop_duration);
    loss.has_other_redelivery = losses.counter.has_loss() && redelivery_count > 1;
    losses.is_delivery_shared |= batch->size() > 1 || now < redeliveries_.get_stop_deadline();
    if (batch->size() > 1) losses.batches.push_back(batch);
    redeliveries_.record_loss(slot.key, losses.is_delivery_shared,
                              loss.is_abandoned ? loss.deadline : kLongAgo);
  }
}

// A loss that can exhaust its frame counts once the deliveries that overlap it have ended.
void LossCounter::count_losses(const WorkerWatchdog& watchdog, TimePoint now) {
  mark_shared_deliveries(watchdog, now);
  for (Slot& slot : table_.get_used_slots()) {
    SlotLosses& losses = slot.losses;
    const std::optional<SlotLosses::UncountedLoss> loss = losses.uncounted_loss;
    if (!loss || (losses.counter.is_delivery_decisive() && !losses.is_delivery_shared &&
                  now < loss->deadline && watchdog.has_slot_held_since(loss->time))) {
      continue;
    }
    losses.counter.record_loss({losses.is_delivery_shared, loss->has_other_redelivery});
    losses.uncounted_loss.reset();
    table_.mark_changed();
  }
}

TimePoint LossCounter::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const Slot& slot : table_.get_used_slots()) {
    if (const auto& loss = slot.losses.uncounted_loss)
      deadline = std::min(deadline, loss->deadline);
  }
  return deadline;
}

}  // namespace tfb
