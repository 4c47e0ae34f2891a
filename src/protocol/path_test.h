#pragma once

#include <vector>

#include "protocol/attempt.h"

namespace tfb {

// The leader's latest request that every receiver test its data connections.
struct PathTest {
  LogPosition position = 0;
  std::vector<SenderId> senders;  // Empty for all.
  // Above 1, a receiver tests only the senders whose id equals its own modulo this.
  std::uint32_t group_count = 1;
};

}  // namespace tfb
