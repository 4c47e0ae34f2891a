#pragma once

#include <algorithm>

#include "base/time.h"

namespace tfb {

// After a sender's exit, an idle receiver redials when its latest frame has this age, which is its
// next turn at the earliest. The restarted sender thus gets the handshakes in the order of the
// turns.
inline Duration get_idle_redial_age(double capacity_hz) {
  const std::chrono::duration<double> stride(std::min(1 / capacity_hz, 4.0));
  return std::chrono::duration_cast<Duration>(stride);
}

}  // namespace tfb
