#include "tfb/frame_monitor.h"

#include "frame_fixture.h"

namespace tfb {
namespace {

TEST_F(FrameBufferTest, MonitorSamplesEachSavedFrameOnceAndHoldsNoSlot) {
  FrameMonitor monitor(directory.get_path());
  seal_frame(1, 10);
  EXPECT_FALSE(monitor.sample_frame(1ms));
  store->offer_slot(1, false);
  const FrameView sample = monitor.sample_frame(0s).value();
  ASSERT_TRUE(store->withdraw_slot(1));
  offer_frame(1, 11);
  EXPECT_EQ(read_text(sample), "frame 10");

  consumer->release_frame(consumer->acquire_frame(0s).value());
  ASSERT_EQ(store->poll_events().size(), 1);
  store->clear_slot(1);
  offer_frame(0, 12);
  EXPECT_EQ(read_text(monitor.sample_frame(0s).value()), "frame 11");
  EXPECT_EQ(read_text(monitor.sample_frame(0s).value()), "frame 12");
  store.emplace(options).offer_slot(0, true);
  EXPECT_FALSE(monitor.sample_frame(0s));
}

TEST_F(FrameBufferTest, MonitorDoesNotRepeatAFrameThatChangesItsSlot) {
  FrameMonitor monitor(directory.get_path());
  offer_frame(2, 10);
  EXPECT_EQ(read_text(monitor.sample_frame(0s).value()), "frame 10");
  options.sender_count += 1;
  const SlotIndex slot_index = store.emplace(options).get_stored_slots().at(0).slot_index;
  ASSERT_NE(slot_index, 2);
  store->offer_slot(slot_index, false);
  offer_frame(2, 11);
  EXPECT_EQ(read_text(monitor.sample_frame(1s).value()), "frame 11");
  EXPECT_FALSE(monitor.sample_frame(0s));
}

TEST_F(FrameBufferTest, MonitorPassesOverAnOverwrittenFrame) {
  offer_frame(0, 10);
  store->get_slot_memory(0)[64] ^= 1;
  EXPECT_FALSE(FrameMonitor(directory.get_path()).sample_frame(0s));
}

TEST(FrameMonitorTest, FractionSelectsFrames) {
  const TemporaryDirectory directory;
  FrameStore store({directory.get_path(), 1, 1, 1});
  FrameMonitor monitor(directory.get_path(), 0.1);
  int sample_count = 0;
  for (FrameId id = 0; id < 4000; ++id) {
    store.seal_slot(0, {1, id}, {});
    store.offer_slot(0, false);
    if (monitor.sample_frame(0s)) ++sample_count;
    ASSERT_TRUE(store.withdraw_slot(0));
  }
  EXPECT_NEAR(sample_count, 400, 60);
  EXPECT_THAT([&] { FrameMonitor(directory.get_path(), 1.5); }, throws_message("fraction=1.5"));
}

}  // namespace
}  // namespace tfb
