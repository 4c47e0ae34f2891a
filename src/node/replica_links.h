// A sender's or receiver's connections to every replica.
#pragma once

#include "net/dialer.h"
#include "node/node_context.h"

namespace tfb {

class ReplicaLinks {
 public:
  struct Callbacks {
    std::function<void(ReplicaIndex replica, bool is_connected)> on_connected;
    // Returns false if the message is malformed.
    std::function<bool(ReplicaIndex replica, ByteView message)> on_message;
  };

  // Dials each replica, and again whenever its connection ends.
  ReplicaLinks(NodeContext& context, Callbacks callbacks);
  ~ReplicaLinks() { context_.replica_directory.set_change_callback({}); }

  // Discards the message if the replica is not connected, or has not yet read an earlier message
  // and both need several parts.
  void send_message(ReplicaIndex replica, ByteView message);
  // This node's address on its latest connection to a replica; empty before the first.
  const std::string& get_local_host() const { return local_host_; }
  void add_metrics(MetricsPage& page) const;

 private:
  struct Link {
    std::string name;
    std::optional<Dialer> dialer;
    std::optional<MessageConnection> connection;
  };

  std::size_t count_connections() const;
  Duration get_min_dial_delay() const;
  void handle_dial_failure(ReplicaIndex replica, bool is_timeout);
  void end_turn();
  void reschedule_dialers(const Link* excluded_link = nullptr);
  void adopt_socket(ReplicaIndex replica, FileDescriptor socket);
  void handle_close(ReplicaIndex replica, const std::string& cause);

  NodeContext& context_;
  Callbacks callbacks_;
  // Receivers are numerous, so they dial one replica at a time, and spare links slowly. See
  // journal/recovery-traffic.md.
  const bool is_dial_rate_limited_;
  std::string local_host_;
  std::vector<Link> links_;  // Indexed by ReplicaIndex.
  Timer turn_timer_;
};

}  // namespace tfb
