// TCP-like connections: ordered and reliable until they close, over paths that faults change.
#pragma once

#include <deque>
#include <list>
#include <set>

#include "process.h"
#include "transfer/pacing/send_window.h"

namespace tfb::simulation {

using HostSet = std::set<const Host*>;

struct PathCondition {
  bool is_blocked = false;
  Duration delay{};
  double loss_probability = 0;
};

// Applies to the packets from any of `sources` to any of `destinations`. An empty set means all.
struct PathRule {
  HostSet sources;
  HostSet destinations;
  PathCondition condition;
};

class Network;

// One end of a connection. The handlers run as inputs of the owning process.
class Socket {
 public:
  struct Payload {
    std::uint64_t size_bytes = 0;
    Bytes message;
    std::unique_ptr<Flow> flow;

    std::uint64_t get_remaining_bytes() const;
  };

  Socket(Network& network, Process& process) : network_(network), process_(process) {}

  bool is_open() const { return is_open_; }
  const Host& get_remote_host() const { return peer_->process_.get_host(); }
  void send_message(ByteView message);
  // Delivers `message` after `size_bytes` have crossed the links, which they do only while both
  // processes run. Payloads keep their order, but send_message may overtake them.
  void send_payload(std::uint64_t size_bytes, Bytes message);
  // The send buffer holds one payload. handle_writable follows when a second one has entered it.
  bool is_writable() const { return payloads_.size() <= 1; }
  SocketBacklog read_backlog() const;
  // The payload that is crossing the links towards this end, or null.
  const Payload* get_incoming_payload() const;
  // True if a payload towards this end has lost a packet since the previous call.
  bool take_loss_flag() { return std::exchange(has_incoming_loss_, false); }
  // True if the path or the peer is gone, or the peer waits for a retransmission timeout.
  bool is_stalled() const;
  // Suspends or resumes the payloads of both ends, after a change of the path or of a process.
  void update_flows();
  // Does not call handle_close of this end.
  void close_connection();
  // Both ends discard their unsent messages and call handle_close.
  void reset_connection();

  std::function<void(ByteView)> handle_message;
  Callback handle_close;
  Callback handle_writable;

 private:
  friend class Network;

  struct Segment {
    Duration arrival_time;
    std::optional<Bytes> message;  // Absent for the FIN.
  };

  void update_flow();
  void finish_payload();
  void abort_connection();
  void queue_segment(std::optional<Bytes> message, Duration link_delay = {});
  void deliver_segments();
  void retransmit_segments();
  void schedule_retransmission(Callback retransmit);
  void receive_segment(Segment segment);

  Network& network_;
  Process& process_;
  Socket* peer_ = nullptr;
  bool is_open_ = true;
  bool is_aborted_ = false;
  bool is_delivery_scheduled_ = false;
  bool has_incoming_loss_ = false;
  bool is_flow_retry_scheduled_ = false;
  Duration blocked_duration_{};
  Duration unacknowledged_time_ = Duration::max();
  std::vector<Segment> segments_;
  std::vector<Payload> payloads_;  // Only the first is in transfer.
};

struct NetworkOptions {
  Duration min_latency = 20us;
  Duration max_latency = 200us;
  Duration min_retransmission_timeout = 20ms;
  // A connection closes when its data stays unacknowledged, or its peer is gone, for this long.
  Duration connection_timeout = 2s;
};

class Network {
 public:
  using RuleHandle = std::list<PathRule>::iterator;

  Network(Environment& environment, const NetworkOptions& options)
      : environment_(environment), options_(options) {}

  RuleHandle add_rule(PathRule rule);
  void remove_rule(RuleHandle rule) { rules_.erase(rule); }
  // Limits the payloads towards `host`. Returns the callback that ends the limit.
  Callback limit_payload_rate(Host& host, double bytes_per_s);
  // True if packets pass in both directions.
  bool is_reachable(const Host& first, const Host& second) const;
  // Returns the client's end. The server's accept_connection gets the first message.
  Socket& open_connection(Process& client, Process& server);

 private:
  friend class Socket;

  PathCondition get_condition(const Host& source, const Host& destination) const;
  Duration draw_latency(const PathCondition& condition);
  // Returns the delay of a control message on the links.
  Duration transmit_message(Host& source, Host& destination, std::size_t size_bytes);

  Environment& environment_;
  NetworkOptions options_;
  std::list<PathRule> rules_;
  std::deque<Link> payload_limits_;
  std::deque<Socket> sockets_;
};

// Keeps one connection to a host. The server answers `hello` with one empty message.
class Dialer {
 public:
  struct Handlers {
    std::function<void(bool)> set_connected;
    std::function<void(ByteView)> handle_message;
  };

  Dialer(Network& network, Process& process, const Host& server, Bytes hello, Handlers handlers);
  Dialer(const Dialer&) = delete;

  // Discards the message unless connected.
  void send_message(ByteView message);
  void replace_connection();
  // Takes effect with the next dial.
  void set_hello(Bytes hello) { hello_ = std::move(hello); }
  // Null unless connected.
  Socket* get_socket() const { return is_connected_ ? socket_ : nullptr; }

 private:
  void dial_server();
  void schedule_dial();

  Network& network_;
  Process& process_;
  const Host& server_;
  Bytes hello_;
  Handlers handlers_;
  Socket* socket_ = nullptr;
  bool is_connected_ = false;
};

}  // namespace tfb::simulation
