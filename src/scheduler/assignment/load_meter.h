#pragma once

#include "protocol/timing.h"
#include "scheduler/state/cluster_state.h"

namespace tfb {

// The rate at which complete frames arrive, and what it means for the receivers' shares. The rate
// comes from the frames' own times, so the backlog of an outage does not raise it.
class LoadMeter {
 public:
  // `frame_rate_hz` is the previous leader's measurement, or 0.
  LoadMeter(const ClusterState& state, const PartitionState& partition, const Timing& timing,
            double frame_rate_hz)
      : state_(state), partition_(partition), min_sample_duration_(timing.stall_timeout) {
    set_frame_rate(frame_rate_hz);
  }

  // Call when every piece of a frame has been reported.
  void record_arrival(TimePoint first_piece_time);

  // At most the farm's capacity. Both are 0 until the first measurement.
  double get_frame_rate_hz() const { return frame_rate_hz_; }
  double get_utilisation() const { return utilisation_; }
  // The same, unless only the unfinished measurement shows at least kMinGroupingRateHz.
  double get_min_frame_rate_hz() const;
  double get_min_utilisation() const;
  // The frame rate, or the farm's capacity while that is unknown.
  double estimate_offered_rate_hz() const;

 private:
  void set_frame_rate(double frame_rate_hz);
  double sum_capacities_hz() const;

  const ClusterState& state_;
  const PartitionState& partition_;
  Duration min_sample_duration_;  // Frames arrive in batches.
  double frame_rate_hz_ = 0;
  double utilisation_ = 0;
  std::size_t sample_frame_count_ = 0;
  Duration longest_gap_{};  // Between two frames of the sample.
  TimePoint sample_start_time_ = kLongAgo;
  TimePoint newest_frame_time_ = kLongAgo;
};

}  // namespace tfb
