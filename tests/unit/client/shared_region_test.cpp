// Frame buffers of version 3: one region for all frames, and thousands of slots.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <thread>

#include "frame_fixture.h"
#include "shm/frame_layout.h"
#include "slot_lock.h"
#include "tfb/frame_monitor.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct SharedRegionTest : FrameBufferTest {
  SharedRegionTest() { resize_buffer(kMaxSlotCount); }

  void resize_buffer(std::uint32_t slot_count) {
    options.slot_count = slot_count;
    options.slot_bytes = 0;
    options.buffer_bytes = 1 << 20;
    store.emplace(options);
    consumer.emplace(directory.get_path());
  }

  // The extents are in the opposite order of the slots.
  static Extent get_extent(SlotIndex slot_index) {
    return {(kMaxSlotCount - slot_index) * 128, 128};
  }

  void offer_in_extent(SlotIndex slot_index, FrameId frame_id) {
    store->reserve_extent(slot_index, get_extent(slot_index));
    offer_frame(slot_index, frame_id);
  }

  AcquiredFrame acquire_frame() { return consumer->acquire_frame(0s).value(); }

  MappedFile map_buffer() const {
    return {directory.get_path() / kFrameBufferName, O_RDWR, PROT_READ | PROT_WRITE};
  }
};

TEST_F(SharedRegionTest, EverySlotIsDeliveredInTheOrderOfTheOffersFromOneRegion) {
  const ByteView region = consumer->get_region();
  const auto get_slot_index = [](FrameId id) -> SlotIndex { return id * 5 % kMaxSlotCount; };
  for (FrameId id = 0; id < kMaxSlotCount; ++id) offer_in_extent(get_slot_index(id), id);
  for (FrameId id = 0; id < kMaxSlotCount; ++id) {
    AcquiredFrame frame = acquire_frame();
    ASSERT_EQ(read_text(frame.get_view()), "frame " + std::to_string(id));
    ASSERT_EQ(frame.get_view().find_piece(5)->payload.data() - region.data(),
              get_extent(get_slot_index(id)).offset_bytes + 64);
    consumer->release_frame(std::move(frame));
    ASSERT_THAT(store->poll_events(),
                ElementsAre(SlotEvent{SlotEvent::Kind::kReleased, get_slot_index(id)}));
  }
  EXPECT_FALSE(consumer->acquire_frame(0s));
}

TEST_F(SharedRegionTest, MonitorDoesNotRepeatAFrameThatReturnsToAnotherExtent) {
  resize_buffer(3);
  FrameMonitor monitor(directory.get_path());
  for (FrameId frame_id = 0; frame_id < 20; ++frame_id) {
    offer_in_extent(0, frame_id);
    EXPECT_EQ(monitor.sample_frame(0s).value().frame_id, frame_id);
    ASSERT_TRUE(store->withdraw_slot(0));
    store->clear_slot(0);
  }
  offer_in_extent(1, 0);
  EXPECT_FALSE(monitor.sample_frame(0s));
}

TEST_F(SharedRegionTest, InvalidEntryOfTheOfferQueueIsRepaired) {
  resize_buffer(3);
  offer_in_extent(1, 7);
  const MappedFile file = map_buffer();
  const FrameLayout layout(file);
  layout.offers->get_entry(layout.slots[1].offer_sequence.load()).store(3);
  EXPECT_TRUE(store->poll_events().empty());
  EXPECT_EQ(read_text(acquire_frame().get_view()), "frame 7");
}

TEST_F(SharedRegionTest, OverlappingExtentAborts) {
  store->reserve_extent(0, {128, 128});
  EXPECT_DEATH(store->reserve_extent(1, {192, 128}), "no other frame has");
  EXPECT_DEATH(store->reserve_extent(1, {options.buffer_bytes - 64, 128}), "within buffer_bytes");
  store->clear_slot(0);
  store->reserve_extent(1, {192, 128});
}

TEST_F(SharedRegionTest, RestartFindsTheExtentsOfUnreleasedFrames) {
  for (SlotIndex index = 0; index < 3; ++index) offer_in_extent(index, index);
  consumer->release_frame(acquire_frame());
  const AcquiredFrame held = acquire_frame();
  store.emplace(options);
  const std::vector<StoredSlot>& slots = store->get_stored_slots();
  EXPECT_EQ(slots.at(0).extent, Extent{});
  EXPECT_EQ(slots.at(1).extent, get_extent(1));
  EXPECT_EQ(slots.at(2).extent, get_extent(2));
  EXPECT_DEATH(store->reserve_extent(3, get_extent(1)), "no other frame has");
  store->offer_slot(2, true);
  EXPECT_EQ(read_text(acquire_frame().get_view()), "frame 2");
}

TEST_F(SharedRegionTest, HeldFrameWithADamagedTableOccupiesTheWholeRegion) {
  offer_in_extent(0, 0);
  const AcquiredFrame held = acquire_frame();
  const MappedFile file = map_buffer();
  FrameLayout(file).get_table(0)[1].offset_bytes ^= 4096;
  store.emplace(options);
  EXPECT_EQ(store->get_stored_slots().at(0).extent, (Extent{0, options.buffer_bytes}));
}

TEST_F(SharedRegionTest, OpenOfferKeepsItsOrderWhileLaterOnesWrapTheQueue) {
  resize_buffer(3);
  offer_in_extent(2, 2);
  offer_in_extent(1, 1);
  offer_in_extent(0, 0);
  for (int count = 0; count < 20; ++count) {
    ASSERT_TRUE(store->withdraw_slot(0));
    store->offer_slot(0, false);
  }
  const std::array frames{acquire_frame(), acquire_frame(), acquire_frame()};
  for (std::size_t index = 0; index < frames.size(); ++index)
    EXPECT_EQ(frames[index].get_view().frame_id, 2 - index);
}

TEST_F(SharedRegionTest, ReleasesAndAbandonmentsAmongManyHeldFramesShowAtOnce) {
  std::vector<std::optional<AcquiredFrame>> frames;
  for (SlotIndex index = 0; index < 300; ++index) {
    offer_in_extent(index, index);
    frames.emplace_back(acquire_frame());
  }
  ASSERT_THAT(store->poll_events(), ElementsAre());
  EXPECT_EQ(store->get_worker_status().held_slots.size(), 300);
  consumer->release_frame(std::move(frames[299]).value());
  frames[150].reset();
  EXPECT_THAT(store->poll_events(), ElementsAre(SlotEvent{SlotEvent::Kind::kWorkerLost, 150, true},
                                                SlotEvent{SlotEvent::Kind::kReleased, 299}));
}

TEST_F(SharedRegionTest, ExitOfAWorkerWithManyFramesShowsWithinTheCheckPeriod) {
  for (SlotIndex index = 0; index < 100; ++index) offer_in_extent(index, index);
  ASSERT_THAT(store->poll_events(), ElementsAre());
  const auto acquire_and_exit = [&] {
    FrameConsumer worker(directory.get_path());
    std::vector<std::optional<AcquiredFrame>> frames(100);
    for (auto& frame : frames) frame = worker.acquire_frame(0s);
    _exit(0);
  };
  ASSERT_EXIT(acquire_and_exit(), testing::ExitedWithCode(0), "");
  wait_until_slot_is_unlocked(directory.get_path(), 0);
  std::this_thread::sleep_for(FrameStore::kWorkerCheckPeriod / 2);
  EXPECT_EQ(store->poll_events().size(), 100);
}

TEST_F(SharedRegionTest, MonitorSamplesEachOfferedFrameOnce) {
  FrameMonitor monitor(directory.get_path(), 1);
  for (SlotIndex index = 0; index < 2; ++index) {
    offer_in_extent(4000 + index, index);
    EXPECT_EQ(read_text(monitor.sample_frame(0s).value()), "frame " + std::to_string(index));
    EXPECT_FALSE(monitor.sample_frame(0s));
  }
}

TEST_F(SharedRegionTest, OtherSizeIsRefusedWhileAFrameIsUnreleased) {
  offer_in_extent(0, 0);
  options.buffer_bytes *= 2;
  EXPECT_THAT([&] { store.emplace(options); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("buffer_bytes=1048576")));
}

TEST_F(SharedRegionTest, MoreSendersKeepEachFrameInItsExtent) {
  offer_in_extent(9, 9);
  options.sender_count *= 2;
  store.emplace(options);
  const StoredSlot stored = store->get_stored_slots().at(0);
  EXPECT_EQ(stored.extent, get_extent(9));
  store->offer_slot(stored.slot_index, true);
  EXPECT_EQ(read_text(acquire_frame().get_view()), "frame 9");
}

TEST_F(SharedRegionTest, WorkerFollowsTheChangeToFixedSlotsOfVersion2) {
  EXPECT_EQ(get_buffer_header(map_buffer()).format.version, 3);
  options = {directory.get_path(), 64, 1000, 8};
  store.emplace(options);
  EXPECT_EQ(get_buffer_header(map_buffer()).format.version, 2);
  offer_frame(63, 1);
  EXPECT_EQ(read_text(acquire_frame().get_view()), "frame 1");
}

TEST_F(SharedRegionTest, FixedSlotsMayBeMoreThan64) {
  options = {directory.get_path(), 65, 1000, 8};
  store.emplace(options);
  offer_frame(64, 1);
  EXPECT_EQ(read_text(acquire_frame().get_view()), "frame 1");
}

}  // namespace
}  // namespace tfb
