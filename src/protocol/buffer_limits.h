// The limits that the cluster file's parser, the preflight checks and the buffers share.
#pragma once

#include <algorithm>

#include "protocol/ids.h"

namespace tfb {

inline constexpr std::uint64_t kMaxDescriptorCount = 1 << 22;  // The highest max_piece_count.

// The extra entries of a slot's piece table: senders can be added while a receiver holds frames.
constexpr std::uint32_t count_spare_pieces(std::uint32_t sender_count) {
  return std::min<std::uint32_t>(64, kMaxSenderCount - sender_count);
}

}  // namespace tfb
