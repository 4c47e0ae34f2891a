// Restored, damaged and deleted files of a sender, and producers with another environment.
#include <sys/mman.h>

#include "piece_fixture.h"
#include "shm/piece_layout.h"
#include "shm/producer_clock.h"

namespace tfb {
namespace {

using testing::ElementsAre;

struct PieceIntegrityTest : PieceBufferTest {
  // Reads the piece as the transport does. Returns true if a receiver would accept it.
  bool send_piece(const PublishedPiece& piece) {
    if (piece.kind != PieceKind::kData) return false;
    const std::uint64_t checksum = compute_checksum(get_text_bytes(read_text(piece)));
    return store->get_checksum_record(piece.handle).record_checksum(checksum) == checksum;
  }

  Bytes copy_buffer() const { return {file.get_bytes().begin(), file.get_bytes().end()}; }

  void restore_buffer(const Bytes& backup) {
    store.reset();
    producer.reset();
    std::ranges::copy(backup, file.get_bytes().begin());
    store.emplace(options);
    producer.emplace(directory.get_path());
  }

  const MappedFile file{buffer_path, O_RDWR, PROT_READ | PROT_WRITE};
  const PieceLayout layout{file};
};

TEST_F(PieceIntegrityTest, PayloadThatChangesAfterItsFirstReadIsRejected) {
  publish_text(0, "intact");
  publish_text(1, "changed");
  for (const PublishedPiece& piece : poll_pieces()) EXPECT_TRUE(send_piece(piece));
  layout.region[64] ^= 1;
  store.emplace(options);
  const auto pieces = poll_pieces();
  EXPECT_TRUE(send_piece(pieces.at(0)));
  EXPECT_FALSE(send_piece(pieces.at(1)));
  EXPECT_THAT(store->take_corrupt_pieces(), ElementsAre(FrameKey{1, 1}));
}

TEST_F(PieceIntegrityTest, SuppliedChecksumSurvivesRestartsAndReplacesOnlyTheFirstRead) {
  const std::array<Segment, 2> segments{{{0, 3}, {64, 2}}};
  const std::uint64_t checksum = compute_piece_checksum(Bytes(5));
  ASSERT_EQ(producer->publish_piece({1, 0}, segments, checksum), PublishResult::kQueued);
  restore_buffer(copy_buffer());
  EXPECT_EQ(producer->get_held_pieces().at(0).segments.size(), 2U);
  const PublishedPiece piece = poll_pieces().at(0);
  EXPECT_TRUE(piece.is_checksum_missing);
  ChecksumRecord& record = store->get_checksum_record(piece.handle);
  EXPECT_EQ(record.take_supplied_checksum(), checksum);
  EXPECT_EQ(record.take_supplied_checksum(), std::nullopt);
  EXPECT_TRUE(send_piece(piece));
}

TEST_F(PieceIntegrityTest, PieceWithoutChecksumDoesNotInheritThatOfItsDescriptor) {
  const std::array<Segment, 1> segments{{{0, 3}}};
  ASSERT_EQ(producer->publish_piece({1, 0}, segments, 123), PublishResult::kQueued);
  finish_piece(poll_pieces().at(0), Outcome::kMissingPiece);
  poll_events();
  ASSERT_EQ(producer->publish_piece({1, 1}, segments), PublishResult::kQueued);
  const PublishedPiece piece = poll_pieces().at(0);
  EXPECT_EQ(store->get_checksum_record(piece.handle).take_supplied_checksum(), std::nullopt);
  EXPECT_TRUE(send_piece(piece));
}

TEST_F(PieceIntegrityTest, PieceWithWrongSuppliedChecksumIsCorrupt) {
  const std::array<Segment, 1> segments{{{0, 3}}};
  FrameId frame_id = 0;
  for (const std::uint64_t checksum : {PieceRecord::kNoChecksum, PieceRecord::kCorruptPayload}) {
    ASSERT_EQ(producer->publish_piece({1, ++frame_id}, segments, checksum), PublishResult::kQueued);
    EXPECT_FALSE(send_piece(poll_pieces().at(0)));
    EXPECT_THAT(store->take_corrupt_pieces(), ElementsAre(FrameKey{1, frame_id}));
  }
  ASSERT_EQ(producer->publish_piece({1, 3}, {}, 123), PublishResult::kQueued);
  EXPECT_TRUE(poll_pieces().at(0).is_corrupt);
  ASSERT_EQ(producer->publish_piece({1, 4}, {}, compute_piece_checksum({})),
            PublishResult::kQueued);
  EXPECT_TRUE(send_piece(poll_pieces().at(0)));
}

TEST_F(PieceIntegrityTest, SentPieceHasNoChecksumIfTheSuppliedOneIsWrong) {
  const std::array<Segment, 2> segments{{{0, 3}, {64, 2}}};
  for (const bool is_wrong : {false, true}) {
    const std::uint64_t checksum = compute_piece_checksum(Bytes(5)) + (is_wrong ? 1 : 0);
    ASSERT_EQ(producer->publish_piece({1, 0}, segments, checksum), PublishResult::kQueued);
    const PublishedPiece piece = poll_pieces().at(0);
    ChecksumRecord& record = store->get_checksum_record(piece.handle);
    record.record_checksum(record.take_supplied_checksum().value());
    EXPECT_EQ(store->find_checksum(piece.handle),
              is_wrong ? std::nullopt : std::optional(checksum));
    finish_piece(piece);
    poll_events();
  }
}

TEST_F(PieceIntegrityTest, SentPieceHasNoChecksumIfItsBytesHaveChangedBeforeARestart) {
  const std::string text = "the payload";
  publish_text(0, text);
  ASSERT_TRUE(send_piece(poll_pieces().at(0)));
  Bytes backup = copy_buffer();
  restore_buffer(backup);
  EXPECT_TRUE(store->find_checksum(poll_pieces().at(0).handle));
  *std::search(backup.begin(), backup.end(), text.begin(), text.end()) ^= 1;
  restore_buffer(backup);
  EXPECT_FALSE(store->find_checksum(poll_pieces().at(0).handle));
}

TEST_F(PieceIntegrityTest, NonAtomicBackupNeverYieldsThePayloadOfALaterPiece) {
  publish_text(0, "frame 0");
  const Bytes before = copy_buffer();
  finish_piece(poll_pieces().at(0));
  poll_events();
  publish_text(1, "frame 1");
  const Bytes unread = copy_buffer();
  send_piece(poll_pieces().at(0));
  std::size_t corrupt_count = 0;
  for (const Bytes& after : {unread, copy_buffer()}) {
    Bytes backup = after;
    for (std::size_t offset = 0; offset < backup.size(); ++offset) {
      if (std::exchange(backup[offset], before[offset]) == before[offset]) continue;
      restore_buffer(backup);
      for (int start_count = 0; start_count < 2; ++start_count, store.emplace(options)) {
        for (const PublishedPiece& piece : poll_pieces()) {
          corrupt_count += piece.is_corrupt;
          if (!send_piece(piece)) continue;
          ASSERT_EQ(read_text(piece), "frame " + std::to_string(piece.key.frame_id)) << offset;
        }
      }
    }
  }
  EXPECT_GT(corrupt_count, 0);
}

TEST_F(PieceIntegrityTest, NonAtomicCopyOfARunningSenderKeepsItsSentPiecesAndYieldsNoOtherBytes) {
  publish_text(0, "frame 0");
  publish_text(1, "frame 1");
  const auto pieces = poll_pieces();
  for (const PublishedPiece& piece : pieces) send_piece(piece);
  store->report_outcome(pieces[1].handle, Outcome::kSaved);
  const Bytes before = copy_buffer();
  finish_piece(pieces[0]);
  poll_events();
  publish_text(2, "frame 2");  // In the descriptor and the memory of frame 0.
  const Bytes unread = copy_buffer();
  send_piece(poll_pieces().at(0));
  const Bytes after = copy_buffer();
  const std::uint64_t file_id_offset = file.get_offset(&layout.sender->file_id);
  for (const auto& [first, last] :
       {std::pair(&before, &unread), {&before, &after}, {&after, &before}}) {
    Bytes backup = *last;
    for (std::size_t offset = 0; offset < backup.size(); ++offset) {
      if (std::exchange(backup[offset], (*first)[offset]) == (*first)[offset]) continue;
      Bytes copy = backup;
      copy[file_id_offset] ^= 2;  // As in another file.
      restore_buffer(copy);
      publish_text(3, "frame 3");
      std::vector<FrameId> sent_ids;
      for (const PublishedPiece& piece : poll_pieces()) {
        if (!send_piece(piece)) continue;
        ASSERT_EQ(read_text(piece), "frame " + std::to_string(piece.key.frame_id)) << offset;
        sent_ids.push_back(piece.key.frame_id);
      }
      ASSERT_THAT(sent_ids, testing::IsSupersetOf({1, 3})) << offset;
    }
  }
}

TEST_F(PieceIntegrityTest, NoFlippedBitGivesWrongBytesOrAWrongEvent) {
  for (FrameId id = 0; id < 3; ++id) publish_text(id, "frame " + std::to_string(id));
  const auto pieces = poll_pieces();
  for (const PublishedPiece& piece : pieces) send_piece(piece);
  store->report_outcome(pieces[0].handle, Outcome::kSaved);
  finish_piece(pieces[1], Outcome::kSchedulerUnavailable);
  store->announce_run({.run_id = 1, .first_frame_id = 7}, SenderId{});
  store.reset();
  publish_text(3, "frame 3");
  Bytes damaged = copy_buffer();
  const ByteView sections[] = {get_object_bytes(*layout.sender),
                               get_array_bytes<SharedWord>(layout.results.first(4)),
                               get_object_bytes(*layout.producer).first(16),
                               get_array_bytes<PieceDescriptor>(layout.descriptors.first(5)),
                               get_array_bytes<SegmentEntry>(layout.segments.first(4)),
                               get_array_bytes<PieceRecord>(layout.records.first(5))};
  std::size_t accepted_count = 0;
  for (const ByteView section : sections) {
    for (std::size_t bit = 0; bit < 8 * section.size(); ++bit) {
      const std::uint64_t offset = file.get_offset(section.data()) + bit / 8;
      SCOPED_TRACE(offset);
      damaged[offset] ^= 1 << bit % 8;
      restore_buffer(damaged);
      damaged[offset] ^= 1 << bit % 8;
      publish_text(4, "frame 4");
      bool has_new_piece = false;
      for (const PublishedPiece& piece : poll_pieces()) {
        if (!send_piece(piece)) continue;
        ++accepted_count;
        has_new_piece |= piece.key == FrameKey{1, 4};
        ASSERT_NE(piece.key.frame_id, 1);
        ASSERT_EQ(read_text(piece), "frame " + std::to_string(piece.key.frame_id));
      }
      ASSERT_TRUE(has_new_piece);
      ASSERT_FALSE(store->poll_overflow_range());
      ASSERT_THAT(poll_events(),
                  testing::IsSubsetOf({"0 saved", "1 scheduler_unavailable", "1 released"}));
      const RunAnnouncement run = producer->get_run();
      ASSERT_TRUE(run.run_id == 0 ||
                  (run.run_id == 1 && run.first_frame_id == 7 && !run.is_active));
    }
  }
  EXPECT_GT(accepted_count, 0);
}

TEST_F(PieceIntegrityTest, NoFlippedBitMakesARunningProducerFreeAnotherLoanOrChangeAnEvent) {
  const Bytes empty = copy_buffer();
  for (const ByteView section :
       {get_object_bytes(layout.descriptors[0]), get_object_bytes(layout.segments[0])}) {
    for (std::size_t bit = 0; bit < 8 * section.size(); ++bit) {
      SCOPED_TRACE(bit);
      restore_buffer(empty);
      publish_text(0, "frame 0");
      publish_text(1, "frame 1");
      const auto pieces = poll_pieces();
      file.get_bytes()[file.get_offset(section.data()) + bit / 8] ^= 1 << bit % 8;
      finish_piece(pieces.at(0));
      ASSERT_THAT(poll_events(), ElementsAre("0 saved", "0 released"));
      publish_text(2, "frame 2");
      ASSERT_EQ(read_text(pieces.at(1)), "frame 1");
    }
  }
}

// Frame 0 is released, and frame 1 is queued.
struct RestoredStateTest : PieceIntegrityTest {
  RestoredStateTest() {
    publish_text(0, "frame 0");
    finish_piece(poll_pieces().at(0));
    poll_events();
    store->store_state(get_text_bytes("first"));
    publish_text(1, "frame 1");
  }

  std::filesystem::path state_path = directory.get_path() / "sender.state";
};

TEST_F(RestoredStateTest, StateThatIsOlderThanTheBufferCountsAsLost) {
  copy_file(state_path, directory.get_path() / "copy");
  store->store_state(get_text_bytes("second"));
  EXPECT_FALSE(store.emplace(options).may_have_lost_state());
  store.reset();
  rename(directory.get_path() / "copy", state_path);
  EXPECT_TRUE(store.emplace(options).may_have_lost_state());
  EXPECT_TRUE(store.emplace(options).may_have_lost_state());
}

TEST_F(PieceIntegrityTest, SegmentOfTwoDescriptorsOfANonAtomicCopyIsFreedOnce) {
  const Segment segment{0, 8};
  std::ignore = producer->skip_frame({1, 0});
  std::ignore = producer->publish_piece({1, 1}, {&segment, 1});
  const ByteView descriptor = get_object_bytes(layout.descriptors[1]);
  const Bytes old_descriptor(descriptor.begin(), descriptor.end());
  for (const PublishedPiece& piece : poll_pieces()) finish_piece(piece);
  poll_events();
  std::ignore = producer->publish_piece({1, 2}, {&segment, 1});  // In the descriptor of frame 0.
  Bytes backup = copy_buffer();
  std::ranges::copy(old_descriptor, &backup[file.get_offset(descriptor.data())]);
  restore_buffer(backup);
  const PublishedPiece piece = poll_pieces().at(0);
  EXPECT_TRUE(send_piece(piece));
  finish_piece(piece);
  EXPECT_EQ(poll_events().size(), 4);

  publish_text(3, "frame 3");
  publish_text(4, "frame 4");
  for (const PublishedPiece& next : poll_pieces()) {
    EXPECT_EQ(read_text(next), "frame " + std::to_string(next.key.frame_id));
  }
}

TEST_F(PieceIntegrityTest, SenderWithAnotherBootIdKeepsItsOwnFileOnTmpfsAfterAnOrderlyExit) {
  store.reset();
  publish_text(0, "queued");
  producer.reset();
  overwrite_file_bytes(buffer_path, offsetof(BufferHeader, boot_id), get_text_bytes("other"));
  store.emplace(options);
  EXPECT_EQ(read_text(poll_pieces().at(0)), "queued");
}

TEST_F(PieceIntegrityTest, DamagedOverflowRangeDropsNoFrame) {
  for (FrameId id = 0; id <= kDescriptorCount; ++id) publish_text(id, "text");
  layout.producer->overflow_ranges[0].frame_count.store(1 << 30);
  EXPECT_FALSE(store->poll_overflow_range());
}

TEST_F(PieceIntegrityTest, DeletedFilesAreRestoredWithTheirContent) {
  publish_text(0, "held");
  store->report_outcome(poll_pieces().at(0).handle, Outcome::kSaved);
  store->store_state(get_text_bytes("state"));
  EXPECT_FALSE(store->has_deleted_files());
  remove_all(directory.get_path());
  ASSERT_TRUE(store->has_deleted_files());
  store->restore_deleted_files();
  EXPECT_THAT([&] { publish_text(1, "lost"); }, throws_message("deleted or replaced"));

  EXPECT_FALSE(store.emplace(options).may_have_lost_state());
  EXPECT_EQ(convert_to_text(store->load_state()), "state");
  EXPECT_EQ(read_text(poll_pieces().at(0)), "held");
  producer.emplace(directory.get_path());
  EXPECT_THAT(poll_events(), ElementsAre("0 saved"));
}

TEST_F(PieceIntegrityTest, ProducerNoticesADeletedPipeAndNeverCreatesIt) {
  store.reset();
  const auto pipe_path = directory.get_path() / kProducerNotifierName;
  remove(pipe_path);
  store.emplace(options);
  EXPECT_THAT([&] { producer->wait_for_events(0s); }, throws_message("producer.fifo was deleted"));
  remove(pipe_path);
  EXPECT_TRUE(store->has_deleted_files());
  EXPECT_THAT([&] { producer.emplace(directory.get_path(), 0s); },
              throws_message("no node created"));
  EXPECT_FALSE(exists(pipe_path));
}

TEST_F(PieceIntegrityTest, ProducerWithAnotherBootIdOpensTheBufferOfARunningSender) {
  overwrite_file_bytes(buffer_path, offsetof(BufferHeader, boot_id), get_text_bytes("other"));
  producer.emplace(directory.get_path(), 0s);
  publish_text(0, "text");
  EXPECT_EQ(read_text(poll_pieces().at(0)), "text");
}

TEST(ProducerClockTest, AgesAreRightForAnyOffset) {
  for (const Duration offset : {-1000s, -1s, 0s, 1s, 1000s}) {
    SharedClock state{};
    ProducerClock clock(state);
    const TimePoint start_time(10h);
    const auto get_error = [&](Duration publish_delay, Duration poll_delay) {
      const TimePoint publish_time = start_time + publish_delay;
      const std::int64_t timestamp_ns = (publish_time + offset).time_since_epoch() / 1ns;
      return abs(clock.convert_timestamp(timestamp_ns, start_time + poll_delay) - publish_time);
    };
    clock.record_poll(start_time);
    EXPECT_LE(get_error(4ms, 10ms), offset == 0s ? 0ms : 10ms);
    // The sender was paused.
    EXPECT_LE(get_error(500ms, 1500ms), offset == 0s ? 0ms : 10ms);
  }
}

}  // namespace
}  // namespace tfb
