#include <fcntl.h>
#include <sys/mman.h>

#include <cstring>
#include <random>
#include <thread>

#include "piece_fixture.h"
#include "shm/piece_layout.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

TEST_F(PieceBufferTest, SenderRestartLosesNoPieceAndRepeatsNoEvent) {
  for (FrameId id = 0; id < 4; ++id) publish_text(id, std::to_string(id));
  const auto before = poll_pieces();
  finish_piece(before.at(0));
  store->report_outcome(before.at(1).handle, Outcome::kSaved);
  store->report_outcome(before.at(2).handle, Outcome::kSchedulerUnavailable);
  EXPECT_EQ(poll_events().size(), 4);
  store.reset();
  EXPECT_FALSE(producer->is_sender_running());
  publish_text(4, "4");

  store.emplace(options);
  EXPECT_TRUE(producer->is_sender_running());
  const auto after = poll_pieces();
  ASSERT_EQ(after.size(), 3);
  EXPECT_EQ(read_text(after[0]) + read_text(after[1]) + read_text(after[2]), "134");
  EXPECT_TRUE(after[2].is_recovered);
  EXPECT_EQ(after[1].publish_time, before[3].publish_time);
  for (const auto& piece : after) finish_piece(piece, Outcome::kUnknown);
  EXPECT_THAT(poll_events(), UnorderedElementsAre("1 released", "2 released", "3 unknown",
                                                  "3 released", "4 unknown", "4 released"));
}

TEST_F(PieceBufferTest, RestartedProducerInheritsHeldPieces) {
  publish_text(0, "held");
  const PublishedPiece piece = poll_pieces().at(0);
  store->report_outcome(piece.handle, Outcome::kSaved);
  producer.emplace(directory.get_path());

  EXPECT_THAT(producer->get_held_pieces().at(0).segments, ElementsAre(Segment{0, 4}));
  publish_text(1, std::string(kRegionBytes - 64, 'x'));
  EXPECT_FALSE(producer->loan_buffer(1));
  EXPECT_EQ(read_text(piece), "held");
  store->release_piece(piece.handle);
  EXPECT_THAT(poll_events(), ElementsAre("0 saved", "0 released"));
  EXPECT_TRUE(producer->loan_buffer(64));
}

TEST_F(PieceBufferTest, CopyOfARunningBufferOpensWithOverlappingLoans) {
  for (FrameId id = 0; id < 3; ++id) publish_text(id, std::to_string(id));
  store.reset();
  producer.reset();
  {
    // After their descriptors were copied, pieces 0 and 1 were released, and a new piece got the
    // segment entry of one and the range of the other.
    const MappedFile file(buffer_path, O_RDWR, PROT_READ | PROT_WRITE);
    const PieceLayout layout(file);
    layout.segments[1].offset_bytes.store(layout.segments[0].offset_bytes.load());
  }
  store.emplace(options);
  producer.emplace(directory.get_path());
  const auto pieces = poll_pieces();
  ASSERT_EQ(pieces.size(), 3);
  EXPECT_EQ(pieces[1].kind, PieceKind::kSkipped);

  finish_piece(pieces[1]);
  EXPECT_THAT(poll_events(), ElementsAre("1 saved", "1 released"));
  publish_text(3, "3");
  EXPECT_EQ(read_text(pieces[0]) + read_text(pieces[2]), "02");
}

TEST_F(PieceBufferTest, UnsentPieceIsKeptInACopyOnlyIfItsSenderWasStopped) {
  publish_text(0, "a");
  const auto running_copy = directory.get_path() / "running";
  const auto stopped_copy = directory.get_path() / "stopped";
  copy_file(buffer_path, running_copy);
  store.reset();
  producer.reset();
  copy_file(buffer_path, stopped_copy);

  rename(stopped_copy, buffer_path);
  EXPECT_EQ(PieceProducer(directory.get_path(), 0s).get_held_pieces().size(), 1);
  store.emplace(options);
  EXPECT_EQ(read_text(poll_pieces().at(0)), "a");
  store.reset();

  rename(running_copy, buffer_path);
  EXPECT_THROW(PieceProducer(directory.get_path(), 0s), std::system_error);
  store.emplace(options);
  EXPECT_THAT(poll_pieces(), IsEmpty());
  EXPECT_THAT(PieceProducer(directory.get_path(), 0s).get_held_pieces(), IsEmpty());
}

TEST_F(PieceBufferTest, RebootDiscardsUnsyncedPiecesAndKeepsTheState) {
  publish_text(0, "a");
  store->store_state(get_text_bytes("state"));
  store.reset();
  producer.reset();
  move_buffer_to_other_boot();
  EXPECT_THAT([&] { PieceProducer(directory.get_path(), 0s); }, throws_message("no node created"));
  store.emplace(options);
  EXPECT_THAT(poll_pieces(), IsEmpty());
  EXPECT_EQ(convert_to_text(store->load_state()), "state");
}

TEST_F(PieceBufferTest, StateSurvivesDamageToEitherCopy) {
  EXPECT_THAT(store->load_state(), IsEmpty());
  for (const std::uint8_t block_index : {1, 2}) {
    const Bytes state(kMaxSenderStateBytes, block_index);
    store->store_state(state);
    overwrite_file_bytes(directory.get_path() / "sender.state", 4096 * block_index + 100,
                         get_text_bytes("torn"));
    EXPECT_EQ(store.emplace(options).load_state(), state);
  }
}

TEST_F(PieceBufferTest, ResizeWaitsForTheReleasesButNotForTheProducer) {
  publish_text(0, "a");
  const PieceStoreOptions larger{directory.get_path(), 2 * kRegionBytes, kDescriptorCount};
  EXPECT_THAT([&] { store.emplace(larger); },
              throws_message("holds 1 pieces with region_bytes=4096"));
  store.emplace(options);
  finish_piece(poll_pieces().at(0));
  store.emplace(larger);
  EXPECT_THAT([&] { producer->is_sender_running(); }, throws_message("deleted or replaced"));
  EXPECT_EQ(producer.emplace(directory.get_path()).get_region().size(), 2 * kRegionBytes);
  remove(buffer_path);
  EXPECT_THAT([&] { producer->is_sender_running(); }, throws_message("deleted or replaced"));
}

TEST_F(PieceBufferTest, OtherVersionIsRefusedAndKept) {
  overwrite_file_bytes(buffer_path, offsetof(BufferFormat, version), Bytes{9});
  EXPECT_THAT([&] { store.emplace(options); }, throws_message("format version 9: expected 2"));
  EXPECT_THAT([&] { producer.emplace(directory.get_path()); }, throws_message("format version 9"));
}

TEST_F(PieceBufferTest, CorruptedProducerMemoryCannotMoveHeldPieces) {
  const MappedFile file(buffer_path, O_RDWR, PROT_READ | PROT_WRITE);
  const PieceLayout layout(file);
  const std::span words(
      reinterpret_cast<std::uint32_t*>(layout.producer),
      reinterpret_cast<std::uint32_t*>(std::to_address(layout.publish_ring.end())));
  publish_text(0, "held");
  const PublishedPiece held = poll_pieces().at(0);
  std::mt19937 random(5);
  std::uint64_t data_piece_count = 0;
  const std::vector<std::uint32_t> intact_words(words.begin(), words.end());
  const auto descriptor_words = words.subspan(sizeof(ProducerState) / sizeof(words[0]));
  for (std::uint64_t round = 0; round < 2000; ++round) {
    std::ranges::copy(intact_words, words.begin());
    layout.producer->publish_count.store(1 + 4 * round);
    producer.emplace(directory.get_path());
    for (FrameId id = 0; id < 4; ++id) publish_text(id, "text");
    // The counters, the overflow ranges, or the tables. Small values pass the most checks.
    for (int count = 0; count < 20; ++count) {
      const auto target = count == 0 ? words.first(40) : descriptor_words;
      target[random() % target.size()] = random() % 2 == 0 ? random() : random() % 10;
    }
    for (const PublishedPiece& piece : poll_pieces()) {
      ASSERT_EQ(read_text(piece).size(), piece.size_bytes);
      ASSERT_LE(piece.publish_time, std::chrono::steady_clock::now());
      data_piece_count += piece.size_bytes > 0 ? 1 : 0;
      finish_piece(piece);
    }
    while (const auto range = store->poll_overflow_range()) {
      ASSERT_LE(range->frames.first, range->frames.last);
      ASSERT_LE(range->frames.last, kMaxFrameId);
    }
    store->notify_producer();
    ASSERT_EQ(read_text(held), "held");
  }
  EXPECT_GT(data_piece_count, 0);
  EXPECT_GT(store->get_invalid_descriptor_count(), 0);
}

TEST_F(PieceBufferTest, SegmentOutsideTheRegionBecomesASkip) {
  publish_text(3, "a");
  const MappedFile file(buffer_path, O_RDWR, PROT_READ | PROT_WRITE);
  PieceLayout(file).segments[0].size_bytes.store(kRegionBytes + 1);
  EXPECT_EQ(poll_pieces().at(0).kind, PieceKind::kSkipped);
  EXPECT_EQ(store->get_invalid_descriptor_count(), 1);
}

TEST_F(PieceBufferTest, EachEventArrivesOnceWhileTheSenderIsKilledRepeatedly) {
  store.reset();
  const auto run_sender = [&] {
    for (store.emplace(options);; std::this_thread::yield()) {
      for (const PublishedPiece& piece : poll_pieces()) {
        const bool is_intact = read_text(piece) == std::to_string(piece.key.frame_id);
        finish_piece(piece, is_intact ? Outcome::kSaved : Outcome::kUnknown);
      }
      store->notify_producer();
    }
  };
  constexpr FrameId kFrameCount = 3000;
  std::optional<ChildProcess> sender(run_sender);
  std::vector<std::string> events;
  std::vector<std::string> expected;
  for (FrameId id = 0; events.size() < 2 * kFrameCount;) {
    for (; id < kFrameCount && producer->get_held_pieces().size() < kDescriptorCount; ++id) {
      ASSERT_EQ(publish_text(id, std::to_string(id)), PublishResult::kQueued);
      expected.push_back(std::to_string(id) + " saved");
      expected.push_back(std::to_string(id) + " released");
      if (id % 29 == 0) sender.emplace(run_sender);
    }
    ASSERT_TRUE(producer->wait_for_events(30s));
    std::ranges::move(poll_events(), std::back_inserter(events));
  }
  std::ranges::sort(events);
  std::ranges::sort(expected);
  EXPECT_EQ(events, expected);
}

TEST_F(PieceBufferTest, NoDescriptorLeaksWhileTheProducerIsKilledRepeatedly) {
  producer.reset();
  const auto run_producer = [&] {
    producer.emplace(directory.get_path());
    for (FrameId id = 0;; ++id) {
      poll_events();
      if (publish_text(id, std::to_string(id)) == PublishResult::kOverflow)
        std::this_thread::yield();
    }
  };
  const auto finish_pieces = [&] {
    const auto pieces = poll_pieces();
    for (const PublishedPiece& piece : pieces) {
      EXPECT_EQ(read_text(piece), std::to_string(piece.key.frame_id));
      finish_piece(piece);
    }
    return pieces.size();
  };
  for (std::size_t round = 0; round < 50; ++round) {
    const ChildProcess child(run_producer);
    for (std::size_t count = 0; count <= 10 + round; std::this_thread::yield())
      count += finish_pieces();
  }
  // This completes a publication that the last kill interrupted after its commit point.
  producer.emplace(directory.get_path());
  finish_pieces();
  poll_events();
  EXPECT_THAT(producer->get_held_pieces(), IsEmpty());
  EXPECT_EQ(store->get_invalid_descriptor_count(), 0);
}

}  // namespace
}  // namespace tfb
