#include "sender/buffer_monitor.h"

#include <gtest/gtest.h>

namespace tfb {
namespace {

constexpr BufferLimits kLimits{.region_bytes = 4096, .piece_count = 100, .segment_count = 400};

// One per second.
PublishedPiece make_piece(std::uint64_t index, std::uint32_t segment_count = 1,
                          std::uint64_t loan_bytes = 0) {
  return {.handle = PieceHandle{index},
          .size_bytes = segment_count == 0 ? 0U : 1000U,
          .publish_time = TimePoint(1h + std::chrono::seconds(index)),
          .loan_bytes = loan_bytes,
          .segment_count = segment_count};
}

std::uint64_t count_pieces_until_nearly_full(BufferMonitor& monitor, std::uint32_t segment_count,
                                             std::uint64_t loan_bytes = 0) {
  std::uint64_t piece_count = 0;
  while (!monitor.is_nearly_full() && piece_count < kLimits.piece_count)
    monitor.add_piece(make_piece(++piece_count, segment_count, loan_bytes));
  monitor.remove_piece(PieceHandle{1});
  EXPECT_FALSE(monitor.is_nearly_full());
  return piece_count;
}

BufferMonitor make_ring_monitor() {
  BufferLimits limits = kLimits;
  limits.ring_duration = 20s;
  return BufferMonitor(limits);
}

TEST(BufferMonitor, SegmentsOfAnUndeclaredRingCountOnlyAsDescriptors) {
  BufferMonitor monitor(kLimits);
  EXPECT_EQ(count_pieces_until_nearly_full(monitor, 1), 75);
}

TEST(BufferMonitor, SegmentTableIsALimit) {
  BufferMonitor monitor(kLimits);
  EXPECT_EQ(count_pieces_until_nearly_full(monitor, 30), 10);
}

TEST(BufferMonitor, LoansCountWithTheirAllocatedBytes) {
  BufferMonitor monitor(kLimits);
  EXPECT_EQ(count_pieces_until_nearly_full(monitor, 1, 1024), 3);
}

TEST(BufferMonitor, DeclaredRingCountsFromItsOldestPayload) {
  BufferMonitor monitor = make_ring_monitor();
  monitor.add_piece(make_piece(0, /*segment_count=*/0));
  EXPECT_EQ(count_pieces_until_nearly_full(monitor, 1), 16);
}

TEST(BufferMonitor, RingFollowsItsOldestPieceThroughReleasesInAnyOrder) {
  BufferMonitor monitor = make_ring_monitor();
  for (std::uint64_t index = 0; index <= 20; ++index) monitor.add_piece(make_piece(index));
  for (const std::uint64_t index : {7, 8, 9, 20, 0, 1, 3, 12, 13, 14, 15, 2, 16, 4}) {
    monitor.remove_piece(PieceHandle{index});
    ASSERT_TRUE(monitor.is_nearly_full()) << index;
  }
  monitor.remove_piece(PieceHandle{5});
  EXPECT_FALSE(monitor.is_nearly_full());
}

TEST(BufferMonitor, ReleasesBehindTheOldestPieceDoNotFreeARing) {
  BufferMonitor monitor = make_ring_monitor();
  monitor.add_piece(make_piece(0));
  monitor.add_piece(make_piece(15));
  monitor.remove_piece(PieceHandle{15});
  EXPECT_TRUE(monitor.is_nearly_full());
}

}  // namespace
}  // namespace tfb
