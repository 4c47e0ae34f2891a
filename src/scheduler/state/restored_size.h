#pragma once

#include "scheduler/state/cluster_state.h"

namespace tfb {

// A restored frame did fit a slot, which `max_frame_bytes`, with the bound of its padding, may
// exceed.
inline std::uint64_t cap_restored_size(const ClusterState& state, std::uint64_t max_frame_bytes,
                                       std::uint64_t payload_bytes) {
  std::uint64_t slot_bytes = 0;
  for (const ReceiverRecord& receiver : state.receivers) {
    slot_bytes = std::max(slot_bytes, receiver.profile.slot_bytes);
  }
  return slot_bytes >= get_aligned_size(payload_bytes) ? std::min(max_frame_bytes, slot_bytes)
                                                       : max_frame_bytes;
}

}  // namespace tfb
