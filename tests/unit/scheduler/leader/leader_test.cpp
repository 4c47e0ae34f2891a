#include "leader_fixture.h"
#include "scheduler/runs/run_boundaries.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

FrameId find_end_frame_id(const CommandProposer& proposer) {
  const ClusterState& state = proposer.get_state();
  return RunBoundaries(state, proposer.get_tracker(), {}, {})
      .find_end_frame_id(state.partitions[0].run);
}

TEST_F(LeaderTest, SharesFramesByCapacity) {
  start_leader({1, 2, 4});
  publish_frames(70, 5ms);
  EXPECT_NEAR(count_assignments(0), 10, 1);
  EXPECT_NEAR(count_assignments(1), 20, 1);
  EXPECT_NEAR(count_assignments(2), 40, 1);
}

// Frame 0 lacks the piece of the last sender, which is down, and has an attempt.
class EarlyAssignmentTest : public LeaderTest {
 protected:
  EarlyAssignmentTest() {
    start_leader({1, 1});
    up_sender_count_ = kSenderCount - 1;
    publish_frame(0, up_sender_count_);
    advance_by(230ms);
    EXPECT_THAT(list_commands<AssignFrame>(), IsEmpty());
    advance_by(30ms);
    EXPECT_EQ(list_commands<AssignFrame>().size(), 1);
    advance_by(940ms);
    EXPECT_EQ(list_commands<AssignFrame>().size(), 1);
    EXPECT_EQ(count_outcomes(Outcome::kSaved), 0);
  }

  void report_unserved_attempt(SenderId sender_id) {
    SenderStatus status{sender_id, {}, kRunId};
    status.unserved_attempts = {{kKey, proposer_->get_state().frames.at(kKey).attempt}};
    farm_.record_status(status, now_);
    proposer_->handle_sender_status(status, now_);
  }

  static constexpr FrameKey kKey{kRunId, 0};
};

TEST_F(EarlyAssignmentTest, FrameIsSavedWithItsSizeWhenTheSenderReturns) {
  send_status(2, {{0, 100}});
  advance_by(1ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 1);
  EXPECT_EQ(proposer_->get_state().partitions[0].counters.saved_bytes, 300);
}

TEST_F(EarlyAssignmentTest, NewLeaderCollectsTheSizesAgain) {
  const ClusterState state = proposer_->get_state();
  proposer_.emplace(state, BeginTerm{2}, farm_, timing_, now_, now_);
  send_status(2, {{0, 100}});
  advance_by(1ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 0);
  publish_frame(0);
  advance_by(1ms);
  EXPECT_EQ(proposer_->get_state().partitions[0].counters.saved_bytes, 300);
}

TEST_F(EarlyAssignmentTest, FrameThatOutgrowsTheSlotsIsRefused) {
  send_status(2, {{0, kSlotBytes}});
  advance_by(300ms);
  EXPECT_EQ(count_outcomes(Outcome::kFrameTooLarge), 1);
}

TEST_F(EarlyAssignmentTest, SenderThatReturnsWithoutThePieceFreesTheSlot) {
  up_sender_count_ = kSenderCount;
  report_unserved_attempt(SenderId{2});
  advance_by(200ms);
  EXPECT_EQ(proposer_->get_state().frames.at(kKey).receiver_id, std::nullopt);
  send_status(2, {{0, 100}});
  advance_by(10ms);
  EXPECT_EQ(proposer_->get_state().partitions[0].counters.saved_bytes, 300);
}

TEST_F(EarlyAssignmentTest, SenderThatHasLostItsPieceDropsTheFrame) {
  report_unserved_attempt(SenderId{0});
  EXPECT_EQ(count_outcomes(Outcome::kMissingPiece), 1);
}

TEST_F(LeaderTest, DoesNotAssignAStrayPieceWhileTheOtherSendersAreDown) {
  start_leader({1, 1});
  up_sender_count_ = 1;
  publish_frame(1000, 1);
  advance_by(1s);
  EXPECT_THAT(list_commands<AssignFrame>(), IsEmpty());
}

TEST_F(LeaderTest, DoesNotAssignAnIncompleteFrameWhoseSendersAreUp) {
  start_leader({1, 1});
  publish_frame(0, kSenderCount - 1);
  advance_by(1800ms);
  EXPECT_THAT(list_commands<AssignFrame>(), IsEmpty());
  EXPECT_EQ(count_outcomes(Outcome::kMissingPiece), 1);
}

TEST_F(LeaderTest, ReassignsTheFrameOfASilentReceiver) {
  start_leader({1, 1});
  advance_by(100ms);
  silent_receivers_ = {ReceiverId{0}};
  publish_frames(1, timing_.stall_timeout + 20ms);
  ASSERT_EQ(list_commands<RevokeAttempt>().size(), 1);
  EXPECT_EQ(list_commands<RevokeAttempt>()[0].cause, RevocationCause::kReceiverSilent);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 1);
}

TEST_F(LeaderTest, ReassignsAFrameWhileNewerFramesWaitForCredit) {
  start_leader({1, 1});
  advance_by(100ms);
  silent_receivers_ = {ReceiverId{0}};
  for (int step = 0; step < 300; ++step) {
    publish_frame(next_frame_id_++);
    publish_frames(1, 1ms);
  }
  EXPECT_EQ(proposer_->get_state().history.find_outcome({kRunId, 0}), Outcome::kSaved);
}

TEST_F(LeaderTest, EndsTheRunAtTheLastFrameOfMostSenders) {
  start_leader({1});
  publish_frames(3, 5ms);
  publish_frame(50, 1);
  EXPECT_EQ(find_end_frame_id(*proposer_), 3);
  publish_frame(5000);
  advance_by(5ms);
  EXPECT_EQ(find_end_frame_id(*proposer_), 3);
  publish_frame(5001);
  advance_by(5ms);
  EXPECT_EQ(find_end_frame_id(*proposer_), 5002);
  const CommandProposer next_proposer(proposer_->get_state(), BeginTerm{2}, farm_, timing_, now_,
                                      now_);
  EXPECT_EQ(find_end_frame_id(next_proposer), 5002);
}

TEST_F(LeaderTest, EndsTheRunAfterASavedFrameThatFollowsAJumpAndPrecedesDrops) {
  start_leader({1});
  publish_frames(3, 5ms);
  publish_frame(5000);
  advance_by(5ms);
  publish_frame(5001);
  ASSERT_TRUE(proposer_->propose_command(
      DropFrames{kRunId, {5001, 5001}, Outcome::kSchedulerUnavailable}, now_));
  EXPECT_EQ(find_end_frame_id(*proposer_), 5002);
}

TEST_F(LeaderTest, DropsAWholeUnavailableRangeWhoseFirstFrameHasExpired) {
  start_leader({1});
  send_status(0, {{0, 100, to_microseconds(timing_.get_drop_age())}});
  SenderStatus status{SenderId{1}, {}, kRunId};
  status.unavailable.fill_range(kRunId, {0, 3}, Outcome::kSchedulerUnavailable);
  proposer_->handle_sender_status(status, now_);
  EXPECT_TRUE(proposer_->get_state().history.find_outcome({kRunId, 0}));
  EXPECT_EQ(proposer_->get_state().history.find_outcome({kRunId, 3}),
            Outcome::kSchedulerUnavailable);
}

TEST_F(LeaderTest, DoesNotNameALateSenderIfTheAttemptWaitsForAnother) {
  start_leader({1});
  receivers_missing_a_piece_ = {ReceiverId{0}};
  publish_frame(0, 2);
  advance_by(900ms);
  send_status(2, {{0, 100}});
  advance_by(1s);
  const auto drops = list_commands<DropFrames>();
  ASSERT_EQ(drops.size(), 1);
  EXPECT_EQ(drops[0].reason, Outcome::kTransferTimeout);
  EXPECT_THAT(drops[0].senders, testing::ElementsAre(SenderId{1}));
}

TEST_F(LeaderTest, FindsASilentReceiverByAProbeBeforeItsTurn) {
  start_leader({1, 1});
  silent_receivers_ = {ReceiverId{0}};
  advance_by(500ms);
  publish_frames(4, 5ms);
  EXPECT_EQ(count_assignments(0), 0);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 4);
}

TEST_F(LeaderTest, GivesAReturningReceiverNoBurst) {
  start_leader({1, 1});
  silent_receivers_ = {ReceiverId{0}};
  advance_by(500ms);
  publish_frames(50, 5ms);
  silent_receivers_.clear();
  publish_frames(10, 5ms);
  EXPECT_NEAR(count_assignments(0), 5, 1);
}

// Receiver 0 fails one attempt, and misses several turns in its backoff.
class TurnCompensationTest : public LeaderTest {
 protected:
  void expect_equal_shares(std::set<ReceiverId>& faulty_receivers) {
    start_leader({20, 20, 20});
    advance_by(400ms);
    publish_frames(60, 20ms);
    faulty_receivers = {ReceiverId{0}};
    while (list_commands<RevokeAttempt>().empty()) publish_frames(1, 20ms);
    faulty_receivers.clear();
    publish_frames(750, 20ms);
    EXPECT_NEAR(count_assignments(0) - list_commands<RevokeAttempt>().size(), count_assignments(1),
                1);
  }
};

TEST_F(TurnCompensationTest, AReceiverWithABadPathGetsItsTurnsBack) {
  expect_equal_shares(receivers_missing_a_piece_);
}

TEST_F(TurnCompensationTest, AReceiverThatStallsGetsItsTurnsBack) {
  expect_equal_shares(silent_receivers_);
}

TEST_F(LeaderTest, KeepsNoAttemptOnALateReceiverThatReportsAMissingSender) {
  start_leader({20, 20, 20});
  advance_by(400ms);
  publish_frames(60, 20ms);
  receivers_missing_a_piece_ = {ReceiverId{0}};
  publish_frames(400, 20ms);
  ASSERT_GT(list_commands<RevokeAttempt>().size(), 5);
  EXPECT_LT(std::ranges::max(list_commands<AssignFrame>(), {}, &AssignFrame::age).age, 400ms);
}

TEST_F(LeaderTest, RevokesAnAttemptOnOneBadPath) {
  start_leader(std::vector<double>(50, 1));
  advance_by(1s);  // A sender that has just started causes no revocation.
  receivers_missing_a_piece_ = {ReceiverId{0}};
  publish_frames(40, 5ms);
  ASSERT_EQ(list_commands<RevokeAttempt>().size(), 1);
  EXPECT_THAT(list_commands<RevokeAttempt>()[0].missing_senders, ElementsAre(SenderId{1}));
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 40);
}

TEST_F(LeaderTest, KeepsAnAttemptThatHasThePieceOfASilentSender) {
  start_leader({1, 1});
  advance_by(1s);
  receivers_missing_a_piece_ = {ReceiverId{0}};
  publish_frames(1, 1ms);
  up_sender_count_ = kSenderCount - 1;
  advance_by(400ms);
  EXPECT_THAT(list_commands<RevokeAttempt>(), IsEmpty());
  up_sender_count_ = kSenderCount;
  advance_by(timing_.stall_timeout);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 1);
}

TEST_F(LeaderTest, DoesNotRevokeWhenOneSenderIsMissingEverywhere) {
  start_leader(std::vector<double>(100, 2));
  for (std::uint32_t index = 0; index < 100; ++index) {
    receivers_missing_a_piece_.insert(ReceiverId{index});
  }
  publish_frames(80, 5ms);
  receivers_missing_a_piece_.clear();
  advance_by(10ms);
  EXPECT_THAT(list_commands<RevokeAttempt>(), IsEmpty());
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 80);
}

TEST_F(LeaderTest, ANewLeaderNamesNoSenderThatHasNotReportedYet) {
  start_leader({1});
  farm_.restart_timers(now_, now_);
  up_sender_count_ = 1;
  const SenderStatus status{SenderId{0}, {}, kRunId, {{0, 100, 1690ms}}};
  proposer_->handle_sender_status(status, now_);
  advance_by(50ms);
  EXPECT_THAT(list_commands<DropFrames>(), IsEmpty());
  up_sender_count_ = 2;
  advance_by(10ms);
  ASSERT_EQ(list_commands<DropFrames>().size(), 1);
  EXPECT_THAT(list_commands<DropFrames>()[0].senders, ElementsAre(SenderId{1}));
}

TEST_F(LeaderTest, AFrameThatExpiresBetweenTwoAttemptsNamesNodes) {
  start_leader({1});
  receivers_missing_a_piece_ = {ReceiverId{0}};
  publish_frame(0);
  advance_by(timing_.get_drop_age() - 20ms);
  const FrameKey key{kRunId, 0};
  const Incarnation incarnation = proposer_->get_state().receivers[0].incarnation;
  ASSERT_TRUE(proposer_->propose_command(ShutDownReceiver{ReceiverId{0}, incarnation}, now_));
  ASSERT_TRUE(proposer_->propose_command(
      RevokeAttempt{key, proposer_->get_state().frames.at(key).attempt}, now_));
  advance_by(30ms);
  ASSERT_EQ(count_outcomes(Outcome::kTransferTimeout), 1);
  EXPECT_THAT(list_commands<DropFrames>()[0].senders, testing::ElementsAre(SenderId{1}));
}

TEST_F(LeaderTest, RefusesOnlyWhileEverySlotIsInUse) {
  start_leader({1, 1});
  is_reconstruction_stalled_ = true;
  publish_frames(5, timing_.credit_wait + 10ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 4);
  EXPECT_EQ(count_outcomes(Outcome::kNoCredit), 1);
  is_reconstruction_stalled_ = false;
  publish_frames(1, 10ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 5);
}

TEST_F(LeaderTest, RefusesNoFrameUntilTheReceiversHaveReconnectedAfterAnOutage) {
  proposer_.emplace(make_running_cluster(kSenderCount, {1}), BeginTerm{1}, farm_, timing_, kLongAgo,
                    now_);
  is_reconstruction_stalled_ = true;
  silent_receivers_ = {ReceiverId{0}};
  publish_frames(kSlotCount + 1, 0ms);
  advance_by(kReceiverRedialPeriod * 3 / 2);
  silent_receivers_.clear();
  advance_by(timing_.credit_wait);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), kSlotCount);
  EXPECT_EQ(count_outcomes(Outcome::kNoCredit), 1);
}

TEST_F(LeaderTest, DropsAnIncompleteFrameAtTheDropAgeAndNamesTheSender) {
  start_leader({1});
  publish_frame(0, kSenderCount - 1);
  advance_by(timing_.get_drop_age() - 1ms);
  EXPECT_THAT(list_commands<DropFrames>(), IsEmpty());
  advance_by(10ms);
  ASSERT_EQ(count_outcomes(Outcome::kMissingPiece), 1);
  EXPECT_THAT(list_commands<DropFrames>()[0].senders, ElementsAre(SenderId{2}));
  EXPECT_EQ(count_assignments(0), 0);
}

TEST_F(LeaderTest, AStrayIdAffectsOnlyItsOwnFrame) {
  start_leader({1, 1});
  publish_frame(1'000'000, 1);
  publish_frame(2'000'000);
  publish_frames(40, 100ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 41);
  EXPECT_EQ(count_outcomes(Outcome::kMissingPiece), 1);
  EXPECT_EQ(find_end_frame_id(*proposer_), 40);
}

TEST_F(LeaderTest, ReportsAJumpOfAllSendersAsOneRange) {
  start_leader({1, 1});
  publish_frames(2, 100ms);
  next_frame_id_ = 1'000'000;
  publish_frames(20, 100ms);
  ASSERT_EQ(list_commands<DropFrames>().size(), 1);
  EXPECT_EQ(list_commands<DropFrames>()[0].range, (FrameRange{2, 999'999}));
}

TEST_F(LeaderTest, AnUnmeasuredLinkDoesNotReplaceAnAttemptThatAdvances) {
  measured_wire_time_ = 700ms;
  start_leader({1, 1, 1});
  publish_frames(1, 1500ms);
  EXPECT_EQ(list_commands<AssignFrame>().size(), 1);
}

}  // namespace
}  // namespace tfb
