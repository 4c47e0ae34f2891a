// These tests count work and bytes at several sizes of the state. None reads a clock.
#pragma once

#include "cluster_fixture.h"

namespace tfb {

// Its receivers have kMaxSlotCount slots.
inline ClusterState make_large_cluster(std::size_t sender_count, std::size_t receiver_count) {
  ClusterState state = make_running_cluster(sender_count, std::vector<double>(receiver_count, 100));
  for (ReceiverRecord& receiver : state.receivers) receiver.profile.slot_count = kMaxSlotCount;
  return state;
}

inline AssignFrame make_assignment(const ClusterState& state, FrameId frame_id, ReceiverId id) {
  const ReceiverRecord& receiver = state.get_receiver(id);
  return {{kRunId, frame_id},
          id,
          receiver.incarnation,
          receiver.assignment_count + 1,
          UINT64_MAX,
          64,
          64};
}

inline SaveFrame make_save(const ClusterState& state, FrameId frame_id) {
  const FrameKey key{kRunId, frame_id};
  return {key, state.frames.at(key).attempt, {}, FrameDigest{frame_id + 1}};
}

inline void save_frames(ClusterState& state, FrameRange range, ReceiverId id) {
  for (FrameId frame_id = range.first; frame_id <= range.last; ++frame_id) {
    Effects effects;
    ASSERT_TRUE(apply_command(state, make_assignment(state, frame_id, id), effects));
    ASSERT_TRUE(apply_command(state, make_save(state, frame_id), effects));
  }
}

}  // namespace tfb
