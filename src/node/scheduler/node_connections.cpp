#include "node/scheduler/node_connections.h"

#include "base/log.h"

namespace tfb {
namespace {

constexpr MessageLimits kLimits{.has_parts = true};
// A write takes about 10 us, so a slice delays replica traffic by about 0.3 ms.
constexpr int kSliceConnectionCount = 32;

}  // namespace

void NodeConnections::adopt_socket(FileDescriptor socket, const std::string& name) {
  const ConnectionId id{++last_id_};
  const auto handle_close = [this, id, name](const std::string& cause) {
    log_warning("node_disconnected", {{"peer", name}, {"cause", cause}});
    connections_.erase(id);
    callbacks_.on_disconnected(id);
  };
  const auto position =
      connections_.try_emplace(id, loop_, std::move(socket), kLimits,
                               std::bind_front(callbacks_.on_message, id), handle_close);
  directory_.send_addresses(position.first->second);
}

void NodeConnections::queue_message(ConnectionId connection, ByteView message) {
  const auto found = connections_.find(connection);
  if (found == connections_.end()) return;
  // A connection with queued bytes is either listed or waits for its socket.
  if (found->second.get_queued_bytes() == 0) unflushed_.push_back(connection);
  found->second.queue_message(message);
}

bool NodeConnections::is_congested(ConnectionId connection) const {
  const auto found = connections_.find(connection);
  return found != connections_.end() &&
         found->second.get_queued_bytes() > kLimits.max_queued_bytes / 4;
}

void NodeConnections::flush_slice() {
  for (int count = 0; count < kSliceConnectionCount && !unflushed_.empty(); ++count) {
    const auto found = connections_.find(unflushed_.front());
    unflushed_.pop_front();
    if (found != connections_.end()) found->second.flush_messages();
  }
}

void NodeConnections::send_addresses() {
  for (auto& entry : connections_) directory_.send_addresses(entry.second);
}

}  // namespace tfb
