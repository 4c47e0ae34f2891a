// See journal/bug-drop-repeated-after-an-empty-run.md.
#include <gtest/gtest-spi.h>

#include "run_fixture.h"

namespace tfb {
namespace {

using OpenStartDropTest = RunTest;

TEST_F(OpenStartDropTest, KnownIssueDropOfARunWithoutFramesIsDecidedTwice) {
  start_run(4, /*is_start_open=*/true);
  next_frame_id_ = 1000;
  sources_[1].is_overflowing = true;
  advance_by(kFramePeriod);
  pause_detector(40ms);
  ASSERT_EQ(get_state().history.find_outcome({kRunId, 1000}), Outcome::kSenderOverflow);
  ASSERT_EQ(exclude_sender(0).status, CommandStatus::kDone);
  ASSERT_LE(get_run().first_frame_id, 1000);
  // Every remaining readout has reported id 1000, so the next run must inherit its drop.
  const auto outcome = get_state().history.find_outcome({get_run().run_id, 1000});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, Outcome::kSenderOverflow), "outcome");
}

}  // namespace
}  // namespace tfb
