#include "transfer/outgoing_pieces.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace tfb {
namespace {

TEST(OutgoingPiecesTest, HoldsTheSameAttemptsAsASetUnderRandomRanges) {
  std::mt19937 random(1);
  OutgoingPieces pieces;
  std::set<AttemptId> expected;
  for (std::uint64_t round = 0; round < 2000; ++round) {
    const bool is_addition = random() % 2 == 0;
    const std::uint64_t first = 1 + 10 * round + random() % 200;
    for (std::uint64_t position = first, end = first + random() % 150; position < end; ++position) {
      const AttemptId attempt{position};
      const auto receiver_id = static_cast<ReceiverId>(position / 100);
      const OutgoingPiece* const piece = pieces.find_piece(attempt);
      ASSERT_EQ(piece != nullptr, expected.contains(attempt));
      ASSERT_TRUE(piece == nullptr || piece->receiver_id == receiver_id);
      if (is_addition) {
        ASSERT_EQ(pieces.add_piece(attempt, {{}, receiver_id}), expected.insert(attempt).second);
      } else if (expected.erase(attempt) > 0) {
        pieces.remove_piece(attempt);
      }
    }
  }
}

}  // namespace
}  // namespace tfb
