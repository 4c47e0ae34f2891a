#include "node/scheduler/replica_mesh.h"

#include <algorithm>
#include <array>

#include "base/codec.h"
#include "base/log.h"
#include "node/replica_dialing.h"

namespace tfb {
namespace {

// A follower forwards the statuses of many senders, so its connection gets as many reads as a slice
// of the nodes' connections. See journal/leader-load.md.
constexpr MessageLimits kMeshLimits{
    .max_queued_bytes = 64 << 20, .max_read_count = 32, .has_parts = true};
// Precedes an IdentityMessage. No other message begins with it.
constexpr std::uint8_t kIdentityPrefix = 0xFF;
// A message of its own. No other message begins with it.
constexpr std::array<std::uint8_t, 1> kBusyNotice{0xFE};

// Two processes can have one name. The one that a peer reaches by dialing has the address. Peers
// can differ in that, so the decision needs the leader: it is that peer, or the dialed process.
struct IdentityMessage {
  enum class Type : std::uint8_t {
    kHello,      // The first on a connection, with the source's token.
    kProbe,      // On a dialed connection, with another token that has connected under that name.
    kProbeEcho,  // It shows that the dialed process is no predecessor of that other one.
    kDuplicate,  // To the other one, which then exits.
    kCount
  };

  Type type{};
  std::uint64_t process_token = 0;
  bool is_leader = false;  // In kProbeEcho.
};

void send_identity(MessageConnection& connection, const IdentityMessage& identity) {
  Bytes message{kIdentityPrefix};
  append_encoded(identity, message);
  connection.send_message(message);
}

}  // namespace

ReplicaMesh::ReplicaMesh(NodeContext& context, Callbacks callbacks)
    : context_(context),
      callbacks_(std::move(callbacks)),
      links_(count_nodes(context.config, NodeRole::kScheduler)) {
  for (ReplicaIndex peer = 0; peer < links_.size(); ++peer) {
    if (peer == context.node.index) continue;
    Link& link = links_[peer];
    const DialOptions options = make_replica_dial_options(context, peer);
    link.name = options.peer_name;
    link.dialer.emplace(context.loop, context.credentials, options,
                        [this, peer](FileDescriptor socket) {
                          adopt_socket(peer, links_[peer].dialed, std::move(socket));
                        });
    link.dialer->start_dialing();
  }
}

void ReplicaMesh::adopt_accepted_socket(FileDescriptor socket, const std::string& name) {
  const auto link = std::find_if(links_.begin(), links_.end(), [&](const Link& candidate) {
    return candidate.dialer && candidate.name == name;
  });
  if (link == links_.end()) return log_warning("unknown_replica", {{"replica", name}});
  adopt_socket(link - links_.begin(), link->accepted, std::move(socket));
}

void ReplicaMesh::queue_message(ReplicaIndex peer, ByteView message) {
  Link& link = links_[peer];
  const bool uses_dialed = link.dialed && (context_.node.index < peer || !link.accepted);
  auto& connection = uses_dialed ? link.dialed : link.accepted;
  if (connection) connection->queue_message(message);
}

void ReplicaMesh::flush_messages() {
  for (Link& link : links_) {
    if (link.dialed) link.dialed->flush_messages();
    if (link.accepted) link.accepted->flush_messages();
  }
}

// On both connections: the peer gives up one whose data this replica leaves unread for too long.
void ReplicaMesh::send_busy_notices() {
  const std::lock_guard lock(connection_mutex_);
  for (Link& link : links_) {
    if (link.dialed) link.dialed->send_from_other_thread(kBusyNotice);
    if (link.accepted) link.accepted->send_from_other_thread(kBusyNotice);
  }
}

void ReplicaMesh::update_addresses() {
  for (ReplicaIndex peer = 0; peer < links_.size(); ++peer) {
    Link& link = links_[peer];
    if (link.dialer && link.dialer->set_endpoint(context_.replica_directory.get_endpoint(peer))) {
      link.is_dialed_outdated = true;
      link.dialer->start_dialing();  // A paused process at the old address keeps its connection.
    }
    if (link.dialed) context_.replica_directory.send_addresses(*link.dialed);
    if (link.accepted) context_.replica_directory.send_addresses(*link.accepted);
  }
}

void ReplicaMesh::adopt_socket(ReplicaIndex peer, std::optional<MessageConnection>& connection,
                               FileDescriptor socket) {
  if (!links_[peer].is_connected()) log_info("replica_connected", {{"replica", links_[peer].name}});
  set_replica_link_timeout(context_, socket.get());
  Link& link = links_[peer];
  const bool is_dialed = &connection == &link.dialed;
  (is_dialed ? link.dialed_token : link.accepted_token) = 0;
  if (is_dialed) link.is_dialed_outdated = false;
  const auto receive_message = [=, this](ByteView message) {
    if (std::ranges::equal(message, kBusyNotice)) {
      callbacks_.on_busy_notice(peer);
      return true;
    }
    return message.front() == kIdentityPrefix
               ? receive_identity(links_[peer], is_dialed, message.subspan(1))
               : callbacks_.on_message(peer, message);
  };
  const std::lock_guard lock(connection_mutex_);
  connection.emplace(context_.loop, std::move(socket), kMeshLimits,
                     context_.replica_directory.intercept_addresses(receive_message),
                     std::bind_front(&ReplicaMesh::handle_close, this, peer, std::ref(connection)));
  context_.replica_directory.send_addresses(*connection);
  send_identity(*connection, {IdentityMessage::Type::kHello, process_token_});
}

bool ReplicaMesh::receive_identity(Link& link, bool is_dialed, ByteView message) {
  using enum IdentityMessage::Type;
  const auto identity = decode<IdentityMessage>(message);
  if (!identity) return false;
  const std::uint64_t token = identity->process_token;
  if (identity->type == kHello) {
    (is_dialed ? link.dialed_token : link.accepted_token) = token;
    if (link.dialed && link.accepted && link.dialed_token != 0 && link.accepted_token != 0 &&
        link.dialed_token != link.accepted_token) {
      send_identity(*link.dialed, {kProbe, link.accepted_token});
    }
  } else if (identity->type == kProbe) {
    send_identity(*(is_dialed ? link.dialed : link.accepted),
                  {kProbeEcho, token, callbacks_.is_leader()});
  } else if (identity->type == kProbeEcho) {
    if (link.accepted && link.accepted_token == token && !link.is_dialed_outdated &&
        (identity->is_leader || callbacks_.is_leader())) {
      send_identity(*link.accepted, {kDuplicate, token});
    }
  } else if (token == process_token_) {
    callbacks_.on_duplicate(link.name);
  }
  return true;
}

void ReplicaMesh::handle_close(ReplicaIndex peer, std::optional<MessageConnection>& connection,
                               const std::string& cause) {
  Link& link = links_[peer];
  {
    const std::lock_guard lock(connection_mutex_);
    connection.reset();
  }
  if (!link.dialed) link.dialer->start_dialing();
  if (link.is_connected()) return;
  log_warning("replica_disconnected", {{"replica", link.name}, {"cause", cause}});
  callbacks_.on_disconnected(peer);
}

}  // namespace tfb
