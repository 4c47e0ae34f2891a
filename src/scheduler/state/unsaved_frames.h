#pragma once

#include "scheduler/state/cluster_state.h"

namespace tfb {

// Returns the keys of the frames without an outcome, ascending. It skips each span of the history
// at once, so its work does not grow with the saved frames.
inline std::vector<FrameKey> list_unsaved_frames(const ClusterState& state) {
  std::vector<FrameKey> keys;
  const auto& spans = state.history.ranges.spans;
  for (auto entry = state.frames.begin(); entry != state.frames.end();) {
    FrameKey last_key = entry->first;
    if (!entry->second.is_saved) {
      keys.push_back(last_key);
    } else if (state.find_active_run(last_key.run_id) == nullptr) {
      last_key.frame_id = kMaxFrameId;
    } else if (state.history.ranges.find_outcome(last_key)) {
      last_key.frame_id = std::prev(spans.upper_bound(last_key))->second.last;
    }
    entry = state.frames.upper_bound(last_key);
  }
  return keys;
}

// Returns the keys of the unsaved frames with an open attempt, ascending.
inline std::vector<FrameKey> list_building_frames(const ClusterState& state) {
  std::vector<FrameKey> keys;
  for (const ReceiverRecord& receiver : state.receivers) {
    for (const OpenAttempt& attempt : receiver.open_attempts) {
      if (!attempt.is_saved) keys.push_back(attempt.key);
    }
  }
  std::ranges::sort(keys);
  return keys;
}

}  // namespace tfb
