// A scheduler's end of the connections of operators, and of replicas that copy its ledger.
#pragma once

#include "ledger/ledger.h"
#include "net/event_loop.h"
#include "net/identity.h"
#include "operator/wait_scanner.h"

namespace tfb {

// Sockets, encoding and ledger queries are on the service's own threads. Only the calls of
// `replica` run on `replica_loop`, as tasks; call Replica::advance_time after them as usual.
// Construct it, call it and destroy it on that loop's thread. The arguments outlive it.
class OperatorService {
 public:
  OperatorService(EventLoop& replica_loop, Replica& replica, Ledger& ledger);
  ~OperatorService();

  // `peer` has the role kObserver or kOperator.
  void adopt_connection(FileDescriptor socket, const Peer& peer);
  WaitScanner& get_scanner();
  // See ReplicaOutput::complete_command. Request ids are below 2^63.
  void complete_command(std::uint64_t request_id, const CommandResult& result);

 private:
  class Implementation;
  std::shared_ptr<Implementation> implementation_;
};

}  // namespace tfb
