#include <future>
#include <random>
#include <thread>

#include "frame_fixture.h"
#include "shm/notifier.h"
#include "slot_lock.h"
#include "tfb/frame_monitor.h"
#include "tfb/recording.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

SlotEvent make_release(SlotIndex slot_index) { return {SlotEvent::Kind::kReleased, slot_index}; }
SlotEvent make_abandonment(SlotIndex slot_index) {
  return {SlotEvent::Kind::kWorkerLost, slot_index, /*is_abandoned=*/true};
}

TEST_F(FrameBufferTest, OnlyAnOfferedFrameIsDelivered) {
  seal_frame(1, 10);
  EXPECT_FALSE(consumer->acquire_frame(1ms));
  EXPECT_FALSE(is_readable(consumer->get_event_descriptor()));
  store->offer_slot(1, false);
  EXPECT_TRUE(is_readable(consumer->get_event_descriptor()));

  AcquiredFrame frame = consumer->acquire_frame(0s).value();
  EXPECT_EQ(frame.get_view().frame_id, 10);
  EXPECT_EQ(read_text(frame.get_view()), "frame 10");
  EXPECT_TRUE(frame.get_view().find_piece(2)->payload.empty());
  EXPECT_EQ(frame.get_view().find_piece(3), nullptr);
  EXPECT_FALSE(frame.is_possible_redelivery());
  EXPECT_THAT(store->poll_events(), IsEmpty());
  EXPECT_FALSE(is_readable(store->get_event_descriptor()));

  consumer->release_frame(std::move(frame));
  EXPECT_TRUE(is_readable(store->get_event_descriptor()));
  EXPECT_THAT(store->poll_events(), ElementsAre(make_release(1)));
  EXPECT_FALSE(consumer->acquire_frame(0s));
}

TEST_F(FrameBufferTest, WorkersTakeTheOldestOfferAndReleaseInAnyOrder) {
  FrameConsumer second(directory.get_path());
  offer_frame(2, 10);
  offer_frame(0, 11);
  offer_frame(1, 12);
  AcquiredFrame first_frame = consumer->acquire_frame(0s).value();
  EXPECT_TRUE(is_readable(second.get_event_descriptor()));
  AcquiredFrame second_frame = second.acquire_frame(0s).value();
  AcquiredFrame third_frame = consumer->acquire_frame(0s).value();
  EXPECT_EQ(first_frame.get_view().frame_id, 10);
  EXPECT_EQ(second_frame.get_view().frame_id, 11);
  EXPECT_FALSE(second.acquire_frame(0s));
  consumer->release_frame(std::move(third_frame));
  EXPECT_THAT(store->poll_events(), ElementsAre(make_release(1)));
  EXPECT_THAT([&] { second.release_frame(std::move(first_frame)); },
              throws_message("does not hold"));
}

TEST_F(FrameBufferTest, PausedWorkerKeepsItsFrameAndKilledWorkerLosesIt) {
  offer_frame(0, 10);
  std::optional<ChildProcess> worker([&] {
    FrameConsumer own_consumer(directory.get_path());
    const auto frame = own_consumer.acquire_frame(0s);
    raise(SIGSTOP);
  });
  ASSERT_TRUE(WIFSTOPPED(worker->wait_for_status()));
  EXPECT_THAT(store->poll_events(), IsEmpty());
  EXPECT_FALSE(consumer->acquire_frame(0s));
  worker.reset();
  wait_until_slot_is_unlocked(directory.get_path(), 0);
  EXPECT_FALSE(consumer->acquire_frame(0s));
  EXPECT_THAT(store->poll_events(), ElementsAre(SlotEvent{SlotEvent::Kind::kWorkerLost, 0}));

  store->offer_slot(0, false);
  EXPECT_TRUE(consumer->acquire_frame(0s).value().is_possible_redelivery());
  EXPECT_THAT(store->poll_events(), ElementsAre(make_abandonment(0)));
  EXPECT_EQ(store.emplace(options).get_stored_slots().at(0).delivery_count, 2);
  EXPECT_EQ(store->get_stored_slots().at(0).lost_worker_count, 2);
}

TEST_F(FrameBufferTest, WorkerIsAbsentWhileAFrameAwaitsItsRedelivery) {
  offer_frame(0, 10);
  ASSERT_TRUE(consumer->acquire_frame(0s));
  EXPECT_THAT(store->poll_events(), ElementsAre(make_abandonment(0)));
  EXPECT_FALSE(store->get_worker_status().is_absent);
  consumer.reset();
  EXPECT_TRUE(store->get_worker_status().is_absent);
  store->clear_slot(0);
  EXPECT_FALSE(store->get_worker_status().is_absent);
}

TEST_F(FrameBufferTest, WorkerIsAbsentWhileAFrameAwaitsItsFirstOffer) {
  seal_frame(0, 10);
  EXPECT_FALSE(store->get_worker_status().is_absent);
  consumer.reset();
  EXPECT_TRUE(store->get_worker_status().is_absent);
}

TEST_F(FrameBufferTest, WorkerThatExitsWhileTheReceiverIsDownIsNotCounted) {
  offer_frame(0, 10);
  std::optional<AcquiredFrame> frame = consumer->acquire_frame(0s);
  store.reset();
  frame.reset();
  const StoredSlot stored = store.emplace(options).get_stored_slots().at(0);
  EXPECT_EQ(stored.delivery_count, 1);
  EXPECT_EQ(stored.lost_worker_count, 0);
}

TEST_F(FrameBufferTest, WithdrawalFailsOnceAWorkerHasAcquired) {
  offer_frame(0, 10);
  EXPECT_TRUE(store->withdraw_slot(0));
  EXPECT_FALSE(consumer->acquire_frame(0s));
  store->offer_slot(0, true);
  AcquiredFrame frame = consumer->acquire_frame(0s).value();
  EXPECT_TRUE(frame.is_possible_redelivery());
  EXPECT_FALSE(store->withdraw_slot(0));
  consumer->release_frame(std::move(frame));
  EXPECT_FALSE(store->withdraw_slot(0));
  EXPECT_THAT(store->poll_events(), ElementsAre(make_release(0)));
}

TEST_F(FrameBufferTest, WithdrawalAndAcquisitionNeverBothSucceed) {
  std::atomic<bool> is_done = false;
  const auto run_worker = [&] {
    FrameConsumer worker(directory.get_path());
    std::vector<FrameId> frame_ids;
    for (; !is_done; std::this_thread::yield()) {
      auto frame = worker.acquire_frame(0s);
      if (!frame) continue;
      frame_ids.push_back(frame->get_view().frame_id);
      EXPECT_EQ(read_text(frame->get_view()), "frame " + std::to_string(frame_ids.back()));
      worker.release_frame(std::move(*frame));
    }
    return frame_ids;
  };
  std::array workers{std::async(std::launch::async, run_worker),
                     std::async(std::launch::async, run_worker)};
  std::vector<FrameId> released_ids;
  for (FrameId id = 0; id < 500; ++id) {
    offer_frame(0, id);
    for (FrameId count = 0; count < id % 50; ++count) std::this_thread::yield();
    if (id % 50 != 0 && store->withdraw_slot(0)) continue;
    std::vector<SlotEvent> events;
    while ((events = store->poll_events()).empty()) std::this_thread::yield();
    if (events[0] == make_release(0)) released_ids.push_back(id);
  }
  is_done = true;
  std::vector<FrameId> acquired_ids = workers[0].get();
  std::ranges::copy(workers[1].get(), std::back_inserter(acquired_ids));
  std::ranges::sort(acquired_ids);
  EXPECT_EQ(acquired_ids, released_ids);
  EXPECT_GE(released_ids.size(), 10);
}

TEST_F(FrameBufferTest, RestartFindsSealedHeldAndReleasedSlots) {
  for (SlotIndex index = 0; index < 3; ++index) offer_frame(index, 10 + index);
  AcquiredFrame released = consumer->acquire_frame(0s).value();
  AcquiredFrame held = consumer->acquire_frame(0s).value();
  store.reset();
  consumer->release_frame(std::move(released));
  EXPECT_FALSE(consumer->acquire_frame(0s));

  const auto& slots = store.emplace(options).get_stored_slots();
  EXPECT_EQ(slots.at(0).state, StoredSlotState::kReleased);
  EXPECT_EQ(slots.at(1).state, StoredSlotState::kHeld);
  EXPECT_EQ(slots.at(2).state, StoredSlotState::kSealed);
  EXPECT_EQ(slots.at(2).key, (FrameKey{1, 12}));
  EXPECT_FALSE(consumer->acquire_frame(0s));
  EXPECT_THAT(store->poll_events(), IsEmpty());
  EXPECT_EQ(read_text(held.get_view()), "frame 11");
  consumer->release_frame(std::move(held));
  EXPECT_THAT(store->poll_events(), ElementsAre(make_release(1)));
  store->offer_slot(2, false);
  EXPECT_EQ(read_text(consumer->acquire_frame(0s).value().get_view()), "frame 12");
}

TEST_F(FrameBufferTest, CopyOfTheFileDeliversNothing) {
  offer_frame(0, 10);
  const TemporaryDirectory other;
  copy_file(directory.get_path() / "frames.buffer", other.get_path() / "frames.buffer");
  for (const char* name : {"workers.fifo", "receiver.fifo"}) {
    Notifier::create_pipe(other.get_path() / name);
  }
  EXPECT_FALSE(FrameConsumer(other.get_path()).acquire_frame(0s));
}

TEST_F(FrameBufferTest, RestartDiscardsClearedAndCorruptSlots) {
  for (SlotIndex index = 0; index < 3; ++index) seal_frame(index, index);
  store->clear_slot(0);
  store->get_slot_memory(1)[66] ^= 1;
  ASSERT_EQ(store.emplace(options).get_stored_slots().size(), 1);
  EXPECT_EQ(store->get_stored_slots()[0].slot_index, 2);
}

TEST_F(FrameBufferTest, CorruptMetadataNeverYieldsAWrongFrame) {
  std::mt19937 random(3);
  std::size_t recovered_count = 0;
  for (FrameId id = 0; id < 300; ++id) {
    seal_frame(0, id);
    store.reset();
    // The header of slot 0, and its piece table.
    const std::uint64_t offset = (id % 2 == 0 ? 128 : 512) + random() % 64;
    overwrite_file_bytes(directory.get_path() / "frames.buffer", offset,
                         Bytes{static_cast<std::uint8_t>(random())});
    const auto& slots = store.emplace(options).get_stored_slots();
    if (slots.empty() || slots[0].state != StoredSlotState::kSealed) continue;
    ASSERT_EQ(slots[0].key, (FrameKey{1, id}));
    store->offer_slot(0, false);
    ASSERT_EQ(read_text(consumer->acquire_frame(0s).value().get_view()),
              "frame " + std::to_string(id));
    ASSERT_THAT(store->poll_events(), ElementsAre(make_abandonment(0)));
    ++recovered_count;
  }
  EXPECT_THAT(recovered_count, testing::AllOf(testing::Gt(0), testing::Lt(150)));
}

TEST_F(FrameBufferTest, WorkerCannotWriteToAFrame) {
  offer_frame(0, 10);
  const AcquiredFrame frame = consumer->acquire_frame(0s).value();
  auto* payload = const_cast<std::uint8_t*>(frame.get_view().find_piece(5)->payload.data());
  EXPECT_EQ(read(open_file("/dev/zero", O_RDONLY).get(), payload, 1), -1);
  EXPECT_EQ(errno, EFAULT);
}

TEST_F(FrameBufferTest, ResizeIsRefusedWhileAFrameIsStored) {
  seal_frame(0, 10);
  consumer.reset();
  const FrameStoreOptions larger{directory.get_path(), 4, 1000, 8};
  EXPECT_THAT([&] { store.emplace(larger); }, throws_message("holds 1 frames with slot_count=3"));
  store.emplace(options).clear_slot(0);
  EXPECT_EQ(store.emplace(larger).get_slot_memory(3).size(), 1000);
}

TEST_F(FrameBufferTest, ClientsFollowAResizeUnlessTheyKnowTheRegionAddress) {
  FrameMonitor monitor(directory.get_path());
  FrameConsumer pinning_consumer(directory.get_path());
  ASSERT_FALSE(pinning_consumer.get_region().empty());
  store.emplace(FrameStoreOptions{directory.get_path(), 4, 100'000, 9});
  offer_frame(3, 10);
  EXPECT_EQ(read_text(monitor.sample_frame(0s).value()), "frame 10");
  EXPECT_THAT([&] { return pinning_consumer.acquire_frame(0s); }, throws_message("open it again"));
  EXPECT_EQ(read_text(consumer->acquire_frame(0s).value().get_view()), "frame 10");
}

TEST_F(FrameBufferTest, BothSidesNoticeEachDeletedFileAndNoClientCreatesIt) {
  for (const char* name : {"frames.buffer", "workers.fifo", "receiver.fifo"}) {
    EXPECT_FALSE(store.emplace(options).has_deleted_file());
    consumer.emplace(directory.get_path());
    remove(directory.get_path() / name);
    EXPECT_TRUE(store->has_deleted_file());
    EXPECT_THAT([&] { return consumer->acquire_frame(0s); }, throws_message("deleted or replaced"));
    EXPECT_THAT([&] { consumer.emplace(directory.get_path(), 0s); }, throws_message(name));
    EXPECT_FALSE(exists(directory.get_path() / name));
  }
}

TEST_F(FrameBufferTest, StatusNamesTheHolderAndShowsWhetherWorkersAskForFrames) {
  offer_frame(1, 10);
  const auto frame = consumer->acquire_frame(0s);
  offer_frame(0, 11);
  EXPECT_TRUE(store->get_worker_status().has_open_offer);
  ASSERT_TRUE(store->withdraw_slot(0));
  const WorkerStatus status = store->get_worker_status();
  EXPECT_THAT(status.held_slots, ElementsAre(testing::FieldsAre(1, getpid())));
  EXPECT_FALSE(status.has_open_offer);
  EXPECT_TRUE(status.has_unread_signal);
  EXPECT_FALSE(consumer->acquire_frame(0s));
  EXPECT_FALSE(store->get_worker_status().has_unread_signal);
}

TEST_F(FrameBufferTest, DeletedBufferIsAnError) {
  remove(directory.get_path() / "frames.buffer");
  EXPECT_THAT([&] { return consumer->acquire_frame(0s); }, throws_message("deleted or replaced"));
}

TEST_F(FrameBufferTest, QuarantineKeepsTheFileOfAnotherFrameWithTheSameIds) {
  seal_frame(1, 10);
  const auto first_path = store->quarantine_slot(1, directory.get_path());
  store->seal_slot(1, {1, 10}, {});
  EXPECT_EQ(store->quarantine_slot(1, directory.get_path()).filename(), "run-1-frame-10-2.tfb");
  RecordingReader reader(first_path);
  EXPECT_EQ(read_text(reader.read_frame().value()), "frame 10");
}

TEST_F(FrameBufferTest, QuarantineWritesARecordingInANewDirectory) {
  const auto quarantine_directory = directory.get_path() / "receiver" / "failed";
  seal_frame(1, 10);
  const auto path = store->quarantine_slot(1, quarantine_directory);
  EXPECT_EQ(store->quarantine_slot(1, quarantine_directory),
            quarantine_directory / "run-1-frame-10.tfb");
  RecordingReader reader(path);
  EXPECT_EQ(read_text(reader.read_frame().value()), "frame 10");
  EXPECT_FALSE(reader.read_frame());
}

}  // namespace
}  // namespace tfb
