#pragma once

#include "receiver/redelivery_queue.h"
#include "receiver/slot_table.h"

namespace tfb {

// Counts the deliveries that workers lose, each as shared with another frame or as exclusive.
class LossCounter {
 public:
  LossCounter(const ReceiverOptions& options, SlotTable& table, RedeliveryQueue& redeliveries);

  // `frame` has just got `slot`.
  void add_frame(Slot& slot, const ListedFrame& frame) const {
    slot.losses.counter = {options_.max_delivery_count, /*is_refetch=*/frame.is_saved};
  }
  static void apply_listing(Slot& slot, const ListedFrame& frame) {
    slot.losses.counter.apply_view(frame);
  }
  void record_offer(Slot& slot);
  // The loss is uncounted until count_losses has classified it.
  void record_loss(Slot& slot, bool is_abandoned);
  void count_losses(const WorkerWatchdog& watchdog, TimePoint now);
  // kNever if every loss is counted.
  TimePoint get_next_deadline() const;

 private:
  void mark_shared_deliveries(const WorkerWatchdog& watchdog, TimePoint now);

  const ReceiverOptions& options_;
  SlotTable& table_;
  RedeliveryQueue& redeliveries_;
};

}  // namespace tfb
