// Moves in a farm whose slots are all in use.
#include "leader_fixture.h"
#include "scheduler/leader/receiver_scanner.h"

namespace tfb {
namespace {

// Receiver 0 has frames 1 and 0, which have ended its workers. Receiver 1 has frames 2 and 3.
class MovePriorityTest : public LeaderTest {
 protected:
  void SetUp() override {
    start_leader({1, 1});
    scanner_.emplace(*proposer_, farm_, timing_, now_);
    for (FrameId frame_id = 0; frame_id < 4; ++frame_id) {
      const FrameKey key{kRunId, frame_id};
      const ReceiverId id{static_cast<std::uint32_t>(frame_id / kSlotCount)};
      proposer_->propose_command(AssignFrame{key, id, get_state().get_receiver(id).incarnation,
                                             frame_id % kSlotCount + 1, kSlotCount, 64, 64},
                                 now_);
      ASSERT_TRUE(
          proposer_->propose_command(SaveFrame{key, get_state().frames.at(key).attempt}, now_));
    }
    for (std::uint32_t index = 0; index < 2; ++index) {
      reports_.push_back(
          {ReceiverId{index}, get_state().receivers[index].incarnation, 100, kSlotCount});
    }
    reports_[0].workers.exhausted_frames = {{kRunId, 1}, {kRunId, 0}};
    run_round(0s);
  }

  // In the order of Replica::advance_time.
  void run_round(Duration delay) {
    now_ += delay;
    for (ReceiverReport& report : reports_) {
      ++report.sequence;
      farm_.record_report(report, true, now_);
      proposer_->handle_receiver_change(report.receiver_id, now_);
    }
    scanner_->advance_time(0, now_);
    proposer_->advance_time(now_);
  }

  void release_frame(FrameId frame_id) {
    reports_[1].slots = {{{kRunId, frame_id}, {}, SlotStatus::kReleased}};
    ++reports_[1].credit_limit;
    run_round(1ms);
  }

  const ClusterState& get_state() const { return proposer_->get_state(); }

  std::optional<ReceiverScanner> scanner_;
  std::vector<ReceiverReport> reports_;
};

TEST_F(MovePriorityTest, OldestSavedFrameGetsAFreeSlotBeforeANewFrame) {
  publish_frame(4);
  release_frame(2);
  EXPECT_TRUE(get_state().moves.contains({kRunId, 0}));
  EXPECT_FALSE(get_state().frames.contains({kRunId, 4}));
}

TEST_F(MovePriorityTest, FrameDoesNotFailWhileThoseAheadOfItMove) {
  run_round(FrameMover::kSecondReceiverTimeout - 1s);
  release_frame(2);
  const AttemptId attempt = get_state().moves.at({kRunId, 0}).attempt;
  reports_[0].workers.confirmed_fences = {attempt};
  reports_[1].slots = {{{kRunId, 0}, attempt, SlotStatus::kComplete}};
  run_round(100ms);
  run_round(2s);
  EXPECT_FALSE(get_state().failures.contains({kRunId, 1}));
}

}  // namespace
}  // namespace tfb
