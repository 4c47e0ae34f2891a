#pragma once

#include <vector>

#include "protocol/attempt.h"

namespace tfb {

// The leader's latest request that every receiver test its data connections.
struct PathTest {
  LogPosition position = 0;
  std::vector<SenderId> senders;  // Empty for all.
};

}  // namespace tfb
