#include "cluster_fixture.h"

namespace tfb {
namespace {

constexpr ReceiverId kFirst{0};
constexpr ReceiverId kSecond{1};

class ClusterStateTest : public testing::Test {
 protected:
  bool apply(const Command& command) { return apply_command(state_, command, effects_); }

  AssignFrame make_assignment(FrameId frame_id, ReceiverId receiver_id) const {
    const ReceiverRecord& receiver = state_.get_receiver(receiver_id);
    return {
        {kRunId, frame_id}, receiver_id, receiver.incarnation, receiver.assignment_count + 1, 100};
  }

  AttemptId assign_frame(FrameId frame_id, ReceiverId receiver_id) {
    EXPECT_TRUE(apply(make_assignment(frame_id, receiver_id)));
    return state_.frames.at({kRunId, frame_id}).attempt;
  }

  void restart_receiver(ReceiverId receiver_id) {
    RegisterReceiver registration = make_registration(to_integer(receiver_id));
    registration.process_token = state_.get_receiver(receiver_id).process_token + 1;
    registration.previous_incarnation = state_.get_receiver(receiver_id).incarnation;
    ASSERT_TRUE(apply(registration));
  }

  ClusterState state_ = make_running_cluster(2, {1, 1});
  Effects effects_;
};

TEST_F(ClusterStateTest, RefusesAssignmentsBeyondTheCredit) {
  AssignFrame assignment = make_assignment(0, kFirst);
  assignment.credit_limit = 0;
  EXPECT_FALSE(apply(assignment));
  assignment = make_assignment(0, kFirst);
  assignment.number = 2;
  EXPECT_FALSE(apply(assignment));
  assign_frame(0, kFirst);
  assign_frame(1, kFirst);
  EXPECT_FALSE(apply(make_assignment(2, kFirst)));
}

TEST_F(ClusterStateTest, RefusesCreditOfAnEarlierIncarnation) {
  const AssignFrame assignment = make_assignment(0, kFirst);
  restart_receiver(kFirst);
  EXPECT_FALSE(apply(assignment));
}

TEST_F(ClusterStateTest, GivesAFrameOneReceiverAtATime) {
  assign_frame(0, kFirst);
  EXPECT_FALSE(apply(make_assignment(0, kSecond)));
}

TEST_F(ClusterStateTest, SavesOnlyTheCurrentAttempt) {
  const AttemptId first = assign_frame(0, kFirst);
  ASSERT_TRUE(apply(RevokeAttempt{kKey, first}));
  const AttemptId second = assign_frame(0, kSecond);
  EXPECT_FALSE(apply(SaveFrame{kKey, first}));
  EXPECT_TRUE(apply(SaveFrame{kKey, second}));
  EXPECT_FALSE(apply(SaveFrame{kKey, second}));
}

TEST_F(ClusterStateTest, GivesEachFrameOneOutcome) {
  ASSERT_TRUE(apply(SaveFrame{{kRunId, 1}, assign_frame(1, kFirst)}));
  const AttemptId open_attempt = assign_frame(2, kFirst);
  ASSERT_TRUE(apply(DropFrames{kRunId, {0, 3}, Outcome::kMissingPiece}));
  EXPECT_EQ(state_.history.find_outcome({kRunId, 1}), Outcome::kSaved);
  EXPECT_EQ(state_.partitions[0].counters.outcome_counts[to_integer(Outcome::kMissingPiece)], 3);
  EXPECT_FALSE(apply(SaveFrame{{kRunId, 2}, open_attempt}));
  EXPECT_FALSE(apply(make_assignment(3, kSecond)));
  EXPECT_FALSE(apply(DropFrames{kRunId, {0, 3}, Outcome::kNoCredit}));
}

TEST_F(ClusterStateTest, RestartRevokesUnsavedFramesAndKeepsSavedOnes) {
  ASSERT_TRUE(apply(SaveFrame{kKey, assign_frame(0, kFirst)}));
  assign_frame(1, kFirst);
  restart_receiver(kFirst);
  EXPECT_EQ(state_.get_receiver(kFirst).frames, std::vector{kKey});
  EXPECT_FALSE(apply(make_assignment(0, kSecond)));
  EXPECT_TRUE(apply(make_assignment(1, kSecond)));
}

TEST_F(ClusterStateTest, OnlyRetirementMovesASavedFrame) {
  ASSERT_TRUE(apply(SaveFrame{kKey, assign_frame(0, kFirst)}));
  ASSERT_TRUE(apply(RefetchFrame{kKey, state_.get_receiver(kFirst).incarnation}));
  EXPECT_FALSE(apply(RevokeAttempt{kKey, state_.frames.at(kKey).attempt}));
  ASSERT_TRUE(apply(ReceiverChanged{.receiver_id = kFirst, .is_retired = true, .capacity_hz = 1}));
  const VirtualTime next_turn = state_.get_receiver(kSecond).next_turn;
  ASSERT_TRUE(apply(SaveFrame{kKey, assign_frame(0, kSecond)}));
  EXPECT_EQ(state_.get_receiver(kSecond).next_turn, next_turn);
  EXPECT_EQ(state_.partitions[0].counters.outcome_counts[to_integer(Outcome::kSaved)], 1);
}

TEST_F(ClusterStateTest, IgnoresADelayedRegistration) {
  RegisterReceiver delayed = make_registration(0);
  delayed.process_token = 99;
  delayed.previous_incarnation = state_.get_receiver(kFirst).incarnation;
  restart_receiver(kFirst);
  EXPECT_FALSE(apply(delayed));
}

TEST_F(ClusterStateTest, StopsOnlyWhenEveryFrameHasAnOutcome) {
  const RunChanged stopped{{.run_id = kRunId, .state = RunState::kStopped}};
  ASSERT_TRUE(
      apply(RunChanged{{.run_id = kRunId, .state = RunState::kStopping, .end_frame_id = 2}}));
  EXPECT_FALSE(apply(make_assignment(2, kFirst)));
  ASSERT_TRUE(apply(SaveFrame{kKey, assign_frame(0, kFirst)}));
  EXPECT_FALSE(apply(stopped));
  ASSERT_TRUE(apply(DropFrames{kRunId, {1, 1}, Outcome::kMissingPiece}));
  EXPECT_TRUE(apply(stopped));
}

}  // namespace
}  // namespace tfb
