// What a run passes on to its continuation, and an end that is set without the senders.
#include "run_fixture.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RunSeriesTest : public RunTest {
 protected:
  void restart_run() {
    const ContinueRunRequest request{get_run().run_id, get_run().run_id + 1};
    ASSERT_EQ(execute_request(request).status, CommandStatus::kDone);
  }

  std::optional<Outcome> find_outcome(FrameId frame_id) const {
    return get_state().history.find_outcome({get_run().run_id, frame_id});
  }
};

TEST_F(RunSeriesTest, FrameThatWasSavedAheadOfItsTurnIsNotDroppedByALaterRun) {
  start_run(3);
  advance_by(1s);
  publish_stray(300, 3);
  advance_by(100ms);
  restart_run();
  ASSERT_EQ(exclude_sender(0).run.first_frame_id, 110);
  advance_by(1900ms);
  ++next_frame_id_;
  expect_building(3s);
  EXPECT_EQ(find_outcome(300), Outcome::kSaved);
  EXPECT_THAT(named_senders_, IsEmpty());
}

TEST_F(RunSeriesTest, IdsThatTheExcludedReadoutSkippedDuringAStallAreNotDroppedAgain) {
  start_run(2);
  advance_by(1s);
  sources_[0].skip_period = 1;
  sources_[1].is_publishing = false;
  advance_by(1500ms);
  ASSERT_LT(exclude_sender(0).run.first_frame_id, 200);
  sources_[1].is_publishing = true;
  expect_building(3s);
  EXPECT_EQ(find_outcome(249), Outcome::kMissingPiece);
  EXPECT_THAT(named_senders_, ElementsAre(SenderId{0}));
}

TEST_F(RunSeriesTest, DropBeyondTheBoundaryIsInheritedUnlessTheNextRunBuildsTheFrame) {
  start_run(4);
  advance_by(1s);
  // The other readouts lag by 50 frames.
  sources_[0].skip_period = 1;
  for (FrameId id = 100; id < 150; ++id) publish_piece(0, id);
  pause_detector(200ms);
  ASSERT_EQ(find_outcome(149), Outcome::kMissingPiece);
  ASSERT_LT(exclude_sender(0).run.first_frame_id, 148);
  restart_run();
  advance_by(49 * kFramePeriod);
  sources_[1].is_overflowing = true;
  advance_by(2 * kFramePeriod);
  EXPECT_EQ(find_outcome(148), Outcome::kSaved);
  EXPECT_EQ(find_outcome(149), Outcome::kMissingPiece);
  EXPECT_EQ(find_outcome(150), Outcome::kSenderOverflow);
  execute_request(StopRunRequest{});
  pause_detector(2s);
  EXPECT_EQ(get_run().state, RunState::kStopped);
}

TEST_F(RunSeriesTest, DropOfARunWithoutFramesIsNotRepeated) {
  start_run(4, /*is_start_open=*/true);
  next_frame_id_ = 1000;
  sources_[1].is_overflowing = true;
  advance_by(kFramePeriod);
  pause_detector(40ms);
  ASSERT_EQ(find_outcome(1000), Outcome::kSenderOverflow);
  ASSERT_LE(exclude_sender(0).run.first_frame_id, 1000);
  ClusterState state = get_state();
  Effects effects;
  ASSERT_TRUE(apply_command(state,
                            DropFrames{state.partitions[0].run.run_id,
                                       {999, 1000},
                                       Outcome::kMissingPiece,
                                       state.partitions[0].run.senders},
                            effects));
  ASSERT_EQ(effects.events.size(), 2);
  EXPECT_EQ(std::get<FramesInherited>(effects.events[0]).previous_run_id, kRunId);
  EXPECT_EQ(std::get<FramesDropped>(effects.events[1]).range.last, 999);
  EXPECT_EQ(state.history.find_outcome({state.partitions[0].run.run_id, 1000}),
            Outcome::kSenderOverflow);
}

TEST_F(RunSeriesTest, EntryOfFormat3RepeatsADropAsItDidThen) {
  start_run(3);
  advance_by(1s);
  publish_stray(5000, 1);
  pause_detector(2s);
  restart_run();
  for (const std::uint32_t format_version : {3, 4}) {
    ClusterState state = get_state();
    Effects effects;
    const DropFrames drop{state.partitions[0].run.run_id, {5000, 5000}, Outcome::kNoCredit};
    ASSERT_TRUE(apply_command(state, drop, effects, format_version));
    EXPECT_EQ(std::holds_alternative<FramesDropped>(effects.events.at(0)), format_version == 3);
  }
}

TEST_F(RunSeriesTest, DropsOfWrongIdsCostTheNextRunNoFrame) {
  start_run(3);
  advance_by(1s);
  sources_[0].id_offset = 600;
  advance_by(3s);
  pause_detector(2s);
  ASSERT_EQ(exclude_sender(0).run.first_frame_id, 400);
  expect_building(7s);
}

TEST_F(RunSeriesTest, WrongIdsThatGoOnInAPauseCostTheNextRunNoFrame) {
  for (const auto& [sender_count, pause] : {std::pair(4, 0ms), std::pair(2, 2000ms)}) {
    sources_.clear();
    options_.senders.clear();
    farm_.emplace(get_timing());
    next_frame_id_ = 0;
    saved_ids_.clear();
    start_run(sender_count);
    advance_by(1s);
    sources_[0].skip_period = 1;
    for (FrameId id = 100; id < 600; ++id) publish_piece(0, id);
    pause_detector(200ms);
    publish_stray(600, 1);
    pause_detector(pause);
    next_frame_id_ = exclude_sender(0).run.first_frame_id;
    EXPECT_LT(next_frame_id_, 150);
    expect_building(5s);
  }
}

// As in the simulator's seeds 6,003,033 and 5,091,473: exclusions leave the stray's sender alone.
TEST_F(RunSeriesTest, SavedStrayOfTheOnlyRemainingSenderMovesNeitherBoundaryNorEnd) {
  start_run(2);
  advance_by(1s);
  exclude_sender(0);
  advance_by(1s);
  publish_piece(1, kFarFrameId);
  advance_by(1s);
  ASSERT_TRUE(saved_ids_.contains(kFarFrameId));
  restart_run();
  EXPECT_EQ(get_run().first_frame_id, 300);
  EXPECT_EQ(find_outcome(kFarFrameId), Outcome::kSaved);
  expect_building();
  EXPECT_EQ(execute_request(StopRunRequest{}).run.end_frame_id, 400);
}

TEST_F(RunSeriesTest, SavedStrayOfTheOnlyRemainingSenderLiesBeyondAPlannedEnd) {
  start_run(2);
  advance_by(1s);
  exclude_sender(0);
  publish_piece(1, 1100);
  advance_by(1s);
  ASSERT_TRUE(saved_ids_.contains(1100));
  EXPECT_EQ(execute_request(StopRunRequest{199}).run.end_frame_id, 200);
  pause_detector(200ms);
  EXPECT_EQ(get_run().state, RunState::kStopped);
  EXPECT_THAT(named_senders_, IsEmpty());
}

TEST_F(RunSeriesTest, ReplacementOfADeadSenderDropsNoFrame) {
  start_run(3);
  exclude_sender(2);
  advance_by(1s);
  sources_[1].is_up = false;
  advance_by(300ms);
  const ContinueRunRequest request{kRunId, 50, {"1"}, {"2"}};
  ASSERT_EQ(execute_request(request).run.run_id, 50);
  EXPECT_THAT(get_run().senders, ElementsAre(SenderId{0}, SenderId{2}));
  advance_by(3s);
  EXPECT_EQ(saved_ids_.size(), next_frame_id_);
}

TEST_F(RunSeriesTest, InclusionAfterAPauseBeginsAtTheNextFrame) {
  start_run(3);
  exclude_sender(2);
  advance_by(1s);
  pause_detector(3s);
  EXPECT_EQ(execute_request(ContinueRunRequest{kRunId, {}, {}, {"2"}}).run.first_frame_id, 100);
}

TEST_F(RunSeriesTest, ReplacementOfASilentReadoutDropsNoFrame) {
  start_run(3);
  exclude_sender(2);
  advance_by(1s);
  sources_[1].is_publishing = false;
  advance_by(500ms);
  execute_request(ContinueRunRequest{kRunId, {}, {"1"}, {"2"}});
  advance_by(3s);
  EXPECT_EQ(saved_ids_.size(), next_frame_id_);
}

TEST_F(RunSeriesTest, ReplacementOfASenderWithACutDataLinkExcludesItAtOnce) {
  start_run(3);
  exclude_sender(2);
  advance_by(1s);
  sources_[1].has_cut_paths = true;
  advance_by(500ms);
  execute_request(ContinueRunRequest{kRunId, {}, {"1"}, {"2"}});
  EXPECT_THAT(get_state().get_run(get_state().partitions[0], next_frame_id_).senders,
              ElementsAre(SenderId{0}));
}

TEST_F(RunSeriesTest, ReplacementOfAWorkingSenderUsesOneRunId) {
  start_run(3);
  exclude_sender(2);
  advance_by(1s);
  // Both readouts then have a constant latency.
  sources_[0].id_offset = -20;
  sources_[1].id_offset = -40;
  advance_by(1s);
  execute_request(ContinueRunRequest{kRunId, {}, {"1"}, {"2"}});
  EXPECT_THAT(get_state().run_catalog.list_series(kRunId),
              ElementsAre(kRunId, kRunId + 1, kRunId + 2));
}

TEST_F(RunSeriesTest, SeriesThatOutgrowsTheCatalogKeepsBuilding) {
  start_run(2, /*is_start_open=*/false, /*receiver_count=*/20);
  for (std::size_t count = 0; count < RunCatalog::kMaxRunCount + 10; ++count) {
    advance_by(kFramePeriod);
    ASSERT_NO_FATAL_FAILURE(restart_run());
  }
  restart_replicas();
  EXPECT_EQ(get_state().run_catalog.entries.size(), RunCatalog::kMaxRunCount);
  for (const RunId stamped_run_id : {kRunId, kRunId + 5}) {
    stamped_run_id_ = stamped_run_id;
    expect_building();
  }
}

TEST(SeriesPrefixTest, IsBoundedAndKeepsTheFirstRunId) {
  RunCatalog catalog;
  RunInfo run{10, RunState::kRunning};
  catalog.record_change({5, RunState::kRunning});
  catalog.record_change(run);
  for (std::size_t count = 0; count < 2 * RunCatalog::kMaxRunCount + 10; ++count) {
    const RunInfo next{run.run_id + 10, RunState::kRunning, run.first_frame_id + 1};
    catalog.record_continuation(run, next, false);
    catalog.record_change({run.run_id, RunState::kStopped});
    catalog.record_change(run = next);
  }
  EXPECT_TRUE(catalog.is_consistent());
  EXPECT_EQ(catalog.series_prefix.run_ids.size(), RunCatalog::kMaxRunCount);
  EXPECT_EQ(catalog.find_last_of_series(10), run.run_id);
  for (const RunId other_id : {5, 15}) EXPECT_EQ(catalog.find_last_of_series(other_id), other_id);
  const std::vector<RunFrames> parts = catalog.resolve_range(10, {0, 9999});
  EXPECT_EQ(parts.size(), RunCatalog::kMaxRunCount + 1);
  EXPECT_EQ(parts.back().run_id, run.run_id);
}

TEST_F(RunSeriesTest, ThreeFramesAtEqualFarStepsAreInTheRun) {
  start_run(3);
  id_step_ = 2000;
  advance_by(3 * kFramePeriod);
  EXPECT_EQ(execute_request(StopRunRequest{}).run.end_frame_id, 4001);
}

class ProvisionalEndTest : public RunTest {
 protected:
  void SetUp() override {
    start_run(3);
    advance_by(1s);
  }

  void set_senders_up(bool is_up) {
    for (Source& source : sources_) source.is_up = is_up;
  }

  void stop_without_senders() {
    const CommandResult result = execute_request(StopRunRequest{.accepts_provisional_end = true});
    ASSERT_EQ(result.status, CommandStatus::kDone);
    EXPECT_THAT(result.node_names, ElementsAre("0", "1", "2"));
    pause_detector(2s);
    ASSERT_EQ(get_run().state, RunState::kStopped);
    ASSERT_FALSE(is_end_final());
  }

  void return_senders() {
    set_senders_up(true);
    pause_detector(100ms);
    EXPECT_TRUE(is_end_final());
  }

  bool is_end_final() const { return get_state().partitions[0].provisional_runs.empty(); }
};

TEST_F(ProvisionalEndTest, FramesOfTheOutageAreDroppedWhenTheSendersReturn) {
  set_senders_up(false);
  advance_by(20s);
  stop_without_senders();
  EXPECT_EQ(get_run().end_frame_id, 100);
  restart_replicas();
  return_senders();
  EXPECT_EQ(get_run().end_frame_id, 2100);
  EXPECT_EQ(count_outcomes(Outcome::kMissingPiece), 2000);
}

TEST_F(ProvisionalEndTest, FramesThatNoSenderCanOrderAgainstTheStopAreUnknown) {
  set_senders_up(false);
  advance_by(1s);
  // One readout still has descriptors for 20 more frames, and with them their times.
  for (FrameId id = 200; id < 220; ++id) publish_piece(0, id);
  for (Source& source : sources_) source.history.record_range(kRunId, {220, 299});
  stop_without_senders();
  return_senders();
  EXPECT_EQ(get_run().end_frame_id, 300);
  EXPECT_EQ(count_outcomes(Outcome::kMissingPiece), 120);
  EXPECT_EQ(count_outcomes(Outcome::kUnknown), 80);
}

TEST_F(ProvisionalEndTest, ReadoutThatHasDiedDoesNotSetIt) {
  set_senders_up(false);
  sources_[0].is_publishing = false;
  advance_by(1s);
  stop_without_senders();
  sources_[0].is_up = sources_[1].is_up = true;
  pause_detector(1s);
  return_senders();
  EXPECT_EQ(get_run().end_frame_id, 200);
}

TEST_F(ProvisionalEndTest, WrongIdsOfTheFirstSenderToReturnDoNotRaiseIt) {
  exclude_sender(2);
  advance_by(1s);
  set_senders_up(false);
  sources_[0].id_offset = kFarFrameId;
  advance_by(1s);
  execute_request(StopRunRequest{.accepts_provisional_end = true});
  pause_detector(2s);
  sources_[0].is_up = true;
  pause_detector(1s);
  return_senders();
  EXPECT_EQ(get_run().end_frame_id, 300);
}

TEST_F(ProvisionalEndTest, OperatorMakesItFinalWhileTheRunIsStopping) {
  set_senders_up(false);
  pause_detector(2s);
  ASSERT_EQ(execute_request(StopRunRequest{.accepts_provisional_end = true}).run.state,
            RunState::kStopping);
  submit_command({"stop", StopRunRequest{.drop_incomplete_frames = true}});
  EXPECT_TRUE(is_end_final());
}

TEST_F(ProvisionalEndTest, StrayIdDoesNotRaiseIt) {
  set_senders_up(false);
  publish_stray(kFarFrameId, 3);
  stop_without_senders();
  return_senders();
  EXPECT_EQ(get_run().end_frame_id, 100);
}

TEST_F(ProvisionalEndTest, SparseIdsOfTheOutageRaiseIt) {
  id_step_ = 2000;
  advance_by(1s);
  set_senders_up(false);
  advance_by(1s);
  stop_without_senders();
  return_senders();
  EXPECT_EQ(get_run().end_frame_id, next_frame_id_ - id_step_ + 1);
}

TEST_F(RunSeriesTest, OpenStartOfAProvisionalStopIsTheFirstFrameOfTheOutage) {
  start_run(3, /*is_start_open=*/true);
  pause_detector(1s);
  for (Source& source : sources_) source.is_up = false;
  next_frame_id_ = kFarFrameId;
  publish_piece(0, kFarFrameId - 1);
  advance_by(1s);
  execute_request(StopRunRequest{.accepts_provisional_end = true});
  pause_detector(kFramePeriod);
  advance_by(4s);
  ASSERT_EQ(get_run().state, RunState::kStopped);
  restart_replicas();
  for (Source& source : sources_) source.is_up = true;
  pause_detector(100ms);
  EXPECT_THAT(get_state().partitions[0].provisional_runs, IsEmpty());
  EXPECT_EQ(get_run().first_frame_id, kFarFrameId);
  EXPECT_EQ(get_run().end_frame_id, kFarFrameId + 100);
  EXPECT_EQ(count_outcomes(Outcome::kMissingPiece), 100);
}

TEST_F(ProvisionalEndTest, NextRunWaitsForTheReportsOfSendersThatHaveReturned) {
  set_senders_up(false);
  advance_by(1s);
  stop_without_senders();
  is_stop_report_delayed_ = true;
  set_senders_up(true);
  pause_detector(200ms);
  const OperatorCommand start{"start", StartRunRequest{.allow_unready_receivers = true}};
  EXPECT_EQ(submit_command(start).status, CommandStatus::kNotLeader);
  is_stop_report_delayed_ = false;
  return_senders();
  EXPECT_EQ(get_run().end_frame_id, 200);
  EXPECT_EQ(submit_command(start).status, CommandStatus::kDone);
}

TEST_F(ProvisionalEndTest, PlannedEndLimitsIt) {
  execute_request(StopRunRequest{149});
  set_senders_up(false);
  advance_by(1s);
  stop_without_senders();
  return_senders();
  EXPECT_EQ(get_run().end_frame_id, 150);
}

TEST_F(ProvisionalEndTest, OperatorOrNextRunMakesItFinal) {
  set_senders_up(false);
  advance_by(1s);
  stop_without_senders();
  ClusterState state = get_state();
  Effects effects;
  ASSERT_TRUE(apply_command(
      state, RunChanged{{kRunId + 1, RunState::kRunning, 0, {}, {SenderId{0}}}}, effects));
  EXPECT_FALSE(std::get<RunEndChanged>(effects.events.front()).is_provisional);
  execute_request(StopRunRequest{.drop_incomplete_frames = true});
  EXPECT_TRUE(is_end_final());
  return_senders();
  EXPECT_EQ(get_run().end_frame_id, 100);
}

}  // namespace
}  // namespace tfb
