#include "protocol/frame_digest.h"

#include <gtest/gtest.h>

#include <set>

namespace tfb {
namespace {

FrameDigest get_digest(FrameKey key, PieceLocation piece) {
  return compute_frame_digest(key, std::array{PieceLocation{SenderId{0}, 0, 10, 11}, piece});
}

TEST(FrameDigestTest, DependsOnTheKeyAndOnEachPieceButNotOnOffsets) {
  const FrameDigest digest = get_digest({1, 2}, {SenderId{1}, 64, 20, 21});
  EXPECT_EQ(get_digest({1, 2}, {SenderId{1}, 128, 20, 21}), digest);
  const std::set digests{digest,
                         get_digest({2, 2}, {SenderId{1}, 64, 20, 21}),
                         get_digest({1, 3}, {SenderId{1}, 64, 20, 21}),
                         get_digest({1, 2}, {SenderId{2}, 64, 20, 21}),
                         get_digest({1, 2}, {SenderId{1}, 64, 19, 21}),
                         get_digest({1, 2}, {SenderId{1}, 64, 20, 22})};
  EXPECT_EQ(digests.size(), 6);
}

}  // namespace
}  // namespace tfb
