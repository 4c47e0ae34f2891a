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
  for (Slot& slot : table_.get_used_slots()) {
    SlotLosses& own = slot.losses;
    if (!own.uncounted_loss || own.uncounted_loss->time != kNever) continue;
    SlotLosses::UncountedLoss& loss = *own.uncounted_loss;
    loss.time = now;
    loss.deadline = now + std::min(watchdog.get_timeout() / 2, options_.max_stop_duration);
    own.is_delivery_shared |= now < redeliveries_.get_stop_deadline();
    for (SlotIndex index = 0; index < table_.get_used_end(); ++index) {
      Slot& other_slot = table_.get_slot(index);
      if (&other_slot == &slot) continue;
      SlotLosses& other = other_slot.losses;
      other.is_delivery_shared |= other.uncounted_loss || watchdog.is_held(index);
      if (!other.uncounted_loss) continue;
      own.is_delivery_shared = true;
      own.partner_keys.push_back(other_slot.key);
      loss.has_other_redelivery |= own.counter.has_loss() && other.counter.has_loss();
    }
    redeliveries_.record_loss(slot.key, own.is_delivery_shared,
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
