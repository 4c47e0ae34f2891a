#include "protocol/free_extents.h"

#include <gmock/gmock.h>

namespace tfb {
namespace {

TEST(FreeExtents, FrameGetsTheSmallestExtentThatFits) {
  const FreeExtents extents(2048, {{1024, 256}, {512, 384}});
  EXPECT_EQ(extents.find_extent(100), (Extent{896, 128}));
  EXPECT_EQ(extents.find_extent(129), (Extent{0, 192}));
  EXPECT_EQ(extents.find_extent(768), (Extent{1280, 768}));
  EXPECT_EQ(extents.find_extent(769), std::nullopt);
  EXPECT_EQ(extents.get_max_bytes(), 768);
}

TEST(FreeExtents, UnsortedExtentsMayLieBetweenSortedOnes) {
  const FreeExtents extents(1024, {{0, 64}, {256, 64}, {768, 64}, {512, 256}, {64, 128}});
  EXPECT_THAT(extents.get_extents(),
              testing::ElementsAre(Extent{192, 64}, Extent{320, 192}, Extent{832, 192}));
}

TEST(FreeExtents, EmptyFrameNeedsAnExtent) {
  EXPECT_EQ(FreeExtents(128, {{0, 64}}).find_extent(0), (Extent{64, 64}));
  EXPECT_EQ(FreeExtents(128, {{0, 128}}).find_extent(0), std::nullopt);
}

TEST(FreeExtents, UsedExtentsMayOverlapOrBeUnalignedOrExceedTheRegion) {
  const FreeExtents extents(1024, {{0, 300}, {64, 64}, {500, 10}, {960, 4096}, {8192, 64}});
  EXPECT_THAT(extents.get_extents(), testing::ElementsAre(Extent{320, 128}, Extent{512, 448}));
}

}  // namespace
}  // namespace tfb
