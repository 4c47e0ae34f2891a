// Buffers that are deleted, resized or moved, with and without attached clients.
#include <sys/mman.h>

#include <future>
#include <set>
#include <thread>

#include "frame_fixture.h"
#include "piece_fixture.h"
#include "shm/frame_layout.h"
#include "shm/piece_layout.h"
#include "tfb/frame_monitor.h"
#include "tfb/tfb.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

// No file system has this much space.
constexpr std::uint64_t kExcessiveBytes = std::uint64_t{1} << 40;

bool wait_until_readable(int descriptor) {
  pollfd request{.fd = descriptor, .events = POLLIN};
  return poll(&request, 1, /*timeout_ms=*/20'000) == 1;
}

void delete_content(const std::filesystem::path& directory) {
  remove_all(directory);
  create_directory(directory);
}

struct PieceReplacementTest : PieceBufferTest {
  void resize_buffer(std::uint64_t region_bytes, std::uint32_t count = kDescriptorCount) {
    store.emplace(PieceStoreOptions{directory.get_path(), region_bytes, count});
  }

  // Reads the piece as the transport does. Returns true if a receiver would accept it.
  bool send_piece(const PublishedPiece& piece) {
    if (piece.kind != PieceKind::kData) return false;
    const std::uint64_t checksum = compute_checksum(get_text_bytes(read_text(piece)));
    return store->get_checksum_record(piece.handle).record_checksum(checksum) == checksum;
  }

  MappedFile map_buffer() const { return {buffer_path, O_RDWR, PROT_READ | PROT_WRITE}; }
};

TEST_F(PieceReplacementTest, WaitingProducerLearnsOfADeletionWhileTheSenderIsDown) {
  store.reset();
  ASSERT_TRUE(producer->prepare_to_wait());
  delete_content(directory.get_path());
  store.emplace(options);
  ASSERT_TRUE(wait_until_readable(producer->get_event_descriptor()));
  EXPECT_THAT([&] { publish_text(0, "a"); }, throws_message("deleted or replaced"));
  EXPECT_THAT([&] { producer->wait_for_events(0s); }, throws_message("deleted or replaced"));
}

TEST_F(PieceReplacementTest, WaitingProducerLearnsOfAResizeThatFails) {
  ASSERT_TRUE(producer->prepare_to_wait());
  EXPECT_THAT([&] { resize_buffer(kExcessiveBytes); }, throws_message("its file system has"));
  ASSERT_TRUE(wait_until_readable(producer->get_event_descriptor()));
  EXPECT_THAT([&] { producer->wait_for_events(0s); }, throws_message("deleted or replaced"));
}

TEST_F(PieceReplacementTest, EachUnpolledEventArrivesOnceAfterAFailedAndASuccessfulResize) {
  publish_text(0, "a");
  publish_text(1, "b");
  const auto pieces = poll_pieces();
  finish_piece(pieces.at(0));
  finish_piece(pieces.at(1), Outcome::kNoCredit);
  EXPECT_THAT([&] { resize_buffer(kRegionBytes, 1); }, throws_message("the events of 2 pieces"));
  EXPECT_THAT([&] { resize_buffer(kExcessiveBytes); }, throws_message("its file system has"));
  EXPECT_THAT([&] { resize_buffer(kRegionBytes, 1); }, throws_message("the events of 2 pieces"));
  resize_buffer(2 * kRegionBytes);
  EXPECT_THAT(poll_events(), IsEmpty());

  EXPECT_EQ(producer.emplace(directory.get_path()).get_held_pieces().at(0).id.tag, 100);
  publish_text(2, std::string(2 * kRegionBytes, 'c'));
  EXPECT_EQ(poll_pieces().at(0).key.frame_id, 2);
  EXPECT_THAT(poll_events(),
              UnorderedElementsAre("0 saved", "0 released", "1 no_credit", "1 released"));
  EXPECT_EQ(store->get_invalid_descriptor_count(), 0);
}

TEST_F(PieceReplacementTest, LastFrameSurvivesAResize) {
  producer->finish_run(1, 99);
  resize_buffer(2 * kRegionBytes);
  EXPECT_EQ(store->find_last_frame().value().key, (FrameKey{1, 99}));
}

TEST_F(PieceReplacementTest, RunIdOfAPieceAfterTheLastFrameSurvivesARestartAndAResize) {
  producer->finish_run(1, 99);
  ASSERT_EQ(producer->skip_frame({2, 99}), PublishResult::kQueued);
  EXPECT_EQ(store->find_last_frame().value().later_run_id, 0);
  for (const FrameId frame_id : {100, 101})
    ASSERT_EQ(producer->skip_frame({2, frame_id}), PublishResult::kQueued);
  for (const PublishedPiece& piece : poll_pieces()) finish_piece(piece);
  EXPECT_EQ(store.emplace(options).find_last_frame().value().later_run_id, 2);
  resize_buffer(2 * kRegionBytes);
  EXPECT_EQ(store->find_last_frame().value().later_run_id, 2);

  ASSERT_EQ(producer.emplace(directory.get_path()).skip_frame({3, 102}), PublishResult::kQueued);
  EXPECT_FALSE(store->find_last_frame());
  producer->finish_run(1, 99);
  EXPECT_EQ(store->find_last_frame().value().later_run_id, 0);
}

TEST_F(PieceReplacementTest, UnsyncedBufferOfAnotherBootHasNoLastFrame) {
  producer->finish_run(1, 99);
  producer.reset();
  move_buffer_to_other_boot();
  EXPECT_FALSE(store.emplace(options).find_last_frame());
}

TEST_F(PieceReplacementTest, EachQueuedPieceIsReleasedOnceWhileResizesRaceWithTheProducer) {
  constexpr std::uint32_t kCount = 4096;  // The sender's scan takes long enough to be hit.
  resize_buffer(kRegionBytes, kCount);
  std::multiset<FrameId> queued_ids;
  std::multiset<FrameId> released_ids;
  const auto poll_releases = [&] {
    while (const auto event = producer->poll_event()) {
      if (event->kind == PieceEvent::Kind::kReleased) released_ids.insert(event->id.frame_id);
    }
  };
  // It follows the time from the start of a resize to the producer's first failure.
  Duration delay = 0us;
  for (FrameId id = 0; id < 300; ++id) {
    const std::uint64_t region_bytes = producer.emplace(directory.get_path()).get_region().size();
    store.reset();
    auto resize = std::async(std::launch::async, [&] {
      try {
        resize_buffer(3 * kRegionBytes - region_bytes, kCount);
      } catch (const std::runtime_error&) {
        resize_buffer(region_bytes, kCount);
      }
    });
    std::this_thread::sleep_for(delay);
    try {
      poll_releases();
      EXPECT_EQ(producer->skip_frame({1, id}), PublishResult::kQueued);
      queued_ids.insert(id);
      delay += 20us;
    } catch (const std::runtime_error&) {
      delay -= 20us;
    }
    resize.get();
    for (const PublishedPiece& piece : poll_pieces()) finish_piece(piece);
  }
  producer.emplace(directory.get_path());
  poll_releases();
  EXPECT_EQ(released_ids, queued_ids);
}

TEST_F(PieceReplacementTest, OtherBootKeepsOnlyThePayloadsThatItCanVerify) {
  for (FrameId id = 0; id < 3; ++id) publish_text(id, "frame " + std::to_string(id));
  const auto before = poll_pieces();
  ASSERT_TRUE(send_piece(before.at(0)) && send_piece(before.at(1)));
  store->store_state(get_text_bytes("state"));
  store.reset();
  publish_text(3, "frame 3");
  // A power loss has kept the pages of the descriptors, and not that of the later payloads.
  std::ranges::fill(producer->get_region().subspan(64), 0);
  producer.reset();
  move_buffer_to_other_boot();

  EXPECT_TRUE(store.emplace(options).may_have_lost_state());
  std::vector<std::string> accepted_texts;
  for (const PublishedPiece& piece : poll_pieces()) {
    if (send_piece(piece)) accepted_texts.push_back(read_text(piece));
    EXPECT_EQ(piece.publish_time, kLongAgo);
  }
  EXPECT_THAT(accepted_texts, ElementsAre("frame 0"));
  store.reset();
  EXPECT_EQ(producer.emplace(directory.get_path(), 0s).get_held_pieces().size(), 3);
}

TEST_F(PieceReplacementTest, OtherBootIdKeepsEveryPieceIfTheMachineCannotHaveRebooted) {
  publish_text(0, "a");
  store.reset();
  overwrite_file_bytes(buffer_path, offsetof(BufferHeader, boot_id), get_text_bytes("other"));
  store.emplace(options);  // The producer has the file open.
  EXPECT_TRUE(send_piece(poll_pieces().at(0)));

  publish_text(1, "b");
  store.reset();
  producer.reset();
  const MappedFile file = map_buffer();
  PieceLayout(file).sender->file_id.store(file.get_file_id());  // As after a kill, on tmpfs.
  EXPECT_EQ(PieceProducer(directory.get_path(), 0s).get_held_pieces().size(), 2);
  store.emplace(options);
  EXPECT_TRUE(send_piece(poll_pieces().at(1)));
}

TEST_F(PieceReplacementTest, OtherBootKeepsOnlyTheSentPiecesOfAKilledSenderOnADisk) {
  const TemporaryDirectory disk_directory(std::filesystem::current_path());
  options.data_directory = disk_directory.get_path();
  buffer_path = options.data_directory / kPieceBufferName;
  store.emplace(options);
  producer.emplace(options.data_directory);
  publish_text(0, "a");
  ASSERT_TRUE(send_piece(poll_pieces().at(0)));
  publish_text(1, "b");
  store.reset();
  producer.reset();
  const MappedFile file = map_buffer();
  if (file.is_on_tmpfs()) GTEST_SKIP() << "the working directory is on tmpfs";
  PieceLayout(file).sender->file_id.store(file.get_file_id());
  overwrite_file_bytes(buffer_path, offsetof(BufferHeader, boot_id), get_text_bytes("other"));
  store.emplace(options);
  const auto pieces = poll_pieces();
  ASSERT_EQ(pieces.size(), 1);
  EXPECT_TRUE(send_piece(pieces[0]));
  EXPECT_EQ(read_text(pieces[0]), "a");
}

TEST_F(PieceReplacementTest, NoFlippedBitAndProducerRestartGivesAHeldPieceOtherBytes) {
  constexpr std::size_t kBitCount = 8 * (sizeof(PieceDescriptor) + sizeof(SegmentEntry));
  for (std::size_t bit_index = 0; bit_index < kBitCount; ++bit_index) {
    SCOPED_TRACE(bit_index);
    store.reset();
    delete_content(directory.get_path());
    store.emplace(options);
    producer.emplace(directory.get_path());
    publish_text(0, "frame 0");
    const PublishedPiece held = poll_pieces().at(0);
    const MappedFile file = map_buffer();
    const PieceLayout layout(file);
    const std::size_t index = bit_index / 8;
    file.get_bytes()[index < sizeof(PieceDescriptor)
                         ? file.get_offset(layout.descriptors.data()) + index
                         : file.get_offset(layout.segments.data()) + index -
                               sizeof(PieceDescriptor)] ^= 1 << bit_index % 8;
    producer.emplace(directory.get_path());
    publish_text(1, "frame 1");
    auto pieces = poll_pieces();
    ASSERT_TRUE(!send_piece(held) || read_text(held) == "frame 0");
    finish_piece(held);
    if (pieces.empty()) pieces = poll_pieces();
    ASSERT_EQ(read_text(pieces.at(0)), "frame 1");
  }
}

TEST_F(FrameBufferTest, EveryEventLoopLearnsOfADeletionWhileTheReceiverIsDown) {
  FrameConsumer second(directory.get_path());
  store.reset();
  delete_content(directory.get_path());
  store.emplace(options);
  for (FrameConsumer* worker : {&*consumer, &second}) {
    ASSERT_TRUE(wait_until_readable(worker->get_event_descriptor()));
    EXPECT_THAT([&] { return worker->acquire_frame(0s); }, throws_message("deleted or replaced"));
  }
}

TEST_F(FrameBufferTest, EventLoopFollowsAResizeAndLearnsOfALaterDeletion) {
  const int descriptor = consumer->get_event_descriptor();
  options.slot_bytes *= 2;
  store.emplace(options);
  ASSERT_TRUE(wait_until_readable(descriptor));
  EXPECT_FALSE(consumer->acquire_frame(0s));
  EXPECT_FALSE(consumer->acquire_frame(0s));
  std::this_thread::sleep_for(300ms);
  EXPECT_FALSE(is_readable(descriptor));
  remove(directory.get_path() / kFrameBufferName);
  EXPECT_TRUE(wait_until_readable(descriptor));
}

TEST_F(FrameBufferTest, ReleaseSurvivesAFailedAndASuccessfulResize) {
  offer_frame(1, 10);
  offer_frame(2, 11);
  store->get_slot_memory(0)[0] = 1;
  for (int count = 0; count < 2; ++count) {
    consumer->release_frame(consumer->acquire_frame(0s).value());
  }
  const auto resize_buffer = [&](std::uint32_t slot_count, std::uint64_t slot_bytes) {
    store.emplace(FrameStoreOptions{directory.get_path(), slot_count, slot_bytes, 1});
  };
  const FrameDigest digest = store.emplace(options).get_stored_slots().at(1).frame_digest;
  ASSERT_NE(digest, FrameDigest{});
  EXPECT_THAT([&] { resize_buffer(1, 1); }, throws_message("holds 2 frames"));
  EXPECT_THAT([&] { resize_buffer(2, kExcessiveBytes); }, throws_message("its file system has"));
  resize_buffer(2, 1);
  resize_buffer(2, 2);
  const auto& slots = store->get_stored_slots();
  ASSERT_EQ(slots.size(), 2);
  EXPECT_EQ(slots[1].key, (FrameKey{1, 11}));
  EXPECT_EQ(slots[1].frame_digest, digest);
  EXPECT_EQ(slots[1].state, StoredSlotState::kReleased);
  EXPECT_THAT(store->get_damaged_slots(), IsEmpty());
  EXPECT_FALSE(store->find_frame({1, 11}));
  EXPECT_FALSE(FrameMonitor(directory.get_path()).sample_frame(0s));
}

TEST_F(FrameBufferTest, FramesAreCarriedOverToABufferForMoreSenders) {
  offer_frame(2, 10);
  std::optional<AcquiredFrame> frame = consumer->acquire_frame(0s);
  options.sender_count += 1;
  EXPECT_THAT([&] { store.emplace(options); }, throws_message("a worker holds frame_id=10"));
  frame.reset();
  const StoredSlot stored = store.emplace(options).get_stored_slots().at(0);
  EXPECT_EQ(store->get_max_piece_count(), options.sender_count);
  EXPECT_EQ(stored.delivery_count, 1);
  store->offer_slot(stored.slot_index, false);
  EXPECT_EQ(read_text(consumer->acquire_frame(0s).value().get_view()), "frame 10");
}

TEST_F(FrameBufferTest, SampleOfVersion1OpensWithAnAppendedSender) {
  const auto path = directory.get_path() / kFrameBufferName;
  remove(path);
  copy_file(std::filesystem::path(TFB_SAMPLE_DIRECTORY) / "frames-v1.buffer", path);
  options.slot_count = 1;
  options.sender_count += 1;
  store.emplace(options).offer_slot(0, false);
  consumer.emplace(directory.get_path());
  EXPECT_EQ(read_text(consumer->acquire_frame(0s).value().get_view()), "sample");
}

TEST_F(FrameBufferTest, ViewOfAReleasedFrameStaysReadableAfterAResize) {
  offer_frame(2, 10);
  AcquiredFrame frame = consumer->acquire_frame(0s).value();
  const ByteView payload = frame.get_view().find_piece(5)->payload;
  consumer->release_frame(std::move(frame));
  store.emplace(FrameStoreOptions{directory.get_path(), 1, 1, 8});
  EXPECT_FALSE(consumer->acquire_frame(0s));
  EXPECT_THAT(payload, testing::Each(0));
}

TEST_F(FrameBufferTest, CClientsReportTheAbsentBufferOfAResizeAndThenFollowIt) {
  tfb_consumer* worker = nullptr;
  tfb_monitor* monitor = nullptr;
  ASSERT_EQ(tfb_open_consumer(directory.get_path().c_str(), 0, &worker), TFB_OK);
  ASSERT_EQ(tfb_open_monitor(directory.get_path().c_str(), 1, 0, &monitor), TFB_OK);
  EXPECT_ANY_THROW(store.emplace(FrameStoreOptions{directory.get_path(), 1, kExcessiveBytes, 8}));
  const tfb_frame* frame = nullptr;
  EXPECT_EQ(tfb_acquire_frame(worker, 0, &frame), TFB_UNAVAILABLE);
  EXPECT_EQ(tfb_sample_frame(monitor, 0, &frame), TFB_UNAVAILABLE);
  std::size_t size_bytes = 1;
  EXPECT_EQ(tfb_get_consumer_region(worker, &size_bytes), nullptr);
  EXPECT_EQ(size_bytes, 0);

  store.emplace(options);
  offer_frame(0, 10);
  EXPECT_EQ(tfb_sample_frame(monitor, 0, &frame), TFB_OK);
  EXPECT_EQ(tfb_acquire_frame(worker, 0, &frame), TFB_OK);
  tfb_close_monitor(monitor);
  tfb_close_consumer(worker);
}

TEST_F(FrameBufferTest, HeldSlotWithADamagedPayloadIsNotOfferedAgainAfterARestart) {
  offer_frame(0, 10);
  const auto frame = consumer->acquire_frame(0s);
  store->get_slot_memory(0)[66] ^= 1;
  const StoredSlot stored = store.emplace(options).get_stored_slots().at(0);
  EXPECT_EQ(stored.state, StoredSlotState::kHeld);
  EXPECT_EQ(stored.key, FrameKey{});
}

}  // namespace
}  // namespace tfb
