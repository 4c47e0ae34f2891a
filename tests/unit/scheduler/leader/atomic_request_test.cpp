#include "run_fixture.h"
#include "scheduler/leader/wait_requests.h"

namespace tfb {
namespace {

struct AtomicRequestTest : RunTest {
  AtomicRequestTest() {
    start_run(3);
    advance_by(2s);
  }

  CommandStatus check_goal(const CommandResult& result) const {
    return answer_wait_request(result.wait, get_state(), *farm_, now_).status;
  }

  const ContinueRunRequest restart{
      .previous_run_id = kRunId, .run_id = kRunId + 5, .first_frame_id = 9000};
};

TEST_F(AtomicRequestTest, CommandsOfOneRequestShareOneEntry) {
  proposer_->propose_command(ProbeReceiver{}, now_);
  ASSERT_EQ(execute_request(DrainRequest{.is_forced = true}).status, CommandStatus::kDone);
  proposer_->propose_command(ProbeReceiver{}, now_);
  EXPECT_EQ(proposer_->take_commands(1).size(), 1);
  EXPECT_EQ(proposer_->take_commands(10).size(), 1 + get_state().receivers.size());
  EXPECT_EQ(proposer_->take_commands(10).size(), 1);
}

TEST_F(AtomicRequestTest, RetryAtTheNextLeaderDoesNotUndoALaterRequest) {
  const OperatorCommand drain{"drain", DrainRequest{.is_forced = true}, /*request_token=*/7};
  ASSERT_EQ(submit_command(drain).status, CommandStatus::kDone);
  ASSERT_EQ(execute_request(DrainRequest{.is_draining = false}).status, CommandStatus::kDone);
  restart_replicas();
  const CommandResult result = submit_command(drain);
  EXPECT_EQ(result.status, CommandStatus::kDone);
  EXPECT_FALSE(get_state().receivers.front().is_draining);
  EXPECT_EQ(check_goal(result), CommandStatus::kRefused);
}

TEST_F(AtomicRequestTest, StateBeforeTheRequestDoesNotCancelItsWait) {
  const ClusterState earlier_state = get_state();
  const CommandResult result = execute_request(DrainRequest{.is_forced = true});
  EXPECT_EQ(answer_wait_request(result.wait, earlier_state, *farm_, now_).status,
            CommandStatus::kNotLeader);
}

TEST_F(AtomicRequestTest, RefusedRestartChangesNothing) {
  execute_request(DrainRequest{.is_forced = true});
  const Bytes expected = encode(get_state());
  EXPECT_EQ(execute_request(restart).status, CommandStatus::kRefused);
  EXPECT_EQ(encode(get_state()), expected);
}

TEST_F(AtomicRequestTest, NextLeaderStartsThePendingRun) {
  const CommandResult result = execute_request(restart);
  ASSERT_EQ(result.status, CommandStatus::kDone);
  EXPECT_EQ(check_goal(result), CommandStatus::kNotLeader);
  EXPECT_EQ(execute_request(restart).status, CommandStatus::kDone);
  restart_replicas();
  pause_detector(1s);
  EXPECT_EQ(check_goal(result), CommandStatus::kDone);
  EXPECT_EQ(get_run().first_frame_id, 9000);
  stamped_run_id_ = kRunId + 5;
  next_frame_id_ = 9000;
  for (Source& source : sources_) source = {};
  expect_building();
}

TEST_F(AtomicRequestTest, RestorationCancelsThePendingRun) {
  const CommandResult result = execute_request(restart);
  ClusterState state = get_state();
  Effects effects;
  ASSERT_TRUE(apply_command(state, BeginRestoration{}, effects));
  EXPECT_EQ(answer_wait_request(result.wait, state, *farm_, now_).status, CommandStatus::kRefused);
}

TEST_F(AtomicRequestTest, StopWithTheIdOfThePendingRunCancelsIt) {
  const CommandResult result = execute_request(restart);
  EXPECT_EQ(execute_request(StopRunRequest{.run_id = restart.run_id}).status, CommandStatus::kDone);
  pause_detector(1s);
  EXPECT_EQ(check_goal(result), CommandStatus::kRefused);
  EXPECT_FALSE(get_run().is_active());
}

}  // namespace
}  // namespace tfb
