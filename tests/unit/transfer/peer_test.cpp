// One real side against a scripted peer, which can be slow or wrong.
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>

#include <random>
#include <thread>

#include "base/checksum.h"
#include "base/codec.h"
#include "net/dialer.h"
#include "net/listener.h"
#include "transfer/data_socket.h"
#include "transfer/packed_pieces.h"
#include "transfer_fixture.h"

namespace tfb {
namespace {

template <typename Record>
ByteView get_record_bytes(const Record& record) {
  return {reinterpret_cast<const std::uint8_t*>(&record), sizeof record};
}

void write_bytes(const FileDescriptor& socket, ByteView bytes) {
  ASSERT_EQ(send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), bytes.size());
}

class PeerTest : public TransferTest {
 protected:
  template <typename Record>
  Record read_record(const FileDescriptor& socket) {
    Record record;
    wait_until(
        [&] { return recv(socket.get(), &record, sizeof record, MSG_PEEK) == sizeof record; });
    recv(socket.get(), &record, sizeof record, 0);
    return record;
  }

  void wait_until_closed(const FileDescriptor& socket) {
    wait_until([&] {
      Bytes buffer(1 << 20);
      const ssize_t count = recv(socket.get(), buffer.data(), buffer.size(), 0);
      return count == 0 || (count < 0 && errno != EAGAIN);
    });
  }
};

// Sender 0 is scripted, and sender 1 is real.
class ScriptedSenderTest : public PeerTest {
 protected:
  void SetUp() override {
    add_senders(2);
    start_receiver({.senders = {{"sender-0", {"127.0.0.1", listener_.get_port()}}},
                    .link_bytes_per_s = link_bytes_per_s_});
    wait_until([&] { return !sockets_.empty(); });
    frame_ = &create_frame({300, 300});
    begin_frame(*frame_);
    send_piece(*frame_, 1);
  }

  ByteView get_payload() const { return frame_->pieces[0][0]; }

  ChunkHeader create_header() const {
    return {.attempt = frame_->assembly.attempt,
            .piece_bytes = 300,
            .checksum = compute_checksum(get_payload()),
            .chunk_bytes = 300,
            .kind = ChunkKind::kPayload};
  }

  void write_header(const ChunkHeader& header) {
    write_bytes(sockets_.back(), get_record_bytes(seal_header(header)));
  }

  // Returns the chunk with the scripted sender's piece in packed form.
  Bytes create_packed_chunk() const {
    constexpr std::uint32_t kChunkBytes = kPackedHeaderBytes + 300;
    const ChunkHeader header = seal_header(
        {frame_->assembly.attempt, kChunkBytes, 0, 1, kChunkBytes, ChunkKind::kPackedPieces});
    Bytes chunk(sizeof header + kChunkBytes);
    std::ranges::copy(get_record_bytes(header), chunk.begin());
    pack_piece({frame_->pieces[0]}, std::span(chunk).subspan(sizeof header));
    return chunk;
  }

  void expect_reconnect_and_resend() {
    wait_until([&] { return sockets_.size() == 2; });
    EXPECT_FALSE(frame_->locations);
    write_header(create_header());
    write_bytes(sockets_.back(), get_payload());
    expect_frame_built(*frame_);
    EXPECT_EQ(receiver_->get_counters().closed_connection_count, 1);
  }

  Feedback read_feedback(FeedbackKind kind) {
    while (true) {
      const auto feedback = read_record<Feedback>(sockets_.back());
      if (feedback.kind == kind) return feedback;
    }
  }

  double link_bytes_per_s_ = 0;
  Credentials credentials_{"test", PeerRole::kSender, "sender-0"};
  std::vector<FileDescriptor> sockets_;
  Listener listener_{
      loop_, credentials_, {{"127.0.0.1"}}, [this](FileDescriptor socket, const Peer&) {
        sockets_.push_back(std::move(socket));
      }};
  TestFrame* frame_ = nullptr;
};

TEST_F(ScriptedSenderTest, AcceptsAPieceThatArrivesByteByByte) {
  const ChunkHeader header = seal_header(create_header());
  for (const ByteView bytes : {get_record_bytes(header), get_payload()}) {
    for (const std::uint8_t& byte : bytes) {
      write_bytes(sockets_.back(), {&byte, 1});
      loop_.run_once(loop_.get_time());
    }
  }
  expect_frame_built(*frame_);
}

TEST_F(ScriptedSenderTest, AcceptsPackedPiecesThatArriveByteByByte) {
  for (const std::uint8_t& byte : create_packed_chunk()) {
    write_bytes(sockets_.back(), {&byte, 1});
    loop_.run_once(loop_.get_time());
  }
  expect_frame_built(*frame_);
}

class CorruptPackedPieceTest : public ScriptedSenderTest,
                               public testing::WithParamInterface<std::size_t> {};
// A smaller size, a size beyond the chunk, the checksum, and the payload.
INSTANTIATE_TEST_SUITE_P(Offsets, CorruptPackedPieceTest, testing::Values(0, 3, 4, 200));

TEST_P(CorruptPackedPieceTest, IsSentAgainOnANewConnection) {
  Bytes chunk = create_packed_chunk();
  chunk[sizeof(ChunkHeader) + GetParam()] ^= 4;
  write_bytes(sockets_.back(), chunk);
  expect_reconnect_and_resend();
}

TEST_F(ScriptedSenderTest, ReconnectsAfterAWrongChecksum) {
  Bytes payload(get_payload().begin(), get_payload().end());
  payload[150] ^= 1;
  write_header(create_header());
  write_bytes(sockets_.back(), payload);
  expect_reconnect_and_resend();
  EXPECT_EQ(receiver_->get_counters().checksum_error_count, 1);
}

class LargePieceMismatchTest : public ScriptedSenderTest {
 protected:
  // Sends a piece of the smallest size that uses sendfile, with a wrong checksum.
  void SetUp() override {
    ScriptedSenderTest::SetUp();
    receiver_->cancel_assembly(frame_->assembly.attempt);
    frame_ = &create_frame({kCacheBlockBytes, 300});
    begin_frame(*frame_);
    send_piece(*frame_, 1);
    write_piece(compute_checksum(get_payload()) + 1);
    wait_until([&] { return sockets_.size() == 2; });
  }

  void write_piece(std::uint64_t checksum) {
    write_header({frame_->assembly.attempt, kCacheBlockBytes, 0, checksum, kCacheBlockBytes,
                  ChunkKind::kPayload});
    ByteView rest = get_payload();
    wait_until([&] {
      const ssize_t count = send(sockets_.back().get(), rest.data(), rest.size(), MSG_NOSIGNAL);
      if (count > 0) rest = rest.subspan(static_cast<std::size_t>(count));
      return rest.empty();
    });
  }
};

TEST_F(LargePieceMismatchTest, IsNoChecksumErrorIfTheSenderHasEndedTheTransfer) {
  receiver_->cancel_assembly(frame_->assembly.attempt);
  EXPECT_FALSE(frame_->locations);
  EXPECT_EQ(receiver_->get_counters().checksum_error_count, 0);
}

TEST_F(LargePieceMismatchTest, IsAChecksumErrorIfThePieceIsSentAgain) {
  write_piece(compute_checksum(get_payload()));
  expect_frame_built(*frame_);
  EXPECT_EQ(receiver_->get_counters().checksum_error_count, 1);
}

TEST_F(LargePieceMismatchTest, IsAChecksumErrorIfThePieceIsSentAgainAfterTheCancellation) {
  receiver_->set_log_position(to_integer(frame_->assembly.attempt));
  receiver_->cancel_assembly(frame_->assembly.attempt);
  write_piece(compute_checksum(get_payload()));
  wait_until([&] { return receiver_->get_counters().checksum_error_count == 1; });
}

TEST_F(ScriptedSenderTest, ReconnectsAfterACloseInMidPiece) {
  write_header(create_header());
  write_bytes(sockets_.back(), get_payload().first(100));
  shutdown(sockets_.back().get(), SHUT_WR);
  expect_reconnect_and_resend();
}

TEST_F(ScriptedSenderTest, RejectsACorruptedHeader) {
  ChunkHeader header = seal_header(create_header());
  header.attempt = AttemptId{999'999};
  write_bytes(sockets_.back(), get_record_bytes(header));
  expect_reconnect_and_resend();
  EXPECT_EQ(receiver_->get_counters().malformed_input_count, 1);
}

TEST_F(ScriptedSenderTest, ProbesAnOverduePiece) {
  EXPECT_EQ(read_feedback(FeedbackKind::kProbe).attempt, frame_->assembly.attempt);
  write_header({.kind = ChunkKind::kTailProbe});
  write_header(create_header());
  write_bytes(sockets_.back(), get_payload());
  expect_frame_built(*frame_);
}

// The scripted piece needs 0.1 s on the link, and its first byte has just been read.
class PacedScriptedSenderTest : public ScriptedSenderTest {
 protected:
  void SetUp() override {
    link_bytes_per_s_ = 3000;
    ScriptedSenderTest::SetUp();
    wait_until([&] { return receiver_->get_counters().received_piece_count == 1; });
    write_header(create_header());
    write_bytes(sockets_.back(), get_payload().first(1));
    wait_until([&] { return receiver_->get_counters().received_bytes == 301; });
  }

  void write_acknowledged_bytes(ByteView bytes) {
    write_bytes(sockets_.back(), bytes);
    while (get_unacknowledged_bytes(sockets_.back().get()) > 0) std::this_thread::sleep_for(1ms);
  }
};

TEST_F(PacedScriptedSenderTest, InputDoesNotWakeTheLoopWhileTheLinkCannotCompleteTheFrame) {
  write_acknowledged_bytes(get_payload().subspan(1, 9));
  pollfd request{.fd = loop_.get_descriptor(), .events = POLLIN};
  EXPECT_EQ(poll(&request, 1, 0), 0);
  EXPECT_EQ(loop_.get_next_deadline(), loop_.get_time() + kOverdueDelay);
}

TEST_F(PacedScriptedSenderTest, ProgressIncludesTheWaitingInputAtTheLimitOfThePollTime) {
  write_acknowledged_bytes(get_payload().subspan(1, 9));
  receiver_->limit_poll_time(loop_.get_time());
  EXPECT_EQ(loop_.get_next_deadline(), loop_.get_time());
  loop_.run_once();
  EXPECT_EQ(receiver_->get_counters().received_bytes, 310);
}

TEST_F(PacedScriptedSenderTest, ProbesAPieceThatStops) {
  EXPECT_EQ(read_feedback(FeedbackKind::kProbe).attempt, frame_->assembly.attempt);
}

TEST_F(ScriptedSenderTest, CountsOnlyALossThatASecondReportConfirms) {
  const auto report_losses = [&](std::uint64_t first_count, std::uint64_t second_count) {
    const AttemptId attempt = frame_->assembly.attempt;
    write_header({.attempt = attempt, .checksum = first_count, .kind = ChunkKind::kLossReport});
    EXPECT_EQ(read_feedback(FeedbackKind::kLossQuery).attempt, attempt);
    write_header({.attempt = attempt, .checksum = second_count, .kind = ChunkKind::kLossReport});
    write_header({.kind = ChunkKind::kEchoRequest});
    read_feedback(FeedbackKind::kEcho);
  };
  for (int count = 0; count < 3; ++count) report_losses(1, 0);
  report_losses(1, 1);
  EXPECT_FALSE(receiver_->get_counters().requires_grants);
  report_losses(2, 2);
  EXPECT_TRUE(receiver_->get_counters().requires_grants);
}

TEST_F(ScriptedSenderTest, RandomRecordsDamageNoOtherPiece) {
  wait_until([&] { return receiver_->get_counters().received_piece_count == 1; });
  const Bytes other_piece(frame_->slot.begin(), frame_->slot.begin() + 300);
  std::mt19937 random(1);
  const auto draw_size = [&] {
    return std::array<std::uint32_t, 6>{0, 0, 1, 300, 300, 321}[random() % 6];
  };
  for (int count = 0; count < 400; ++count) {
    const ChunkHeader header = seal_header({AttemptId{999 + random() % 2}, draw_size(),
                                            random() % 4 == 0 ? draw_size() : 0, random(),
                                            draw_size(), static_cast<ChunkKind>(1 + random() % 3)});
    const Bytes payload(header.chunk_bytes, 0x55);
    for (const ByteView bytes : {get_record_bytes(header), ByteView(payload)}) {
      send(sockets_.back().get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    }
    run_loop_for(100us);
    if (connected_senders_.contains(SenderId{0})) continue;
    // A new assembly skips the dialer's backoff.
    TestFrame& frame = create_frame({1, 1});
    receiver_->begin_assembly(frame.assembly, frame.slot);
    receiver_->cancel_assembly(frame.assembly.attempt);
    wait_until([&] { return connected_senders_.contains(SenderId{0}); });
  }
  EXPECT_GT(receiver_->get_counters().malformed_input_count, 10);
  EXPECT_FALSE(frame_->locations);
  EXPECT_EQ(Bytes(frame_->slot.begin(), frame_->slot.begin() + 300), other_piece);
}

using HeaderEdit = void (*)(ChunkHeader&);
class MalformedHeaderTest : public ScriptedSenderTest,
                            public testing::WithParamInterface<HeaderEdit> {};

constexpr std::array<HeaderEdit, 7> kHeaderEdits{
    [](ChunkHeader& header) { header.kind = ChunkKind{9}; },
    [](ChunkHeader& header) { header.kind = ChunkKind::kTailProbe; },
    [](ChunkHeader& header) { header.piece_bytes = 641; },  // Exceeds the frame.
    [](ChunkHeader& header) { header.piece_bytes = UINT64_MAX; },
    [](ChunkHeader& header) { header.chunk_bytes = 301; },
    [](ChunkHeader& header) { header.offset_bytes = UINT64_MAX; },
    [](ChunkHeader& header) { header.offset_bytes = header.chunk_bytes = 100; }};
INSTANTIATE_TEST_SUITE_P(Fields, MalformedHeaderTest, testing::ValuesIn(kHeaderEdits));

TEST_P(MalformedHeaderTest, ClosesOnlyThatConnection) {
  ChunkHeader header = create_header();
  GetParam()(header);
  write_header(header);
  expect_reconnect_and_resend();
  EXPECT_EQ(receiver_->get_counters().malformed_input_count, 1);
}

class ScriptedReceiverTest : public PeerTest {
 protected:
  static constexpr ReceiverId kScriptedId{20};

  void SetUp() override { start_cluster(1); }

  FileDescriptor connect_receiver(const DataGreeting& greeting) {
    FileDescriptor result;
    Dialer dialer(loop_, receiver_credentials_,
                  {.endpoint = {"127.0.0.1", senders_[0]->port},
                   .create_greeting = [&] { return encode(greeting); }},
                  [&](FileDescriptor socket) { result = std::move(socket); });
    dialer.start_dialing();
    wait_until([&] { return result.is_open(); });
    return result;
  }

  void expect_real_receiver_served() {
    TestFrame& frame = create_frame({3'000'000});
    begin_frame(frame);
    send_frame(frame);
    expect_frame_built(frame);
  }

  PieceSender& get_sender() { return *senders_[0]->transport; }
};

TEST_F(ScriptedReceiverTest, BlockedConnectionsDelayNoOtherFrame) {
  std::vector<FileDescriptor> sockets;
  for (std::uint32_t id = 100; id < 112; ++id) {
    sockets.push_back(connect_receiver({ReceiverId{id}, kIncarnation}));
    TestFrame& frame = create_frame({0});
    frame.pieces[0].assign(30, senders_[0]->region);
    send_piece(frame, 0, ReceiverId{id});
  }
  expect_real_receiver_served();
  wait_until([&] { return get_sender().get_counters().sent_piece_count == 1; });
  EXPECT_EQ(get_sender().get_counters().queued_piece_count, sockets.size());
}

TEST_F(ScriptedReceiverTest, NeverReadsAPieceAfterItsTransferEndsInMidChunk) {
  const FileDescriptor socket = connect_receiver({kScriptedId, kIncarnation});
  TestFrame& frame = create_frame({0});
  auto payload = std::make_unique<Bytes>(3'000'000);
  frame.pieces[0].assign(30, *payload);
  send_piece(frame, 0, kScriptedId);
  read_record<ChunkHeader>(socket);
  run_loop_for(50ms);
  get_sender().end_transfer(frame.assembly.attempt);
  payload.reset();  // AddressSanitizer reports any later access.
  run_loop_for(5ms);
  EXPECT_EQ(get_sender().get_counters().queued_piece_count, 0);
  expect_real_receiver_served();
}

TEST_F(ScriptedReceiverTest, SendsExactlyTheGrantedBytes) {
  const FileDescriptor socket = connect_receiver({kScriptedId, kIncarnation});
  write_bytes(socket, get_record_bytes(Feedback{FeedbackKind::kGrantMode, {}, 1}));
  expect_real_receiver_served();
  const TestFrame& frame = create_frame({1000});
  const AttemptId attempt = frame.assembly.attempt;
  send_piece(frame, 0, kScriptedId);
  write_bytes(socket, get_record_bytes(Feedback{FeedbackKind::kGrant, AttemptId{1}, 900}));
  write_bytes(socket, get_record_bytes(Feedback{FeedbackKind::kGrant, attempt, 8}));
  EXPECT_EQ(read_record<ChunkHeader>(socket).chunk_bytes, 8);
  read_record<std::uint64_t>(socket);
  write_bytes(socket, get_record_bytes(Feedback{FeedbackKind::kGrant, attempt, UINT64_MAX}));
  const auto header = read_record<ChunkHeader>(socket);
  EXPECT_EQ(header.offset_bytes, 8);
  EXPECT_EQ(header.chunk_bytes, 992);
  EXPECT_EQ(header.checksum, compute_checksum(frame.pieces[0][0]));
}

TEST_F(ScriptedReceiverTest, RefusesAnOlderIncarnation) {
  wait_until_closed(connect_receiver({kReceiverId, Incarnation{99}}));
  expect_real_receiver_served();
  EXPECT_EQ(receiver_->get_counters().closed_connection_count, 0);
}

TEST_F(ScriptedReceiverTest, ResendsOnTheConnectionThatReplacesAnother) {
  const FileDescriptor first = connect_receiver({kScriptedId, kIncarnation});
  const TestFrame& frame = create_frame({1000});
  send_piece(frame, 0, kScriptedId);
  read_record<ChunkHeader>(first);
  const FileDescriptor second = connect_receiver({kScriptedId, kIncarnation});
  EXPECT_EQ(read_record<ChunkHeader>(second).attempt, frame.assembly.attempt);
  wait_until_closed(first);
  EXPECT_EQ(get_sender().get_counters().resent_piece_count, 1);
}

TEST_F(ScriptedReceiverTest, ClosesOnlyTheConnectionWithMalformedInput) {
  wait_until_closed(connect_receiver({ReceiverId{kMaxReceiverCount}, kIncarnation}));
  const FileDescriptor socket = connect_receiver({kScriptedId, kIncarnation});
  write_bytes(socket, Bytes(sizeof(Feedback), 0xFF));
  wait_until_closed(socket);
  EXPECT_EQ(get_sender().get_counters().malformed_input_count, 2);
  expect_real_receiver_served();
}

}  // namespace
}  // namespace tfb
