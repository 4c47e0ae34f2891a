#include "sender/ring_monitor.h"

#include <gtest/gtest.h>

namespace tfb {
namespace {

// Returns the number of pieces at which the monitor warns, while the first one is held, or 0.
template <typename GetOffset>
std::uint64_t count_pieces_until_warning(std::uint64_t size_bytes, GetOffset get_offset) {
  RingMonitor ring(1000);
  for (std::uint64_t index = 0; index < 1000; ++index) {
    ring.add_piece({.handle = PieceHandle{index},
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

}  // namespace
}  // namespace tfb
