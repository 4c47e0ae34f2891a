// A receiver machine: its slots and its reconstruction workers, which outlive the node process.
#pragma once

#include "cluster_context.h"
#include "protocol/node_knowledge.h"
#include "receiver/receiver.h"
#include "run_end_checker.h"

namespace tfb::simulation {

enum class SlotState : std::uint8_t { kEmpty, kBuilding, kSealed, kOffered, kHeld, kReleased };

struct Slot {
  SlotState state = SlotState::kEmpty;
  FrameKey key;
  FrameDigest frame_digest{};  // Once it is sealed, like the next.
  std::uint64_t frame_bytes = 0;
  Extent extent;
  std::uint32_t delivery_count = 0;
  std::uint32_t lost_worker_count = 0;
  bool is_possible_redelivery = false;
  bool is_quarantined = false;
  bool is_overwritten = false;  // After its release.
};

class ReceiverProcess;

class ReceiverHost : public Host {
 public:
  ReceiverHost(ClusterContext& context, std::size_t index, std::string_view name_suffix = "");

  void wipe_disk() override {
    replace_slots(std::vector<Slot>(slots_.size()));
    replace_backups({});
    std::ranges::fill(journal_, 0);
    resize_buffer();
  }
  void restore_disk_copy() override {
    replace_slots(slots_copy_);
    buffer_bytes_ = buffer_bytes_copy_;
    replace_backups(backups_copy_);
  }
  void save_disk_copy() override {
    slots_copy_ = slots_;
    buffer_bytes_copy_ = buffer_bytes_;
    backups_copy_ = backups_;
  }

  // HOST:PORT. Receivers that share a link have one HOST, unless the plan has separate hosts.
  std::string get_address() const;
  void destroy_machine();
  // Also true for a job that has not started.
  bool is_destroyed() const { return is_destroyed_; }
  void start_job();
  void begin_absence();
  // The machine is destroyed once the job has left.
  bool is_job_ending = false;
  bool has_open_run() const { return run_ends_.has_open_run(); }

  using Backups = std::map<AttemptId, StoredBackup>;
  void replace_backups(Backups backups);
  std::vector<StoredBackup> list_backups() const;
  bool has_backup(FrameKey key) const;
  bool has_copy(FrameKey key, FrameDigest frame_digest) const;
  bool has_sealed_slot(FrameKey key) const;
  // While it is positive, no backup can be written.
  std::uint32_t full_disk_count = 0;

  ReceiverProfile get_profile() const;
  const std::vector<Slot>& get_slots() const { return slots_; }
  // True if the process is registered and connected to every sender.
  bool is_ready() const;
  // P4, from the slots themselves: the assignment must not need a slot that is in use.
  void check_assignment(const FrameAssigned& assignment) const;

  // Kills the workers. They restart when each call is matched by restart_workers.
  void stop_workers();
  void restart_workers();
  // The workers keep their frames and take no others, until resume_workers.
  void hang_workers() { ++worker_hang_count_; }
  void resume_workers();
  void record_worker_fault() { context_.history.receivers[index_].has_had_worker_fault = true; }
  // While this is above 0, every delivery ends with the worker's exit.
  std::uint32_t worker_defect_count = 0;
  // Frames that a worker acquires from now on take this much longer.
  Duration extra_processing_time{};
  // The process that first reaches `point` calls `action`, once. A null action disarms it.
  void arm_fault_point(FaultPoint point, std::function<void(Process&)> action);

 private:
  friend class ReceiverProcess;

  std::unique_ptr<Process> create_process() override;
  void handle_power_loss() override;
  ReceiverProcess* get_receiver_process() const;
  void resize_buffer();
  void replace_slots(std::vector<Slot> slots);
  void check_offer(FrameKey key, bool is_possible_redelivery, Incarnation incarnation) const;
  void offer_slot(SlotIndex slot_index, bool is_possible_redelivery);
  void set_offer_deadline(TimePoint deadline);
  bool is_lease_expired() const { return get_local_time() >= offer_deadline_; }
  void end_job_runs();
  void finish_job();
  void acquire_offered_slots();
  WorkerStatus get_worker_status() const;
  bool has_idle_worker() const;
  void schedule_completion(SlotIndex slot_index, Duration delay);
  void finish_reconstruction(SlotIndex slot_index, bool is_worker_lost);

  ClusterContext& context_;
  std::size_t index_;
  const ReceiverShape& shape_;
  std::uint64_t buffer_bytes_ = shape_.buffer_bytes;
  std::uint64_t buffer_bytes_copy_ = buffer_bytes_;
  std::vector<Slot> slots_;
  std::vector<Slot> slots_copy_;
  Backups backups_;
  Backups backups_copy_;
  Bytes journal_ = Bytes(get_receiver_journal_bytes(shape_.slot_count));
  bool is_destroyed_ = false;
  std::deque<SlotIndex> offered_slots_;
  TimePoint offer_deadline_ = kNever;
  RunEndChecker run_ends_;
  std::uint32_t worker_stop_count_ = 0;
  std::uint32_t worker_hang_count_ = 0;
  std::vector<SlotIndex> hung_slots_;
  std::uint32_t busy_worker_count_ = 0;
  std::uint64_t worker_generation_ = 0;  // Incremented when the workers are killed.
  FaultPoint armed_fault_point_{};
  std::function<void(Process&)> fault_point_action_;
};

}  // namespace tfb::simulation
