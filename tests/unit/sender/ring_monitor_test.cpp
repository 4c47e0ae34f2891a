#include "sender/ring_monitor.h"

#include <gtest/gtest-spi.h>

namespace tfb {
namespace {

// Returns the number of pieces at which the monitor warns, while the first one is held, or 0.
template <typename GetOffset>
std::uint64_t count_pieces_until_warning(std::uint64_t size_bytes, GetOffset get_offset) {
  RingMonitor ring(1000);
  for (std::uint64_t index = 0; index < 1000; ++index) {
    ring.add_piece({.handle = PieceHandle{index},
                    .key = {1, index},
                    .size_bytes = size_bytes,
                    .offset_bytes = get_offset(index)});
    if (index > 0) ring.remove_piece(PieceHandle{index});
    if (!ring.is_nearly_full()) continue;
    ring.remove_piece(PieceHandle{0});
    EXPECT_FALSE(ring.is_nearly_full());
    return index + 1;
  }
  return 0;
}

TEST(RingMonitor, WarnsAtThreeQuartersOfALapFromAnyOffset) {
  for (const std::uint64_t first : {0, 500, 990}) {
    EXPECT_EQ(count_pieces_until_warning(
                  10, [&](std::uint64_t index) { return (first + 10 * index) % 1000; }),
              75);
  }
}

TEST(RingMonitor, CountsGapsAndParallelRings) {
  EXPECT_EQ(count_pieces_until_warning(1, [](std::uint64_t index) { return 10 * index; }), 76);
  EXPECT_EQ(count_pieces_until_warning(10, [](std::uint64_t index) { return 5 * index; }), 75);
}

TEST(RingMonitor, IgnoresAReadoutThatReusesFreedSpace) {
  EXPECT_EQ(count_pieces_until_warning(
                10, [](std::uint64_t index) { return index == 0 ? 0 : 10 + index % 3 * 10; }),
            0);
}

// Pieces of 10 bytes in a region of 100,000. Each but the one at `held_index` is released when
// `hold_count` more are published. Returns how many pieces from that one on cause a warning, or 0.
template <typename GetOffset>
std::uint64_t count_pieces_after_hold(std::uint64_t held_index, std::uint64_t hold_count,
                                      Duration period, GetOffset get_offset) {
  RingMonitor ring(100'000);
  for (std::uint64_t index = 0; index < held_index + 200; ++index) {
    ring.add_piece({.handle = PieceHandle{index},
                    .key = {1, index},
                    .size_bytes = 10,
                    .publish_time = TimePoint{period * static_cast<std::int64_t>(index)},
                    .offset_bytes = get_offset(index)});
    if (index - hold_count != held_index) ring.remove_piece(PieceHandle{index - hold_count});
    if (index >= held_index && ring.is_nearly_full()) return index + 1 - held_index;
  }
  return 0;
}

std::uint64_t get_small_ring_offset(std::uint64_t index) { return 5000 + index % 200 * 10; }

TEST(RingMonitor, KnowsASmallRingFromItsFirstWrapOn) {
  for (const std::uint64_t held_index : {100, 199, 200, 350, 1000}) {
    EXPECT_EQ(count_pieces_after_hold(held_index, 20, 100ms, get_small_ring_offset), 150);
  }
}

TEST(RingMonitor, KnowsTheWholeRingIfItBeginsWithinALap) {
  const auto get_offset = [](std::uint64_t index) { return get_small_ring_offset(index + 80); };
  EXPECT_EQ(count_pieces_after_hold(130, 20, 100ms, get_offset), 150);
}

TEST(RingMonitor, TakesNoAllocatorForARing) {
  EXPECT_EQ(count_pieces_after_hold(400, 199, 100ms, get_small_ring_offset), 0);
}

// Each burst is released in the pause after it, which the readout learns after `late_count` pieces.
bool is_allocator_taken_for_ring(bool is_loan, std::uint64_t late_count, Duration period) {
  RingMonitor ring(100'000);
  std::uint64_t index = 0;
  TimePoint time;
  const auto publish_piece = [&](std::uint64_t offset_bytes) {
    ring.add_piece({.handle = PieceHandle{index},
                    .key = {1, index},
                    .size_bytes = 10,
                    .publish_time = time += period,
                    .offset_bytes = offset_bytes,
                    .is_loan = is_loan});
    ++index;
  };
  for (std::uint64_t count = 0; count < 24; ++count) publish_piece(10 * count);
  for (std::uint64_t handle = 0; handle < index; ++handle) ring.remove_piece(PieceHandle{handle});
  time += 12s;
  for (std::uint64_t count = 0; count < late_count; ++count) publish_piece(240 + 10 * count);
  for (std::uint64_t count = 0; count < 23; ++count) publish_piece(10 * count);
  return ring.is_nearly_full();
}

TEST(RingMonitor, TakesNoBurstsOfAnAllocatorForARing) {
  EXPECT_FALSE(is_allocator_taken_for_ring(/*is_loan=*/false, 1, 20ms));
  EXPECT_FALSE(is_allocator_taken_for_ring(/*is_loan=*/false, 10, 20ms));
  EXPECT_FALSE(is_allocator_taken_for_ring(/*is_loan=*/true, 10, 1s));
}

// An expected failure: the readout polls its releases only after 12 s.
TEST(RingMonitor, KnownIssueAllocatorThatPollsRarelyIsTakenForARing) {
  const bool is_ring = is_allocator_taken_for_ring(/*is_loan=*/false, 6, 2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_ring), "is_ring");
}

// An expected failure: a lap of 2 s may also be a burst of an allocator.
TEST(RingMonitor, KnownIssueSmallRingWithAShortLapStaysUnknown) {
  const std::uint64_t piece_count = count_pieces_after_hold(400, 20, 10ms, get_small_ring_offset);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(piece_count, 150), "piece_count");
}

TEST(RingMonitor, ForgetsARingThatTheReadoutHasLeft) {
  const auto get_offset = [](std::uint64_t index) {
    return 10 * (index < 200 ? index : index - 200);
  };
  EXPECT_EQ(count_pieces_after_hold(300, 20, 100ms, get_offset), 0);
}

// A readout that has filled 2,000 of 100,000 bytes in 20 s, and goes on at offset 0.
class RingMonitorAtOffsetZero : public testing::Test {
 protected:
  RingMonitorAtOffsetZero() { publish_lap(); }

  void publish_piece() {
    ring_.add_piece(piece_);
    piece_.handle = PieceHandle{to_integer(piece_.handle) + 1};
    ++piece_.key.frame_id;
    piece_.is_first_of_producer = false;
    piece_.publish_time += 100ms;
    piece_.offset_bytes += piece_.size_bytes;
  }
  void publish_lap() {
    for (int count = 0; count < 200; ++count) {
      const PieceHandle handle = piece_.handle;
      publish_piece();
      ring_.remove_piece(handle);
    }
    piece_.offset_bytes = 0;
  }
  bool is_taken_for_small_ring(int piece_count = 190) {
    for (int count = 0; count < piece_count; ++count) publish_piece();
    return ring_.is_nearly_full();
  }

  RingMonitor ring_{100'000};
  PublishedPiece piece_{.key = {1, 0}, .size_bytes = 10};
};

TEST_F(RingMonitorAtOffsetZero, UninterruptedReadoutHasWrapped) {
  EXPECT_TRUE(is_taken_for_small_ring());
}

TEST_F(RingMonitorAtOffsetZero, SkippedFrameIsNoInterruption) {
  piece_.size_bytes = 0;
  publish_piece();
  piece_.size_bytes = 10;
  EXPECT_TRUE(is_taken_for_small_ring());
}

TEST_F(RingMonitorAtOffsetZero, PieceOfAnotherRunIsNoWrap) {
  ++piece_.key.run_id;
  EXPECT_FALSE(is_taken_for_small_ring());
}

TEST_F(RingMonitorAtOffsetZero, PieceAfterTheAnnouncementOfARunIsNoWrap) {
  ring_.set_run_id(2);
  EXPECT_FALSE(is_taken_for_small_ring());
}

TEST_F(RingMonitorAtOffsetZero, RepeatedAnnouncementIsNoInterruption) {
  ring_.set_run_id(1);
  publish_lap();
  ring_.set_run_id(1);
  EXPECT_TRUE(is_taken_for_small_ring());
}

TEST_F(RingMonitorAtOffsetZero, PieceAfterMissingFramesIsNoWrap) {
  piece_.key.frame_id += 3;
  EXPECT_FALSE(is_taken_for_small_ring());
}

TEST_F(RingMonitorAtOffsetZero, PieceAfterAPauseIsNoWrap) {
  piece_.publish_time += 300ms;
  EXPECT_FALSE(is_taken_for_small_ring());
}

TEST_F(RingMonitorAtOffsetZero, RestartedReadoutMayHaveALargerRing) {
  publish_lap();
  piece_.is_first_of_producer = true;
  EXPECT_FALSE(is_taken_for_small_ring());
}

TEST_F(RingMonitorAtOffsetZero, FirstPieceOfAProducerIsNoWrap) {
  piece_.is_first_of_producer = true;
  EXPECT_FALSE(is_taken_for_small_ring());
}

TEST_F(RingMonitorAtOffsetZero, KnownSizeOutlastsARunChangeAndAPause) {
  publish_lap();
  ring_.set_run_id(2);
  piece_.publish_time += 300ms;
  EXPECT_TRUE(is_taken_for_small_ring());
}

TEST_F(RingMonitorAtOffsetZero, FirstAnnouncementOfARestartedSenderIsNoInterruption) {
  ring_.set_run_id(1);
  EXPECT_TRUE(is_taken_for_small_ring());
}

// An expected failure: a small ring that wraps after a pause publishes the same.
TEST_F(RingMonitorAtOffsetZero, KnownIssueReturnAfterAShorterPauseIsTakenForAWrap) {
  piece_.offset_bytes = 2000;
  piece_.publish_time += 1s;
  publish_lap();
  piece_.publish_time += 300ms;
  const bool is_ring = is_taken_for_small_ring(/*piece_count=*/390);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_ring), "is_ring");
}

TEST_F(RingMonitorAtOffsetZero, LoansAreNotInTheEarlierRing) {
  publish_lap();
  piece_.is_loan = true;
  EXPECT_FALSE(is_taken_for_small_ring());
}

// An expected failure: until it wraps, the ring looks like one that fills the region.
TEST(RingMonitor, KnownIssueSmallRingIsUnknownInItsFirstLap) {
  const std::uint64_t piece_count = count_pieces_after_hold(0, 20, 100ms, get_small_ring_offset);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(piece_count, 150), "piece_count");
}

}  // namespace
}  // namespace tfb
