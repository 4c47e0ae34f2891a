// Keeps one receiver connected to every sender, and tracks which connections have input.
#pragma once

#include "net/dialer.h"
#include "transfer/incoming_connection.h"

namespace tfb {

class SenderConnections {
 public:
  explicit SenderConnections(ReceiverContext& context) : context_(context) {}

  // `on_event` is called when take_events has something new. Another call replaces every
  // connection.
  void connect_to_senders(const Credentials& credentials, const PieceReceiverOptions& options,
                          DataGreeting greeting, std::function<void()> on_event);
  // Null while the sender is disconnected.
  IncomingConnection* find_connection(SenderId sender_id) const;
  // The connections of the senders whose pieces `frame` lacks.
  std::vector<IncomingConnection*> list_missing_connections(const FrameAssembly& frame) const;
  // Dials at once, whatever the backoff, if there is no connection.
  void request_connection(SenderId sender_id);
  // Replaces the connection if the sender answers at a new address.
  void check_address(SenderId sender_id) {
    entries_[to_integer(sender_id)].dialer->check_address();
  }
  // Replaces the connection if a new one is established before the sender's host has answered.
  void dial_replacement(SenderId sender_id);
  // Closes any connection, and dials. The sender is unreachable until that succeeds.
  void replace_connection(SenderId sender_id);
  // Tells the senders of a change.
  void set_grant_mode(bool requires_grants);
  // Changes nothing at the sender, but its host must acknowledge it.
  void repeat_grant_mode(SenderId sender_id);

  void schedule_input(SenderId sender_id);
  void schedule_early_input();
  void process_input();
  bool has_scheduled_input() const { return !scheduled_.empty(); }
  bool has_early_input() const { return !early_senders_.empty(); }

  using Events = std::vector<std::pair<SenderId, ConnectionEvent>>;
  // Every event since the last call, in order.
  Events take_events() { return std::exchange(events_, {}); }

 private:
  struct Entry {
    std::unique_ptr<Dialer> dialer;
    std::unique_ptr<IncomingConnection> connection;
    std::string host;
    TimePoint dial_time;  // When its latest dial began.
    bool is_unreachable = true;
    bool is_suspended = false;   // It waits until another dialer has an answer from its host.
    bool has_timed_out = false;  // Any dial since connect_to_senders has suspended it.
    bool is_scheduled = false;
    bool has_early_piece = false;
  };

  void suspend_dialer(std::size_t index);
  void resume_dialers(std::size_t index);
  void add_connection(SenderId sender_id, FileDescriptor socket);
  void close_connection(SenderId sender_id);
  void mark_unreachable(SenderId sender_id);
  void add_event(SenderId sender_id, ConnectionEvent event);
  bool is_piece_missing(SenderId sender_id) const;

  ReceiverContext& context_;
  std::function<void()> on_event_;
  std::vector<Entry> entries_;  // Indexed by SenderId.
  std::vector<SenderId> scheduled_;
  std::vector<SenderId> early_senders_;
  Events events_;
  bool requires_grants_ = false;
};

}  // namespace tfb
