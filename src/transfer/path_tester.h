// Tests connections that carry no piece. Otherwise only the keepalive shows their failure, after
// minutes.
#pragma once

#include <deque>

#include "transfer/sender_connections.h"

namespace tfb {

class PathTester {
 public:
  // `on_finished` follows test_paths, once each connection has answered or has been replaced.
  PathTester(EventLoop& loop, SenderConnections& connections, std::size_t sender_count,
             std::function<void()> on_finished);

  // Receivers begin at different senders, so that they do not all load the same one.
  void set_receiver_id(ReceiverId receiver_id) { next_index_ = to_integer(receiver_id); }
  // An empty `senders` stands for all.
  void test_paths(const std::vector<SenderId>& senders);
  // One path has failed, and the fault may be at this end. If a few others fail too, all are
  // tested.
  void test_some_paths();

 private:
  // Queues up to `count` senders that have a connection, and are not under test.
  void queue_senders(std::size_t count);
  bool queue_sender(SenderId sender_id);
  void advance_tests();

  EventLoop& loop_;
  SenderConnections& connections_;
  std::size_t sender_count_;
  std::function<void()> on_finished_;
  std::size_t next_index_ = 0;
  std::deque<SenderId> queue_;
  std::map<SenderId, TimePoint> probe_times_;  // Of the senders under test; kNever while queued.
  bool is_requested_ = false;
  bool has_queued_all_ = false;
  Timer timer_;
};

}  // namespace tfb
