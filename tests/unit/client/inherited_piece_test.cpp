// A producer that manages its memory in another way than its predecessor.
#include "piece_fixture.h"

namespace tfb {
namespace {

constexpr Segment kSegment{0, 64};

TEST_F(PieceBufferTest, InheritedLoanBlocksSegmentsOnlyUntilItsRelease) {
  publish_text(1, "loan");
  const PublishedPiece piece = poll_pieces().at(0);
  producer.emplace(directory.get_path());
  EXPECT_THAT(
      [&] {
        std::ignore = producer->publish_piece({1, 2}, {&kSegment, 1});
      },
      throws_message("loans are held"));
  finish_piece(piece);
  producer.emplace(directory.get_path());
  EXPECT_EQ(producer->publish_piece({1, 2}, {&kSegment, 1}), PublishResult::kQueued);
  EXPECT_THAT(poll_events(), testing::ElementsAre("1 saved", "1 released"));
  EXPECT_THAT([&] { std::ignore = producer->loan_buffer(1); }, throws_message("segments are held"));
}

TEST_F(PieceBufferTest, ReleaseOfInheritedSegmentsFreesNoLaterLoan) {
  ASSERT_EQ(producer->publish_piece({1, 1}, {&kSegment, 1}), PublishResult::kQueued);
  finish_piece(poll_pieces().at(0));
  producer.emplace(directory.get_path());
  const PieceLoan loan = producer->loan_buffer(kRegionBytes).value();
  EXPECT_THAT(poll_events(), testing::ElementsAre("1 saved", "1 released"));
  EXPECT_FALSE(producer->loan_buffer(1));
}

}  // namespace
}  // namespace tfb
