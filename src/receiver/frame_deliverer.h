#pragma once

#include "receiver/loss_counter.h"

namespace tfb {

// Offers sealed frames to reconstruction, repeats lost deliveries, and quarantines the frames that
// have exhausted their deliveries.
class FrameDeliverer {
 public:
  FrameDeliverer(const ReceiverOptions& options, SlotTable& table, ReceiverOutput& output);

  // `frame` has just got `slot`.
  void add_frame(Slot& slot, const ListedFrame& frame);
  // Withdraws the offer of a frame with a fence.
  void apply_listing(SlotIndex slot_index, const ListedFrame& frame);
  // Seals the slot, whose frame the log has saved, and offers or quarantines it if nothing delays
  // that.
  void deliver_frame(SlotIndex slot_index);
  void deliver_sealed_frames();
  void quarantine_frame(SlotIndex slot_index);
  // Seals a delivered slot, unless a worker holds it.
  void withdraw_offer(SlotIndex slot_index);
  // The same for a frame that another process may deliver meanwhile.
  void withdraw_ownership(SlotIndex slot_index);
  // As withdraw_ownership. No view will allow a quarantine or end a requeue any longer.
  void begin_handover(SlotIndex slot_index);
  void record_worker_loss(Slot& slot, bool is_abandoned);
  // Call when the frame has moved. The log has its counts, and a later view restores them.
  void reset_losses(Slot& slot) const { losses_.add_frame(slot, {}); }
  // The slot is no longer offered, held or waiting for a redelivery.
  void end_delivery(SlotIndex slot_index) { redeliveries_.remove_slot(slot_index); }
  // The frame is not offered between these two calls, because the log may requeue it to `backup`.
  void begin_requeue(SlotIndex slot_index, AttemptId backup);
  void end_requeue(SlotIndex slot_index);

  // A refetched frame is not offered while no worker is present.
  void set_worker_absent(bool is_absent) { is_worker_absent_ = is_absent; }
  void count_losses(const WorkerWatchdog& watchdog, TimePoint now) {
    losses_.count_losses(watchdog, now);
  }
  // Offers the next frame with a loss, if its wait has ended.
  void advance_redeliveries(const WorkerWatchdog& watchdog, TimePoint now);
  TimePoint get_next_deadline() const;

  const RedeliveryQueue& get_redeliveries() const { return redeliveries_; }
  // Without requeue_requests and measured_capacity_hz.
  WorkerReport create_worker_report(const WorkerWatchdog& watchdog, WorkerFault fault,
                                    TimePoint now) const;

 private:
  void offer_frame(SlotIndex slot_index);

  const ReceiverOptions& options_;
  SlotTable& table_;
  ReceiverOutput& output_;
  RedeliveryQueue redeliveries_;
  LossCounter losses_{options_, table_, redeliveries_};
  bool is_worker_absent_ = false;
  bool has_redelivery_ = false;  // As in WorkerReport.
};

}  // namespace tfb
