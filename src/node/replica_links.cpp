#include "node/replica_links.h"

#include <algorithm>

#include "base/log.h"
#include "node/replica_dialing.h"
#include "protocol/messages.h"

namespace tfb {
namespace {

constexpr MessageLimits kLimits{.has_parts = true};
// For how long a receiver without any link leaves a replica undialed while it waits for another.
constexpr Duration kDialTurnTimeout = 5 * kReceiverRedialPeriod;

}  // namespace

ReplicaLinks::ReplicaLinks(NodeContext& context, Callbacks callbacks)
    : context_(context),
      callbacks_(std::move(callbacks)),
      is_dial_rate_limited_(context.node.role == NodeRole::kReceiver),
      links_(count_nodes(context.config, NodeRole::kScheduler)),
      turn_timer_(context.loop, std::bind_front(&ReplicaLinks::end_turn, this)) {
  for (ReplicaIndex replica = 0; replica < links_.size(); ++replica) {
    Link& link = links_[replica];
    DialOptions options = make_replica_dial_options(context, replica);
    if (is_dial_rate_limited_) {
      options.get_min_delay = std::bind_front(&ReplicaLinks::get_min_dial_delay, this);
      options.on_failure = std::bind_front(&ReplicaLinks::handle_dial_failure, this, replica);
    }
    link.name = options.peer_name;
    link.dialer.emplace(context.loop, context.credentials, options,
                        std::bind_front(&ReplicaLinks::adopt_socket, this, replica));
    link.dialer->start_dialing();
  }
  context.replica_directory.set_change_callback([this] {
    for (ReplicaIndex replica = 0; replica < links_.size(); ++replica) {
      Link& link = links_[replica];
      // A paused process at the old address keeps its connection open.
      if (link.dialer->set_endpoint(context_.replica_directory.get_endpoint(replica)) &&
          link.connection) {
        link.dialer->start_dialing();
      }
    }
  });
}

void ReplicaLinks::send_message(ReplicaIndex replica, ByteView message) {
  auto& connection = links_[replica].connection;
  // Only a report can be that large, and reports are repeated.
  if (!connection ||
      (connection->is_sending_parts() && message.size() > MessageLimits::kMaxPartBytes)) {
    return;
  }
  connection->send_message(message);
}

void ReplicaLinks::add_metrics(MetricsPage& page) const {
  page.add_gauge("connected_replicas", "Replicas that this node has a connection to.",
                 count_connections());
}

std::size_t ReplicaLinks::count_connections() const {
  return std::ranges::count_if(links_,
                               [](const Link& link) { return link.connection.has_value(); });
}

// One link is enough while its replica works, and one of a majority always does.
Duration ReplicaLinks::get_min_dial_delay() const {
  const std::size_t count = count_connections();
  const Duration delay =
      get_spare_link_delay(count_expected_nodes(context_.config, NodeRole::kReceiver));
  if (count == 0) return {};
  return 2 * count > links_.size() ? delay : delay / 2;
}

// Without any link, the replicas are dialed in turn. When they all restart, each then has to greet
// only a part of the receivers before frames can be built.
void ReplicaLinks::handle_dial_failure(ReplicaIndex replica, bool is_timeout) {
  if (count_connections() > 0) return;
  // The answer to the overdue attempt may still come.
  if (!is_timeout) {
    links_[replica].dialer->stop_dialing();
    turn_timer_.set_timeout(kDialTurnTimeout);
  }
  Dialer& next = *links_[(replica + 1) % links_.size()].dialer;
  // For a dialer that is active, another delay would only postpone the attempt.
  if (!next.is_dialing()) next.reschedule_dialing();
}

// A paused replica accepts a connection, and fails it only after the handshake timeout.
void ReplicaLinks::end_turn() {
  if (count_connections() > 0) return;
  for (Link& link : links_) {
    if (!link.dialer->is_dialing()) link.dialer->reschedule_dialing();
  }
}

// The delay depends on the number of links, which has changed.
void ReplicaLinks::reschedule_dialers(const Link* excluded_link) {
  if (!is_dial_rate_limited_) return;
  for (Link& link : links_) {
    if (!link.connection && &link != excluded_link) link.dialer->reschedule_dialing();
  }
}

void ReplicaLinks::adopt_socket(ReplicaIndex replica, FileDescriptor socket) {
  if (links_[replica].connection) callbacks_.on_connected(replica, false);
  local_host_ = get_local_address(socket.get()).get_endpoint().host;
  // One link keeps its long timeout, so that it survives a path that has become longer than the
  // short one.
  if (links_.size() < 3 || replica != context_.node.index % links_.size())
    set_replica_link_timeout(context_, socket.get());
  links_[replica].connection.emplace(context_.loop, std::move(socket), kLimits,
                                     context_.replica_directory.intercept_addresses(
                                         std::bind_front(callbacks_.on_message, replica)),
                                     std::bind_front(&ReplicaLinks::handle_close, this, replica));
  if (count_connections() == 1) reschedule_dialers();
  log_info("replica_connected", {{"replica", links_[replica].name}});
  callbacks_.on_connected(replica, true);
}

void ReplicaLinks::handle_close(ReplicaIndex replica, const std::string& cause) {
  Link& link = links_[replica];
  log_warning("replica_disconnected", {{"replica", link.name}, {"cause", cause}});
  link.connection.reset();
  reschedule_dialers(&link);
  link.dialer->start_dialing();
  callbacks_.on_connected(replica, false);
}

}  // namespace tfb
