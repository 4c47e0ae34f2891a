#include "base/index_allocator.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace tfb {
namespace {

TEST(IndexAllocator, AllocatesEachFreeIndexOnceAndStaysBelowTwiceTheUsedCount) {
  constexpr std::uint32_t kIndexCount = 200;
  std::mt19937 random(1);
  IndexAllocator allocator(kIndexCount);
  std::set<std::uint32_t> used_indexes{130};
  allocator.reserve_index(130);
  for (int step = 0; step < 20'000; ++step) {
    ASSERT_EQ(allocator.get_free_count(), kIndexCount - used_indexes.size());
    if (random() % 100 < (step / 1000 % 2 == 0 ? 80 : 20)) {
      if (allocator.get_free_count() == 0) continue;
      const std::uint32_t index = allocator.allocate_index();
      ASSERT_LE(index, std::min<std::size_t>(2 * used_indexes.size(), kIndexCount - 1));
      ASSERT_TRUE(used_indexes.insert(index).second);
    } else if (const auto used = used_indexes.lower_bound(random() % kIndexCount);
               used != used_indexes.end()) {
      allocator.free_index(used_indexes.extract(used).value());
    }
  }
}

TEST(IndexAllocator, IndexesAscendAfterFreesInAnotherOrder) {
  IndexAllocator allocator(100);
  for (std::uint32_t index = 0; index < 100; ++index) ASSERT_EQ(allocator.allocate_index(), index);
  for (const std::uint32_t index : {70, 3, 99, 2, 64}) allocator.free_index(index);
  for (const std::uint32_t index : {2, 3, 64}) EXPECT_EQ(allocator.allocate_index(), index);
  allocator.free_index(1);
  for (const std::uint32_t index : {70, 99, 1}) EXPECT_EQ(allocator.allocate_index(), index);
}

}  // namespace
}  // namespace tfb
