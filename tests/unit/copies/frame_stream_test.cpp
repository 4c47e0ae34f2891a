#include "copies/frame_stream.h"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include "base/checksum.h"

namespace tfb {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr FrameKey kStreamedKey{3, 7};

class FrameStreamTest : public testing::Test {
 protected:
  std::vector<PieceLocation> transfer_frame(FrameKey expected_key) {
    int sockets[2];
    check_system_call(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets), "socketpair");
    const FileDescriptor target(sockets[0]);
    const SocketThread source(FileDescriptor{sockets[1]}, [this](int socket) {
      try {
        send_frame(socket, {kStreamedKey.run_id, kStreamedKey.frame_id, pieces_});
      } catch (const std::system_error&) {  // The target has refused the frame.
      }
    });
    return receive_frame(target.get(), expected_key, memory_, received_bytes_);
  }

  void expect_refusal(FrameKey expected_key, const std::string& cause) {
    EXPECT_THAT([&] { transfer_frame(expected_key); },
                ThrowsMessage<std::runtime_error>(HasSubstr(cause)));
  }

  Bytes payload_ = Bytes(1'000'001, 0xAB);
  std::vector<PieceView> pieces_{{0, payload_, compute_checksum(payload_)},
                                 {2, {}, compute_checksum({})},
                                 {5, payload_, compute_checksum(payload_)}};
  Bytes memory_ = Bytes(2 * get_aligned_size(payload_.size()));
  std::atomic<std::uint64_t> received_bytes_;
};

TEST_F(FrameStreamTest, PiecesArriveAtAlignedOffsets) {
  const std::vector<PieceLocation> locations = transfer_frame(kStreamedKey);
  ASSERT_EQ(locations.size(), 3);
  EXPECT_EQ(locations[2].sender_id, SenderId{5});
  EXPECT_EQ(locations[2].offset_bytes, get_aligned_size(payload_.size()));
  EXPECT_TRUE(std::equal(payload_.begin(), payload_.end(), &memory_[locations[2].offset_bytes]));
  EXPECT_EQ(received_bytes_, 2 * payload_.size());
}

TEST_F(FrameStreamTest, PieceThatChangedAtTheSourceIsRefused) {
  payload_.back() = 0;
  expect_refusal(kStreamedKey, "wrong checksum for sender_id=0");
}

TEST_F(FrameStreamTest, OtherFrameIsRefused) { expect_refusal({3, 8}, "frame header"); }

TEST_F(FrameStreamTest, FrameBeyondTheMemoryIsRefused) {
  memory_.resize(memory_.size() - kPieceAlignmentBytes);
  expect_refusal(kStreamedKey, "piece table");
}

}  // namespace
}  // namespace tfb
