#include "node/scheduler/process_tuning.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include "base/bytes.h"

namespace tfb {
namespace {

TEST(ProcessTuningTest, HeapDoesNotKeepLargeBlocks) {
  constexpr std::size_t kBlockBytes = 4 << 20;
  release_large_blocks_on_free();
  const std::size_t initial_heap_bytes = mallinfo2().arena;
  for (int round = 0; round < 3; ++round) {
    Bytes block(kBlockBytes);
    ASSERT_GT(malloc_usable_size(block.data()), 0U);  // Keeps the allocation from being elided.
  }
  EXPECT_LT(mallinfo2().arena, initial_heap_bytes + kBlockBytes);
}

}  // namespace
}  // namespace tfb
