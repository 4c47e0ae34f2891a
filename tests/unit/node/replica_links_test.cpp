// When a node dials the replicas that it has no connection to.
#include "node/replica_links.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "net/acceptor.h"
#include "net/listener.h"
#include "protocol/messages.h"
#include "support/cluster_file.h"
#include "support/loop_utilities.h"
#include "support/reserved_port.h"

namespace tfb {
namespace {

constexpr ReplicaIndex kReplicaCount = 3;
constexpr Duration kSpareLinkDelay = get_spare_link_delay(1'500);

struct TestReplica {
  Credentials credentials;
  std::optional<Listener> listener;
  std::optional<Acceptor> rejector;  // Closes each connection without a handshake.
  FileDescriptor socket;
  ReservedPort port;
  Endpoint endpoint = port.get_endpoint();
};

class ReplicaLinksTest : public testing::Test {
 protected:
  void connect_node(NodeRole role, const std::string& name) {
    file_.replace_text("proc-[1-10]", "proc-[1-1500]");
    context_.emplace(file_.load_config(), role, name, 1s);
    for (ReplicaIndex index = 0; index < kReplicaCount; ++index) {
      replicas_[index].credentials = load_credentials(context_->config, PeerRole::kScheduler,
                                                      "sched-" + std::to_string(index));
      start_replica(index);
      context_->replica_directory.merge_addresses(
          {{index, {1, format_endpoint(replicas_[index].endpoint)}}});
    }
    const auto on_connected = [this](ReplicaIndex index, bool is_connected) {
      connected_replicas_.erase(index);
      if (is_connected) connected_replicas_.insert(index);
    };
    links_.emplace(*context_, ReplicaLinks::Callbacks{on_connected,
                                                      [](ReplicaIndex, ByteView) { return true; }});
    wait_for_links(kReplicaCount);
    wait_until(context_->loop, [&] {
      return std::ranges::all_of(replicas_, [](auto& replica) { return replica.socket.is_open(); });
    });
  }

  void start_replica(ReplicaIndex index) {
    TestReplica& replica = replicas_[index];
    replica.rejector.reset();
    replica.listener.emplace(
        context_->loop, replica.credentials, ListenOptions{replica.endpoint},
        [&replica](FileDescriptor socket, const Peer&) { replica.socket = std::move(socket); });
    replica.endpoint.port = replica.listener->get_port();
  }

  // Closes the replica's connection, and makes every further dial fail.
  void fail_replica(ReplicaIndex index) {
    TestReplica& replica = replicas_[index];
    replica.listener.reset();
    replica.socket = {};
    replica.rejector.emplace(
        context_->loop, replica.endpoint, false, SocketTuner(),
        [this](FileDescriptor, const SocketAddress&) { ++rejected_dial_count_; });
  }

  // Closes the replica's connection, and leaves every further handshake unanswered.
  void stall_replica(ReplicaIndex index) {
    TestReplica& replica = replicas_[index];
    replica.listener.reset();
    replica.socket = create_listening_socket(resolve_address(replica.endpoint), {});
  }

  void wait_for_links(std::size_t link_count) {
    wait_until(context_->loop, [&] { return connected_replicas_.size() == link_count; });
  }

  // Closes the connections of the first closed_count replicas, and returns the time until the node
  // has replaced one of them.
  Duration measure_redial_delay(ReplicaIndex closed_count) {
    const TimePoint start_time = context_->loop.get_time();
    const auto closed_replicas = std::span(replicas_).first(closed_count);
    for (TestReplica& replica : closed_replicas) replica.socket = {};
    wait_until(context_->loop, [&] {
      return std::ranges::any_of(closed_replicas,
                                 [](auto& replica) { return replica.socket.is_open(); });
    });
    return context_->loop.get_time() - start_time;
  }

  ClusterFile file_;
  std::optional<NodeContext> context_;
  std::array<TestReplica, kReplicaCount> replicas_;
  std::optional<ReplicaLinks> links_;
  std::set<ReplicaIndex> connected_replicas_;
  std::size_t rejected_dial_count_ = 0;
};

// The jitter shortens a delay by at most half.
TEST_F(ReplicaLinksTest, ReceiverWithLinksToAMajorityRedialsAfterTheSpareLinkDelay) {
  connect_node(NodeRole::kReceiver, "proc-1");
  EXPECT_GE(measure_redial_delay(1), kSpareLinkDelay / 2);
}

TEST_F(ReplicaLinksTest, ReceiverWithLinksToAMinorityRedialsAfterHalfTheSpareLinkDelay) {
  connect_node(NodeRole::kReceiver, "proc-1");
  EXPECT_GE(measure_redial_delay(2), kSpareLinkDelay / 4);
}

TEST_F(ReplicaLinksTest, ReceiverWithoutLinksRedialsWithoutTheSpareLinkDelay) {
  connect_node(NodeRole::kReceiver, "proc-1");
  replicas_[2].socket = {};
  wait_for_links(2);
  stall_replica(0);
  stall_replica(1);
  const TimePoint start_time = context_->loop.get_time();
  wait_until(context_->loop, [&] { return connected_replicas_.contains(2); });
  EXPECT_LT(context_->loop.get_time() - start_time, kSpareLinkDelay / 2);
}

TEST_F(ReplicaLinksTest, SenderRedialsWithoutTheSpareLinkDelay) {
  connect_node(NodeRole::kSender, "readout-08");
  EXPECT_LT(measure_redial_delay(1), kSpareLinkDelay / 2);
}

TEST_F(ReplicaLinksTest, ReceiverWithoutLinksRedialsAReplicaOnlyAfterThePreviousOneFails) {
  connect_node(NodeRole::kReceiver, "proc-1");
  fail_replica(0);
  stall_replica(1);
  stall_replica(2);
  wait_until(context_->loop, [&] { return rejected_dial_count_ > 0; });
  run_loop_for(context_->loop, 4 * kReceiverRedialPeriod);
  EXPECT_EQ(rejected_dial_count_, 1);
  start_replica(0);
  replicas_[2].socket = {};
  wait_for_links(1);
}

TEST_F(ReplicaLinksTest, AReplicaWithoutARouteDoesNotKeepTheOthersFromBeingDialed) {
  connect_node(NodeRole::kReceiver, "proc-1");
  // The resolver rejects an empty label without a query.
  context_->replica_directory.merge_addresses({{2, {2, "no..address:1"}}});
  for (ReplicaIndex index = 0; index < kReplicaCount; ++index) fail_replica(index);
  wait_until(context_->loop, [&] { return rejected_dial_count_ >= 10; });
  start_replica(0);
  wait_for_links(1);
}

TEST_F(ReplicaLinksTest, APausedReplicaDoesNotKeepTheOthersFromBeingDialed) {
  connect_node(NodeRole::kReceiver, "proc-1");
  fail_replica(0);
  stall_replica(1);
  stall_replica(2);
  wait_until(context_->loop, [&] { return rejected_dial_count_ > 0; });
  run_loop_for(context_->loop, kReceiverRedialPeriod);
  start_replica(0);
  wait_for_links(1);
  // The first connection to the next replica is still open, so its handshake has not timed out.
  FileDescriptor socket;
  wait_until(context_->loop, [&] {
    socket = FileDescriptor(accept4(replicas_[1].socket.get(), nullptr, nullptr, SOCK_NONBLOCK));
    return socket.is_open();
  });
  EXPECT_FALSE(RawPeer(context_->loop, std::move(socket)).is_closed());
}

TEST_F(ReplicaLinksTest, AMovedReplicaIsDialedWhileItsOldConnectionIsOpen) {
  connect_node(NodeRole::kSender, "readout-08");
  const FileDescriptor old_socket = std::exchange(replicas_[1].socket, {});
  stall_replica(1);
  const FileDescriptor old_listener = std::exchange(replicas_[1].socket, {});
  replicas_[1].endpoint.port = 0;
  start_replica(1);
  context_->replica_directory.merge_addresses({{1, {2, format_endpoint(replicas_[1].endpoint)}}});
  wait_until(context_->loop, [&] { return replicas_[1].socket.is_open(); });
  wait_for_links(kReplicaCount);
}

TEST_F(ReplicaLinksTest, ReceiverDelaysItsOtherDialsAfterTheFirstLinkAndRestoresAllLinks) {
  connect_node(NodeRole::kReceiver, "proc-1");
  for (ReplicaIndex index = 0; index < kReplicaCount; ++index) fail_replica(index);
  wait_until(context_->loop, [&] { return rejected_dial_count_ >= 10; });
  start_replica(0);
  wait_for_links(1);
  const TimePoint link_time = context_->loop.get_time();
  start_replica(1);
  start_replica(2);
  // Both links may connect in one iteration of the loop.
  wait_until(context_->loop, [&] { return connected_replicas_.size() > 1; });
  EXPECT_GE(context_->loop.get_time() - link_time, kSpareLinkDelay / 5);
  wait_for_links(kReplicaCount);
}

}  // namespace
}  // namespace tfb
