#include "node/replica_dialing.h"

#include <netinet/tcp.h>

#include "protocol/messages.h"

namespace tfb {

// Every frame waits for an absent sender or majority, and none for an absent receiver. Receivers
// are also the most numerous, so they retry least often.
DialOptions make_replica_dial_options(const NodeContext& context, ReplicaIndex replica) {
  constexpr Duration kRetryPeriods[] = {50ms, 80ms, kReceiverRedialPeriod};  // Indexed by NodeRole.
  const Duration retry_period = kRetryPeriods[to_integer(context.node.role)];
  return {.endpoint = context.replica_directory.get_endpoint(replica),
          .peer_name = get_node(context.config, NodeRole::kScheduler, replica).name,
          .source_address = context.node.control_source_address,
          .tune_socket =
              [role = context.node.role](int socket) {
                tune_control_socket(socket);
                // A receiver's messages travel over all its links at once.
                if (role != NodeRole::kReceiver) shorten_retransmission_timeout(socket);
              },
          .connect_timeout = retry_period,
          .min_backoff = context.node.role == NodeRole::kReceiver ? retry_period / 3 : 10ms,
          .max_backoff = retry_period};
}

// The retransmission backoff cannot be capped below 1 s, so a connection without acknowledgements
// is replaced instead. The longest gap between its retransmissions is about half of this timeout.
void set_replica_link_timeout(const NodeContext& context, int socket) {
  if (context.node.role == NodeRole::kReceiver) return;
  const Duration timeout = 10 * context.config.timing.election_timeout;
  set_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(timeout / 1ms));
}

}  // namespace tfb
