#include <gtest/gtest.h>

#include <deque>

#include "node/scheduler/moderated_loop.h"
#include "node/scheduler/node_connections.h"
#include "support/cluster_file.h"
#include "support/loop_utilities.h"

namespace tfb {
namespace {

class NodeTrafficTest : public testing::Test {
 protected:
  RawPeer& add_node() {
    auto sockets = create_socket_pair();
    connections_.adopt_socket(std::move(sockets.first), "node");
    return nodes_.emplace_back(parent_, std::move(sockets.second));
  }

  void run_iteration() {
    parent_.run_once(parent_.get_time());
    moderated_.poll_if_due();
  }

  const Bytes message_ = {1, 0, 0, 0, 7};
  ClusterFile file_;
  ReplicaDirectory directory_{file_.load_config(), file_.get_directory()};
  EventLoop parent_;
  ModeratedLoop moderated_{parent_, 1h};
  std::vector<ConnectionId> senders_;
  std::vector<ConnectionId> disconnected_;
  NodeConnections connections_{moderated_.get_loop(),
                               directory_,
                               {[this](ConnectionId connection, ByteView) {
                                  senders_.push_back(connection);
                                  return true;
                                },
                                [this](ConnectionId id) { disconnected_.push_back(id); }}};
  std::deque<RawPeer> nodes_;
};

TEST_F(NodeTrafficTest, FirstMessageIsReadAtOnceAndTheNextWaitsForThePeriod) {
  RawPeer& node = add_node();
  EXPECT_EQ(moderated_.get_next_deadline(), kNever);
  node.send_bytes(message_);
  run_iteration();
  EXPECT_EQ(senders_.size(), 1);
  node.send_bytes(message_);
  EXPECT_EQ(parent_.run_once(parent_.get_time()), 0);
  run_iteration();
  EXPECT_EQ(senders_.size(), 1);
  EXPECT_LE(moderated_.get_next_deadline(), parent_.get_time() + 1h);
}

TEST_F(NodeTrafficTest, BacklogIsReadInSlicesWithoutWaiting) {
  for (std::size_t index = 0; index <= EventLoop::kMaxEventCount; ++index) {
    add_node().send_bytes(message_);
  }
  run_iteration();
  EXPECT_EQ(senders_.size(), EventLoop::kMaxEventCount);
  run_iteration();
  EXPECT_EQ(senders_.size(), nodes_.size());
}

TEST(ModeratedLoopTest, PollEndsAtItsTimeLimit) {
  EventLoop parent;
  ModeratedLoop moderated(parent, 0ns);
  const auto sockets = create_socket_pair();
  std::deque<FileDescriptor> descriptors;
  std::deque<Watch> watches;
  std::size_t event_count = 0;
  for (int index = 0; index < 100; ++index) {
    watches.emplace_back(moderated.get_loop(),
                         descriptors.emplace_back(dup(sockets.first.get())).get(), EPOLLOUT,
                         [&](std::uint32_t) { ++event_count; });
  }
  parent.run_once(parent.get_time());
  moderated.poll_if_due();
  EXPECT_GT(event_count, 0);
  EXPECT_LT(event_count, watches.size());
}

TEST_F(NodeTrafficTest, FanOutIsWrittenInSlices) {
  for (int index = 0; index < 100; ++index) add_node().send_bytes(message_);
  run_iteration();
  for (const std::uint8_t value : {'a', 'b'}) {
    for (const ConnectionId connection : senders_)
      connections_.queue_message(connection, Bytes{value});
  }
  connections_.flush_slice();
  EXPECT_TRUE(connections_.has_unflushed_messages());
  while (connections_.has_unflushed_messages()) connections_.flush_slice();
  for (RawPeer& node : nodes_) {
    EXPECT_EQ(node.read_at_least(10), std::string("\1\0\0\0a\1\0\0\0b", 10));
  }
}

TEST_F(NodeTrafficTest, MessageToAnEndedConnectionIsDiscarded) {
  add_node().send_bytes(message_);
  nodes_.clear();
  wait_until(moderated_.get_loop(), [this] { return !disconnected_.empty(); });
  EXPECT_EQ(disconnected_, senders_);
  connections_.queue_message(senders_.at(0), message_);
  EXPECT_FALSE(connections_.has_unflushed_messages());
}

}  // namespace
}  // namespace tfb
