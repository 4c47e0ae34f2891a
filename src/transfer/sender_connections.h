// Keeps one receiver connected to every sender, and tracks which connections have input.
#pragma once

#include "net/dialer.h"
#include "transfer/incoming_connection.h"

namespace tfb {

class SenderConnections {
 public:
  explicit SenderConnections(ReceiverContext& context) : context_(context) {}

  // `on_change` is called when a connection is established.
  void connect_to_senders(const Credentials& credentials, const PieceReceiverOptions& options,
                          const DataGreeting& greeting, std::function<void()> on_change);
  // Null while the sender is disconnected.
  IncomingConnection* find_connection(SenderId sender_id) const;
  // Dials at once, whatever the backoff. Any existing connection is closed.
  void replace_connection(SenderId sender_id);
  // Sends another SYN to a sender without a connection.
  void repeat_dial(SenderId sender_id);
  // Tells the senders, unless they know a similar limit.
  void set_burst_limit(std::uint64_t burst_limit_bytes);

  void schedule_input(SenderId sender_id);
  void schedule_overtaking_input();
  void process_input();
  bool has_scheduled_input() const { return !scheduled_.empty(); }
  bool has_overtaking_input() const { return !overtaking_.empty(); }

  // Every connect and disconnect since the last call, in order.
  std::vector<std::pair<SenderId, bool>> take_changes() { return std::exchange(changes_, {}); }

 private:
  struct Entry {
    std::unique_ptr<Dialer> dialer;
    std::unique_ptr<IncomingConnection> connection;
    std::string host;
    bool is_suspended = false;  // Another dialer tests whether its host answers.
    bool is_scheduled = false;
    bool is_overtaking = false;
  };

  void suspend_dialer(std::size_t index);
  void resume_dialers(std::size_t index);
  void add_connection(SenderId sender_id, FileDescriptor socket);
  void close_connection(SenderId sender_id);
  bool is_piece_missing(SenderId sender_id) const;

  ReceiverContext& context_;
  std::function<void()> on_change_;
  std::vector<Entry> entries_;  // Indexed by SenderId.
  std::size_t suspended_count_ = 0;
  std::vector<SenderId> scheduled_;
  std::vector<SenderId> overtaking_;
  std::vector<std::pair<SenderId, bool>> changes_;
  std::uint64_t greeting_burst_limit_bytes_ = 0;
  std::uint64_t burst_limit_bytes_ = 0;
};

}  // namespace tfb
