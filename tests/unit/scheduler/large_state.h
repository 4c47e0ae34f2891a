#pragma once

#include "cluster_fixture.h"

namespace tfb {

// A state of one sender and one receiver, in which the even ids below 2 * frame_count are saved
// frames without an owner.
inline ClusterState make_large_state(FrameId frame_count) {
  ClusterState state = make_running_cluster(1, {1});
  for (FrameId index = 0; index < frame_count; ++index) {
    state.frames[{kRunId, 2 * index}] = {.is_saved = true,
                                         .frame_bytes = 128,
                                         .payload_bytes = 100,
                                         .frame_digest = FrameDigest{UINT64_MAX - index}};
  }
  return state;
}

}  // namespace tfb
