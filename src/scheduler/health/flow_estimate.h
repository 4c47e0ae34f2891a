#pragma once

#include <cstdint>

namespace tfb {

// Moving averages over the attempts that have ended. The followers get a copy with each batch
// round.
struct FlowEstimate {
  std::uint32_t sample_count = 0;  // Saturates at kAverageSampleCount.
  bool has_met_limit =
      false;  // Attempts have queued, and the farm has not shown the offered rate since.
  double open_count = 0;
  double duration_s = 0;
  double save_interval_s = 0;
  double wire_time_s = 0;
  double frame_bytes = 0;
  double undeclared_time_s = 0;  // The part of wire_time_s that no declared link explains.
  // What an attempt without a queue needs beyond its wire time, such as the round trip through the
  // log.
  double overhead_s_per_byte = 0;
  double stale_weight = 1;  // In the averages, of the samples from before the duration changed.
  // The duration when it became steady, and the range of open_count since then.
  double steady_duration_s = 0;
  double min_open_count = 0;
  double max_open_count = 0;
  double stall_time_s = 0;  // The part of duration_s in which a node did not run.
};

}  // namespace tfb
