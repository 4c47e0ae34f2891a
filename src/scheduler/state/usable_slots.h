// How many frames a receiver can hold, for estimates and reports. No rule depends on it.
#pragma once

#include "scheduler/state/cluster_state.h"

namespace tfb {

inline std::uint64_t count_used_bytes(const ReceiverRecord& receiver) {
  std::uint64_t byte_count = 0;
  for (const FrameExtent& entry : receiver.extents.entries) byte_count += entry.extent.size_bytes;
  return byte_count;
}

// With buffer_bytes: its frames, and those of `frame_bytes` that its free extents have space for.
// Without `frame_bytes`, it takes the mean of the receiver's own frames.
inline std::uint32_t count_usable_slots(const ReceiverRecord& receiver,
                                        std::uint64_t frame_bytes = 0) {
  const std::vector<FrameExtent>& entries = receiver.extents.entries;
  if (frame_bytes == 0 && !entries.empty())
    frame_bytes = count_used_bytes(receiver) / entries.size();
  if (receiver.profile.buffer_bytes == 0 || frame_bytes == 0) return receiver.profile.slot_count;
  std::uint64_t frame_count = receiver.frames.size();
  std::uint64_t begin = 0;
  for (const FrameExtent& entry : entries) {
    frame_count += (entry.extent.offset_bytes - begin) / frame_bytes;
    begin = entry.extent.get_end();
  }
  frame_count += (receiver.profile.buffer_bytes - begin) / frame_bytes;
  return std::min<std::uint64_t>(frame_count, receiver.profile.slot_count);
}

// Of the frames that have extents; 0 without any.
inline std::uint64_t get_mean_extent_bytes(const ClusterState& state) {
  std::uint64_t byte_count = 0;
  std::uint64_t frame_count = 0;
  for (const ReceiverRecord& receiver : state.receivers) {
    byte_count += count_used_bytes(receiver);
    frame_count += receiver.extents.entries.size();
  }
  return byte_count / std::max<std::uint64_t>(frame_count, 1);
}

}  // namespace tfb
