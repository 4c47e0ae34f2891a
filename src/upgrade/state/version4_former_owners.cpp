// Format version 4 has no ReceiverRecord::disowned_frames.
#include "scheduler/state/transition.h"

namespace tfb {

void Transition::index_version4_former_owners() {
  for (ReceiverRecord& receiver : state_.receivers) receiver.disowned_frames.clear();
  for (const auto& [key, frame] : state_.frames) {
    const std::size_t index = to_integer(frame.copies.retired_owner_id);
    if (frame.is_saved && !frame.receiver_id && index < state_.receivers.size() &&
        state_.receivers[index].profile.is_job) {
      state_.receivers[index].disowned_frames.push_back(key);
    }
  }
}

}  // namespace tfb
