// An operator's access to the replicas. It asks them concurrently, so none can hold it up.
#pragma once

#include <stop_token>

#include "config/cluster_config.h"
#include "operator/client/cluster_view.h"
#include "operator/client/replica_channel.h"

namespace tfb {

class ClusterClient {
 public:
  // `role` is kObserver or kOperator. Throws ConfigError if its key cannot be read. After
  // `cancellation`, a method throws CancellationError where it would wait or repeat a request.
  ClusterClient(const ClusterConfig& config, PeerRole role, std::stop_token cancellation = {});

  // Returns soon after the leader's answer. Without one, it outlasts an election, and waits until
  // `deadline` only while no replica has either answered or failed.
  ClusterView fetch_view(TimePoint deadline);
  // The same, with the answer to `query` in the best status.
  ClusterView fetch_view(TimePoint deadline, const WaitQuery& query);
  // The same, with the answers to a LedgerEndRequest.
  ClusterView fetch_ledger_ends(TimePoint deadline);
  // Throws OperatorError if no leader has answered at the deadline.
  ClusterStatus fetch_leader_status(TimePoint deadline);
  // Repeats the command until a leader completes or refuses it. Throws OperatorError at the
  // deadline; the command may then have been committed.
  CommandResult submit_command(const OperatorCommand& command, TimePoint deadline);
  std::optional<OperatorReply> exchange_request(ReplicaIndex replica_index,
                                                const OperatorRequest& request, TimePoint deadline);

 private:
  // `grace_period` is how long the other replicas may answer after the leader.
  ClusterView collect_statuses(TimePoint deadline, Duration grace_period,
                               const OperatorRequest& request = StatusRequest{});
  void check_cancellation() const;

  std::stop_token cancellation_;
  Credentials credentials_;
  EventLoop loop_;
  std::vector<std::string> names_;
  std::vector<std::unique_ptr<ReplicaChannel>> channels_;
};

}  // namespace tfb
