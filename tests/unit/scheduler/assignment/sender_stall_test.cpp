// One of eight senders stalls for less than the time after which it counts as down.
#include "leader_fixture.h"

namespace tfb {
namespace {

class SenderStallTest : public LeaderTest {
 protected:
  static constexpr std::size_t kStalledIndex = 7;

  SenderStallTest() {
    constexpr std::uint32_t kReceiverCount = 100;
    up_sender_count_ = kStalledIndex + 1;
    proposer_.emplace(
        make_running_cluster(up_sender_count_, std::vector<double>(kReceiverCount, 2)),
        BeginTerm{1}, farm_, timing_, now_, now_);
    advance_by(300ms);
    for (int count = 0; count < 50; ++count) publish_and_wait();
    first_blocked_id_ = next_frame_id_;
    up_sender_count_ = kStalledIndex;
  }

  void publish_and_wait() {
    publish_frame(next_frame_id_++, up_sender_count_);
    advance_by(10ms);
  }

  std::size_t count_early_assignments() const {
    return std::ranges::count(list_commands<AssignFrame>(), kUnknownBytes,
                              &AssignFrame::payload_bytes);
  }

  FrameId first_blocked_id_ = 0;
};

TEST_F(SenderStallTest, TheOthersSendTheirPiecesOnceItsStatusIsOverdue) {
  for (int count = 0; count < 5; ++count) publish_and_wait();
  EXPECT_EQ(count_early_assignments(), 0);
  for (int count = 0; count < 5; ++count) publish_and_wait();
  EXPECT_EQ(count_early_assignments(), 10);
}

TEST_F(SenderStallTest, AFrameThatLacksARunningSendersPieceWaits) {
  advance_by(100ms);
  publish_frame(next_frame_id_, kStalledIndex - 1);
  advance_by(50ms);
  EXPECT_EQ(count_early_assignments(), 0);
}

// Further attempts would lengthen the queue for the CPUs that the senders share.
TEST_F(SenderStallTest, NoFrameIsAssignedEarlyJustAfterMostSendersWereSilent) {
  up_sender_count_ = 1;
  advance_by(100ms);
  up_sender_count_ = kStalledIndex;
  for (int count = 0; count < 5; ++count) publish_and_wait();
  EXPECT_EQ(count_early_assignments(), 0);
}

TEST_F(SenderStallTest, ANewLeaderDoesNotAwaitTheStatusOfAStalledSender) {
  up_sender_count_ = 0;
  advance_by(100ms);
  const ClusterState state = proposer_->get_state();
  farm_.restart_timers(now_ - 100ms, now_);
  proposer_.emplace(state, BeginTerm{2}, farm_, timing_, now_ - 100ms, now_);
  advance_by(10ms);
  up_sender_count_ = kStalledIndex;
  for (int count = 0; count < 10; ++count) publish_and_wait();
  EXPECT_EQ(count_early_assignments(), 10);
}

TEST_F(SenderStallTest, AReceiverThatHasFailedTwiceGetsItsTurnFromEarlyAssignments) {
  ++up_sender_count_;
  const ReceiverId receiver_id{99};
  receivers_missing_a_piece_ = {receiver_id};
  for (int count = 0; count < 500 && list_commands<RevokeAttempt>().size() < 2; ++count)
    publish_and_wait();
  ASSERT_EQ(list_commands<RevokeAttempt>().size(), 2);
  receivers_missing_a_piece_.clear();
  const std::uint64_t failed_count = count_assignments(to_integer(receiver_id));
  for (int count = 0; count < 10; ++count) {
    up_sender_count_ = kStalledIndex;
    advance_by(70ms);
    publish_and_wait();
    ++up_sender_count_;
    send_status(kStalledIndex, {{next_frame_id_ - 1, 100}});
    advance_by(10ms);
  }
  ASSERT_EQ(count_early_assignments(), 10);
  EXPECT_GT(count_assignments(to_integer(receiver_id)), failed_count);
}

TEST_F(SenderStallTest, AnAttemptStaysWhileTheReadoutCatchesUp) {
  for (int count = 0; count < 10; ++count) publish_and_wait();
  const FrameKey key{kRunId, first_blocked_id_};
  edit_status_ = [&,
                  attempt = proposer_->get_state().frames.at(key).attempt](SenderStatus& status) {
    if (to_integer(status.sender_id) == kStalledIndex) status.unserved_attempts = {{key, attempt}};
  };
  ++up_sender_count_;
  advance_by(timing_.get_lag_timeout() / 2);
  EXPECT_TRUE(list_commands<RevokeAttempt>().empty());
  advance_by(timing_.get_lag_timeout());
  EXPECT_EQ(list_commands<RevokeAttempt>().size(), 1);
}

using LargeSenderOutageTest = LeaderTest;

TEST_F(LargeSenderOutageTest, AnExtentHasSpaceForThePieceOfTheAbsentSender) {
  constexpr std::uint64_t kLargePieceBytes = 40'000;
  ClusterState state = make_running_cluster(kSenderCount, {100});
  state.receivers[0].profile.slot_bytes = state.receivers[0].profile.buffer_bytes = 1 << 20;
  proposer_.emplace(state, BeginTerm{1}, farm_, timing_, now_, now_);
  advance_by(100ms);
  publish_frame(0, kSenderCount - 1);
  send_status(kSenderCount - 1, {{0, kLargePieceBytes}});
  advance_by(10ms);
  up_sender_count_ = kSenderCount - 1;
  publish_frame(1, up_sender_count_);
  advance_by(500ms);
  const AssignFrame assignment = list_commands<AssignFrame>().back();
  ASSERT_EQ(assignment.key.frame_id, 1);
  EXPECT_GT(assignment.frame_bytes, kLargePieceBytes);
}

}  // namespace
}  // namespace tfb
