#include "run_fixture.h"

namespace tfb {
namespace {

using ReadoutStallTest = RunTest;

TEST_F(ReadoutStallTest, RestartBeginsAboveTheIdsThatTheOtherReadoutHasSkipped) {
  start_run(2);
  sources_[0].skip_period = 10;
  advance_by(1s);
  sources_[1].is_publishing = false;
  advance_by(950ms);
  const ContinueRunRequest request{.previous_run_id = kRunId, .run_id = kRunId + 1};
  ASSERT_EQ(execute_request(request).status, CommandStatus::kDone);
  EXPECT_GT(get_run().first_frame_id, next_frame_id_ / 10 * 10);
}

TEST_F(ReadoutStallTest, InclusionBeginsAheadOfTheReadoutThatPublishes) {
  start_run(3);
  advance_by(1s);
  ASSERT_EQ(exclude_sender(0).status, CommandStatus::kDone);
  advance_by(2s);
  sources_[1].is_publishing = false;
  advance_by(900ms);
  const ContinueRunRequest request{.previous_run_id = kRunId, .included_patterns = {"0"}};
  ASSERT_EQ(execute_request(request).status, CommandStatus::kDone);
  EXPECT_GT(get_run().first_frame_id, next_frame_id_);
}

TEST_F(ReadoutStallTest, WrongIdsOfHalfOfTheReadoutsDoNotMoveTheBoundary) {
  start_run(5);
  ASSERT_EQ(exclude_sender(4).status, CommandStatus::kDone);
  advance_by(2s);
  sources_[0].id_offset = sources_[1].id_offset = 100'000;
  sources_[2].is_publishing = sources_[3].is_publishing = false;
  advance_by(300ms);
  const ContinueRunRequest request{.previous_run_id = kRunId, .included_patterns = {"4"}};
  ASSERT_EQ(execute_request(request).status, CommandStatus::kDone);
  EXPECT_NEAR(get_run().first_frame_id, next_frame_id_ + 30, 30);
}

using LatePieceTest = RunTest;

TEST_F(LatePieceTest, NewLeaderNamesTheLateReadoutAndNoReconnectedSender) {
  start_run(3);
  advance_by(1s);
  for (const std::size_t index : {0, 2}) publish_piece(index, next_frame_id_);
  pause_detector(1300ms);
  restart_replicas();
  pause_detector(400ms);
  publish_piece(1, next_frame_id_);
  pause_detector(100ms);
  EXPECT_EQ(count_outcomes(Outcome::kMissingPiece), 1);
  EXPECT_THAT(named_senders_, testing::ElementsAre(SenderId{1}));
}

}  // namespace
}  // namespace tfb
