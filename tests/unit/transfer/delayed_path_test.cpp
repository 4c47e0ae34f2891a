// What both sides send while packets are not acknowledged.
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <sys/socket.h>

#include <deque>

#include "base/codec.h"
#include "net/dialer.h"
#include "net/listener.h"
#include "transfer/wire.h"
#include "transfer_fixture.h"

namespace tfb {
namespace {

using testing::ElementsAre;

// The socket discards every packet that arrives, and so acknowledges nothing.
void block_input(const FileDescriptor& socket) {
  sock_filter instruction{BPF_RET | BPF_K, 0, 0, 0};
  const sock_fprog program{1, &instruction};
  ASSERT_EQ(setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
}

class DelayedSenderTest : public TransferTest {
 protected:
  static constexpr std::uint32_t kReceiverCount = 4;

  void SetUp() override {
    add_senders(1);
    for (std::uint32_t id = 0; id < kReceiverCount; ++id) {
      const DataGreeting greeting{ReceiverId{id}, kIncarnation, UINT64_MAX};
      Dialer dialer(loop_, receiver_credentials_,
                    {.endpoint = {"127.0.0.1", senders_[0]->port}, .greeting = encode(greeting)},
                    [&](FileDescriptor socket) { sockets_.push_back(std::move(socket)); });
      dialer.start_dialing();
      wait_until([&] { return get_sender().get_counters().connected_receiver_count > id; });
    }
  }

  PieceSender& get_sender() { return *senders_[0]->transport; }

  // Sends a piece to each receiver, of which the last blocked_count acknowledge nothing.
  void send_pieces(std::uint32_t blocked_count) {
    for (std::uint32_t id = 0; id < kReceiverCount; ++id) {
      if (id >= kReceiverCount - blocked_count) block_input(sockets_[id]);
      run_loop_for(15ms);
      const TestFrame& frame = create_frame({sizeof(ChunkHeader)});
      attempt_ = frame.assembly.attempt;
      send_piece(frame, 0, ReceiverId{id});
      wait_until([&] { return get_sender().get_counters().sent_piece_count > id; });
    }
  }

  void send_probe(bool is_repeat) {
    const Feedback probe{FeedbackKind::kProbe, attempt_, is_repeat};
    ASSERT_EQ(send(sockets_.back().get(), &probe, sizeof probe, 0), sizeof probe);
    run_loop_for(5ms);
  }

  // Unblocks the last receiver, and returns what the sender has sent it after the piece.
  std::vector<ChunkKind> read_notices() {
    set_socket_option(sockets_.back().get(), SOL_SOCKET, SO_DETACH_FILTER, 0);
    const TestFrame& last_frame = create_frame({1});
    send_piece(last_frame, 0, ReceiverId{kReceiverCount - 1});
    read_header();
    read_header();  // The piece's payload.
    std::vector<ChunkKind> kinds;
    for (ChunkHeader header; (header = read_header()).attempt == attempt_;) {
      kinds.push_back(header.kind);
    }
    return kinds;
  }

  ChunkHeader read_header() {
    ChunkHeader header;
    const int socket = sockets_.back().get();
    wait_until([&] { return recv(socket, &header, sizeof header, MSG_PEEK) == sizeof header; });
    recv(socket, &header, sizeof header, 0);
    return header;
  }

  std::vector<FileDescriptor> sockets_;  // Indexed by ReceiverId.
  AttemptId attempt_{};                  // Of the last receiver.
};

TEST_F(DelayedSenderTest, RepliesToAProbeIfAnotherReceiverAcknowledges) {
  send_pieces(kReceiverCount - 1);
  send_probe(false);
  EXPECT_THAT(read_notices(), ElementsAre(ChunkKind::kProbeReply));
}

TEST_F(DelayedSenderTest, IgnoresAProbeIfNoReceiverAcknowledges) {
  send_pieces(kReceiverCount);
  send_probe(false);
  EXPECT_THAT(read_notices(), ElementsAre());
}

TEST_F(DelayedSenderTest, RepliesToAProbeThatFollowsAPromptAcknowledgement) {
  send_pieces(kReceiverCount);
  send_probe(true);
  EXPECT_THAT(read_notices(), ElementsAre(ChunkKind::kProbeReply));
}

TEST_F(DelayedSenderTest, RepliesToAProbeWithoutARecentSample) {
  send_pieces(kReceiverCount);
  run_loop_for(110ms);
  send_probe(false);
  EXPECT_THAT(read_notices(), ElementsAre(ChunkKind::kProbeReply));
}

TEST_F(DelayedSenderTest, ReportsARetransmissionIfAnotherReceiverAcknowledges) {
  send_pieces(kReceiverCount - 1);
  run_loop_for(500ms);
  get_sender().end_transfer(attempt_);
  EXPECT_THAT(read_notices(), ElementsAre(ChunkKind::kLossReport));
}

TEST_F(DelayedSenderTest, ReportsNoRetransmissionIfNoReceiverAcknowledges) {
  send_pieces(kReceiverCount);
  run_loop_for(500ms);
  get_sender().end_transfer(attempt_);
  EXPECT_THAT(read_notices(), ElementsAre());
}

class DelayedReceiverTest : public TransferTest {
 protected:
  // Returns the number of probes in the first 7 rounds, with senders that acknowledge nothing.
  std::uint64_t count_initial_probes(std::size_t sender_count) {
    std::vector<FileDescriptor> sockets;
    std::deque<Listener> listeners;
    add_senders(sender_count);
    for (const auto& sender : senders_) {
      sender->transport.reset();
      listeners.emplace_back(loop_, sender->credentials, ListenOptions{{"127.0.0.1", sender->port}},
                             [&](FileDescriptor socket, const Peer&) {
                               block_input(sockets.emplace_back(std::move(socket)));
                             });
    }
    start_receiver();
    wait_until([&] { return sockets.size() == sender_count; });
    TestFrame& frame = create_frame(std::vector<std::uint64_t>(sender_count, 100));
    begin_frame(frame);
    run_loop_for(150ms);
    return receiver_->get_counters().probe_count;
  }
};

TEST_F(DelayedReceiverTest, RepeatsAnUnacknowledgedProbeIfFewPiecesAreMissing) {
  EXPECT_EQ(count_initial_probes(1), 2);
}

TEST_F(DelayedReceiverTest, SendsOneProbeIfManyPiecesAreMissing) {
  EXPECT_EQ(count_initial_probes(6), 1);
}

}  // namespace
}  // namespace tfb
