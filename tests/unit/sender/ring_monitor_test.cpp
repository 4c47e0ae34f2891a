#include "sender/ring_monitor.h"

#include <gtest/gtest-spi.h>

#include <random>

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

TEST(RingMonitor, CountsNoJumpAsFilledSpace) {
  for (const std::uint64_t jump_index : {1, 2, 20}) {
    const auto get_offset = [&](std::uint64_t index) {
      return index < jump_index ? 10 * index : 800 + (index - jump_index) % 10 * 10;
    };
    EXPECT_EQ(count_pieces_until_warning(10, get_offset), 0);
  }
}

TEST(RingMonitor, IgnoresAShuffledFreeList) {
  std::vector<std::uint64_t> blocks(100);
  std::iota(blocks.begin(), blocks.end(), 0);
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::ranges::shuffle(blocks, std::mt19937(seed));
    const auto get_offset = [&](std::uint64_t index) {
      return 10 * blocks[index == 0 ? 99 : index % 99];
    };
    ASSERT_EQ(count_pieces_until_warning(10, get_offset), 0) << "seed " << seed;
  }
}

TEST(RingMonitor, WarnsAtThreeQuartersOfRoundRobinRings) {
  for (const std::uint64_t ring_count : {2, 3}) {
    for (const std::uint64_t first_index : {0, 48, 95}) {
      const auto get_offset = [&](std::uint64_t index) {
        index = (first_index + index) % 96;
        return index % ring_count * (960 / ring_count) + index / ring_count * 10;
      };
      EXPECT_EQ(count_pieces_until_warning(10, get_offset), 75);
      EXPECT_EQ(count_pieces_until_warning(1, get_offset), 76);
    }
  }
}

// An expected failure: the sender's first piece is in the upper ring, so the lower one seems to
// wrap twice.
TEST(RingMonitor, KnownIssueIncompleteFirstRoundCountsAsAWrap) {
  const std::uint64_t piece_count = count_pieces_until_warning(
      10, [](std::uint64_t index) { return (index + 51) % 2 * 500 + (index + 51) % 100 / 2 * 10; });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(piece_count, 75), "piece_count");
}

TEST(RingMonitor, TakesNoReusedSpaceForRoundRobinRings) {
  const auto get_pool_offset = [](std::uint64_t index) {
    return index % 2 == 0 ? index / 2 % 50 * 10 : 500;
  };
  EXPECT_EQ(count_pieces_until_warning(10, get_pool_offset), 0);
  const auto get_shifting_offset = [](std::uint64_t index) {
    return (index / 5 % 50 + index % 5) * 10;
  };
  EXPECT_EQ(count_pieces_until_warning(10, get_shifting_offset), 0);
}

// A restarted sender reads only frame 0 and frame 80, which is at `offset_bytes`.
bool is_nearly_full_after_restart(std::uint64_t offset_bytes) {
  RingMonitor ring(1000);
  ring.add_piece({.handle = PieceHandle{1}, .key = {1, 0}, .size_bytes = 10});
  ring.add_piece(
      {.handle = PieceHandle{2}, .key = {1, 80}, .size_bytes = 10, .offset_bytes = offset_bytes});
  return ring.is_nearly_full();
}

TEST(RingMonitor, CountsUnseenPiecesOfEqualSize) { EXPECT_TRUE(is_nearly_full_after_restart(800)); }

// An expected failure: an allocator with a second pool publishes the same.
TEST(RingMonitor, KnownIssueUnseenPiecesOfUnequalSizeDoNotCount) {
  const bool is_full = is_nearly_full_after_restart(815);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_full), "is_full");
}

// An expected failure: until a pool uses a second offset, a ring of four slots publishes the same.
TEST(RingMonitor, KnownIssueEquidistantPoolsAreTakenForSlots) {
  const std::uint64_t piece_count = count_pieces_until_warning(
      10, [](std::uint64_t index) { return 250 * std::min<std::uint64_t>(index, 3); });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(piece_count, 0), "piece_count");
}

// An expected failure: there is no warning within a lap of `lap_piece_count` pieces.
template <typename GetOffset>
void expect_missing_warning(std::uint64_t lap_piece_count, std::uint64_t size_bytes,
                            GetOffset get_offset) {
  const std::uint64_t piece_count = count_pieces_until_warning(
      size_bytes, [&](std::uint64_t index) { return get_offset(index % lap_piece_count); });
  const bool has_warning = piece_count > 0 && piece_count <= lap_piece_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_warning), "has_warning");
}

TEST(RingMonitor, KnownIssueRoundRobinRingsInAnotherOrderAreNeverFull) {
  expect_missing_warning(
      99, 10, [](std::uint64_t index) { return (2 - index % 3) * 330 + index / 3 * 10; });
}

// The lower ring takes two of every three pieces.
TEST(RingMonitor, KnownIssueRingsWithDifferentRatesAreNeverFull) {
  expect_missing_warning(99, 10, [](std::uint64_t index) {
    return index % 3 == 2 ? 660 + index / 3 * 10 : (index - index / 3) * 10;
  });
}

TEST(RingMonitor, KnownIssueSmallRoundRobinRingsAreNeverFull) {
  expect_missing_warning(60, 10,
                         [](std::uint64_t index) { return index % 2 * 300 + index / 2 * 10; });
}

// The first piece has the offset of the constant header, which is not yet known to be shared.
TEST(RingMonitor, KnownIssueUnalignedHeaderHidesTheSlotSize) {
  expect_missing_warning(99, 5,
                         [](std::uint64_t index) { return index == 0 ? 0 : 3 + index * 10; });
}

TEST(RingMonitor, KnownIssueRingWithIrregularGapsIsNeverFull) {
  expect_missing_warning(100, 7, [](std::uint64_t index) { return index * 10 + index % 3; });
}

TEST(RingMonitor, KnownIssueOneUnalignedPieceHidesTheSlotSize) {
  expect_missing_warning(100, 5, [](std::uint64_t index) { return index == 3 ? 31 : index * 10; });
}

// Each piece has 20 bytes, in 3 or 5 partly filled pages of 10 bytes.
TEST(RingMonitor, KnownIssuePartlyFilledPagesOfAPieceDoNotCount) {
  expect_missing_warning(24, 20,
                         [](std::uint64_t index) { return index / 2 * 80 + index % 2 * 30; });
}

// Equal pieces of 9 bytes in slots of 10. The monitor reads frames 0 and 40 to 99.
TEST(RingMonitor, KnownIssueUnseenPaddedPiecesDoNotCountAfterASenderRestart) {
  RingMonitor ring(1000);
  for (std::uint64_t index = 0; index < 100; index += index == 0 ? 40 : 1) {
    ring.add_piece({.handle = PieceHandle{index},
                    .key = {1, index},
                    .size_bytes = 9,
                    .offset_bytes = 10 * index});
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(ring.is_nearly_full()), "is_nearly_full");
}

// Equal pieces of 9 bytes in slots of 10. No producer publishes frames 10 to 39.
TEST(RingMonitor, KnownIssueSkippedSlotsDoNotCountAfterAReadoutRestart) {
  RingMonitor ring(1000);
  for (std::uint64_t index = 0; index < 100; index += index == 9 ? 31 : 1) {
    ring.add_piece({.handle = PieceHandle{index},
                    .key = {1, index},
                    .size_bytes = 9,
                    .offset_bytes = 10 * index,
                    .is_first_of_producer = index == 40});
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(ring.is_nearly_full()), "is_nearly_full");
}

// The piece of frame 10 is empty, so the upper ring takes two consecutive pieces.
TEST(RingMonitor, KnownIssueEmptyPieceHidesRoundRobinRings) {
  RingMonitor ring(1000);
  for (std::uint64_t index = 0; index < 100; ++index) {
    const std::uint64_t slot_index = index / 2 - (index > 10 && index % 2 == 0 ? 1 : 0);
    ring.add_piece({.handle = PieceHandle{index},
                    .key = {1, index},
                    .size_bytes = index == 10 ? 0U : 10U,
                    .offset_bytes = index % 2 * 500 + slot_index * 10});
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(ring.is_nearly_full()), "is_nearly_full");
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
