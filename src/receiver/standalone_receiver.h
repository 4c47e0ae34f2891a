#pragma once

#include "protocol/messages.h"
#include "receiver/receiver.h"

namespace tfb {

// A Receiver without a cluster, for a replay. It stands in for the scheduler and the senders, so
// that frames are delivered, and fail, by the rules of a receiver that has no second one.
class StandaloneReceiver : private ReceiverOutput {
 public:
  // `held_slots` have frames of an earlier process, which get no result.
  StandaloneReceiver(std::uint32_t slot_count, double capacity_hz, std::uint32_t max_delivery_count,
                     const std::vector<SlotIndex>& held_slots,
                     Duration max_stop_duration = ReceiverOptions{}.max_stop_duration);

  // For the workers' events and status. Call advance_time after them.
  Receiver& get_receiver() { return receiver_; }
  void advance_time(TimePoint now);
  bool has_free_slot() const { return receiver_.get_counters().free_slot_count > 0; }
  // Needs a free slot. `frame_index` is unique.
  void add_frame(std::uint64_t frame_index, TimePoint now, DeliveryCounts counts = {},
                 bool has_exhausted_receiver = false);

 protected:
  // For a subclass that stands in for more of the scheduler. advance_time sends the changed view.
  const ReceiverView& get_view() const { return view_; }
  ReceiverView& change_view() {
    is_view_changed_ = true;
    return view_;
  }
  const WorkerReport& get_worker_report() const { return worker_report_; }

 private:
  // The subclass also implements offer_slot, withdraw_slot and clear_slot of ReceiverOutput.
  virtual void seal_slot(SlotIndex slot_index, std::uint64_t frame_index) = 0;
  virtual void finish_frame(std::uint64_t frame_index, bool is_released) = 0;

  void send_view(TimePoint now);
  void send_to_replica(ReplicaIndex replica, ByteView message) final;
  void begin_assembly(const Assembly& assembly) final;
  void quarantine_slot(SlotIndex slot_index) final { quarantined_slots_.push_back(slot_index); }
  void connect_to_senders(ReceiverId /*receiver_id*/, Incarnation /*incarnation*/) final {}
  void set_log_position(LogPosition /*position*/) final {}
  AssemblyProgress get_progress(AttemptId /*attempt*/) final { return {}; }
  void resume_assembly(AttemptId /*attempt*/) final {}
  void cancel_assembly(AttemptId /*attempt*/) final {}
  void begin_backup(const Assembly& /*assembly*/) final {}
  void delete_backup(const AttemptKey& /*backup*/) final {}
  void list_backups(std::uint64_t /*copy_token*/) final {}
  void find_backup(const StoredBackup& /*backup*/) final {}
  void reach_fault_point(FaultPoint /*point*/) final {}

  Receiver receiver_;
  ReceiverView view_;
  WorkerReport worker_report_;
  bool is_view_changed_ = true;
  std::vector<SlotIndex> quarantined_slots_;
};

}  // namespace tfb
