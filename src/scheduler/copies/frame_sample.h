#pragma once

#include <span>
#include <vector>

#include "scheduler/assignment/extent_planner.h"

namespace tfb {

// The part of one receiver's waiting frames that a periodic scan visits, so that its time does not
// grow with them: the first, and a window of the others that advances with `scan_index`.
inline std::vector<FrameKey> sample_frames(std::span<const FrameKey> keys, std::size_t scan_index) {
  constexpr std::size_t kCount = kMaxWaitingFrameCount;
  if (keys.size() <= 2 * kCount) return {keys.begin(), keys.end()};
  std::vector<FrameKey> sample(keys.begin(), keys.begin() + kCount);
  const std::span others = keys.subspan(kCount);
  for (std::size_t index = 0; index < kCount; ++index)
    sample.push_back(others[(scan_index * kCount + index) % others.size()]);
  return sample;
}

}  // namespace tfb
