// Expected failures of run control. Each has a file in journal/.
#include <gtest/gtest-spi.h>

#include "run_fixture.h"

namespace tfb {
namespace {

using OpenRunBugsTest = RunTest;

TEST_F(OpenRunBugsTest, KnownIssueExclusionJustAfterAnInclusionWaitsForItsBoundary) {
  start_run(3);
  exclude_sender(2);
  advance_by(2s);
  const FrameId inclusion_id =
      execute_request(ContinueRunRequest{kRunId, {}, {}, {"2"}}).run.first_frame_id;
  sources_[1].is_up = false;
  const FrameId boundary = exclude_sender(1).run.first_frame_id;
  EXPECT_LE(boundary, inclusion_id);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(boundary, next_frame_id_), "boundary");
}

TEST_F(OpenRunBugsTest, DropsOfPacedFramesNameOnlyTheSenderWithTheCutLink) {
  start_run(4, /*is_start_open=*/false, /*receiver_count=*/20);
  advance_by(1s);
  sources_[2].has_cut_paths = true;
  // An attempt stalls, and can be revoked, while the healthy pieces are still on the wire.
  change_report_ = [&](ReceiverReport& report) {
    for (SlotReport& slot : report.slots)
      slot.overdue_senders = std::exchange(slot.missing_senders, get_run().senders);
  };
  advance_by(5s);
  ASSERT_TRUE(named_senders_.contains(SenderId{2}));
  EXPECT_EQ(named_senders_.size(), 1);
}

TEST_F(OpenRunBugsTest, DropsOfAFullFarmDoNotBlameASenderWithTwoCutPaths) {
  start_run(4, /*is_start_open=*/false, /*receiver_count=*/12);
  is_reconstruction_stalled_ = true;
  silent_receivers_ = {ReceiverId{0}, ReceiverId{1}};
  advance_by(2s);
  // Only these two get attempts from now on.
  silent_receivers_.clear();
  ASSERT_TRUE(named_senders_.empty());
  sources_[2].has_cut_paths = true;
  change_report_ = [](ReceiverReport& report) {
    if (to_integer(report.receiver_id) >= 2) report.slots.clear();
  };
  advance_by(5s);
  ASSERT_FALSE(drops_.empty());
  for (const DropFrames& drop : drops_) {
    if (drop.senders.empty() && !drop.receiver_id) continue;
    ASSERT_EQ(drop.attribution, Attribution::kPath);
    ASSERT_EQ(drop.senders, std::vector{SenderId{2}});
    ASSERT_THAT(drop.receiver_id, testing::Optional(testing::Lt(ReceiverId{2})));
  }
}

}  // namespace
}  // namespace tfb
