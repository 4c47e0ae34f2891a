#pragma once

#include "base/checksum.h"
#include "base/codec.h"
#include "consensus/consensus.h"
#include "scheduler/state/cluster_state.h"

namespace tfb {

// For the epoch that follows `state`. `random_seed` differs in every process, and `unix_time`
// separates two continuations of one process, as from a snapshot of its virtual machine.
inline EpochId draw_epoch_id(const ClusterState& state, const Consensus& consensus,
                             std::uint64_t random_seed, std::chrono::microseconds unix_time) {
  const std::array<std::uint64_t, 4> words{random_seed, consensus.get_term(), state.position,
                                           static_cast<std::uint64_t>(unix_time.count())};
  const std::uint64_t branch_id = std::max<std::uint64_t>(
      compute_checksum(encode(consensus.get_recovery_id())) >> kBranchShift, 1);
  return EpochId{branch_id << kBranchShift |
                 compute_checksum(encode(words)) % (std::uint64_t{1} << kBranchShift)};
}

inline LogPosition get_position_offset(EpochId epoch_id) {
  return to_integer(epoch_id) % kMaxPositionOffset;
}

// See BeginTerm::base_state.
inline Bytes encode_base_state(const ClusterState& state) {
  return state.has_common_base() ? Bytes() : encode(state);
}

}  // namespace tfb
