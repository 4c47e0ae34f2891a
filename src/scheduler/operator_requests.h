#pragma once

#include "scheduler/distribution/replica_interface.h"
#include "scheduler/policy/leader.h"

namespace tfb {

struct RequestContext {
  Leader& leader;
  const FarmMonitor& farm;
  const ReplicaOptions& options;
  double frame_rate_hz = 0;
  TimePoint now;
};

// Refuses `command`, or proposes its log commands. kDone holds once those are committed.
CommandResult execute_operator_command(const OperatorCommand& command,
                                       const RequestContext& context);

}  // namespace tfb
