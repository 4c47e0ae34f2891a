// Runs a replica's NodeConnections on a thread of their own. See journal/leader-threads.md.
#pragma once

#include <atomic>
#include <condition_variable>
#include <set>
#include <thread>

#include "node/scheduler/moderated_loop.h"
#include "node/scheduler/node_connections.h"

namespace tfb {

// The methods and the callbacks run on the thread of `replica_loop`. The two threads exchange
// batches, so that one wake-up serves a whole poll or a whole step.
class NodeIoThread {
 public:
  NodeIoThread(EventLoop& replica_loop, const ReplicaDirectory& directory, Duration poll_period,
               NodeConnections::Callbacks callbacks);
  ~NodeIoThread();

  // As in NodeConnections.
  void adopt_socket(FileDescriptor socket, const std::string& name);
  void queue_message(ConnectionId connection, ByteView message);
  bool is_congested(ConnectionId connection) const { return congested_.contains(connection); }
  void send_addresses();

  // Calls the callbacks for the input that has arrived, for at most two poll periods.
  void dispatch_input();
  bool has_unread_input() const { return input_index_ < input_.entries.size(); }
  // Passes the queued messages to the thread. `busy_time` is that of ModeratedLoop::poll_if_due.
  void flush_messages(TimePoint busy_time);

 private:
  struct Batch {
    enum class Type : std::uint8_t { kMessage, kClose, kCongested, kUncongested };
    struct Entry {
      Type type{};
      ConnectionId connection{};
      std::size_t offset = 0;
      std::size_t size_bytes = 0;
    };

    void add_entry(Type type, ConnectionId connection, ByteView message = {});
    ByteView get_message(const Entry& entry) const;
    // Leaves `other` empty.
    void take_entries(Batch& other);
    void clear_entries();

    std::vector<Entry> entries;
    Bytes bytes;
  };

  // On the I/O thread.
  void run_thread();
  void write_output();
  void publish_input();

  EventLoop& replica_loop_;
  const Duration poll_period_;
  const NodeConnections::Callbacks callbacks_;
  Batch input_;
  std::size_t input_index_ = 0;
  Batch output_;
  std::set<ConnectionId> congested_;
  std::set<ConnectionId> rejected_;  // After a malformed message, until the close.

  std::mutex mutex_;
  std::condition_variable output_taken_;
  Batch shared_input_;
  Batch shared_output_;
  std::atomic<TimePoint> busy_time_ = kLongAgo;
  std::atomic<bool> is_stopping_ = false;

  EventLoop loop_;
  ModeratedLoop socket_loop_{loop_, poll_period_};
  Batch read_batch_;
  Batch write_batch_;
  std::set<ConnectionId> reported_congested_;
  NodeConnections connections_;
  std::thread thread_;
};

}  // namespace tfb
