// No bound of the leader or of the replicated state stops building, also after a failover.
#include "run_fixture.h"

namespace tfb {
namespace {

constexpr std::size_t kMaxSpanCount = OutcomeHistory::kMaxSpanCount;

class FullTablesTest : public RunTest {
 protected:
  void expect_building_after_failover_and_restart() {
    frames_per_step_ = 1;
    pause_detector(2s);
    EXPECT_LE(get_state().history.ranges.spans.size(), kMaxSpanCount);
    elect_leader();
    expect_building();
    restart_replicas();
    expect_building();
  }

  // Publishes 50 frames in each step, and `stray_count` scattered ids for each of them.
  void publish_with_strays(std::size_t frame_count, std::size_t stray_count) {
    frames_per_step_ = 50;
    for (std::size_t count = 0; count < frame_count; count += frames_per_step_) {
      for (std::size_t index = 0; index < stray_count * frames_per_step_; ++index) {
        publish_piece(0, stray_id_ += 5000);
      }
      advance_by(kFramePeriod);
    }
  }

  FrameId stray_id_ = 2 * kFarFrameId;
};

TEST_F(FullTablesTest, DropBelowAnOpenStartAndManySpans) {
  start_run(2, /*is_start_open=*/true);
  next_frame_id_ = kFarFrameId;
  publish_stray(77, 1);
  pause_detector(2s);
  advance_by(2s);
  sources_[0].skip_period = 2;
  publish_with_strays(2 * kMaxSpanCount + 1000, 0);
  sources_[0].skip_period = 0;
  expect_building_after_failover_and_restart();
}

TEST_F(FullTablesTest, StrayIdsOfOneReadout) {
  start_run(3);
  publish_with_strays(kMaxSpanCount + 1000, 2);
  expect_building_after_failover_and_restart();
  next_frame_id_ = kFarFrameId;
  expect_building();
}

TEST_F(FullTablesTest, HistoryThatAnEarlierReleaseLetGrow) {
  start_run(3);
  publish_with_strays(kMaxSpanCount + 1000, 0);
  ClusterState state = get_state();
  for (std::size_t count = 0; count <= 2 * kMaxSpanCount; ++count) {
    stray_id_ += 2;
    state.history.ranges.fill_range(kRunId, {stray_id_, stray_id_}, Outcome::kMissingPiece);
  }
  begin_term(state);
  expect_building();
}

TEST_F(FullTablesTest, BacklogThatFillsTheTrackerDisplacesNoNewFrame) {
  start_run(1);
  advance_by(100ms);
  SenderStatus backlog{SenderId{0}, {}, kRunId};
  for (int count = 0; count < 20'000; ++count)
    backlog.pieces.push_back({next_frame_id_++, 100, 4s});
  proposer_->handle_sender_status(backlog, now_);
  expect_building();
}

TEST_F(FullTablesTest, FullRunCatalog) {
  start_run(3);
  for (RunId run_id = kRunId; run_id < kRunId + RunCatalog::kMaxRunCount + 10; ++run_id) {
    RunInfo run = get_run();
    run.end_frame_id = 0;
    for (const RunState state : {RunState::kStopping, RunState::kStopped, RunState::kRunning}) {
      run.state = state;
      run.run_id += state == RunState::kRunning;
      ASSERT_TRUE(proposer_->propose_command(RunChanged{run}, now_));
    }
  }
  stamped_run_id_ = get_run().run_id;
  expect_building_after_failover_and_restart();
  enable_auto_exclusion();
  sources_[2].is_up = false;
  advance_by(4s);
  expect_building_after_failover_and_restart();
}

}  // namespace
}  // namespace tfb
