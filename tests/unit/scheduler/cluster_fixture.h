#pragma once

#include <gtest/gtest.h>

#include "scheduler/state/cluster_state.h"

namespace tfb {

inline constexpr RunId kRunId = 7;
inline constexpr FrameKey kKey{kRunId, 0};
inline constexpr ReceiverId kOwner{0};
inline constexpr std::uint32_t kSlotCount = 2;
inline constexpr std::uint64_t kSlotBytes = 4096;

inline RegisterReceiver make_registration(std::size_t index, double capacity_hz = 1) {
  return {{.name = "receiver-" + std::to_string(index),
           .slot_count = kSlotCount,
           .slot_bytes = kSlotBytes,
           .capacity_hz = capacity_hz},
          1};
}

// Returns a state with a running run of `sender_count` senders.
inline ClusterState make_running_cluster(std::size_t sender_count,
                                         const std::vector<double>& capacities_hz) {
  ClusterState state;
  Effects effects;
  RunInfo run{.run_id = kRunId, .state = RunState::kRunning};
  for (std::size_t index = 0; index < sender_count; ++index) {
    run.senders.push_back(static_cast<SenderId>(index));
    EXPECT_TRUE(apply_command(state, RegisterSender{run.senders.back(), {"sender"}, 1}, effects));
  }
  for (std::size_t index = 0; index < capacities_hz.size(); ++index) {
    EXPECT_TRUE(apply_command(state, make_registration(index, capacities_hz[index]), effects));
  }
  EXPECT_TRUE(apply_command(state, RunChanged{run}, effects));
  return state;
}

}  // namespace tfb
