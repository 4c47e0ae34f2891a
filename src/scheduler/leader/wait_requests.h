#pragma once

#include "scheduler/health/farm_monitor.h"

namespace tfb {

CommandResult answer_wait_request(const WaitRequest& request, const ClusterState& committed_state,
                                  const FarmMonitor& farm, TimePoint now);

}  // namespace tfb
