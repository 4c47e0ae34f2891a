#include <fcntl.h>

#include "frame_fixture.h"

namespace {
std::size_t lock_test_count = 0;
}

// The linker's --wrap option needs these names.
// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" int __real_fcntl(int descriptor, int command, void* argument);
extern "C" int __wrap_fcntl(int descriptor, int command, void* argument) {
  lock_test_count += command == F_OFD_GETLK ? 1 : 0;
  return __real_fcntl(descriptor, command, argument);
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

namespace tfb {
namespace {

// The kernel visits every lock of the file for each test.
TEST_F(FrameBufferTest, CheckOfAWorkerWithManyFramesTestsFewLocks) {
  constexpr SlotIndex kHeldCount = 1000;
  consumer.reset();
  store.reset();
  options.slot_count = kHeldCount;
  store.emplace(options);
  consumer.emplace(directory.get_path());
  std::vector<AcquiredFrame> frames;
  for (SlotIndex index = 0; index < kHeldCount; ++index) {
    offer_frame(index, index);
    frames.push_back(consumer->acquire_frame(0s).value());
  }
  lock_test_count = 0;
  EXPECT_TRUE(store->poll_events().empty());
  const WorkerStatus status = store->get_worker_status();
  ASSERT_EQ(status.held_slots.size(), kHeldCount);
  EXPECT_EQ(status.held_slots.back().process_id, getpid());
  EXPECT_GT(lock_test_count, 0);
  EXPECT_LT(lock_test_count, kHeldCount / 10);
}

}  // namespace
}  // namespace tfb
