// Encodes or copies a state in slices, whose work does not grow with the frames. The result is the
// state at the construction, whatever commands are applied between the slices.
// See journal/sliced-state.md.
#pragma once

#include "scheduler/state/cluster_state.h"

namespace tfb {

class StateEncoder {
 public:
  static constexpr std::size_t kSliceBytes = 256 << 10;  // They take about 1 ms.

  explicit StateEncoder(const ClusterState& state);

  // Appends the next part of encode(state). Equal states have equal parts. Returns true, and must
  // not be called again, after the last.
  bool append_slice(Bytes& output);

 private:
  Bytes prefix_;  // The encoding before the receivers.
  std::deque<ReceiverRecord> receivers_;
  Bytes infix_;
  FrameTable::Reader frames_;
  Bytes suffix_;
};

class StateCopier {
 public:
  static constexpr std::size_t kSliceFrameCount = 16384;  // They take about 2 ms.

  explicit StateCopier(const ClusterState& state);

  // Returns the copy, and must not be called again, after the last slice.
  std::optional<ClusterState> copy_slice();

 private:
  ClusterState copy_;
  FrameTable::Reader frames_;
};

}  // namespace tfb
