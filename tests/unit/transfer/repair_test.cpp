// What both sides do about lost packets and broken connections.
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <filesystem>

#include "net/socket.h"
#include "transfer_fixture.h"

namespace tfb {
namespace {

using testing::ElementsAre;

// The socket discards every packet that arrives, and so acknowledges nothing.
void block_input(int socket) {
  sock_filter instruction{BPF_RET | BPF_K, 0, 0, 0};
  const sock_fprog program{1, &instruction};
  ASSERT_EQ(setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
}

void unblock_input(int socket) { set_socket_option(socket, SOL_SOCKET, SO_DETACH_FILTER, 0); }

class RepairTest : public TransferTest {
 protected:
  // Finds an end of the sender's only connection among the descriptors of this process.
  int find_socket(std::size_t sender_index, bool is_sending_end) {
    const TestSender& sender = *senders_[sender_index];
    wait_until([&] { return sender.transport->get_counters().connected_receiver_count == 1; });
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      const int socket = std::stoi(entry.path().filename());
      sockaddr_in peer{};
      socklen_t size = sizeof peer;
      if (getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) != 0) continue;
      if (peer.sin_family != AF_INET) continue;
      const std::uint16_t port =
          is_sending_end ? get_local_address(socket).get_endpoint().port : ntohs(peer.sin_port);
      if (port == sender.port) return socket;
    }
    throw std::runtime_error("the sender has no connection");
  }

  TestFrame& begin_small_frame() {
    TestFrame& frame = create_frame(std::vector<std::uint64_t>(senders_.size(), 100));
    begin_frame(frame);
    return frame;
  }

  std::uint64_t count_probes() const { return receiver_->get_counters().probe_count; }
};

TEST_F(RepairTest, IdlePathsAreTestedAfterAnotherHasFailed) {
  start_cluster(2 * kProbeBudget);
  for (std::size_t index = 0; index < senders_.size(); ++index)
    block_input(find_socket(index, true));
  TestFrame& frame = create_frame({100});
  begin_frame(frame);
  wait_until([&] { return count_probes() > 0; });
  run_loop_for(2 * kOverdueDelay);
  receiver_->cancel_assembly(frame.assembly.attempt);
  wait_until([&] {
    return std::set(unreachable_senders_.begin(), unreachable_senders_.end()).size() ==
           senders_.size();
  });
}

TEST_F(RepairTest, PathTestReplacesOnlyTheConnectionsThatDoNotAnswer) {
  start_cluster(40);
  block_input(find_socket(33, true));
  receiver_->test_paths({SenderId{3}, SenderId{99}});
  wait_until([&] { return path_test_count_ == 1; });
  EXPECT_TRUE(unreachable_senders_.empty());
  receiver_->test_paths({});
  wait_until([&] { return path_test_count_ == 2; });
  EXPECT_THAT(unreachable_senders_, ElementsAre(SenderId{33}));
}

// As behind a firewall that has lost its table. The leader revokes an attempt long before
// kMaxBackoff / 2, and the next receiver's connection is broken too.
TEST_F(RepairTest, ReplacesABrokenConnectionWithinTheAttempt) {
  start_cluster(1);
  Duration min_delay = Duration::max();
  for (std::uint64_t count = 0; count < 5; ++count) {
    for (const bool is_sending_end : {true, false}) block_input(find_socket(0, is_sending_end));
    const TestFrame& frame = begin_small_frame();
    const TimePoint start_time = loop_.get_time();
    wait_until([&] { return receiver_->get_counters().closed_connection_count > count; });
    min_delay = std::min(min_delay, loop_.get_time() - start_time);
    send_frame(frame);
    expect_frame_built(frame);
    const TestFrame& timely_frame = begin_small_frame();
    send_frame(timely_frame);
    expect_frame_built(timely_frame);
  }
  EXPECT_LT(min_delay, kMaxBackoff / 2);
}

TEST_F(RepairTest, ProbesFewOfManyLateSendersHoweverLongTheyTake) {
  start_cluster(10);
  begin_small_frame();
  wait_until([&] { return count_probes() > 0; });
  run_loop_for(kMaxBackoff + 100ms);
  EXPECT_EQ(count_probes(), kProbeBudget);
}

TEST_F(RepairTest, ProbesMoreSendersOnceAProbedConnectionHasClosed) {
  start_cluster(10);
  begin_small_frame();
  wait_until([&] { return count_probes() == kProbeBudget; });
  start_sender(0);
  wait_until([&] { return count_probes() > kProbeBudget; });
}

TEST_F(RepairTest, ProbesASenderThatIsLateInEveryFrameOnlyAfterABackoff) {
  start_cluster(1);
  const TimePoint start_time = loop_.get_time();
  for (int count = 0; count < 5; ++count) {
    const TestFrame& frame = begin_small_frame();
    run_loop_for(3 * kOverdueDelay);
    send_frame(frame);
    expect_frame_built(frame);
  }
  EXPECT_GE(count_probes(), 1);
  EXPECT_LE(count_probes(), 1 + (loop_.get_time() - start_time) / kMaxBackoff);
}

TEST_F(RepairTest, RepeatsAProbeWhileNewFramesKeepBeginning) {
  start_cluster(1);
  while (count_probes() < 2 && std::ssize(frames_) < kMaxBackoff / kOverdueDelay) {
    begin_small_frame();
    run_loop_for(3 * kOverdueDelay);
  }
  EXPECT_GE(count_probes(), 2);
}

TEST_F(RepairTest, ReplacesOnlyTheConnectionWithAnUnacknowledgedProbeOnCancel) {
  start_cluster(3);
  block_input(find_socket(1, true));
  const TestFrame& cancelled = begin_small_frame();
  wait_until([&] { return count_probes() == 3; });
  run_loop_for(3 * kOverdueDelay);
  receiver_->cancel_assembly(cancelled.assembly.attempt);
  const TestFrame& frame = begin_small_frame();
  send_frame(frame);
  expect_frame_built(frame);
  EXPECT_THAT(unreachable_senders_, ElementsAre(SenderId{1}));
  EXPECT_EQ(receiver_->get_counters().closed_connection_count, 1);
}

TEST_F(RepairTest, ReplacesConnectionsOnlyAfterABackoffIfMostSendersAreSilent) {
  start_cluster(3);
  for (std::size_t index = 0; index < 3; ++index) block_input(find_socket(index, true));
  const TimePoint start_time = loop_.get_time();
  // After the backoff, a cancellation or a successful dial replaces it, whichever is first.
  const auto is_replaced = [&] { return receiver_->get_counters().closed_connection_count > 0; };
  while (!is_replaced() && frames_.size() < 100) {
    const TestFrame& frame = begin_small_frame();
    run_loop_for(3 * kOverdueDelay);
    receiver_->cancel_assembly(frame.assembly.attempt);
  }
  EXPECT_TRUE(is_replaced());
  EXPECT_GE(loop_.get_time() - start_time, kMaxBackoff);
}

TEST_F(RepairTest, RequiresGrantsForSomeFramesAfterMostPiecesWereLost) {
  start_cluster(4);
  std::vector<int> sockets;
  while (sockets.size() < senders_.size()) sockets.push_back(find_socket(sockets.size(), false));
  const TestFrame& lossy = begin_small_frame();
  const TestFrame& next = begin_small_frame();
  for (std::size_t index = 0; index < senders_.size(); ++index) {
    block_input(sockets[index]);
    send_piece(lossy, index);
    senders_[index]->transport->flush_transfers();
    unblock_input(sockets[index]);
    send_piece(next, index);  // It arrives behind the gap.
    senders_[index]->transport->flush_transfers();
  }
  expect_frame_built(lossy);
  expect_frame_built(next);
  wait_until([&] { return receiver_->get_counters().requires_grants; });

  for (std::uint32_t count = 0; count < kGrantHoldFactor; ++count) {
    TestFrame& frame = create_frame({0, 100, 50'000, 3'000'000});
    begin_frame(frame);
    send_frame(frame);
    expect_frame_built(frame);
  }
  EXPECT_GE(receiver_->get_counters().grant_count, 3 * senders_.size());
  // Only a frame that is built within kMaxQueueTime counts.
  while (receiver_->get_counters().requires_grants && frames_.size() < 1000) {
    const TestFrame& frame = begin_small_frame();
    send_frame(frame);
    expect_frame_built(frame);
  }
  EXPECT_FALSE(receiver_->get_counters().requires_grants);
}

TEST_F(RepairTest, SenderProbesAnUnacknowledgedPiece) {
  start_cluster(1);
  block_input(find_socket(0, false));
  TestFrame& frame = create_frame({100});
  send_frame(frame);
  wait_until([&] { return senders_[0]->transport->get_counters().tail_probe_count > 0; });
  unblock_input(find_socket(0, false));
  begin_frame(frame);
  expect_frame_built(frame);
}

TEST_F(RepairTest, KeepsAnIdleConnectionKnownToFirewalls) {
  start_cluster(1, {.keepalive_period = 1s});
  const int socket = find_socket(0, false);
  run_loop_for(500ms);
  wait_until([&] {
    tcp_info info{};
    socklen_t size = sizeof info;
    getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
    return info.tcpi_last_ack_recv < 400;
  });
}

}  // namespace
}  // namespace tfb
