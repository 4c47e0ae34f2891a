// A replica's connections to the other replicas.
#pragma once

#include <mutex>

#include "net/dialer.h"
#include "node/node_context.h"

namespace tfb {

// Both replicas of a pair dial, so a restarted or moved one is connected without waiting for the
// other. Both send on the connection that the lower index dialed, while that one exists.
class ReplicaMesh {
 public:
  struct Callbacks {
    // Returns false if the message is malformed.
    std::function<bool(ReplicaIndex peer, ByteView message)> on_message;
    // The peer has called send_busy_notices.
    std::function<void(ReplicaIndex peer)> on_busy_notice;
    // The last connection to the peer has ended.
    std::function<void(ReplicaIndex peer)> on_disconnected;
    // That replica reaches another process at the address of this one.
    std::function<void(const std::string& peer_name)> on_duplicate;
    std::function<bool()> is_leader;
  };

  ReplicaMesh(NodeContext& context, Callbacks callbacks);

  // For a connection that the scheduler `name` dialed. An unknown name is refused.
  void adopt_accepted_socket(FileDescriptor socket, const std::string& name);
  // Discards the message if the peer is not connected. Nothing is written before flush_messages.
  void queue_message(ReplicaIndex peer, ByteView message);
  void flush_messages();
  // Tells the peers that this replica is in a long step. Only this method is thread-safe.
  void send_busy_notices();
  // Call it when the replica directory has changed.
  void update_addresses();

 private:
  struct Link {
    std::string name;
    std::optional<Dialer> dialer;  // Empty for this replica.
    std::optional<MessageConnection> dialed;
    std::optional<MessageConnection> accepted;
    std::uint64_t dialed_token = 0;  // Of the process at the other end; 0 until it is known.
    std::uint64_t accepted_token = 0;
    bool is_dialed_outdated = false;  // The replica has moved since `dialed` was opened.

    bool is_connected() const { return dialed || accepted; }
  };

  void adopt_socket(ReplicaIndex peer, std::optional<MessageConnection>& connection,
                    FileDescriptor socket);
  bool receive_identity(Link& link, bool is_dialed, ByteView message);
  void handle_close(ReplicaIndex peer, std::optional<MessageConnection>& connection,
                    const std::string& cause);

  NodeContext& context_;
  Callbacks callbacks_;
  const std::uint64_t process_token_ = create_process_token();
  std::mutex connection_mutex_;  // Held to create or destroy a connection, and by another thread.
  std::vector<Link> links_;      // Indexed by ReplicaIndex.
};

}  // namespace tfb
