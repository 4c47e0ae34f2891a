// What operators and replicas ask a replica. A connection has one request at a time.
#pragma once

#include "ledger/query.h"
#include "protocol/operator_command.h"

namespace tfb {

struct StatusRequest {};

struct LedgerRequest {
  LedgerQuery query;
  // Answer although the replica is not caught up, or is still copying its ledger.
  bool accepts_stale_ledger = false;
};

// For a ReplicaStatus with only the leader, the term and the end of the ledger. Unlike that of a
// whole status, its cost does not grow with the farm.
struct LedgerEndRequest {};

using OperatorRequest =
    std::variant<StatusRequest, OperatorCommand, LedgerRequest, LedgerEndRequest, WaitQuery>;

struct ReplicaStatus {
  ClusterStatus cluster;
  LedgerState ledger;
  std::chrono::microseconds unix_time{};  // On the replica's clock, as in the records that it adds.
};

struct LedgerRefusal {
  std::string message;
};

using OperatorReply =
    std::variant<ReplicaStatus, CommandResult, LedgerPage, LedgerRefusal, WaitReport>;

inline constexpr std::size_t kMaxOperatorRequestBytes = 1 << 20;
inline constexpr std::size_t kMaxOperatorReplyBytes = 64 << 20;

}  // namespace tfb
