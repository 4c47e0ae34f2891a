// Operator commands that arrive while the leader has not heard the nodes that they depend on.
#include "run_fixture.h"
#include "scheduler/leader/cluster_summary.h"

namespace tfb {
namespace {

using testing::ElementsAre;

constexpr CommandStatus kDeferred = CommandStatus::kNotLeader;
const RetireRequest kRetirement{{{"receiver-0"}}};
const ContinueRunRequest kInclusion{.previous_run_id = kRunId, .included_patterns = {"2"}};

class CommandEvidenceTest : public RunTest {
 protected:
  void SetUp() override {
    start_run(3, /*is_start_open=*/false, /*receiver_count=*/20);
    advance_by(4s);
  }

  void stop_run() {
    ASSERT_EQ(execute_request(StopRunRequest{}).status, CommandStatus::kDone);
    pause_detector(100ms);
    ASSERT_FALSE(get_run().is_active());
  }
};

TEST_F(CommandEvidenceTest, RetirementWaitsForAReceiverThatHasNotReconnected) {
  silent_receivers_ = {ReceiverId{0}};
  restart_replicas();
  advance_by(1s);
  EXPECT_EQ(submit_command({"retire", kRetirement}).status, kDeferred);
  silent_receivers_.clear();
  EXPECT_EQ(execute_request(kRetirement).status, CommandStatus::kRefused);
}

TEST_F(CommandEvidenceTest, EachStartWaitsForItsOwnPathTest) {
  LogPosition tested_position = 0;
  change_report_ = [&](ReceiverReport& report) { report.path_test_position = tested_position; };
  for (int run_index = 0; run_index < 2; ++run_index) {
    stop_run();
    pause_detector(run_index == 0 ? kReceiverHeartbeatPeriod : 0s);
    EXPECT_EQ(submit_command({"start", StartRunRequest{}}).status, kDeferred);
    const LogPosition position = get_state().path_test.position;
    EXPECT_EQ(execute_request(StartRunRequest{}).node_names.size(), 20);
    EXPECT_EQ(get_state().path_test.position, position);
    tested_position = position;
    EXPECT_EQ(execute_request(StartRunRequest{}).status, CommandStatus::kDone);
  }
}

TEST_F(RunTest, LargeFarmTestsEveryPathOnlyAfterAGroupHasFailed) {
  start_run(12, /*is_start_open=*/false, /*receiver_count=*/20);
  ASSERT_EQ(execute_request(StopRunRequest{}).status, CommandStatus::kDone);
  bool is_sender_cut = false;
  change_report_ = [&](ReceiverReport& report) {
    report.path_test_position = 0;
    if (is_sender_cut && to_integer(report.receiver_id) % 3 == 1) {
      report.disconnected_senders = {SenderId{4}};
    }
  };
  pause_detector(4s);
  const StartRunRequest request{.allow_unready_receivers = true};
  EXPECT_EQ(execute_request(request).status, kDeferred);
  EXPECT_EQ(get_state().path_test.group_count, 3);
  is_sender_cut = true;
  EXPECT_EQ(execute_request(request).status, kDeferred);
  EXPECT_EQ(get_state().path_test.group_count, 1);
  EXPECT_EQ(execute_request(StartRunRequest{}).message,
            "these receivers are not ready (7 cannot reach 4)");
  // The last reports of receivers that are down are no evidence against a sender.
  for (std::uint32_t index = 1; index < 20; index += 3) silent_receivers_.insert(ReceiverId{index});
  pause_detector(4s);
  EXPECT_EQ(execute_request(StartRunRequest{}).message, "these receivers are not ready");
}

TEST_F(CommandEvidenceTest, ConcurrentRequestsShareOnePathTest) {
  const auto request_tests = [&] {
    for (const SenderId id : {SenderId{2}, SenderId{1}}) proposer_->request_path_test({{id}}, now_);
    return get_state().path_test.position;
  };
  const LogPosition position = request_tests();
  EXPECT_EQ(request_tests(), position);
  EXPECT_THAT(get_state().path_test.senders, ElementsAre(SenderId{1}, SenderId{2}));
}

TEST_F(CommandEvidenceTest, PathTestOfAnEarlierRequestIsNoEvidence) {
  stop_run();
  LogPosition tested_position = 0;
  change_report_ = [&](ReceiverReport& report) { report.path_test_position = tested_position; };
  pause_detector(2 * kReceiverHeartbeatPeriod);
  EXPECT_EQ(submit_command({"start", StartRunRequest{}}).status, kDeferred);
  tested_position = get_state().path_test.position;
  pause_detector(2 * kReceiverHeartbeatPeriod);
  EXPECT_EQ(submit_command({"start", StartRunRequest{}}).status, kDeferred);
  EXPECT_GT(get_state().path_test.position, tested_position);
}

TEST_F(CommandEvidenceTest, ReceiverThatNeverReconnectsIsRetired) {
  silent_receivers_ = {ReceiverId{0}};
  restart_replicas();
  EXPECT_EQ(execute_request(kRetirement).status, CommandStatus::kDone);
}

TEST_F(CommandEvidenceTest, NeitherAClosedConnectionNorAStallOfTheLeaderPermitsARetirement) {
  farm_->record_receiver_disconnect(ReceiverId{0});
  EXPECT_EQ(submit_command({"retire", kRetirement}).status, kDeferred);
  silent_receivers_ = {ReceiverId{0}};
  now_ += 10s;
  farm_->restart_timers(now_ - 10s, now_);
  pause_detector(500ms);
  EXPECT_EQ(submit_command({"retire", kRetirement}).status, kDeferred);
}

TEST_F(CommandEvidenceTest, HungReceiverWithAnOrphanedFrameOrBackupIsNotRetired) {
  stop_run();
  const AttemptId lost_attempt{get_state().position + 10};
  ASSERT_TRUE(
      proposer_->propose_command(BeginRestoration{EpochId{2}, get_state().position + 100}, now_));
  ASSERT_TRUE(proposer_->propose_command(EndRestoration{}, now_));
  const auto retire_receiver = [&](std::uint32_t frame_count, std::size_t backup_count) {
    change_report_ = [=](ReceiverReport& report) {
      if (report.receiver_id != ReceiverId{0}) return;
      report.workers.hung_workers = {{}};
      report.claims.assign(frame_count, {{kRunId + 1, 0}});
      report.claims.resize(frame_count + backup_count, {{kRunId + 1, 0}, lost_attempt});
    };
    pause_detector(2 * kReceiverHeartbeatPeriod);
    return execute_request(kRetirement).status;
  };
  EXPECT_EQ(retire_receiver(1, 0), CommandStatus::kRefused);
  EXPECT_EQ(retire_receiver(0, 1), CommandStatus::kRefused);
  EXPECT_EQ(retire_receiver(0, 0), CommandStatus::kDone);
}

class ReceiverSummaryTest : public testing::Test {
 protected:
  void record_loss() {
    Effects effects;
    ASSERT_TRUE(apply_command(state_, BeginRestoration{EpochId{2}, 100}, effects));
    ASSERT_TRUE(apply_command(state_, EndRestoration{}, effects));
  }

  void record_report(LogPosition view_position, std::uint32_t claim_count) {
    farm_.record_report({.incarnation = state_.receivers[0].incarnation,
                         .sequence = ++sequence_,
                         .view_position = view_position,
                         .claims = std::vector<CopyClaim>(claim_count)},
                        /*is_direct=*/true, now_);
  }

  ReceiverSummary get_summary() const {
    return summarize_cluster(state_, farm_, {}, now_).receivers.at(0);
  }

  ClusterState state_ = make_running_cluster(1, {1});
  FarmMonitor farm_{Timing{}};
  TimePoint now_{1h};
  std::uint64_t sequence_ = 0;
};

TEST_F(ReceiverSummaryTest, OnlyAReportAfterTheLossShowsTheOrphanedFrames) {
  const LogPosition kept_position = state_.position;
  record_loss();
  for (const LogPosition position : {kept_position, LogPosition{50}, state_.position + 1}) {
    record_report(position, 0);
    EXPECT_TRUE(get_summary().may_have_unreported_frames) << position;
  }
  record_report(state_.position, 2);
  EXPECT_FALSE(get_summary().may_have_unreported_frames);
  EXPECT_EQ(get_summary().saved_count, 2);
  now_ += 1h;
  EXPECT_EQ(get_summary().saved_count, 2);
  state_.receivers[0].is_retired = true;
  EXPECT_EQ(get_summary().saved_count, 0);
}

TEST_F(ReceiverSummaryTest, ReceiverWithoutAReportIsEmptyIfRetiredOrDownWithoutALoss) {
  farm_.record_position(state_.position, now_);
  farm_.restart_timers(now_ - 10s, now_);
  EXPECT_TRUE(get_summary().may_have_unreported_frames);
  now_ += 1h;
  EXPECT_FALSE(get_summary().may_have_unreported_frames);
  record_loss();
  EXPECT_TRUE(get_summary().may_have_unreported_frames);
  state_.receivers[0].is_retired = true;
  EXPECT_FALSE(get_summary().may_have_unreported_frames);
}

TEST_F(CommandEvidenceTest, AbandonmentWaitsForSendersThatHaveNotReconnected) {
  is_reconstruction_stalled_ = true;
  const FrameKey key{kRunId, next_frame_id_};
  advance_by(kFramePeriod);
  const ReceiverRecord& owner = get_state().get_receiver(*get_state().frames.at(key).receiver_id);
  sources_[1].has_cut_paths = true;
  ASSERT_TRUE(proposer_->propose_command(RefetchFrame{key, owner.incarnation}, now_));
  sources_[1].is_up = false;
  restart_replicas();
  pause_detector(500ms);
  EXPECT_EQ(submit_command({"abandon", AbandonRequest{kRunId}}).status, kDeferred);
  EXPECT_EQ(execute_request(AbandonRequest{kRunId}).status, CommandStatus::kDone);
  EXPECT_EQ(get_state().find_frame(key), nullptr);
}

TEST_F(CommandEvidenceTest, DrainKnowsTheFrameRateDuringASenderOutage) {
  sources_[1].is_up = false;
  advance_by(1100ms);
  EXPECT_EQ(execute_request(DrainRequest{{{"receiver-1*"}}}).status, CommandStatus::kRefused);
  EXPECT_EQ(execute_request(DrainRequest{{{"receiver-1"}}}).status, CommandStatus::kDone);
}

TEST_F(CommandEvidenceTest, DrainWaitsForTheFrameRateAfterARestart) {
  restart_replicas();
  const DrainRequest drain{{{"receiver-1*"}}};
  EXPECT_EQ(submit_command({"drain", drain}).status, kDeferred);
  advance_by(100ms);
  EXPECT_EQ(execute_request(drain).status, CommandStatus::kRefused);
}

TEST_F(CommandEvidenceTest, NewLeaderDoesNotIncludeADeadSender) {
  sources_[2].is_up = false;
  ASSERT_EQ(exclude_sender(2).status, CommandStatus::kDone);
  advance_by(2s);
  elect_leader();
  const CommandResult result = execute_request(kInclusion);
  EXPECT_EQ(result.status, CommandStatus::kRefused);
  EXPECT_THAT(result.node_names, ElementsAre("2"));
}

TEST_F(CommandEvidenceTest, NewLeaderStartsNoRunWithADeadSender) {
  stop_run();
  sources_[2].is_up = false;
  pause_detector(1s);
  elect_leader();
  const CommandResult result = execute_request(StartRunRequest{});
  EXPECT_EQ(result.status, CommandStatus::kRefused);
  EXPECT_THAT(result.node_names, ElementsAre("2"));
}

TEST_F(CommandEvidenceTest, SenderThatRefusesConnectionsJoinsNoRun) {
  ASSERT_EQ(exclude_sender(2).status, CommandStatus::kDone);
  change_report_ = [](ReceiverReport& report) { report.closed_senders = {SenderId{2}}; };
  advance_by(1s);
  EXPECT_EQ(execute_request(kInclusion).status, CommandStatus::kRefused);
  stop_run();
  EXPECT_EQ(execute_request(StartRunRequest{}).status, CommandStatus::kRefused);
}

TEST_F(CommandEvidenceTest, SenderThatTheReceiversFilesLackIsNotIncluded) {
  ASSERT_EQ(exclude_sender(2).status, CommandStatus::kDone);
  change_report_ = [](ReceiverReport& report) { report.sender_count = 2; };
  advance_by(1s);
  EXPECT_EQ(execute_request(kInclusion).status, CommandStatus::kRefused);
}

TEST_F(CommandEvidenceTest, UnreachableSenderDoesNotReplaceAnother) {
  ASSERT_EQ(exclude_sender(2).status, CommandStatus::kDone);
  advance_by(1s);
  change_report_ = [](ReceiverReport& report) {
    report.disconnected_senders = {SenderId{1}, SenderId{2}};
  };
  pause_detector(2 * kReceiverHeartbeatPeriod);
  const ContinueRunRequest replacement{
      .previous_run_id = kRunId, .excluded_patterns = {"1"}, .included_patterns = {"2"}};
  EXPECT_EQ(execute_request(replacement).status, CommandStatus::kRefused);
}

TEST_F(CommandEvidenceTest, BacklogDoesNotPostponeAnInclusion) {
  ASSERT_EQ(exclude_sender(2).status, CommandStatus::kDone);
  for (Source& source : sources_) source.is_up = false;
  advance_by(1200ms);
  for (Source& source : sources_) source.is_up = true;
  restart_replicas();
  ASSERT_EQ(execute_request(kInclusion).status, CommandStatus::kDone);
  EXPECT_NEAR(get_run().first_frame_id - next_frame_id_, 600ms / kFramePeriod, 5);
}

TEST_F(CommandEvidenceTest, StopWaitsForStalledSenders) {
  for (Source& source : sources_) source.is_up = false;
  advance_by(500ms);
  EXPECT_EQ(submit_command({"stop", StopRunRequest{}}).status, kDeferred);
  pause_detector(300ms);
  for (Source& source : sources_) source.is_up = true;
  stop_run();
  EXPECT_EQ(get_run().end_frame_id, next_frame_id_);
  EXPECT_EQ(saved_ids_.size(), next_frame_id_);
}

TEST_F(CommandEvidenceTest, StopOfARunWhoseSendersStaySilentNeedsAnOption) {
  for (Source& source : sources_) source.is_up = false;
  pause_detector(2s);
  // The connections of a cut path time out.
  for (const SenderId id : get_run().senders) farm_->record_sender_disconnect(id, now_);
  const CommandResult result = execute_request(StopRunRequest{});
  EXPECT_EQ(result.status, kDeferred);
  EXPECT_THAT(result.node_names, ElementsAre("0", "1", "2"));
  EXPECT_EQ(execute_request(StopRunRequest{.drop_incomplete_frames = true}).run.end_frame_id,
            next_frame_id_);
}

TEST_F(CommandEvidenceTest, RestartWaitsWhileMostReadoutsStall) {
  sources_[0].is_publishing = sources_[1].is_publishing = false;
  advance_by(900ms);
  EXPECT_EQ(submit_command({"test", kInclusion}).status, kDeferred);
  sources_[0].is_publishing = sources_[1].is_publishing = true;
  advance_by(50ms);
  EXPECT_EQ(submit_command({"test", kInclusion}).status, CommandStatus::kDone);
}

TEST_F(CommandEvidenceTest, RunWhoseSendersHaveExitedCanBeStopped) {
  for (Source& source : sources_) source.is_up = false;
  for (const SenderId id : get_run().senders) farm_->record_sender_disconnect(id, now_);
  stop_run();
  EXPECT_EQ(get_run().end_frame_id, next_frame_id_);
}

}  // namespace
}  // namespace tfb
