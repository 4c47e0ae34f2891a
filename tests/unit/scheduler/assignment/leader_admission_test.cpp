#include "leader_fixture.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A farm of 200 Hz without measurements has a window of the frames of 425 ms.
class LeaderAdmissionTest : public LeaderTest {
 protected:
  static constexpr std::uint32_t kReceiverCount = 200;
  static constexpr std::size_t kWindowCount = 85;

  void stall_all_attempts() {
    for (std::uint32_t index = 0; index < kReceiverCount; ++index) {
      receivers_missing_a_piece_.insert(ReceiverId{index});
    }
  }

  void publish_old_frame(FrameId frame_id, std::chrono::milliseconds age) {
    for (std::size_t index = 0; index < kSenderCount; ++index)
      send_status(index, {{frame_id, 100, age}});
  }

  // Sender 1 serves the oldest attempt once per `service_period`, while frames arrive at 100 Hz.
  void run_with_bottleneck(Duration duration, Duration service_period) {
    for (Duration time{}; time < duration; time += 1ms) {
      if (time % 10ms == 0ms) publish_frame(next_frame_id_++);
      stall_all_attempts();
      const auto& frames = proposer_->get_state().frames;
      const auto oldest = std::ranges::find_if(
          frames, [](const auto& entry) { return entry.second.attempt != AttemptId{}; });
      if (time % service_period == 0ms && oldest != frames.end()) {
        receivers_missing_a_piece_.erase(*oldest->second.receiver_id);
      }
      advance_by(1ms);
    }
  }
};

TEST_F(LeaderAdmissionTest, SilenceDoesNotOpenTheWindow) {
  start_leader(std::vector<double>(kReceiverCount, 1));
  stall_all_attempts();
  publish_frames(300, 0ms);
  advance_by(1100ms);
  EXPECT_EQ(proposer_->get_state().frames.size(), kWindowCount);
  EXPECT_LE(list_commands<RevokeAttempt>().size(), 3);
  receivers_missing_a_piece_.clear();
  advance_by(10ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 300);
}

TEST_F(LeaderAdmissionTest, AnOverloadShedsFramesUnsentAndNamesTheBottleneck) {
  state_sender_queues({{SenderId{1}, kOverloadedLink}});
  start_leader(std::vector<double>(kReceiverCount, 1));
  run_with_bottleneck(5s, 20ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 249);
  ASSERT_GT(count_outcomes(Outcome::kNoBandwidth), 100);
  for (const DropFrames& drop : list_commands<DropFrames>()) {
    EXPECT_EQ(drop.reason, Outcome::kNoBandwidth);
    EXPECT_THAT(drop.senders, ElementsAre(SenderId{1}));
  }
  EXPECT_LT(list_commands<SaveFrame>().back().age, 1350ms);
  EXPECT_EQ(list_commands<AssignFrame>().size(),
            count_outcomes(Outcome::kSaved) + proposer_->get_state().frames.size());
}

TEST_F(LeaderAdmissionTest, AStallLongerThanTheDeadlineSparesTheFramesOfAToleratedOutage) {
  start_leader(std::vector<double>(kReceiverCount, 1));
  stall_all_attempts();
  publish_frames(300, 10ms);
  receivers_missing_a_piece_.clear();
  advance_by(100ms);
  EXPECT_GE(count_outcomes(Outcome::kSaved), kToleratedOutage / 10ms);
}

TEST_F(LeaderAdmissionTest, ANewLeaderKeepsTheWindow) {
  start_leader(std::vector<double>(kReceiverCount, 1));
  run_with_bottleneck(2s, 20ms);
  const std::size_t open_count = proposer_->get_state().frames.size();
  ASSERT_LT(open_count, kWindowCount / 2);
  farm_.set_estimates(proposer_->get_estimates(now_));
  proposer_.emplace(ClusterState(proposer_->get_state()), BeginTerm{2}, farm_, timing_, now_, now_);
  publish_frames(100, 0ms);
  advance_by(5ms);
  EXPECT_EQ(proposer_->get_state().frames.size(), open_count);
}

TEST_F(LeaderAdmissionTest, ANewLeaderReplacesAnInheritedAttemptOfASilentReceiver) {
  start_leader({100, 100});
  silent_receivers_ = {ReceiverId{0}};
  publish_frames(1, 10ms);
  ASSERT_EQ(count_assignments(0), 1);
  proposer_.emplace(ClusterState(proposer_->get_state()), BeginTerm{2}, farm_, timing_, now_, now_);
  advance_by(timing_.stall_timeout + timing_.progress_period);
  EXPECT_EQ(count_assignments(1), 1);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 1);
}

TEST_F(LeaderAdmissionTest, ABacklogEntersTheWindowOldestFirstWithoutADrop) {
  start_leader(std::vector<double>(kReceiverCount, 1));
  for (FrameId frame_id = 0; frame_id < 180; ++frame_id) {
    publish_frame(frame_id, kSenderCount - 1);
    advance_by(5ms);
  }
  stall_all_attempts();
  publish_frames(180, 0ms);
  advance_by(10ms);
  const auto assignments = list_commands<AssignFrame>();
  ASSERT_NEAR(assignments.size(), kWindowCount, 1);
  EXPECT_EQ(assignments.back().key.frame_id, assignments.size() - 1);
  receivers_missing_a_piece_.clear();
  advance_by(10ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 180);
}

TEST_F(LeaderAdmissionTest, AFrameGetsOnlyALinkOnWhichItCanFinish) {
  link_rates_ = {{ReceiverId{0}, 384}, {ReceiverId{1}, 5 * 384}};  // 1 s and 200 ms per frame.
  start_leader({100, 100});
  publish_old_frame(0, 1000ms);
  publish_old_frame(1, 1550ms);
  advance_by(1ms);
  EXPECT_EQ(count_assignments(0), 0);
  EXPECT_EQ(count_assignments(1), 1);
  ASSERT_EQ(list_commands<DropFrames>().size(), 1);
  EXPECT_EQ(list_commands<DropFrames>()[0].range.first, 1);
}

TEST_F(LeaderAdmissionTest, AYoungFrameThatNoLinkCanCarryLacksNoPiece) {
  link_rates_ = {{ReceiverId{0}, 192}};  // 2 s per frame.
  measured_wire_time_ = 2s;
  start_leader({100});
  publish_frames(1, 50ms);
  ASSERT_EQ(count_assignments(0), 1) << "one attempt measures the link";
  publish_frame(1, kSenderCount - 1);
  advance_by(5ms);
  publish_frames(1, 1ms);
  EXPECT_EQ(count_outcomes(Outcome::kNoBandwidth), 1);
}

TEST_F(LeaderAdmissionTest, TheTimeBehindTheWindowIsNoWaitForCredit) {
  start_leader({1});
  is_reconstruction_stalled_ = true;
  ASSERT_TRUE(proposer_->propose_command(
      RegisterReceiver{{"second", {}, kSlotCount, kSlotBytes, 1}, 1}, now_));
  advance_by(100ms);
  stall_all_attempts();
  up_sender_count_ = 0;  // No attempt is revoked while a sender is silent.
  publish_frames(10, 0ms);
  advance_by(2 * timing_.credit_wait);
  ASSERT_EQ(proposer_->get_state().frames.size(), 2);
  receivers_missing_a_piece_.clear();
  advance_by(timing_.credit_wait / 2);
  is_reconstruction_stalled_ = false;
  advance_by(20ms);
  EXPECT_THAT(list_commands<DropFrames>(), IsEmpty());
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 10);
}

TEST_F(LeaderAdmissionTest, AFinishedAttemptIsNotSavedOnAReceiverThatIsKnownToBeDead) {
  start_leader({1, 1});
  silent_receivers_ = {ReceiverId{0}};
  publish_frames(1, 1ms);
  const ClusterState state = proposer_->get_state();
  ReceiverReport report{ReceiverId{0}, state.receivers[0].incarnation, UINT64_MAX, kSlotCount};
  report.slots = {{{kRunId, 0}, state.frames.begin()->second.attempt, SlotStatus::kComplete}};
  farm_.record_report(report, true, now_);
  farm_.record_receiver_disconnect(ReceiverId{0});
  proposer_.emplace(state, BeginTerm{2}, farm_, timing_, now_, now_);
  advance_by(50ms);
  EXPECT_EQ(count_assignments(1), 1);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 1);
}

}  // namespace
}  // namespace tfb
