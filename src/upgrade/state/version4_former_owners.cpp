// Format version 4 has no ReceiverRecord::disowned_frames and no
// FrameCopies::unlisted_holder_names.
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

// That version keeps retired_owner_id when the frame gets its next owner. It does not store whether
// a lease or an operator has retired the job.
void Transition::list_version4_retired_jobs() {
  for (const auto& [key, frame] : state_.frames) {
    const FrameCopies& copies = frame.copies;
    const std::size_t index = to_integer(copies.retired_owner_id);
    const bool has_first_slot = frame.receiver_id && frame.attempt == AttemptId{} &&
                                copies.slot_position <= copies.save_position;
    if (!frame.is_saved || has_first_slot || index >= state_.receivers.size()) continue;
    const ReceiverRecord& job = state_.receivers[index];
    if (job.is_retired && job.profile.retire_after > 0ms &&
        (!job.has_left || copies.save_position < job.removal_position)) {
      state_.frames.at(key).copies.add_unlisted_holder(job.profile.name);
    }
  }
}

}  // namespace tfb
