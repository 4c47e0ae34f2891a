#include "sender/end_declaration.h"

#include <gtest/gtest.h>

namespace tfb {
namespace {

// Run 2 continues run 1 at frame id 100.
class EndDeclarationTest : public testing::Test {
 protected:
  EndDeclarationTest() { catalog_.record_continuation({1}, latest_, false); }

  std::optional<FrameId> declare_end(FrameKey key, RunId later_run_id = 0) {
    declaration_.set_last_frame(LastFrame{key, later_run_id});
    return declaration_.find_last_frame_id(latest_, catalog_);
  }

  RunInfo latest_{2, RunState::kRunning, 100};
  RunCatalog catalog_;
  EndDeclaration declaration_;
};

TEST_F(EndDeclarationTest, BelongsToTheRunThatItNamesOrThatHasItsFrame) {
  EXPECT_EQ(declare_end({1, 99}), std::nullopt);
  EXPECT_EQ(declare_end({1, 100}), 100);
  EXPECT_EQ(declare_end({2, 99}), 99);
  EXPECT_EQ(declare_end({3, 100}), std::nullopt);
}

TEST_F(EndDeclarationTest, CountsForAStopBeforeTheBoundary) {
  latest_.end_frame_id = latest_.first_frame_id;
  EXPECT_EQ(declare_end({1, 80}), 80);
}

TEST_F(EndDeclarationTest, CountsWhileItsRunAwaitsLaterFramesBeforeTheBoundary) {
  EXPECT_EQ(declare_end({1, 80}), 80);
  catalog_.stopping_runs.clear();
  EXPECT_EQ(declare_end({1, 80}), std::nullopt);
}

TEST_F(EndDeclarationTest, LaterPieceWithAnyRunIdOfTheSeriesWithdrawsIt) {
  EXPECT_EQ(declare_end({1, 150}, /*later_run_id=*/3), 150);
  EXPECT_EQ(declare_end({1, 150}, /*later_run_id=*/2), std::nullopt);
  EXPECT_EQ(declare_end({2, 150}, /*later_run_id=*/1), std::nullopt);
  EXPECT_EQ(declare_end({1, 151}), 151);
}

}  // namespace
}  // namespace tfb
