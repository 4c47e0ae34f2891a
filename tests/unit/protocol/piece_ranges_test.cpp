#include "protocol/piece_ranges.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace tfb {
namespace {

std::vector<PieceReport> read_pieces(const std::vector<PieceRange>& ranges) {
  std::vector<PieceReport> pieces;
  visit_pieces(ranges, [&](PieceReport piece) { pieces.push_back(piece); });
  return pieces;
}

TEST(PieceRanges, BeginsARangeForEachPieceThatTheFixedWidthsCannotExpress) {
  const std::vector<PieceReport> pieces = {{5, kMaxPieceBytes, 200'000us},
                                           {6, (1 << 24) - 1, 200'000us},
                                           {133, 0, 167'233us},
                                           {5, 1, 200'001us},
                                           {6, 1, 167'233us},        // The age falls by 32,768 us.
                                           {7, 1, 200'002us},        // The age rises by 32,769 us.
                                           {8, 1 << 24, 200'000us},  // The size needs 25 bits.
                                           {136, 1, 200'000us},      // The id rises by 128.
                                           {7, 1, 200'000us},        // The id falls by 129.
                                           {8, 100, 199'911us}};
  std::vector<PieceRange> ranges;
  PieceRangeWriter writer(ranges);
  for (const PieceReport& piece : pieces) writer.append_piece(piece);
  EXPECT_EQ(ranges.size(), 6);
  EXPECT_EQ(encode(read_pieces(ranges)), encode(pieces));
}

TEST(PieceRanges, IgnoresATruncatedSuccessor) {
  EXPECT_TRUE(read_pieces({}).empty());
  const Bytes successors(2 * PieceRange::kSuccessorBytes - 1, 0xFF);
  EXPECT_EQ(read_pieces({{1, 1, std::chrono::microseconds::min(), successors}, {7}}).size(), 3);
}

}  // namespace
}  // namespace tfb
