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

TEST_F(OpenRunBugsTest, KnownIssueDropsOfAFullFarmNameASenderWithTwoCutPaths) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(named_senders_.size(), 0), "named_senders_");
}

TEST_F(OpenRunBugsTest, KnownIssueIdThatOnlyTheExcludedReadoutHadReachedIsDecidedTwice) {
  start_run(4);
  advance_by(1s);
  // The other readouts lag by 50 frames.
  sources_[0].skip_period = 1;
  for (FrameId id = 100; id < 150; ++id) publish_piece(0, id);
  pause_detector(200ms);
  ASSERT_EQ(get_state().history.find_outcome({kRunId, 149}), Outcome::kMissingPiece);
  ASSERT_EQ(exclude_sender(0).status, CommandStatus::kDone);
  advance_by(3s);
  const auto outcome = get_state().history.find_outcome({get_run().run_id, 149});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, Outcome::kMissingPiece), "outcome");
}

TEST_F(OpenRunBugsTest, KnownIssueNonAdjacentFramesAfterAJumpAreOutsideTheRun) {
  start_run(3);
  advance_by(1s);
  next_frame_id_ = kFarFrameId;
  id_step_ = 2;
  advance_by(3 * kFramePeriod);
  pause_detector(100ms);
  const FrameId last_frame_id = next_frame_id_ - id_step_;
  ASSERT_TRUE(saved_ids_.contains(last_frame_id));
  const CommandResult result = execute_request(StopRunRequest{});
  ASSERT_EQ(result.status, CommandStatus::kDone);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.run.end_frame_id, last_frame_id + 1), "end_frame_id");
}

TEST_F(OpenRunBugsTest, KnownIssueStopDropsAFrameInTransferAfterAJump) {
  start_run(3);
  advance_by(1s);
  sources_[2].has_cut_paths = true;
  next_frame_id_ = kFarFrameId;
  advance_by(kFramePeriod);
  ASSERT_NE(get_state().find_frame({kRunId, kFarFrameId}), nullptr);
  ASSERT_EQ(execute_request(StopRunRequest{}).status, CommandStatus::kDone);
  sources_[2].has_cut_paths = false;
  pause_detector(1s);
  const auto outcome = get_state().history.find_outcome({kRunId, kFarFrameId});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, Outcome::kSaved), "outcome");
}

TEST_F(OpenRunBugsTest, KnownIssueSavedStrayJustAboveTheLastFramePreventsAStopThere) {
  start_run(3);
  advance_by(500ms);
  publish_stray(110, 3);
  advance_by(500ms);
  ASSERT_TRUE(saved_ids_.contains(110));
  const CommandResult result = execute_request(StopRunRequest{99});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.status, CommandStatus::kDone) << result.message,
                          "frame_id=110, which is saved");
}

TEST_F(OpenRunBugsTest, KnownIssueNineTrailingStraysMoveTheEnd) {
  start_run(3);
  advance_by(1s);
  for (FrameId index = 1; index <= 9; ++index) publish_stray(index * kFarFrameId, 3);
  const CommandResult result = execute_request(StopRunRequest{});
  ASSERT_EQ(result.status, CommandStatus::kDone);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.run.end_frame_id, 100), "end_frame_id");
}

}  // namespace
}  // namespace tfb
