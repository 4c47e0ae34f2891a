// Changes of the senders under one run id: by an operator, and by the leader itself.
#include "run_fixture.h"
#include "scheduler/leader/cluster_summary.h"

namespace tfb {
namespace {

using testing::HasSubstr;

class SenderSetTest : public RunTest {
 protected:
  SenderSetTest() {
    start_run(4);
    advance_by(1s);
  }

  CommandResult change_senders(std::vector<std::string> excluded,
                               std::vector<std::string> included = {}) {
    return execute_request(ContinueRunRequest{.previous_run_id = kRunId,
                                              .excluded_patterns = std::move(excluded),
                                              .included_patterns = std::move(included),
                                              .keeps_run_id = true});
  }

  void enable_automatic_changes() {
    enable_auto_exclusion(2s);
    for (const SenderProfile& sender : options_.senders) {
      options_.auto_exclusion_loss_fractions[sender.name] = 0.1;
      options_.auto_inclusion_delays[sender.name] = 3s;
    }
  }

  bool has_sender(int index) const {
    return get_run().contains_sender(static_cast<SenderId>(index));
  }

  // Returns the time until sender 1 has joined or left the run, or else a minute.
  Duration measure_change_delay() {
    const TimePoint start_time = now_;
    const bool was_member = has_sender(1);
    while (has_sender(1) == was_member && now_ - start_time < 1min) advance_by(kFramePeriod);
    return now_ - start_time;
  }

  // Sender 1 omits half of its pieces until its exclusion. Returns how long that then lasts.
  Duration measure_exclusion() {
    sources_[1].omission_period = 2;
    measure_change_delay();
    sources_[1].omission_period = 0;
    return measure_change_delay();
  }

  std::uint64_t count_saved_frames(std::size_t sender_index) const {
    return summarize_cluster(get_state(), *farm_, options_, now_)
        .senders.at(sender_index)
        .saved_frame_count;
  }
};

auto is_between(Duration min, Duration max) {
  return testing::AllOf(testing::Ge(min), testing::Le(max));
}

TEST_F(SenderSetTest, ExclusionAndInclusionKeepTheRunIdAndDropNoFrame) {
  const FrameId exclusion_id = change_senders({"1"}).run.sender_set_boundary;
  EXPECT_EQ(exclusion_id, next_frame_id_);
  advance_by(1s);
  const FrameId inclusion_id = change_senders({}, {"1"}).run.sender_set_boundary;
  EXPECT_GT(inclusion_id, next_frame_id_);
  restart_replicas();
  expect_building(2s);
  EXPECT_EQ(get_run().run_id, kRunId);
  EXPECT_EQ(get_run().sender_set_index, 2);
  EXPECT_EQ(count_saved_frames(0), next_frame_id_);
  EXPECT_EQ(count_saved_frames(1), next_frame_id_ - (inclusion_id - exclusion_id));
}

TEST_F(SenderSetTest, FramesThatWaitForAnExcludedSenderAreBuiltWithoutIt) {
  sources_[1].is_up = false;
  advance_by(500ms);
  ASSERT_EQ(change_senders({"1"}).status, CommandStatus::kDone);
  advance_by(3s);
  EXPECT_EQ(saved_ids_.size(), next_frame_id_);
}

TEST_F(SenderSetTest, SkipOfAnExcludedSenderDropsOnlyTheFramesOfItsSets) {
  const FrameId boundary = next_frame_id_;
  change_senders({"1"});
  sources_[1].skip_period = 1;
  advance_by(1s);
  const FrameId inclusion_id = change_senders({}, {"1"}).run.sender_set_boundary;
  advance_by(1s);
  EXPECT_EQ(count_outcomes(Outcome::kMissingPiece), next_frame_id_ - inclusion_id);
  EXPECT_EQ(count_saved_frames(1), boundary);
}

TEST_F(SenderSetTest, SavedFrameBeyondTheBoundaryKeepsItsSenders) {
  is_reconstruction_stalled_ = true;
  publish_stray(kFarFrameId, 4);
  advance_by(200ms);
  change_senders({"1"});
  EXPECT_EQ(get_state().get_senders(FrameKey{kRunId, kFarFrameId}).size(), 4);
  EXPECT_EQ(get_state().get_senders(get_state().partitions[0], kFarFrameId + 1).size(), 3);
  expect_building();
}

TEST_F(SenderSetTest, BoundaryIsAboveAFrameThatHasCompletedOutOfOrder) {
  const FrameId first_id = next_frame_id_;
  sources_[1].is_publishing = sources_[2].is_publishing = false;
  advance_by(500ms);
  for (const FrameId frame_id : {first_id + 40, first_id}) {
    for (const std::size_t index : {1, 2}) publish_piece(index, frame_id);
    pause_detector(5 * kFramePeriod);
  }
  ASSERT_TRUE(saved_ids_.contains(first_id + 40));
  EXPECT_GT(change_senders({"3"}).run.sender_set_boundary, first_id + 40);
}

TEST_F(SenderSetTest, RefusedChangeNamesTheCauseAndChangesNothing) {
  sources_[2].is_up = false;
  advance_by(2s);
  EXPECT_THAT(change_senders({"*"}).message, HasSubstr("no sender"));
  const CommandResult result = change_senders({"1"});
  EXPECT_THAT(result.message, HasSubstr("exclude it too"));
  EXPECT_THAT(result.node_names, testing::ElementsAre("2"));
  execute_request(StopRunRequest{});
  EXPECT_EQ(change_senders({"2"}).status, CommandStatus::kRefused);
  EXPECT_EQ(get_run().sender_set_index, 0);
}

TEST_F(SenderSetTest, RestartBeginsNoEarlierThanAPendingInclusion) {
  change_senders({"1"});
  advance_by(1s);
  const FrameId inclusion_id = change_senders({}, {"1"}).run.sender_set_boundary;
  const RunInfo run = execute_request(ContinueRunRequest{kRunId, kRunId + 1}).run;
  EXPECT_EQ(run.first_frame_id, inclusion_id);
  EXPECT_TRUE(run.sender_sets.is_empty());
  expect_building(2s);
}

TEST_F(SenderSetTest, ManyChangesLeaveTheRunBoundedAndAnUnreleasedFrameItsSenders) {
  is_reconstruction_stalled_ = true;
  change_senders({"2"});
  const FrameKey key{kRunId, next_frame_id_};
  advance_by(kFramePeriod);
  pause_detector(100ms);
  ASSERT_TRUE(get_state().frames.at(key).is_saved);
  for (FrameId count = 0; count < 1000; ++count) {
    const std::vector senders{SenderId{0}, count % 2 == 0 ? SenderId{1} : SenderId{3}};
    const FrameId frame_id = key.frame_id + 1 + count;
    ASSERT_TRUE(proposer_->propose_command(ChangeSenders{kRunId, frame_id, senders}, now_));
    proposer_->propose_command(DropFrames{kRunId, {frame_id, frame_id}, Outcome::kNoCredit}, now_);
  }
  EXPECT_LT(get_run().sender_sets.spans.size(), 300);
  EXPECT_THAT(get_state().get_senders(key),
              testing::ElementsAre(SenderId{0}, SenderId{1}, SenderId{3}));
}

TEST_F(SenderSetTest, SenderOfAnEarlierSetKeepsItsIdUntilTheRunHasStopped) {
  is_reconstruction_stalled_ = true;
  advance_by(kFramePeriod);
  const FrameKey early_key{kRunId, next_frame_id_ - 1};
  change_senders({"3"});
  advance_by(100ms);
  const ListSenders reversed{{"3", "2", "1", "0"}};
  EXPECT_FALSE(proposer_->propose_command(ListSenders{{"0", "1", "2"}}, now_));
  execute_request(StopRunRequest{});
  pause_detector(3s);
  ASSERT_TRUE(proposer_->propose_command(reversed, now_));
  const FrameKey late_key{kRunId, next_frame_id_ - 1};
  EXPECT_EQ(get_state().get_senders(early_key).size(), 4);
  EXPECT_THAT(get_state().get_senders(late_key),
              testing::ElementsAre(SenderId{1}, SenderId{2}, SenderId{3}));
  EXPECT_THAT(get_state().get_piece_ids(late_key),
              testing::ElementsAre(SenderId{2}, SenderId{1}, SenderId{0}));
}

TEST_F(SenderSetTest, SenderIsExcludedOnceItHasCostItsFractionForTheDelay) {
  enable_automatic_changes();
  sources_[1].omission_period = 5;
  const Duration delay = get_timing().get_drop_age() + 2s;
  EXPECT_THAT(measure_change_delay(), is_between(delay - 100ms, delay + 300ms));
  expect_building(20s);
  EXPECT_FALSE(has_sender(1));
}

TEST_F(SenderSetTest, SenderStaysBelowItsFractionAndAfterAShorterBurst) {
  enable_automatic_changes();
  sources_[1].omission_period = 12;
  sources_[2].omission_period = 2;
  advance_by(1500ms);
  sources_[2].omission_period = 0;
  advance_by(30s);
  EXPECT_EQ(get_run().sender_set_index, 0);
}

TEST_F(SenderSetTest, LossesThatMostSendersShareExcludeNobody) {
  enable_automatic_changes();
  sources_[0].omission_period = 3;
  sources_[1].omission_period = 4;
  sources_[2].omission_period = 5;
  advance_by(20s);
  EXPECT_EQ(get_run().sender_set_index, 0);
}

TEST_F(SenderSetTest, SenderThatKeepsFailingReturnsWithABackoffThatSurvivesAFailover) {
  enable_automatic_changes();
  EXPECT_THAT(measure_exclusion(), is_between(3s, 4500ms));
  EXPECT_THAT(measure_exclusion(), is_between(6s, 7500ms));
  restart_replicas();
  EXPECT_THAT(measure_exclusion(), is_between(12s, 13500ms));
  expect_building(3s * InclusionMonitor::kMaxBackoffFactor);
  EXPECT_THAT(measure_exclusion(), is_between(3s, 4500ms));
}

TEST_F(SenderSetTest, SenderWithASilentReadoutOrWithoutDataPathsDoesNotReturn) {
  enable_automatic_changes();
  sources_[1].is_publishing = false;
  advance_by(20s);
  EXPECT_EQ(get_run().sender_set_index, 1);
  sources_[1].is_publishing = true;
  change_report_ = [](ReceiverReport& report) { report.disconnected_senders = {SenderId{1}}; };
  advance_by(20s);
  EXPECT_EQ(get_run().sender_set_index, 1);
  change_report_ = [](ReceiverReport&) {};
  EXPECT_THAT(measure_change_delay(), is_between(2900ms, 4s));
}

TEST_F(SenderSetTest, SenderThatAnOperatorHasExcludedDoesNotReturn) {
  enable_automatic_changes();
  change_senders({"2"});
  sources_[1].is_publishing = false;
  measure_change_delay();
  sources_[1].is_publishing = true;
  ASSERT_EQ(change_senders({"1"}).status, CommandStatus::kDone);
  advance_by(20s);
  EXPECT_THAT(get_run().senders, testing::ElementsAre(SenderId{0}, SenderId{3}));
}

}  // namespace
}  // namespace tfb
