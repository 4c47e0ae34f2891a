// The methods of SlotTable that count lost deliveries, as shared or as exclusive.
#include <algorithm>

#include "receiver/slot_table.h"

namespace tfb {

void SlotTable::record_worker_loss(SlotIndex slot_index, bool is_abandoned) {
  Slot& slot = slots_.at(slot_index);
  if (slot.state != State::kDelivered) return;
  ++counters_.worker_lost_count;
  slot.uncounted_loss = UncountedLoss{is_abandoned};
  slot.has_local_loss = slot.is_possible_redelivery = true;
  finish_frame(slot_index, State::kSealed);
}

// A process that has abandoned a frame may be stopping, and then loses its further frames too. It
// has half the worker timeout for that. A process that has exited loses no further frame.
void SlotTable::mark_shared_deliveries(const WorkerWatchdog& watchdog, TimePoint now) {
  for (Slot& slot : get_used_slots()) {
    if (!slot.uncounted_loss || slot.uncounted_loss->time != kNever) continue;
    UncountedLoss& loss = *slot.uncounted_loss;
    loss.time = now;
    loss.deadline = now + std::min(watchdog.get_timeout() / 2, options_.max_stop_duration);
    slot.is_delivery_shared |= now < redeliveries_.get_stop_deadline();
    for (SlotIndex index = 0; index < slot_end_; ++index) {
      Slot& other = slots_[index];
      if (&other == &slot) continue;
      other.is_delivery_shared |= other.uncounted_loss || watchdog.is_held(index);
      if (!other.uncounted_loss) continue;
      slot.is_delivery_shared = true;
      slot.partner_keys.push_back(other.key);
      loss.has_other_redelivery |= slot.deliveries.has_loss() && other.deliveries.has_loss();
    }
    redeliveries_.record_loss(slot.key, slot.is_delivery_shared,
                              loss.is_abandoned ? loss.deadline : kLongAgo);
  }
}

// A loss that can exhaust its frame counts once the deliveries that overlap it have ended.
void SlotTable::count_losses(const WorkerWatchdog& watchdog, TimePoint now) {
  mark_shared_deliveries(watchdog, now);
  for (Slot& slot : get_used_slots()) {
    const std::optional<UncountedLoss> loss = slot.uncounted_loss;
    if (!loss || (slot.deliveries.is_delivery_decisive() && !slot.is_delivery_shared &&
                  now < loss->deadline && watchdog.has_slot_held_since(loss->time))) {
      continue;
    }
    slot.deliveries.record_loss({slot.is_delivery_shared, loss->has_other_redelivery});
    slot.uncounted_loss.reset();
    is_changed_ = true;
  }
}

TimePoint SlotTable::get_count_deadline() const {
  TimePoint deadline = kNever;
  for (const Slot& slot : get_used_slots()) {
    if (slot.uncounted_loss) deadline = std::min(deadline, slot.uncounted_loss->deadline);
  }
  return deadline;
}

}  // namespace tfb
