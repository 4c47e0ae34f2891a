// Real senders and one real receiver on loopback, all on one event loop.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "support/reserved_port.h"
#include "transfer/piece_receiver.h"
#include "transfer/piece_sender.h"

namespace tfb {

inline constexpr ReceiverId kReceiverId{7};
inline constexpr Incarnation kIncarnation{100};

// A sender whose pieces are ranges of one region of random bytes.
struct TestSender {
  explicit TestSender(std::size_t index);

  Credentials credentials;
  Bytes region;
  ReservedPort reserved_port;
  const std::uint16_t port = reserved_port.get_endpoint().port;
  std::unique_ptr<PieceSender> transport;
};

struct TestFrame {
  Assembly assembly;
  std::vector<std::vector<ByteView>> pieces;  // Indexed by SenderId.
  Bytes slot;
  std::optional<std::vector<PieceLocation>> locations;  // Set on completion.
};

class TransferTest : public testing::Test {
 protected:
  static constexpr std::uint8_t kUnwrittenByte = 0xEE;

  void add_senders(std::size_t sender_count);
  // Starts the sender, or restarts it on the same port.
  void start_sender(std::size_t index);
  // Uses the senders of add_senders, unless options.senders is set.
  void start_receiver(PieceReceiverOptions options = {}, Incarnation incarnation = kIncarnation);
  // The same, but it does not wait for the connections.
  void create_receiver(PieceReceiverOptions options = {}, Incarnation incarnation = kIncarnation);
  void start_cluster(std::size_t sender_count, PieceReceiverOptions options = {});

  // Each piece is split into up to segment_count segments.
  TestFrame& create_frame(const std::vector<std::uint64_t>& piece_sizes,
                          std::size_t segment_count = 1);
  void begin_frame(TestFrame& frame);
  void send_piece(const TestFrame& frame, std::size_t sender_index, ReceiverId = kReceiverId);
  void send_frame(const TestFrame& frame);
  // Waits for the frame, and compares its slot with its pieces.
  void expect_frame_built(const TestFrame& frame);

  // Runs the loop. Throws after a timeout that only a defect reaches.
  void wait_until(const std::function<bool()>& condition);
  void run_loop_for(Duration duration);

  EventLoop loop_;
  std::size_t sender_thread_count_ = 2;
  Credentials receiver_credentials_{"test", PeerRole::kReceiver, "receiver"};
  std::map<AttemptId, TestFrame> frames_;
  std::vector<std::unique_ptr<TestSender>> senders_;
  std::unique_ptr<PieceReceiver> receiver_;
  std::set<SenderId> connected_senders_;
  std::vector<SenderId> unreachable_senders_;  // One per event.
  std::size_t path_test_count_ = 0;
};

}  // namespace tfb
