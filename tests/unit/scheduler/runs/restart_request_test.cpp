// What `run restart` and a planned end accept, and what the next run takes over.
#include "run_fixture.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr RunId kNextRunId = kRunId + 1;

class RestartRequestTest : public RunTest {
 protected:
  // Sender 1 is then excluded automatically, and has become healthy.
  void exclude_automatically() {
    start_run(3);
    enable_auto_exclusion(2s);
    options_.auto_inclusion_delays["1"] = 3s;
    advance_by(1s);
    sources_[1].is_publishing = false;
    advance_by(4s);
    ASSERT_EQ(get_run().senders, (std::vector{SenderId{0}, SenderId{2}}));
    sources_[1].is_publishing = true;
  }

  CommandResult change_senders(std::vector<std::string> excluded,
                               std::vector<std::string> included) {
    return execute_request(ContinueRunRequest{.excluded_patterns = std::move(excluded),
                                              .included_patterns = std::move(included),
                                              .keeps_run_id = true});
  }

  // The next run is pending until the frame `last_frame_id`.
  void plan_restart(FrameId last_frame_id, std::vector<std::string> excluded = {}) {
    ASSERT_EQ(execute_request(StopRunRequest{last_frame_id}).status, CommandStatus::kDone);
    const ContinueRunRequest request{.run_id = kNextRunId,
                                     .excluded_patterns = std::move(excluded),
                                     .first_frame_id = last_frame_id + 1};
    ASSERT_EQ(execute_request(request).status, CommandStatus::kDone);
  }

  void wait_for_next_run() {
    for (const TimePoint end_time = now_ + 20s; get_run().run_id != kNextRunId && now_ < end_time;)
      advance_by(kFramePeriod);
    ASSERT_EQ(get_run().run_id, kNextRunId);
    stamped_run_id_ = kNextRunId;
  }
};

TEST_F(RestartRequestTest, AutomaticExclusionEndsAfterARestartWithAFirstFrameId) {
  exclude_automatically();
  execute_request(ContinueRunRequest{.run_id = kNextRunId, .first_frame_id = next_frame_id_});
  wait_for_next_run();
  EXPECT_FALSE(get_run().contains_sender(SenderId{1}));
  advance_by(6s);
  EXPECT_TRUE(get_run().contains_sender(SenderId{1}));
}

TEST_F(RestartRequestTest, RestartThatNamesAnAutomaticallyExcludedSenderKeepsItOut) {
  exclude_automatically();
  EXPECT_EQ(exclude_sender(1).status, CommandStatus::kDone);
  advance_by(6s);
  EXPECT_FALSE(get_run().contains_sender(SenderId{1}));
}

TEST_F(RestartRequestTest, PendingRunFollowsLaterChangesOfTheSenders) {
  start_run(3);
  change_senders({"0"}, {});
  advance_by(1s);
  plan_restart(499);
  ASSERT_EQ(change_senders({"2"}, {"0"}).status, CommandStatus::kDone);
  wait_for_next_run();
  EXPECT_THAT(get_run().senders, ElementsAre(SenderId{0}, SenderId{1}));
}

TEST_F(RestartRequestTest, PendingRunKeepsItsLastSenderThroughALaterExclusion) {
  start_run(3);
  advance_by(1s);
  plan_restart(499, {"0", "1"});
  ASSERT_EQ(change_senders({"2"}, {}).status, CommandStatus::kDone);
  wait_for_next_run();
  EXPECT_THAT(get_run().senders, ElementsAre(SenderId{2}));
}

TEST_F(RestartRequestTest, RestartOfAStoppedRunWhoseReceiversAreUnassignedIsRefused) {
  start_run(3);
  advance_by(1s);
  ASSERT_EQ(execute_request(AssignRequest{.run_id = 0, .is_forced = true}).status,
            CommandStatus::kDone);
  ASSERT_EQ(execute_request(StopRunRequest{}).status, CommandStatus::kDone);
  advance_by(5s);
  ASSERT_FALSE(get_run().is_active());
  const CommandResult result = execute_request(ContinueRunRequest{.run_id = kNextRunId});
  EXPECT_EQ(result.status, CommandStatus::kRefused);
  EXPECT_THAT(result.message, HasSubstr("no selected receiver"));
}

TEST_F(RestartRequestTest, AutomaticInclusionDoesNotOverrideTheRequestOfAPendingRun) {
  exclude_automatically();
  plan_restart(next_frame_id_ + 800, {"1"});
  advance_by(6s);
  ASSERT_TRUE(get_run().contains_sender(SenderId{1}));
  wait_for_next_run();
  EXPECT_FALSE(get_run().contains_sender(SenderId{1}));
  EXPECT_THAT(get_run().auto_exclusion_counts, IsEmpty());
}

TEST_F(RestartRequestTest, RestartOfAnotherRunIsRefusedAlthoughTheActiveOneIsAsRequested) {
  start_run(3);
  advance_by(1s);
  const CommandResult unknown = execute_request(ContinueRunRequest{.previous_run_id = 99});
  EXPECT_EQ(unknown.status, CommandStatus::kRefused);
  EXPECT_THAT(unknown.message, HasSubstr("run_id=99 has not been started"));
  const ContinueRunRequest request{kRunId, kNextRunId, {}, {}, false, next_frame_id_};
  execute_request(request);
  wait_for_next_run();
  EXPECT_EQ(execute_request(request).status, CommandStatus::kDone);
  EXPECT_EQ(execute_request(ContinueRunRequest{kRunId}).status, CommandStatus::kRefused);
}

TEST_F(RestartRequestTest, ExclusionJustAfterAnInclusionCostsNoFrame) {
  start_run(3);
  change_senders({"2"}, {});
  advance_by(2s);
  const FrameId inclusion_id = change_senders({}, {"2"}).run.sender_set_boundary;
  ASSERT_GT(inclusion_id, next_frame_id_);
  sources_[1].is_up = false;
  ASSERT_EQ(change_senders({"1"}, {}).status, CommandStatus::kDone);
  expect_building(3s);
  EXPECT_THAT(get_run().get_senders(inclusion_id - 1), ElementsAre(SenderId{0}));
  EXPECT_THAT(get_run().get_senders(inclusion_id), ElementsAre(SenderId{0}, SenderId{2}));
}

TEST_F(RestartRequestTest, InheritedFrameKeepsItsSenders) {
  start_run(3);
  change_senders({"2"}, {});
  advance_by(1s);
  publish_stray(500, 2);
  advance_by(200ms);
  ASSERT_EQ(execute_request(ContinueRunRequest{kRunId, {}, {}, {"2"}}).status,
            CommandStatus::kDone);
  EXPECT_EQ(get_run().get_senders(499).size(), 3);
  EXPECT_EQ(get_run().get_senders(500).size(), 2);
  EXPECT_EQ(get_run().get_senders(501).size(), 3);
}

TEST_F(RestartRequestTest, PlannedEndMayLieBelowAStrayFrameThatTheReadoutsHaveNotReached) {
  start_run(1);
  advance_by(1s);
  publish_stray(140, 1);
  EXPECT_EQ(execute_request(StopRunRequest{109}).status, CommandStatus::kRefused);
  advance_by(10 * kFramePeriod);
  EXPECT_EQ(execute_request(StopRunRequest{108}).status, CommandStatus::kRefused);
  EXPECT_EQ(execute_request(StopRunRequest{109}).status, CommandStatus::kDone);
  pause_detector(2s);
  EXPECT_EQ(get_run().state, RunState::kStopped);
  EXPECT_EQ(get_run().end_frame_id, 110);
}

}  // namespace
}  // namespace tfb
