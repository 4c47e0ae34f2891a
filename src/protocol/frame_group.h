// A frame group is a sequence of frames of one run that go to one receiver, with consecutive
// attempts. They share their packets, views and reports. See journal/frame-groups.md.
#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/tuning.h"

namespace tfb {

// The frames of a group end together, so this is added to their latency. It is within the
// allowance.
inline constexpr Duration kMaxGroupWireTime = 250ms;
// The same for retries. Saves refill their budget, so they at most double the number of groups.
inline constexpr Duration kMaxRetryGroupWireTime =
    scale_duration(kMaxGroupWireTime, kRetriesPerSave);
// A receiver reports the releases of a group this often. The leader would see each as a message.
inline constexpr Duration kReleaseReportDelay = 100ms;

// `share_hz` is the receiver's part of `frame_rate_hz`, and `wire_time` that of one frame on its
// link, or 0.
constexpr std::uint32_t get_max_group_size(double frame_rate_hz, double share_hz,
                                           std::uint32_t slot_count, Duration wire_time = {}) {
  if (frame_rate_hz < kMinGroupingRateHz) return 1;
  // One group is built while the workers have the previous one.
  double size = std::min(slot_count / 2.0, share_hz * to_seconds(kMaxTurnDuration));
  if (wire_time > 0ns) size = std::min(size, to_seconds(kMaxGroupWireTime) / to_seconds(wire_time));
  return static_cast<std::uint32_t>(std::max(size, 1.0));
}

}  // namespace tfb
