#include <future>
#include <random>

#include "piece_fixture.h"
#include "shm/piece_layout.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(PieceBufferTest, SegmentsAreConcatenatedWithoutACopy) {
  std::ranges::copy(std::string_view("abcdef"), producer->get_region().begin());
  const std::vector<Segment> segments{{4, 2}, {kRegionBytes, 0}, {0, 3}};
  const TimePoint before = std::chrono::steady_clock::now();
  ASSERT_EQ(producer->publish_piece({7, kMaxFrameId}, segments), PublishResult::kQueued);
  const PublishedPiece piece = poll_pieces().at(0);
  EXPECT_EQ(piece.key, (FrameKey{7, kMaxFrameId}));
  EXPECT_EQ(piece.size_bytes, 5);
  EXPECT_GE(piece.publish_time, before);
  EXPECT_FALSE(piece.is_recovered);
  EXPECT_EQ(read_text(piece), "efabc");
}

TEST_F(PieceBufferTest, ProducerWaitsForTheLockOfItsPredecessor) {
  auto successor =
      std::async(std::launch::async, [&] { PieceProducer(directory.get_path(), 60s); });
  successor.wait_for(20ms);
  producer.reset();
  EXPECT_NO_THROW(successor.get());
}

TEST_F(PieceBufferTest, SenderWaitsForTheLockOfItsPredecessor) {
  auto successor = std::async(std::launch::async, [&] { const PieceStore second(options); });
  successor.wait_for(20ms);
  store.reset();
  EXPECT_NO_THROW(successor.get());
}

TEST_F(PieceBufferTest, EmptySkippedAndOverflowedPiecesDiffer) {
  ASSERT_EQ(producer->publish_piece({1, 0}, {}), PublishResult::kQueued);
  ASSERT_EQ(producer->skip_frame({1, 1}), PublishResult::kQueued);
  ASSERT_EQ(producer->report_overflow({1, 2}), PublishResult::kQueued);
  const auto pieces = poll_pieces();
  EXPECT_EQ(pieces.at(0).kind, PieceKind::kData);
  EXPECT_EQ(pieces.at(1).kind, PieceKind::kSkipped);
  EXPECT_EQ(pieces.at(2).kind, PieceKind::kOverflow);
}

TEST_F(PieceBufferTest, EventsArriveInAnyOrderOfPieces) {
  publish_text(0, "a");
  publish_text(1, "b");
  const auto pieces = poll_pieces();
  store->report_outcome(pieces.at(0).handle, Outcome::kSaved);
  finish_piece(pieces.at(1), Outcome::kNoCredit);
  EXPECT_THAT(poll_events(), ElementsAre("0 saved", "1 no_credit", "1 released"));
  store->release_piece(pieces[0].handle);
  EXPECT_EQ(producer->poll_event().value().id.tag, 100);
  EXPECT_THAT(poll_events(), IsEmpty());
}

TEST_F(PieceBufferTest, ExhaustedDescriptorsAreReportedAsRanges) {
  for (FrameId id = 0; id < kDescriptorCount; ++id) publish_text(id, "x");
  for (const FrameId id : {8, 9, 12}) EXPECT_EQ(publish_text(id, "x"), PublishResult::kOverflow);
  EXPECT_EQ(store->poll_overflow_range().value().frames, (FrameRange{8, 9}));
  EXPECT_EQ(store->poll_overflow_range().value().frames, (FrameRange{12, 12}));
  EXPECT_FALSE(store->poll_overflow_range());
  publish_text(13, "x");
  store.emplace(options);
  EXPECT_EQ(store->poll_overflow_range().value().frames, (FrameRange{13, 13}));

  for (const auto& piece : poll_pieces()) finish_piece(piece);
  EXPECT_EQ(poll_events().size(), 2 * kDescriptorCount);
  EXPECT_TRUE(producer->loan_buffer(kRegionBytes));
  EXPECT_EQ(publish_text(14, "x"), PublishResult::kQueued);
}

TEST_F(PieceBufferTest, OverflowRingKeepsTheNewestRanges) {
  const std::vector<Segment> segments(kDescriptorCount * kSegmentsPerDescriptor + 1);
  for (FrameId id = 0; id < 2000; id += 2) {
    ASSERT_EQ(producer->publish_piece({1, id}, segments), PublishResult::kOverflow);
  }
  for (FrameId id = 2000 - 2 * (kOverflowRingSize - 1); id < 2000; id += 2) {
    ASSERT_EQ(store->poll_overflow_range().value().frames, (FrameRange{id, id}));
  }
  EXPECT_FALSE(store->poll_overflow_range());
}

TEST_F(PieceBufferTest, DescriptorIsSignalledOnlyIfTheProducerWaits) {
  publish_text(0, "a");
  const PublishedPiece piece = poll_pieces().at(0);
  store->report_outcome(piece.handle, Outcome::kSaved);
  store->notify_producer();
  EXPECT_FALSE(producer->prepare_to_wait());
  poll_events();

  ASSERT_TRUE(producer->prepare_to_wait());
  store->notify_producer();
  EXPECT_FALSE(is_readable(producer->get_event_descriptor()));
  store->release_piece(piece.handle);
  store->notify_producer();
  EXPECT_TRUE(is_readable(producer->get_event_descriptor()));

  poll_events();
  EXPECT_FALSE(producer->wait_for_events(1ms));
  publish_text(1, "b");
  finish_piece(poll_pieces().at(0));
  store->notify_producer();
  EXPECT_FALSE(is_readable(producer->get_event_descriptor()));
}

TEST_F(PieceBufferTest, RunIsAnnounced) {
  EXPECT_EQ(producer->get_run().run_id, 0);
  RunInfo run{
      .run_id = 4, .state = RunState::kRunning, .first_frame_id = 9, .senders = {SenderId{2}}};
  store->announce_run(run, SenderId{2});
  EXPECT_TRUE(producer->wait_for_events(0s));
  EXPECT_FALSE(producer->wait_for_events(0s));
  EXPECT_TRUE(producer->get_run().is_active);
  EXPECT_EQ(producer->get_run().first_frame_id, 9);
  EXPECT_FALSE(producer->get_run().end_frame_id);
  run.end_frame_id = 20;
  store->announce_run(run, SenderId{3});
  EXPECT_FALSE(producer->get_run().is_active);
  EXPECT_EQ(producer->get_run().end_frame_id, 20);
}

TEST_F(PieceBufferTest, LoansNeverOverlapAndCoalesce) {
  std::mt19937 random(1);
  std::map<std::uint8_t, PieceLoan> loans;
  for (int step = 0; step < 5000; ++step) {
    const auto marker = static_cast<std::uint8_t>(random() % 16);
    if (const auto held = loans.extract(marker)) {
      ASSERT_THAT(convert_to_text(held.mapped().get_payload()), testing::Each(marker));
    } else if (auto loan = producer->loan_buffer(random() % 700)) {
      ASSERT_EQ(reinterpret_cast<std::uintptr_t>(loan->get_payload().data()) % 64, 0);
      if (step % 2 == 0) loan->shrink_payload(loan->get_payload().size() / 3);
      std::ranges::fill(loan->get_payload(), marker);
      loans.emplace(marker, std::move(*loan));
    }
  }
  loans.clear();
  EXPECT_FALSE(producer->loan_buffer(SIZE_MAX));
  EXPECT_FALSE(producer->loan_buffer(kRegionBytes + 1));
  EXPECT_TRUE(producer->loan_buffer(kRegionBytes));
}

TEST_F(PieceBufferTest, MisuseIsAnErrorThatNamesTheValue) {
  const auto publish_segments = [&](std::vector<Segment> segments) {
    return [this, segments] { std::ignore = producer->publish_piece({}, segments); };
  };
  EXPECT_THAT(publish_segments({{4090, 7}}),
              throws_message("size_bytes=7 exceeds region_bytes=4096"));
  EXPECT_THAT(publish_segments({{1, UINT64_MAX}}), throws_message("exceeds region_bytes"));
  EXPECT_THAT(publish_segments(std::vector<Segment>(1025)), throws_message("segment_count=1025"));
  EXPECT_THAT([&] { publish_text(UINT64_MAX, "x"); },
              throws_message("frame_id=18446744073709551615"));
  EXPECT_THAT([&] { producer->loan_buffer(1)->shrink_payload(2); }, throws_message("size_bytes=2"));
  EXPECT_THAT([&] { PieceProducer second(directory.get_path()); },
              throws_message("another producer"));
  EXPECT_THAT([&] { PieceStore second(options); }, throws_message("another sender"));
  EXPECT_THAT(poll_pieces(), IsEmpty());

  publish_text(0, "a");
  EXPECT_THAT(publish_segments({{0, 1}}), throws_message("loans are held"));
  finish_piece(poll_pieces().at(0));
  poll_events();
  publish_segments({{0, 1}})();
  producer.emplace(directory.get_path());
  EXPECT_THAT([&] { publish_text(1, "b"); }, throws_message("segments are held"));
}

TEST(PieceBufferStartTest, ProducerMayStartFirst) {
  const TemporaryDirectory directory;
  EXPECT_THAT([&] { PieceProducer(directory.get_path(), 1ms); }, throws_message("no node created"));
  auto producer =
      std::async(std::launch::async, [&] { return PieceProducer(directory.get_path()); });
  const PieceStore store({directory.get_path(), 12345});
  EXPECT_EQ(producer.get().get_region().size(), 12345);
}

TEST(PieceBufferStartTest, TooLittleSpaceIsAnErrorWithBothNumbers) {
  const TemporaryDirectory directory;
  EXPECT_THAT(
      [&] {
        PieceStore({directory.get_path(), kMaxPieceBytes});
      },
      testing::ThrowsMessage<std::exception>(testing::ContainsRegex(
          "needs 2814[0-9]+ bytes, and its file system has [0-9]+ available")));
  EXPECT_FALSE(exists(directory.get_path() / "pieces.buffer.new"));
  EXPECT_THAT([&] { PieceStore({directory.get_path(), 0}); }, throws_message("region_bytes=0"));
}

}  // namespace
}  // namespace tfb
