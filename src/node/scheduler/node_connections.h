// A replica's connections from senders and receivers.
#pragma once

#include <deque>
#include <unordered_map>

#include "node/replica_directory.h"
#include "scheduler/replica.h"

namespace tfb {

class NodeConnections {
 public:
  struct Callbacks {
    // Returns false if the message is malformed.
    std::function<bool(ConnectionId connection, ByteView message)> on_message;
    std::function<void(ConnectionId connection)> on_disconnected;
  };

  NodeConnections(EventLoop& loop, const ReplicaDirectory& directory, Callbacks callbacks)
      : loop_(loop), directory_(directory), callbacks_(std::move(callbacks)) {}

  void adopt_socket(FileDescriptor socket, const std::string& name);
  // Discards the message if the connection has ended. Nothing is written before flush_slice.
  void queue_message(ConnectionId connection, ByteView message);
  bool is_congested(ConnectionId connection) const;
  // Writes to a few connections, in the order of their first queued message.
  void flush_slice();
  bool has_unflushed_messages() const { return !unflushed_.empty(); }
  // Call it when the replica directory has changed.
  void send_addresses();

 private:
  EventLoop& loop_;
  const ReplicaDirectory& directory_;
  Callbacks callbacks_;
  std::uint64_t last_id_ = 0;
  std::unordered_map<ConnectionId, MessageConnection> connections_;
  std::deque<ConnectionId> unflushed_;
};

}  // namespace tfb
