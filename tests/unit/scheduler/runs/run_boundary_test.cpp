// Boundaries and ends while the readouts pause, stall or leave out ids.
#include "run_fixture.h"

namespace tfb {
namespace {

class RunBoundaryTest : public RunTest {
 protected:
  // Readout 0 publishes 500 further ids while the detector pauses. Returns the boundary.
  FrameId exclude_readout_that_runs_ahead() {
    for (FrameId offset = 0; offset < 500; ++offset) publish_piece(0, next_frame_id_ + offset);
    pause_detector(3s);
    const CommandResult result = exclude_sender(0);
    EXPECT_EQ(result.status, CommandStatus::kDone);
    return result.run.first_frame_id;
  }

  void start_run_without_sender_2() {
    start_run(3);
    ASSERT_EQ(exclude_sender(2).status, CommandStatus::kDone);
    advance_by(2s);
  }

  bool try_inclusion() {
    const ContinueRunRequest request{.previous_run_id = kRunId, .included_patterns = {"2"}};
    return submit_command({"include", request}).status == CommandStatus::kDone;
  }

  void publish_sparse_ids_into_outage() {
    start_run(3);
    id_step_ = 2000;
    advance_by(1s);
    for (Source& source : sources_) source.is_up = false;
    advance_by(1s);
    pause_detector(3s);
    for (Source& source : sources_) source.is_up = true;
    pause_detector(4s);
  }
};

TEST_F(RunBoundaryTest, WrongIdsBeforeTheFirstFrameDoNotSetTheBoundary) {
  start_run(4);
  EXPECT_EQ(exclude_readout_that_runs_ahead(), 0);
  expect_building(6s);
}

TEST_F(RunBoundaryTest, ExclusionInAPauseSkipsNoIdOfAReadoutThatRanAhead) {
  start_run(4);
  advance_by(1s);
  EXPECT_EQ(exclude_readout_that_runs_ahead(), 100);
  expect_building(6s);
}

TEST_F(RunBoundaryTest, IdsSkippedJustAheadOfPublishingReadoutsPrecedeTheBoundary) {
  start_run(4);
  advance_by(1s);
  sources_[0].skip_period = 1;
  for (FrameId id = 100; id < 105; ++id) publish_piece(0, id);
  pause_detector(kFramePeriod);
  EXPECT_EQ(exclude_sender(0).run.first_frame_id, 105);
}

TEST_F(RunBoundaryTest, DropsPrecedeTheBoundaryAlthoughRestartedSendersKnowNoPiece) {
  start_run(3);
  advance_by(1s);
  sources_[2].is_up = false;
  advance_by(3s);
  pause_detector(3s);
  for (const SenderId id : {SenderId{0}, SenderId{1}}) {
    const SenderRecord record = get_state().senders.at(to_integer(id));
    sources_[to_integer(id)] = {};
    ASSERT_TRUE(proposer_->propose_command(
        RegisterSender{id, record.profile, record.process_token + 1000, record.incarnation}, now_));
  }
  restart_replicas();
  pause_detector(3s);
  EXPECT_EQ(exclude_sender(2).run.first_frame_id, 400);
}

TEST_F(RunBoundaryTest, RunStopsIfANewLeaderHasVoidedDropsThatNoReadoutRepeats) {
  start_run(4);
  advance_by(1s);
  for (FrameId id = 100; id < 400; ++id) publish_piece(0, id);
  pause_detector(3s);
  elect_leader();
  pause_detector(3s);
  ASSERT_EQ(exclude_sender(0).run.first_frame_id, 100);
  next_frame_id_ = 400;
  expect_building();
  execute_request(StopRunRequest{});
  pause_detector(2s);
  EXPECT_EQ(get_run().state, RunState::kStopped);
}

// The time between the commands.
class ConcurrentInclusionTest : public RunTest, public testing::WithParamInterface<Duration> {};

INSTANTIATE_TEST_SUITE_P(Intervals, ConcurrentInclusionTest, testing::Values(0ms, 100ms));

TEST_P(ConcurrentInclusionTest, CommandsShareTheirDelay) {
  start_run(5);
  execute_request(ContinueRunRequest{kRunId, {}, {"2", "3", "4"}});
  advance_by(2s);
  for (const char* name : {"2", "3", "4"}) {
    advance_by(GetParam());
    ASSERT_EQ(execute_request(ContinueRunRequest{kRunId, {}, {}, {name}}).status,
              CommandStatus::kDone);
    EXPECT_NEAR(get_run().first_frame_id, next_frame_id_ + 60, 1) << "name=" << name;
  }
  expect_building(3s);
}

TEST_F(RunBoundaryTest, InclusionBeginsAboveTheFramesOfAStallOfAllReadouts) {
  start_run_without_sender_2();
  pause_detector(900ms);
  for (int step = 0; step < 10; ++step, pause_detector(kFramePeriod)) ASSERT_FALSE(try_inclusion());
  // The readouts publish the backlog of 1 s, and then the current frames.
  frames_per_step_ = 6;
  for (int step = 0; step < 20; ++step, advance_by(kFramePeriod)) ASSERT_FALSE(try_inclusion());
  frames_per_step_ = 1;
  advance_by(800ms);
  ASSERT_TRUE(try_inclusion());
  EXPECT_GE(get_run().first_frame_id, next_frame_id_ + 60);
}

TEST_F(RunBoundaryTest, InclusionWithAnExclusionBeginsAboveTheFramesOfAStall) {
  start_run(6);
  ASSERT_EQ(exclude_sender(5).status, CommandStatus::kDone);
  advance_by(2s);
  for (std::size_t index = 0; index < 3; ++index) sources_[index].is_publishing = false;
  advance_by(900ms);
  const ContinueRunRequest request{
      .previous_run_id = kRunId, .excluded_patterns = {"4"}, .included_patterns = {"5"}};
  ASSERT_EQ(submit_command({"replace", request}).status, CommandStatus::kDone);
  EXPECT_GE(get_run().first_frame_id, next_frame_id_ + 55);
  EXPECT_LE(get_run().first_frame_id, next_frame_id_ + 65);
}

TEST_F(RunBoundaryTest, BoundsThatNobodyHasDeclaredAreMarkedAsInferred) {
  start_run(3);
  advance_by(1s);
  EXPECT_EQ(execute_request(StopRunRequest{}).run.is_end_inferred, true);
  pause_detector(100ms);
  EXPECT_EQ(execute_request(StartRunRequest{.is_start_open = true}).run.is_start_inferred, true);
  EXPECT_EQ(get_run().is_end_inferred, std::nullopt);
}

TEST_F(RunBoundaryTest, RestartInfersItsBoundaryAndKeepsADeclaredEnd) {
  start_run(3);
  advance_by(1s);
  EXPECT_EQ(execute_request(StopRunRequest{.last_frame_id = 999}).run.is_end_inferred, false);
  const RunInfo next = exclude_sender(2).run;
  EXPECT_EQ(next.is_start_inferred, true);
  EXPECT_EQ(next.is_end_inferred, false);
  EXPECT_EQ(get_state().run_history.find_entry(kRunId)->run.is_end_inferred, true);
}

TEST_F(RunBoundaryTest, InclusionBetweenBurstsWaitsForAtMostTheFrameDeadline) {
  start_run_without_sender_2();
  const TimePoint end_time = now_ + get_timing().frame_deadline;
  frames_per_step_ = 20;
  for (pause_detector(500ms); !try_inclusion(); pause_detector(500ms)) {
    ASSERT_LT(now_, end_time);
    advance_by(kFramePeriod);
  }
}

TEST_F(RunBoundaryTest, InclusionDoesNotWaitBetweenTheFramesOfALowRate) {
  start_run_without_sender_2();
  for (int count = 0; count < 8; ++count) {
    advance_by(kFramePeriod);
    pause_detector(500ms);
  }
  EXPECT_TRUE(try_inclusion());
}

TEST_F(RunBoundaryTest, StopKeepsSparseIdsOfAnOutage) {
  publish_sparse_ids_into_outage();
  EXPECT_EQ(execute_request(StopRunRequest{}).run.end_frame_id, next_frame_id_ - id_step_ + 1);
}

TEST_F(RunBoundaryTest, NewLeaderKeepsSparseIdsOfAnOutage) {
  publish_sparse_ids_into_outage();
  restart_replicas();
  EXPECT_EQ(execute_request(StopRunRequest{}).run.end_frame_id, next_frame_id_ - id_step_ + 1);
}

TEST_F(RunBoundaryTest, SparseIdsOfOneReadoutDoNotMoveTheEnd) {
  publish_sparse_ids_into_outage();
  const FrameId end = next_frame_id_ - id_step_ + 1;
  sources_[1].is_publishing = sources_[2].is_publishing = false;
  advance_by(3s);
  EXPECT_EQ(execute_request(StopRunRequest{}).run.end_frame_id, end);
}

}  // namespace
}  // namespace tfb
