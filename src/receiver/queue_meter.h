#pragma once

#include <map>

#include "base/sliding_windows.h"
#include "protocol/stall_sampler.h"

namespace tfb {

// What a receiver reports about its queues: the load of its link, the lateness of its timers,
// its stalls, and the echoes from which the replicas time its control connections.
class QueueMeter {
 public:
  // No single frame occupies a link for the whole drop age.
  explicit QueueMeter(const Timing& timing) : link_use_(timing.get_drop_age()), stalls_(timing) {}

  void record_view(ViewTimestamp timestamp, TimePoint now);
  // A frame has just been received over a link of this rate, or of an unknown one if that is 0.
  void record_frame(std::uint64_t frame_bytes, std::uint64_t payload_bytes_per_s) {
    new_wire_time_ += compute_wire_time(frame_bytes, payload_bytes_per_s);
  }
  void advance_time(TimePoint now);
  // Call it after advance_time, with the receiver's next deadline.
  void watch_deadline(TimePoint deadline);

  // As of the latest advance_time.
  QueueReport create_report() const;
  std::vector<ViewEcho> take_echoes();

 private:
  struct ViewArrival {
    ViewTimestamp timestamp;
    TimePoint time;
  };

  TimePoint now_ = kLongAgo;
  TimePoint deadline_ = kNever;
  Duration new_wire_time_{};
  BusyWindow link_use_;
  StallSampler stalls_;
  DelayWindow timer_lateness_{kQueueWindow, kMinDelaySampleCount};
  std::map<ReplicaIndex, ViewArrival> unanswered_views_;
};

}  // namespace tfb
