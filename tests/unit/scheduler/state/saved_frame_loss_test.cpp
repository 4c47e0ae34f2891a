// A frame is neither fetched again nor recorded as lost while its owner may have it.
#include "cluster_fixture.h"
#include "scheduler/leader/command_proposer.h"

namespace tfb {
namespace {

// The owner of a saved frame has restarted with an empty buffer, and fetches it again.
class SavedFrameLossTest : public testing::Test {
 protected:
  SavedFrameLossTest() {
    ClusterState state = make_running_cluster(1, {1});
    Effects effects;
    const Incarnation incarnation = state.get_receiver(kOwner).incarnation;
    apply_command(state, AssignFrame{kKey, kOwner, incarnation, 1, 1, 64, 64}, effects);
    apply_command(state, SaveFrame{kKey, state.frames.at(kKey).attempt}, effects);
    apply_command(state, RegisterReceiver{make_registration(0).profile, 2, incarnation}, effects);
    elect_leader(state);
    send_report({kKey, {}, SlotStatus::kMissing});
  }

  void elect_leader(ClusterState state) {
    proposer_.emplace(std::move(state), BeginTerm{++term_}, farm_, timing_, now_, now_);
  }

  void send_report(const SlotReport& slot) {
    const ClusterState& state = proposer_->get_state();
    ReceiverReport report{kOwner, state.get_receiver(kOwner).incarnation, ++sequence_};
    report.slots = {slot};
    report.view_position = state.position;
    farm_.record_report(report, true, now_);
    proposer_->handle_receiver_change(kOwner, now_);
  }

  void report_missing_piece_for(Duration duration) {
    SenderStatus status{SenderId{0}, {}, kRunId};
    status.unserved_attempts = {{kKey, find_frame()->attempt}};
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      proposer_->handle_sender_status(status, now_);
    }
  }

  const FrameRecord* find_frame() const { return proposer_->get_state().find_frame(kKey); }

  const Timing timing_{};
  TimePoint now_{1h};
  FarmMonitor farm_{timing_};
  std::optional<CommandProposer> proposer_;
  std::uint64_t term_ = 0;
  std::uint64_t sequence_ = 0;
};

TEST_F(SavedFrameLossTest, NewLeaderIgnoresAReportFromBeforeTheLatestSave) {
  ASSERT_TRUE(proposer_->propose_command(SaveFrame{kKey, find_frame()->attempt}, now_));
  elect_leader(proposer_->get_state());
  EXPECT_EQ(find_frame()->attempt, AttemptId{});
  report_missing_piece_for(10s);
  EXPECT_NE(find_frame(), nullptr);
}

TEST_F(SavedFrameLossTest, FrameIsLostOnlyIfItsOwnerReportsThatItLacksThePiece) {
  const SlotReport building{kKey, find_frame()->attempt, SlotStatus::kBuilding, 0, {SenderId{0}}};
  send_report(building);
  report_missing_piece_for(10s);
  ASSERT_NE(find_frame(), nullptr);
  send_report(building);
  report_missing_piece_for(10ms);
  EXPECT_EQ(find_frame(), nullptr);
  EXPECT_EQ(proposer_->get_state()
                .partitions[0]
                .counters.release_counts[to_integer(ReleaseResult::kLost)],
            1);
}

}  // namespace
}  // namespace tfb
