// The readouts' position, as the start, the stop, the boundaries and the gaps of a run use it.
#include "run_fixture.h"

namespace tfb {
namespace {

using PlannedStopTest = RunTest;
using StrayIdTest = RunTest;

TEST_F(PlannedStopTest, NeitherAPauseNorAnOutageNorAFailoverDropsAFrameInAdvance) {
  start_run(3);
  advance_by(1s);
  ASSERT_EQ(execute_request(StopRunRequest{.last_frame_id = 999}).status, CommandStatus::kDone);
  pause_detector(3s);
  expect_building();
  sources_[0].is_up = sources_[1].is_up = false;
  advance_by(2500ms);
  sources_[0].is_up = sources_[1].is_up = true;
  elect_leader();
  pause_detector(3s);
  expect_building((1000 - next_frame_id_) * kFramePeriod);
  EXPECT_EQ(get_run().state, RunState::kStopped);
}

TEST_F(PlannedStopTest, StopBeforeTheReadoutsBeginKeepsTheStartOpen) {
  start_run(3, /*is_start_open=*/true);
  next_frame_id_ = kFarFrameId;
  execute_request(StopRunRequest{.last_frame_id = kFarFrameId + 99});
  pause_detector(3s);
  expect_building();
  pause_detector(2s);
  EXPECT_EQ(get_run().state, RunState::kStopped);
  EXPECT_EQ(get_run().first_frame_id, kFarFrameId);
}

TEST_F(PlannedStopTest, StrayIdBeyondTheEndDoesNotEndTheRun) {
  start_run(3);
  advance_by(1s);
  execute_request(StopRunRequest{.last_frame_id = 299});
  publish_stray(kFarFrameId, 3);
  pause_detector(3s);
  expect_building();
}

TEST_F(PlannedStopTest, RunEndsWhenTheReadoutsJumpOverItsLastIds) {
  start_run(3);
  advance_by(1s);
  execute_request(StopRunRequest{.last_frame_id = 199});
  next_frame_id_ = 5000;
  advance_by(3s);
  EXPECT_EQ(get_run().state, RunState::kStopped);
  EXPECT_EQ(count_outcomes(Outcome::kMissingPiece), 100);
}

TEST_F(PlannedStopTest, GapBeforeTheLastFrameIsDropped) {
  start_run(3);
  advance_by(1s);
  execute_request(StopRunRequest{.last_frame_id = 110});
  publish_stray(110, 3);
  pause_detector(2s);
  EXPECT_EQ(get_run().state, RunState::kStopped);
  EXPECT_EQ(count_outcomes(Outcome::kMissingPiece), 10);
}

TEST_F(PlannedStopTest, EndCanOnlyBeLowered) {
  start_run(3);
  advance_by(1s);
  for (const FrameId last_frame_id : {100'000, 5000}) {
    EXPECT_EQ(execute_request(StopRunRequest{last_frame_id}).run.end_frame_id, last_frame_id + 1);
  }
  EXPECT_EQ(execute_request(StopRunRequest{6000}).status, CommandStatus::kRefused);
  EXPECT_EQ(execute_request(StopRunRequest{}).run.end_frame_id, 100);
  pause_detector(100ms);
  EXPECT_EQ(get_run().state, RunState::kStopped);
}

TEST_F(PlannedStopTest, ContinuationsKeepTheEnd) {
  start_run(4);
  enable_auto_exclusion();
  advance_by(1s);
  execute_request(StopRunRequest{.last_frame_id = 999});
  sources_[3].is_up = false;
  advance_by(4s);
  EXPECT_EQ(get_run().senders.size(), 3);
  EXPECT_EQ(exclude_sender(2).status, CommandStatus::kDone);
  EXPECT_EQ(get_run().end_frame_id, 1000);
  expect_building((1000 - next_frame_id_) * kFramePeriod);
  EXPECT_EQ(get_run().state, RunState::kStopped);
}

TEST_F(PlannedStopTest, EndBelowASavedFrameIsRefused) {
  start_run(3);
  advance_by(1s);
  EXPECT_EQ(execute_request(StopRunRequest{98}).status, CommandStatus::kRefused);
  EXPECT_EQ(get_run().state, RunState::kRunning);
  EXPECT_EQ(execute_request(StopRunRequest{99}).status, CommandStatus::kDone);
}

TEST_F(StrayIdTest, StraysBeforeAPauseDropNoOtherFrame) {
  start_run(3);
  const std::vector<std::pair<FrameId, FrameId>> offsets{
      {1'000'000'000, kFarFrameId}, {kFarFrameId + 5000, kFarFrameId + 5001}, {700, 800}};
  for (const auto& [first_offset, second_offset] : offsets) {
    advance_by(1s);
    publish_stray(next_frame_id_ + first_offset, 2);
    publish_stray(next_frame_id_ + second_offset, 2);
    pause_detector(3s);
    expect_building();
  }
}

TEST_F(StrayIdTest, SavedStrayDoesNotMoveTheEnd) {
  start_run(3);
  advance_by(1s);
  publish_stray(kFarFrameId, 3);
  EXPECT_EQ(execute_request(StopRunRequest{}).run.end_frame_id, 100);
}

TEST_F(StrayIdTest, SavedStrayDoesNotPreventAStopAtTheLastFrame) {
  start_run(1);
  publish_stray(1000, 1);
  advance_by(1s);
  EXPECT_EQ(execute_request(StopRunRequest{99}).status, CommandStatus::kDone);
  pause_detector(100ms);
  EXPECT_EQ(get_run().state, RunState::kStopped);
}

TEST_F(StrayIdTest, StrayDoesNotSetTheStart) {
  start_run(3, /*is_start_open=*/true);
  next_frame_id_ = 1'000'000;
  for (const FrameId stray_id : {FrameId{77}, kFarFrameId}) {
    publish_stray(stray_id, 3);
    pause_detector(3s);
  }
  expect_building();
  EXPECT_EQ(get_run().first_frame_id, 1'000'000);
}

TEST_F(StrayIdTest, IdsThatAreAllFarApartAreNoStrays) {
  start_run(3, /*is_start_open=*/true);
  next_frame_id_ = id_step_ = 5000;
  expect_building(3s);
  elect_leader();
  execute_request(StopRunRequest{});
  pause_detector(2s);
  EXPECT_EQ(get_run().state, RunState::kStopped);
  EXPECT_EQ(get_run().first_frame_id, 5000);
  EXPECT_EQ(get_run().end_frame_id, next_frame_id_ - id_step_ + 1);
}

TEST_F(StrayIdTest, GapIsDroppedAfterAFailover) {
  start_run(3);
  advance_by(1s);
  next_frame_id_ = kFarFrameId;
  advance_by(500ms);
  elect_leader();
  pause_detector(2s);
  EXPECT_EQ(count_outcomes(Outcome::kMissingPiece), kFarFrameId - 100);
}

// The stray's id, and how many readouts publish it.
class StrayBoundaryTest : public RunTest,
                          public testing::WithParamInterface<std::pair<FrameId, std::size_t>> {};

TEST_P(StrayBoundaryTest, StrayDoesNotMoveTheBoundary) {
  start_run(4);
  advance_by(1s);
  publish_stray(GetParam().first, GetParam().second);
  pause_detector(3s);
  EXPECT_EQ(exclude_sender(0).run.first_frame_id, 100);
}

INSTANTIATE_TEST_SUITE_P(Strays, StrayBoundaryTest,
                         testing::Values(std::pair(900, 1), std::pair(900, 3),
                                         std::pair(1'000'000, 3), std::pair(1'000'000, 4)));

TEST_F(StrayIdTest, SavedFrameAfterAShortJumpPrecedesTheBoundaryUnlessTheReadoutsGoBack) {
  start_run(4);
  advance_by(1s);
  publish_stray(900, 4);
  advance_by(100ms);
  EXPECT_EQ(exclude_sender(0).run.first_frame_id, 110);
  publish_stray(500, 4);
  EXPECT_EQ(exclude_sender(1).run.first_frame_id, 501);
}

TEST_F(StrayIdTest, AdjacentStraysThatTheReadoutsHaveLeftDoNotMoveTheBoundary) {
  start_run(4);
  advance_by(1s);
  for (const FrameId id : {1000, 1001}) publish_stray(id, 4);
  advance_by(1s);
  EXPECT_EQ(exclude_sender(0).run.first_frame_id, 200);
}

TEST_F(StrayIdTest, LatePieceDoesNotLowerAnInclusionBelowSavedFrames) {
  start_run(3);
  exclude_sender(2);
  id_step_ = 3;
  advance_by(1s);
  publish_stray(next_frame_id_ - 200, 2);
  EXPECT_GT(execute_request(ContinueRunRequest{kRunId, {}, {}, {"2"}}).run.first_frame_id,
            next_frame_id_ - id_step_);
}

TEST_F(StrayIdTest, TrailingStraysDoNotMoveTheEndAfterAnElection) {
  start_run(3);
  advance_by(1s);
  for (FrameId index = 1; index <= 8; ++index) publish_stray(index * kFarFrameId, 3);
  elect_leader();
  EXPECT_EQ(execute_request(StopRunRequest{}).run.end_frame_id, 100);
}

TEST_F(StrayIdTest, TrailingStraysDoNotMoveTheBoundaryAfterAnElection) {
  start_run(3);
  advance_by(1s);
  for (const FrameId index : {1, 2, 3}) publish_stray(index * kFarFrameId, 3);
  elect_leader();
  EXPECT_EQ(exclude_sender(2).run.first_frame_id, 100);
  expect_building();
}

TEST_F(StrayIdTest, FewIdsThatAreAllFarApartAreInTheRun) {
  start_run(3, /*is_start_open=*/true);
  next_frame_id_ = id_step_ = 2000;
  advance_by(10 * kFramePeriod);
  EXPECT_EQ(execute_request(StopRunRequest{}).run.end_frame_id, 20'001);
}

TEST_F(StrayIdTest, NonAdjacentFramesAfterAJumpAreInTheRun) {
  start_run(3);
  advance_by(1s);
  next_frame_id_ = kFarFrameId;
  id_step_ = 2;
  advance_by(3 * kFramePeriod);
  pause_detector(100ms);
  const FrameId last_frame_id = next_frame_id_ - id_step_;
  ASSERT_TRUE(saved_ids_.contains(last_frame_id));
  EXPECT_EQ(execute_request(StopRunRequest{}).run.end_frame_id, last_frame_id + 1);
}

TEST_F(StrayIdTest, StopWaitsForAnIsolatedFrameInTransfer) {
  start_run(3);
  advance_by(1s);
  sources_[2].has_cut_paths = true;
  next_frame_id_ = kFarFrameId;
  advance_by(kFramePeriod);
  ASSERT_NE(get_state().find_frame({kRunId, kFarFrameId}), nullptr);
  EXPECT_EQ(submit_command({"stop", StopRunRequest{}}).status, CommandStatus::kNotLeader);
  sources_[2].has_cut_paths = false;
  EXPECT_EQ(execute_request(StopRunRequest{}).run.end_frame_id, 100);
  EXPECT_EQ(get_state().history.find_outcome({kRunId, kFarFrameId}), Outcome::kSaved);
}

TEST_F(StrayIdTest, SavedStrayJustAboveTheLastFrameDoesNotPreventAStopThere) {
  start_run(3);
  advance_by(500ms);
  publish_stray(110, 3);
  advance_by(500ms);
  ASSERT_TRUE(saved_ids_.contains(110));
  const CommandResult result = execute_request(StopRunRequest{99});
  EXPECT_EQ(result.status, CommandStatus::kDone) << result.message;
}

TEST_F(StrayIdTest, TrailingStraysDoNotMoveTheEndWhileTwoRecentIdsAreReal) {
  start_run(3);
  advance_by(1s);
  for (FrameId index = 1; index <= 14; ++index) publish_stray(index * kFarFrameId, 3);
  EXPECT_EQ(execute_request(StopRunRequest{}).run.end_frame_id, 100);
  EXPECT_EQ(saved_ids_.size(), 114);
}

TEST_F(StrayIdTest, LateFramesDoNotEndTheRunAtAHoleBelowItsHighestFrames) {
  start_run(1);
  for (const FrameRange range : {FrameRange{20, 49}, FrameRange{51, 60}, FrameRange{0, 19}}) {
    for (FrameId id = range.first; id <= range.last; ++id) publish_stray(id, 1);
  }
  EXPECT_EQ(execute_request(StopRunRequest{55}).status, CommandStatus::kRefused);
  EXPECT_EQ(execute_request(StopRunRequest{}).run.end_frame_id, 61);
}

TEST_F(RunTest, JumpWhileHalfOfTheSendersAreDownMovesTheBoundary) {
  start_run(2);
  advance_by(1s);
  sources_[1].is_up = false;
  next_frame_id_ = 5000;
  advance_by(4s);
  EXPECT_NEAR(exclude_sender(1).run.first_frame_id, next_frame_id_, 90);
}

TEST_F(RunTest, StopKeepsTheFramesAfterAGapWhileHalfOfTheSendersStall) {
  start_run(4);
  advance_by(1s);
  sources_[2].is_up = sources_[3].is_up = false;
  next_frame_id_ = 300;
  advance_by(100ms);
  EXPECT_EQ(submit_command({"stop", StopRunRequest{}}).status, CommandStatus::kNotLeader);
  sources_[2].is_up = sources_[3].is_up = true;
  EXPECT_EQ(execute_request(StopRunRequest{}).run.end_frame_id, 310);
}

TEST_F(StrayIdTest, WrongIdsOfTheExcludedReadoutDoNotMoveTheBoundary) {
  start_run(4);
  advance_by(1s);
  sources_[3].is_publishing = false;
  for (FrameId id = 200; id < 30'000; id += 100) {
    publish_piece(3, id);
    advance_by(kFramePeriod);
  }
  EXPECT_LE(exclude_sender(3).run.first_frame_id, next_frame_id_);
}

TEST_F(RunTest, PiecesOfAnEarlyReadoutAreNoDropsOfTheRun) {
  start_run(3, /*is_start_open=*/true);
  next_frame_id_ = kFarFrameId;
  sources_[1].is_publishing = sources_[2].is_publishing = false;
  advance_by(3s);
  sources_[1].is_publishing = sources_[2].is_publishing = true;
  expect_building(2s);
  EXPECT_EQ(get_run().first_frame_id, kFarFrameId + 300);
  EXPECT_EQ(count_outcomes(Outcome::kMissingPiece), 0);
}

TEST(ReadoutPositionOfBacklog, OverdueFramesThatAreReportedLateDoNotMoveItBack) {
  const TimePoint now{1h};
  ReadoutPosition position(1700ms);
  for (FrameId index = 0; index < 40; ++index) {
    position.record_frame(100'000 + index, now, now);
    position.record_frame(index, now - 1min, now);
  }
  EXPECT_EQ(position.get_end_frame_id(), 100'040);
  EXPECT_EQ(position.find_recent_end(), 100'040);
}

}  // namespace
}  // namespace tfb
