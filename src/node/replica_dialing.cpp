#include "node/replica_dialing.h"

#include <netinet/tcp.h>

#include "protocol/messages.h"

namespace tfb {

// Every frame waits for an absent sender or majority, and none for an absent receiver. Receivers
// are also the most numerous, so they retry least often.
DialOptions make_replica_dial_options(const NodeContext& context, ReplicaIndex replica) {
  const bool is_receiver = context.node.role == NodeRole::kReceiver;
  // The time in which a sender would otherwise follow a new leader through another replica.
  const Timing& timing = context.config.timing;
  const Duration retry_period = is_receiver
                                    ? kReceiverRedialPeriod
                                    : std::clamp(timing.election_timeout + timing.replica_timeout,
                                                 kOverdueDelay, kReceiverRedialPeriod);
  return {.endpoint = context.replica_directory.get_endpoint(replica),
          .peer_name = get_node(context.config, NodeRole::kScheduler, replica).name,
          .source_address = context.node.control_source_address,
          .tune_socket =
              [is_receiver](int socket) {
                tune_control_socket(socket);
                // A receiver's messages travel over all its links at once.
                if (!is_receiver) shorten_retransmission_timeout(socket);
              },
          .connect_timeout = retry_period,
          .min_backoff = retry_period / kBackoffDivisor,
          .max_backoff = retry_period,
          .lookup_budget = std::make_shared<LookupBudget>(
              count_expected_nodes(context.config, context.node.role))};
}

// The retransmission backoff cannot be capped below 1 s, so a connection without acknowledgements
// is replaced instead. That happens after the time that a frame's deadline reserves for a failover.
void set_replica_link_timeout(const NodeContext& context, int socket) {
  if (context.node.role == NodeRole::kReceiver) return;
  const Timing& timing = context.config.timing;
  const Duration timeout = std::max(timing.drop_margin, timing.election_timeout);
  set_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(timeout / 1ms));
}

}  // namespace tfb
