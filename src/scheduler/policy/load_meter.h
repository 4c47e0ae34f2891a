#pragma once

#include "scheduler/state/cluster_state.h"

namespace tfb {

// The rate at which complete frames arrive, and what it means for the receivers' shares. The rate
// comes from the frames' own times, so the backlog of an outage does not raise it.
class LoadMeter {
 public:
  explicit LoadMeter(const ClusterState& state) : state_(state) {}

  // Call when every piece of a frame has been reported.
  void record_arrival(TimePoint first_piece_time);

  // At most the farm's capacity. Both are 0 until 128 frames have arrived.
  double get_frame_rate_hz() const { return frame_rate_hz_; }
  double get_utilisation() const { return utilisation_; }
  // Frames that are assigned within this time can be saved in any order without breaking the
  // balance bound of the smallest share.
  Duration get_reorder_tolerance() const { return reorder_tolerance_; }

 private:
  const ClusterState& state_;
  double frame_rate_hz_ = 0;
  double utilisation_ = 0;
  Duration reorder_tolerance_ = Duration::max();
  std::size_t sample_frame_count_ = 0;
  TimePoint sample_start_time_ = kLongAgo;
  TimePoint newest_frame_time_ = kLongAgo;
};

}  // namespace tfb
