#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "frame_fixture.h"

namespace tfb {
namespace {

// One process has a consumer for each of two receivers.
struct RedeliveryLockTest : FrameBufferTest {
  RedeliveryLockTest() {
    store->set_isolation_timeout(1h);
    other_store.set_isolation_timeout(1h);
  }

  static void offer_lost_frame(FrameStore& frame_store, FrameConsumer& worker, SlotIndex index) {
    frame_store.seal_slot(index, {1, index}, {});
    frame_store.offer_slot(index, false);
    ASSERT_TRUE(worker.acquire_frame(0s));
    ASSERT_FALSE(frame_store.poll_events().empty());
    frame_store.offer_slot(index, true);
  }

  AcquiredFrame acquire_lost_frame(SlotIndex index) {
    offer_lost_frame(*store, *consumer, index);
    return consumer->acquire_frame(0s).value();
  }

  TemporaryDirectory other_directory;
  FrameStore other_store{FrameStoreOptions{other_directory.get_path(), 3, 1000, 8}};
  FrameConsumer other_consumer{other_directory.get_path()};
};

TEST_F(RedeliveryLockTest, DefersARedeliveryUntilThoseOfAnotherReceiverHaveEnded) {
  AcquiredFrame released_frame = acquire_lost_frame(0);
  std::optional abandoned_frame = acquire_lost_frame(1);
  offer_lost_frame(other_store, other_consumer, 0);
  EXPECT_FALSE(other_consumer.acquire_frame(0s));
  consumer->release_frame(std::move(released_frame));
  EXPECT_FALSE(other_consumer.acquire_frame(0s));
  abandoned_frame.reset();
  std::ignore = other_store.poll_events();
  EXPECT_TRUE(is_readable(other_consumer.get_event_descriptor()));
  EXPECT_TRUE(other_consumer.acquire_frame(0s));
}

TEST_F(RedeliveryLockTest, DoesNotDeferAFirstDelivery) {
  const AcquiredFrame frame = acquire_lost_frame(0);
  offer_lost_frame(other_store, other_consumer, 0);
  other_store.seal_slot(1, {1, 7}, {});
  other_store.offer_slot(1, false);
  EXPECT_EQ(other_consumer.acquire_frame(0s).value().get_view().frame_id, 7);
}

TEST_F(RedeliveryLockTest, WorkerThatNeedsBothFramesGetsThemAfterTheTimeout) {
  const AcquiredFrame frame = acquire_lost_frame(0);
  offer_lost_frame(other_store, other_consumer, 0);
  other_store.set_isolation_timeout(10ms);
  EXPECT_FALSE(other_consumer.acquire_frame(0s));
  std::this_thread::sleep_for(10ms);
  EXPECT_TRUE(other_consumer.acquire_frame(0s));
}

TEST_F(RedeliveryLockTest, DefersNothingForAReceiverThatWritesNoTimeout) {
  const AcquiredFrame frame = acquire_lost_frame(0);
  offer_lost_frame(other_store, other_consumer, 0);
  other_store.set_isolation_timeout(0s);
  EXPECT_TRUE(other_consumer.acquire_frame(0s));
}

TEST_F(RedeliveryLockTest, ConsumersOfOneReceiverShareTheLock) {
  const AcquiredFrame frame = acquire_lost_frame(0);
  FrameConsumer second_consumer(directory.get_path());
  offer_lost_frame(*store, second_consumer, 1);
  EXPECT_TRUE(second_consumer.acquire_frame(0s));
}

TEST_F(RedeliveryLockTest, ForkedChildDoesNotInheritTheLock) {
  const AcquiredFrame frame = acquire_lost_frame(0);
  offer_lost_frame(other_store, other_consumer, 0);
  const pid_t child_id = fork();
  if (child_id == 0) _exit(FrameConsumer(other_directory.get_path()).acquire_frame(0s) ? 0 : 1);
  int status = -1;
  ASSERT_EQ(waitpid(child_id, &status, 0), child_id);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace tfb
