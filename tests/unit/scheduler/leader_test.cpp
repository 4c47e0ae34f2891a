#include "scheduler/policy/leader.h"

#include <gmock/gmock.h>

#include <set>

#include "cluster_fixture.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::size_t kSenderCount = 3;

// Drives a Leader in steps of 1 ms. Commands commit at once, and receivers answer in one step.
class LeaderTest : public testing::Test {
 protected:
  void start_leader(const std::vector<double>& capacities_hz) {
    leader_.emplace(make_running_cluster(kSenderCount, capacities_hz), BeginTerm{1}, farm_, timing_,
                    now_, now_);
    for (std::uint32_t index = 0; index < capacities_hz.size(); ++index) {
      send_report(ReceiverId{index});
    }
  }

  void publish_frame(FrameId frame_id, std::size_t sender_count = kSenderCount) {
    for (std::size_t index = 0; index < sender_count; ++index)
      send_status(index, {{frame_id, 100}});
  }

  // Publishes one frame per `period`, then lets `period` pass.
  void publish_frames(std::size_t count, Duration period) {
    for (; count > 0; --count) {
      publish_frame(next_frame_id_++);
      advance_by(period);
    }
  }

  void advance_by(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (std::size_t index = 0; index < up_sender_count_; ++index) send_status(index, {});
      leader_->advance_time(now_);
      leader_->note_commit(leader_->get_state().position, now_);
      for (const Command& command : leader_->take_commands(SIZE_MAX)) {
        commands_.push_back(command);
        if (const auto* probe = std::get_if<ProbeReceiver>(&command)) {
          farm_.note_probe(probe->receiver_id, now_);
        }
      }
      for (const auto& entry : leader_->get_state().receiver_ids) {
        if (!silent_receivers_.contains(entry.second)) send_report(entry.second);
      }
    }
  }

  template <typename Alternative>
  std::vector<Alternative> list_commands() const {
    std::vector<Alternative> found;
    for (const Command& command : commands_) {
      if (const auto* match = std::get_if<Alternative>(&command)) found.push_back(*match);
    }
    return found;
  }

  std::uint64_t count_outcomes(Outcome outcome) const {
    return leader_->get_state().counters.outcome_counts.at(to_integer(outcome));
  }

  std::uint64_t count_assignments(std::uint32_t receiver_index) const {
    return leader_->get_state().receivers.at(receiver_index).assignment_count;
  }

  const Timing timing_{};
  TimePoint now_{1h};
  FarmMonitor farm_{timing_};
  std::optional<Leader> leader_;
  std::set<ReceiverId> silent_receivers_;
  std::set<ReceiverId> receivers_missing_a_piece_;
  bool is_reconstruction_stalled_ = false;
  FrameId next_frame_id_ = 0;
  std::size_t up_sender_count_ = kSenderCount;

  void send_status(std::size_t sender_index, std::vector<PieceReport> pieces) {
    const SenderStatus status{static_cast<SenderId>(sender_index), {}, kRunId, std::move(pieces)};
    farm_.record_status(status, now_);
    leader_->handle_sender_status(status, now_);
  }

 private:
  void send_report(ReceiverId receiver_id) {
    const ClusterState& state = leader_->get_state();
    const ReceiverRecord& receiver = state.get_receiver(receiver_id);
    ReceiverReport report{receiver_id, receiver.incarnation, ++sequence_,
                          receiver.assignment_count + kSlotCount - receiver.frames.size()};
    for (const FrameKey key : receiver.frames) {
      const FrameRecord& frame = state.frames.at(key);
      if (frame.is_saved) {
        if (!is_reconstruction_stalled_) report.slots.push_back({key, {}, SlotStatus::kReleased});
      } else if (receivers_missing_a_piece_.contains(receiver_id)) {
        report.slots.push_back({key, frame.attempt, SlotStatus::kBuilding, 380, {SenderId{1}}});
      } else {
        report.slots.push_back({key, frame.attempt, SlotStatus::kComplete});
      }
    }
    farm_.record_report(report, true, now_);
    leader_->handle_receiver_change(receiver_id, now_);
  }

  std::vector<Command> commands_;
  std::uint64_t sequence_ = 0;
};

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
    status.unserved_attempts = {{kKey, leader_->get_state().frames.at(kKey).attempt}};
    farm_.record_status(status, now_);
    leader_->handle_sender_status(status, now_);
  }

  static constexpr FrameKey kKey{kRunId, 0};
};

TEST_F(EarlyAssignmentTest, FrameIsSavedWithItsSizeWhenTheSenderReturns) {
  send_status(2, {{0, 100}});
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 1);
  EXPECT_EQ(leader_->get_state().counters.saved_bytes, 300);
}

TEST_F(EarlyAssignmentTest, NewLeaderCollectsTheSizesAgain) {
  const ClusterState state = leader_->get_state();
  leader_.emplace(state, BeginTerm{2}, farm_, timing_, now_, now_);
  send_status(2, {{0, 100}});
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 0);
  publish_frame(0);
  EXPECT_EQ(leader_->get_state().counters.saved_bytes, 300);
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
  EXPECT_EQ(leader_->get_state().frames.at(kKey).receiver_id, std::nullopt);
  send_status(2, {{0, 100}});
  advance_by(10ms);
  EXPECT_EQ(leader_->get_state().counters.saved_bytes, 300);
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
  EXPECT_EQ(leader_->get_state().history.find_outcome({kRunId, 0}), Outcome::kSaved);
}

TEST_F(LeaderTest, EndsTheRunAtTheLastFrameOfMostSenders) {
  start_leader({1});
  publish_frames(3, 5ms);
  publish_frame(50, 1);
  EXPECT_EQ(leader_->get_tracker().find_end_frame_id(), 3);
  publish_frame(5000);
  advance_by(5ms);
  EXPECT_EQ(leader_->get_tracker().find_end_frame_id(), 5001);
  const Leader next_leader(leader_->get_state(), BeginTerm{2}, farm_, timing_, now_, now_);
  EXPECT_EQ(next_leader.get_tracker().find_end_frame_id(), 5001);
}

TEST_F(LeaderTest, EndsTheRunAfterASavedFrameThatFollowsAJumpAndPrecedesDrops) {
  start_leader({1});
  publish_frames(3, 5ms);
  publish_frame(5000);
  advance_by(5ms);
  publish_frame(5001);
  ASSERT_TRUE(leader_->propose_command(
      DropFrames{kRunId, {5001, 5001}, Outcome::kSchedulerUnavailable}, now_));
  EXPECT_EQ(leader_->get_tracker().find_end_frame_id(), 5002);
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

// Receiver 0 fails its first attempt, and forfeits turns in its backoff.
class RepaymentTest : public LeaderTest {
 protected:
  // Returns how many of 90 later frames it gets.
  std::uint64_t count_later_assignments(std::set<ReceiverId>& faulty_receivers) {
    start_leader({1, 1, 1});
    advance_by(400ms);
    faulty_receivers = {ReceiverId{0}};
    while (list_commands<RevokeAttempt>().empty()) publish_frames(1, 40ms);
    faulty_receivers.clear();
    publish_frames(20, 5ms);
    advance_by(100ms);
    const std::uint64_t earlier_count = count_assignments(0);
    publish_frames(90, 10ms);
    return count_assignments(0) - earlier_count;
  }
};

TEST_F(RepaymentTest, AReceiverWithABadPathGetsItsTurnsBack) {
  EXPECT_GE(count_later_assignments(receivers_missing_a_piece_), 32);
}

TEST_F(RepaymentTest, ASilentReceiverDoesNot) {
  EXPECT_NEAR(count_later_assignments(silent_receivers_), 30, 1);
}

TEST_F(LeaderTest, ANewLeaderProbesTheReceiversThatAreBuilding) {
  start_leader({1, 1});
  receivers_missing_a_piece_ = {ReceiverId{0}, ReceiverId{1}};
  publish_frames(1, 10ms);
  Leader successor(leader_->get_state(), BeginTerm{2}, farm_, timing_, now_, now_);
  const std::vector<Command> commands = successor.take_commands(SIZE_MAX);
  ASSERT_EQ(commands.size(), 2);
  EXPECT_EQ(std::get<ProbeReceiver>(commands[1]).receiver_id,
            list_commands<AssignFrame>().at(0).receiver_id);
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

TEST_F(LeaderTest, DelaysTheRevocationForASenderThatHasJustRestarted) {
  start_leader(std::vector<double>(100, 1));
  advance_by(1s);
  farm_.note_sender_registered(SenderId{1}, now_);
  receivers_missing_a_piece_ = {ReceiverId{0}};
  publish_frames(56, 5ms);
  EXPECT_THAT(list_commands<RevokeAttempt>(), IsEmpty());
  publish_frames(24, 5ms);
  EXPECT_EQ(list_commands<RevokeAttempt>().size(), 1);
}

TEST_F(LeaderTest, DoesNotRevokeWhenOneSenderIsMissingEverywhere) {
  start_leader(std::vector<double>(100, 1));
  for (std::uint32_t index = 0; index < 100; ++index) {
    receivers_missing_a_piece_.insert(ReceiverId{index});
  }
  publish_frames(80, 5ms);
  receivers_missing_a_piece_.clear();
  advance_by(10ms);
  EXPECT_THAT(list_commands<RevokeAttempt>(), IsEmpty());
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 80);
}

TEST_F(LeaderTest, ReplaysABacklogFasterThanItArrivedButNotAtOnce) {
  start_leader(std::vector<double>(400, 1));
  for (std::uint32_t index = 0; index < 400; ++index) {
    receivers_missing_a_piece_.insert(ReceiverId{index});
  }
  for (FrameId id = 0; id < 300; ++id) {
    publish_frame(id, kSenderCount - 1);
    advance_by(3ms);
  }
  publish_frame(300);  // A newer frame that overtakes the backlog must not end the pacing.
  advance_by(1ms);
  for (FrameId id = 0; id < 300; ++id) publish_frame(id);
  advance_by(10ms);
  EXPECT_LT(list_commands<AssignFrame>().size(), 50);
  advance_by(750ms);
  EXPECT_EQ(list_commands<AssignFrame>().size(), 301);
}

TEST_F(LeaderTest, SkipsNearlyExpiredFramesOnceAnAttemptHasExpired) {
  start_leader({1});
  receivers_missing_a_piece_ = {ReceiverId{0}};
  publish_frame(0, kSenderCount - 1);
  advance_by(100ms);
  publish_frame(1, kSenderCount - 1);
  advance_by(timing_.get_drop_age() - 200ms);
  publish_frame(0);
  advance_by(150ms);
  receivers_missing_a_piece_.clear();
  publish_frame(1);
  publish_frame(2);
  advance_by(100ms);
  EXPECT_EQ(count_assignments(0), 2);
  EXPECT_EQ(leader_->get_state().history.find_outcome({kRunId, 1}), Outcome::kMissingPiece);
  EXPECT_EQ(leader_->get_state().history.find_outcome({kRunId, 2}), Outcome::kSaved);
}

TEST_F(LeaderTest, SkipsAFrameWithLessTimeThanTheOpenAttemptsTake) {
  start_leader({1});
  receivers_missing_a_piece_ = {ReceiverId{0}};
  publish_frame(0, kSenderCount - 1);
  advance_by(timing_.get_drop_age() - 400ms);
  publish_frame(1);
  advance_by(200ms);
  publish_frame(0);
  advance_by(10ms);
  EXPECT_EQ(count_assignments(0), 1);
  receivers_missing_a_piece_.clear();
  advance_by(10ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 2);
}

TEST_F(LeaderTest, SkipsAFrameWithLessTimeThanRecentAttemptsTook) {
  start_leader({1});
  for (int count = 0; count < 4; ++count) {
    receivers_missing_a_piece_ = {ReceiverId{0}};
    publish_frames(1, 200ms);
    receivers_missing_a_piece_.clear();
    advance_by(10ms);
  }
  for (std::size_t index = 0; index < kSenderCount; ++index) {
    send_status(index, {{4, 100, 1450ms}, {5, 100, 1350ms}});
  }
  advance_by(1ms);
  const auto assignments = list_commands<AssignFrame>();
  ASSERT_EQ(assignments.size(), 5);
  EXPECT_EQ(assignments.back().key.frame_id, 5);
}

TEST_F(LeaderTest, AssignsOnlyYoungFramesAfterACollapse) {
  start_leader(std::vector<double>(60, 1));
  // These attempts expire just after a save, so the cause is no outage.
  for (std::uint32_t index = 0; index < 60; ++index) {
    receivers_missing_a_piece_.insert(ReceiverId{index});
  }
  for (FrameId id = 0; id < 36; ++id) {
    for (std::size_t index = 0; index < kSenderCount; ++index) {
      send_status(index, {{id, 100, 1400ms}});
    }
  }
  up_sender_count_ = 0;  // No attempt is revoked while a sender is silent.
  advance_by(280ms);
  receivers_missing_a_piece_.erase(list_commands<AssignFrame>().front().receiver_id);
  advance_by(40ms);
  ASSERT_EQ(list_commands<DropFrames>().size(), 35);
  receivers_missing_a_piece_.clear();
  for (std::size_t index = 0; index < kSenderCount; ++index) {
    send_status(index, {{36, 100, 300ms}, {37, 100, 200ms}});
  }
  advance_by(10ms);
  EXPECT_EQ(leader_->get_state().history.find_outcome({kRunId, 36}), std::nullopt);
  EXPECT_EQ(leader_->get_state().history.find_outcome({kRunId, 37}), Outcome::kSaved);
}

TEST_F(LeaderTest, HoldsFramesWhileTheAttemptWindowIsFull) {
  start_leader(std::vector<double>(200, 1));
  publish_frames(1, 10ms);
  for (std::uint32_t index = 0; index < 200; ++index) {
    receivers_missing_a_piece_.insert(ReceiverId{index});
  }
  publish_frames(70, 3ms);
  EXPECT_EQ(list_commands<AssignFrame>().size(), 1 + 40);
  receivers_missing_a_piece_.clear();
  advance_by(10ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 1 + 70);
}

TEST_F(LeaderTest, AFrameThatAnOutageHasLeftLittleTimeNeedsAWideMargin) {
  start_leader({1});
  publish_frame(3);  // Before the first save, both frames would wait.
  advance_by(10ms);
  receivers_missing_a_piece_ = {ReceiverId{0}};
  farm_.restart_timers(now_ - 2s, now_);
  publish_frame(2);
  advance_by(70ms);
  for (std::size_t index = 0; index < kSenderCount; ++index) {
    send_status(index, {{0, 100, 1550ms}, {1, 100, 1500ms}});
  }
  advance_by(2ms);
  const auto assignments = list_commands<AssignFrame>();
  ASSERT_EQ(assignments.size(), 3);
  EXPECT_EQ(assignments[2].key.frame_id, 1);
}

TEST_F(LeaderTest, OldFramesWaitForALeadersFirstSave) {
  start_leader({1, 1});
  receivers_missing_a_piece_ = {ReceiverId{0}, ReceiverId{1}};
  for (std::size_t index = 0; index < kSenderCount; ++index) {
    send_status(index, {{0, 100, 1500ms}, {1, 100, 1500ms}, {2, 100, 1400ms}});
  }
  advance_by(10ms);
  EXPECT_EQ(list_commands<AssignFrame>().size(), 2);
  receivers_missing_a_piece_.clear();
  advance_by(10ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 3);
}

TEST_F(LeaderTest, ANewLeaderNamesNoSenderThatHasNotReportedYet) {
  start_leader({1});
  farm_.restart_timers(now_, now_);
  up_sender_count_ = 1;
  const SenderStatus status{SenderId{0}, {}, kRunId, {{0, 100, 1690ms}}};
  leader_->handle_sender_status(status, now_);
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
  const Incarnation incarnation = leader_->get_state().receivers[0].incarnation;
  ASSERT_TRUE(leader_->propose_command(ShutDownReceiver{ReceiverId{0}, incarnation}, now_));
  ASSERT_TRUE(leader_->propose_command(
      RevokeAttempt{key, leader_->get_state().frames.at(key).attempt}, now_));
  advance_by(30ms);
  ASSERT_EQ(count_outcomes(Outcome::kTransferTimeout), 1);
  EXPECT_EQ(list_commands<DropFrames>()[0].senders.size(), kSenderCount);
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
  leader_.emplace(make_running_cluster(kSenderCount, {1}), BeginTerm{1}, farm_, timing_, kLongAgo,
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
  EXPECT_EQ(leader_->get_tracker().find_end_frame_id(), 40);
}

TEST_F(LeaderTest, ReportsAJumpOfAllSendersAsOneRange) {
  start_leader({1, 1});
  publish_frames(2, 100ms);
  next_frame_id_ = 1'000'000;
  publish_frames(20, 100ms);
  ASSERT_EQ(list_commands<DropFrames>().size(), 1);
  EXPECT_EQ(list_commands<DropFrames>()[0].range, (FrameRange{2, 999'999}));
}

}  // namespace
}  // namespace tfb
