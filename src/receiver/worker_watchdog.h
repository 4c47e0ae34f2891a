#pragma once

#include <optional>
#include <vector>

#include "protocol/worker_report.h"

namespace tfb {

// Measures how long a receiver's workers hold frames and leave offers unanswered.
class WorkerWatchdog {
 public:
  // The timeout in declared processing times: beyond a heavy tail, and what fills six slots.
  static constexpr double kTimeoutFactor = 6;
  // Exceeds a worker's restart, and the few heartbeat periods by which reports differ in age.
  static constexpr Duration kMinTimeout = 5s;

  explicit WorkerWatchdog(double capacity_hz, std::uint32_t worker_count = 1)
      : capacity_hz_(capacity_hz), worker_count_(worker_count) {}

  void set_capacity(double capacity_hz) { capacity_hz_ = capacity_hz; }
  void set_status(WorkerStatus status);
  void record_delivery_end(SlotIndex slot_index, bool is_released);
  // Returns true if WorkerReport::is_blocked has changed.
  bool advance_time(TimePoint now);

  bool is_worker_absent() const { return status_.is_absent; }
  bool is_held(SlotIndex slot_index) const {
    return slot_index < acquisition_times_.size() && acquisition_times_[slot_index] != kNever;
  }
  // True if a worker still holds a frame that it held at `time`.
  bool has_slot_held_since(TimePoint time) const;
  std::uint64_t get_consecutive_loss_count() const { return consecutive_loss_count_; }
  // Sets all fields but the lists.
  WorkerReport create_report(TimePoint now) const;
  std::optional<HungWorker> find_hung_worker(SlotIndex slot_index, FrameKey key,
                                             TimePoint now) const;

  Duration get_timeout() const;

 private:
  double capacity_hz_;
  std::size_t worker_count_;                  // As declared.
  WorkerStatus status_;                       // Its held_slots are ascending.
  std::vector<TimePoint> acquisition_times_;  // Indexed by SlotIndex. kNever unless it is held.
  std::size_t concurrency_ = 1;               // The most frames held at once, since none was held.
  // A worker's action resets both.
  std::optional<TimePoint> stall_start_time_;
  std::optional<TimePoint> offer_time_;
  bool is_blocked_ = false;
  std::uint64_t consecutive_loss_count_ = 0;
};

}  // namespace tfb
