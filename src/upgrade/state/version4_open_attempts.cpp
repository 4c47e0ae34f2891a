#include "scheduler/state/cluster_state.h"

namespace tfb {

void index_open_attempts(ClusterState& state) {
  for (ReceiverRecord& receiver : state.receivers) {
    receiver.open_attempts.clear();
    for (const FrameKey key : receiver.frames) {
      const FrameRecord* frame = state.find_frame(key);
      if (frame != nullptr && frame->attempt != AttemptId{})
        receiver.open_attempts.push_back(frame->describe_attempt(key));
    }
  }
}

}  // namespace tfb
