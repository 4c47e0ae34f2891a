#pragma once

#include <deque>

#include "scheduler/health/farm_monitor.h"

namespace tfb {

// The saves of the last kBalanceWindow, and from them the period in which each receiver's
// next save keeps its count within the bound of P5. An order of turns that ignores the window has
// an error at both of its ends, which can exceed the bound of a small share. See
// journal/small-farms.md.
class BalanceWindow {
 public:
  BalanceWindow(const ClusterState& state, const PartitionState& partition,
                const FarmMonitor& farm);

  void record_save(ReceiverId receiver_id, TimePoint now);
  void record_failure(ReceiverId receiver_id, TimePoint now);
  // The receiver is down, full or out of service. P5 excludes it from the windows of this time.
  void record_absence(ReceiverId receiver_id, TimePoint now);
  // Call before each choice of a receiver.
  void update_limits(TimePoint now);

  bool has_save(ReceiverId receiver_id) const;
  // True if the next frame would be one too many for the receiver.
  bool is_turn_early(ReceiverId receiver_id) const;
  // One of these must get the next frame, or one of them will be a frame short. By deadline.
  std::vector<ReceiverId> list_urgent_receivers() const;

 private:
  struct Entry {
    std::deque<TimePoint> save_times;
    TimePoint failure_time = kLongAgo;  // Of an attempt.
    double frame_count = 0;             // With its open attempts.
    TimePoint absence_time = kLongAgo;
    std::size_t max_count = SIZE_MAX;  // Of its saves in a window.
    bool has_deadline = false;         // False once a save has met its entry in deadlines_.
  };

  struct Load {
    double frame_count = 0;
    double capacity_hz = 0;
  };

  void count_frames();
  // Without `load`, only the receiver's state counts.
  bool is_regular(std::size_t index, const std::optional<Load>& load) const;
  Load sum_regular_receivers(const std::optional<Load>& load) const;
  TimePoint get_release_time(std::size_t index) const;
  void set_limits(std::uint32_t index, const Load& load, TimePoint now);

  const ClusterState& state_;
  const PartitionState& partition_;
  const FarmMonitor& farm_;
  std::vector<Entry> entries_;  // Indexed by ReceiverId.
  // A later save would leave a window one short. Ascending.
  std::vector<std::pair<TimePoint, ReceiverId>> deadlines_;
  TimePoint first_save_time_ = kNever;
  TimePoint oldest_save_time_ = kNever;  // In the window.
  TimePoint update_time_ = kLongAgo;
  TimePoint next_save_time_ = kLongAgo;  // Of an attempt that starts now.
  Duration frame_period_{};
};

}  // namespace tfb
