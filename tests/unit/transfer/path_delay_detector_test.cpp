#include "transfer/path_delay_detector.h"

#include <gtest/gtest.h>

#include <deque>

#include "support/loop_utilities.h"

namespace tfb {
namespace {

// The data of a socket pair counts as unacknowledged until its other end has read it.
class PathDelayDetectorTest : public testing::Test {
 protected:
  void write_pieces(std::size_t piece_count, Duration period = 10ms) {
    for (std::size_t count = 0; count < piece_count; ++count) {
      const int socket = pairs_.emplace_back(create_socket_pair()).first.get();
      ASSERT_EQ(send(socket, "x", 1, 0), 1);
      detector_.record_write(socket, now_ += period);
    }
  }

  void acknowledge_piece(std::size_t index) {
    char byte = 0;
    ASSERT_EQ(recv(pairs_[index].second.get(), &byte, 1, 0), 1);
  }

  PathDelayDetector detector_;
  std::deque<std::pair<FileDescriptor, FileDescriptor>> pairs_;
  TimePoint now_;
};

TEST_F(PathDelayDetectorTest, NeedsFourUnacknowledgedSamplesInARow) {
  write_pieces(3);
  EXPECT_FALSE(detector_.is_path_delayed());
  write_pieces(1);
  EXPECT_TRUE(detector_.is_path_delayed());
  acknowledge_piece(3);
  write_pieces(3);
  EXPECT_FALSE(detector_.is_path_delayed());
  write_pieces(1);
  EXPECT_TRUE(detector_.is_path_delayed());
}

TEST_F(PathDelayDetectorTest, SamplesABurstOnce) {
  write_pieces(1);
  write_pieces(20, 100us);
  EXPECT_FALSE(detector_.is_path_delayed());
}

TEST_F(PathDelayDetectorTest, CountsAConnectionOnce) {
  write_pieces(1);
  for (int count = 0; count < 10; ++count) {
    detector_.record_write(pairs_[0].first.get(), now_ += 10ms);
  }
  EXPECT_FALSE(detector_.is_path_delayed());
}

TEST_F(PathDelayDetectorTest, ForgetsARemovedSocket) {
  write_pieces(4);
  detector_.remove_socket(pairs_[1].first.get());
  EXPECT_FALSE(detector_.is_path_delayed());
}

TEST_F(PathDelayDetectorTest, HasNoRecentSampleOnceWritesHaveStopped) {
  write_pieces(4);
  EXPECT_TRUE(detector_.has_recent_sample(now_ + 20ms));
  EXPECT_FALSE(detector_.has_recent_sample(now_ + 200ms));
}

}  // namespace
}  // namespace tfb
