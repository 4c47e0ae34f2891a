// How a receiver dials the senders of a host that does not answer.
#include <gtest/gtest-spi.h>
#include <netinet/in.h>

#include "net/counters.h"
#include "net/socket.h"
#include "transfer_fixture.h"

namespace tfb {
namespace {

constexpr std::size_t kSenderCount = 8;

// A listener whose accept queue is full, so that the kernel discards every further SYN.
class SilentListener {
 public:
  explicit SilentListener(std::uint16_t port) {
    sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}};
    const auto* pointer = reinterpret_cast<const sockaddr*>(&address);
    set_socket_option(listener_.get(), SOL_SOCKET, SO_REUSEADDR, 1);
    EXPECT_EQ(bind(listener_.get(), pointer, sizeof address), 0);
    EXPECT_EQ(listen(listener_.get(), 0), 0);
    EXPECT_EQ(connect(queued_.get(), pointer, sizeof address), 0);
  }

  // From the first call on, this is a frozen sender. Returns true once a dial awaits its answer.
  bool has_waiting_handshake() {
    FileDescriptor connection(accept(listener_.get(), nullptr, nullptr));
    if (connection.is_open()) accepted_ = std::move(connection);
    char byte = 0;
    return recv(accepted_.get(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) == 1;
  }

 private:
  FileDescriptor listener_{socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0)};
  FileDescriptor accepted_;
  FileDescriptor queued_{socket(AF_INET, SOCK_STREAM, 0)};
};

TEST_F(TransferTest, DialsOneSenderOfASilentHostAtATimeAndAllOnceItAnswers) {
  start_cluster(kSenderCount);
  std::vector<SilentListener> listeners;
  for (const auto& sender : senders_) {
    sender->transport.reset();
    listeners.emplace_back(sender->port);
  }
  const auto& failure_count = get_network_counters().failed_dial_count;
  const std::uint64_t initial_count = failure_count;
  wait_until([&] { return failure_count >= initial_count + kSenderCount; });
  const TimePoint start_time = loop_.get_time();
  wait_until([&] { return failure_count >= initial_count + kSenderCount + 2; });
  EXPECT_GT(loop_.get_time() - start_time, 3s);  // Two connect timeouts in sequence.

  listeners.clear();
  for (std::size_t index = 0; index < kSenderCount; ++index) start_sender(index);
  TestFrame& frame = create_frame(std::vector<std::uint64_t>(kSenderCount, 100));
  begin_frame(frame);
  send_frame(frame);
  expect_frame_built(frame);
}

// The senders' kernel accepts connections, but their processes get no CPU time for a handshake.
TEST_F(TransferTest, DialsFewSendersOfASlowHostAtOnce) {
  add_senders(kSenderCount);
  std::vector<FileDescriptor> listeners;
  for (const auto& sender : senders_) {
    sender->transport.reset();
    listeners.push_back(create_listening_socket(
        parse_numeric_address({"127.0.0.1", sender->port}).value(), tune_control_socket));
  }
  create_receiver();
  std::vector<FileDescriptor> connections;
  const auto count_dials = [&] {
    for (const FileDescriptor& listener : listeners) {
      FileDescriptor connection(accept(listener.get(), nullptr, nullptr));
      if (connection.is_open()) connections.push_back(std::move(connection));
    }
    return connections.size();
  };
  wait_until([&] { return count_dials() >= 2; });
  run_loop_for(100ms);
  EXPECT_EQ(count_dials(), 2);

  listeners.clear();
  connections.clear();
  for (std::size_t index = 0; index < kSenderCount; ++index) start_sender(index);
  wait_until([&] { return connected_senders_.size() == kSenderCount; });
}

// Only the sender that the receiver dials last runs.
class FrozenSendersTest : public TransferTest {
 protected:
  FrozenSendersTest() {
    add_senders(kSenderCount);
    const std::size_t running_index = (to_integer(kReceiverId) + kSenderCount - 1) % kSenderCount;
    for (std::size_t index = 0; index < kSenderCount; ++index) {
      if (index == running_index) continue;
      senders_[index]->transport.reset();
      listeners_.push_back(create_listening_socket(
          parse_numeric_address({"127.0.0.1", senders_[index]->port}).value(),
          tune_control_socket));
    }
  }

  std::vector<FileDescriptor> listeners_;
};

TEST_F(FrozenSendersTest, AttemptDialsItsSendersWhileFrozenOnesOfTheirHostFillTheDialWindow) {
  const auto& failure_count = get_network_counters().failed_dial_count;
  const std::uint64_t initial_count = failure_count;
  create_receiver();
  begin_frame(create_frame(std::vector<std::uint64_t>(kSenderCount, 100)));
  wait_until([&] { return !connected_senders_.empty() || failure_count > initial_count; });
  EXPECT_EQ(failure_count, initial_count);
}

// An expected failure: the running sender's dial waits for three handshake timeouts of 5 s.
TEST_F(FrozenSendersTest, KnownIssueReceiverWithoutAFrameDialsARunningSenderLate) {
  create_receiver();
  run_loop_for(300ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(connected_senders_.size(), 1), "connected_senders_");
}

// An expected failure: after a timeout, its dial waits for the frozen sender's handshake timeout.
TEST_F(TransferTest, KnownIssueAttemptDialsNoSenderBehindAFrozenOneAfterACutOfTheirHost) {
  add_senders(2);
  std::array<std::optional<SilentListener>, 2> listeners;
  for (std::size_t index = 0; index < listeners.size(); ++index) {
    senders_[index]->transport.reset();
    listeners.at(index).emplace(senders_[index]->port);
  }
  const auto& failure_count = get_network_counters().failed_dial_count;
  const std::uint64_t initial_count = failure_count;
  create_receiver();
  wait_until([&] { return failure_count >= initial_count + 2; });

  std::size_t running_index = 0;
  wait_until([&] {
    running_index = 1 - running_index;
    return listeners.at(1 - running_index).value().has_waiting_handshake();
  });
  listeners.at(running_index).reset();
  start_sender(running_index);
  begin_frame(create_frame({100, 100}));
  run_loop_for(300ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(connected_senders_.size(), 1), "connected_senders_");
}

class IdleSilentHostTest : public TransferTest, public testing::WithParamInterface<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(SenderCount, IdleSilentHostTest, testing::Values(1, 2));

// The receiver is ineligible meanwhile, so no frame would make it dial.
TEST_P(IdleSilentHostTest, DialsWithoutTheIdleDelayAfterATimeout) {
  start_cluster(GetParam(), {.idle_redial_delay = 1h});
  std::vector<SilentListener> listeners;
  for (const auto& sender : senders_) {
    sender->transport.reset();
    listeners.emplace_back(sender->port);
  }
  wait_until([&] { return connected_senders_.empty(); });
  TestFrame& frame = create_frame({100});  // Of the first sender only.
  frame.assembly.is_incomplete = true;
  begin_frame(frame);
  run_loop_for(450ms);
  receiver_->cancel_assembly(frame.assembly.attempt);
  wait_until([&] { return unreachable_senders_.size() == GetParam(); });
  // The overdue attempt, which could still connect, is refused.
  listeners.clear();
  run_loop_for(1500ms);
  for (std::size_t index = 0; index < GetParam(); ++index) start_sender(index);
  wait_until([&] { return connected_senders_.size() == GetParam(); });
}

}  // namespace
}  // namespace tfb
