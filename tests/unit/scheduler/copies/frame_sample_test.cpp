#include "scheduler/copies/frame_sample.h"

#include <gtest/gtest.h>

namespace tfb {
namespace {

TEST(FrameSampleTest, EachScanIsBoundedAndHasTheOldestFrameAndAllScansHaveEveryFrame) {
  std::vector<FrameKey> keys;
  for (FrameId frame_id = 0; frame_id < 1000; ++frame_id) keys.push_back({1, frame_id});
  std::set<FrameKey> visited_keys;
  for (std::size_t index = 0; index <= keys.size() / kMaxWaitingFrameCount; ++index) {
    const std::vector<FrameKey> sample = sample_frames(keys, index);
    ASSERT_EQ(sample.size(), 2 * kMaxWaitingFrameCount);
    EXPECT_EQ(sample.front(), keys.front());
    visited_keys.insert(sample.begin(), sample.end());
  }
  EXPECT_EQ(visited_keys.size(), keys.size());
}

}  // namespace
}  // namespace tfb
