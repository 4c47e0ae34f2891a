#pragma once

#include <set>

#include "ledger/ledger.h"
#include "net/event_loop.h"
#include "net/job_pool.h"
#include "protocol/messages.h"
#include "scheduler/distribution/replica_interface.h"

namespace tfb {

// Answers the senders' OutcomeRequests from the ledger, on another thread. Use it on the thread of
// `loop`, which must not run after its destruction. The arguments outlive it.
class OutcomeService {
 public:
  OutcomeService(EventLoop& loop, Ledger& ledger, ReplicaOutput& output)
      : loop_(loop), ledger_(ledger), output_(output) {}

  // See ReplicaOutput::look_up_outcomes. It is ignored while the connection has an open request.
  void add_request(ConnectionId connection, OutcomeRequest request, std::uint64_t record_count);

 private:
  EventLoop& loop_;
  Ledger& ledger_;
  ReplicaOutput& output_;
  std::set<ConnectionId> waiting_connections_;
  JobPool jobs_{1};
};

}  // namespace tfb
