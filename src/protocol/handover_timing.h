// How a superseded receiver process reports the frames that it still has. See
// docs/internals/protocol.md.
#pragma once

#include "protocol/tuning.h"

namespace tfb {

// A new leader thus has the report within one failover, even if one is lost.
inline constexpr Duration kHandoverReportPeriod = kRegistrationRetryPeriod / 2;
// After this silence, the process's copies count as lost, and its workers as ended.
inline constexpr Duration kHandoverTimeout = 5s;

}  // namespace tfb
