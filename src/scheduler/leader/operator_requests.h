#pragma once

#include "scheduler/distribution/replica_interface.h"
#include "scheduler/leader/command_proposer.h"

namespace tfb {

struct RequestContext {
  CommandProposer& proposer;
  const FarmMonitor& farm;
  const ReplicaOptions& options;
  double frame_rate_hz = 0;
  TimePoint now;
};

using Refusal = std::optional<std::string>;

// What a request does if it is not refused.
struct RequestPlan {
  // Returns the result of a request that depends on facts which the leader does not know yet.
  Refusal defer_request(std::string cause) {
    is_deferred = true;
    return cause;
  }

  std::vector<Command> commands;
  std::vector<std::string> node_names;  // The changed nodes, or those that cause a refusal.
  std::string message;                  // As in CommandResult, like the next two.
  std::vector<CommandWarning> warnings;
  WaitRequest wait;
  bool is_deferred = false;  // The refusal is temporary: the client repeats the request.
};

// Refuses `command`, or proposes its log commands as one entry. kDone holds once that is committed.
CommandResult execute_operator_command(const OperatorCommand& command,
                                       const RequestContext& context);

}  // namespace tfb
