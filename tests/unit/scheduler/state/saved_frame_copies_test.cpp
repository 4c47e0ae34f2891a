#include "leader_fixture.h"
#include "scheduler/leader/operator_requests.h"

namespace tfb {
namespace {

// kKey is saved on receiver 0, of three.
class SavedFrameCopiesTest : public LeaderTest {
 protected:
  void SetUp() override {
    is_reconstruction_stalled_ = true;
    start_leader({1, 1, 1});
    advance_by(1ms);
    propose_command(AssignFrame{kKey, ReceiverId{0}, get_incarnation(0), 1, 1, 64, 64});
    propose_command(SaveFrame{kKey, get_frame().attempt});
  }

  void propose_command(const Command& command) {
    ASSERT_TRUE(proposer_->propose_command(command, now_));
  }

  void save_backup(ReceiverId holder_id) {
    propose_command(AssignBackup{kKey, holder_id});
    propose_command(SaveBackup{kKey, get_frame().copies.backups.back().attempt});
  }

  void report_missing_frame() {
    propose_command(RefetchFrame{kKey, get_incarnation(0), proposer_->get_state().position});
  }

  CommandStatus retire_hung_receivers(const std::vector<std::uint32_t>& indices) {
    RetireRequest request;
    for (const std::uint32_t index : indices) {
      propose_command(ConditionObserved{NodeRole::kReceiver, index, NodeCondition::kWorkerHung});
      request.receivers.name_patterns.push_back(
          proposer_->get_state().receivers[index].profile.name);
    }
    const ReplicaOptions options{};
    return execute_operator_command({"retire", request}, {*proposer_, farm_, options, 0, now_})
        .status;
  }

  Incarnation get_incarnation(std::size_t index) const {
    return proposer_->get_state().receivers[index].incarnation;
  }
  const FrameRecord& get_frame() const { return proposer_->get_state().frames.at(kKey); }
};

TEST_F(SavedFrameCopiesTest, RunningHolderOfTheLastCopyIsNotRetired) {
  save_backup(ReceiverId{1});
  save_backup(ReceiverId{2});
  propose_command(ReleasePieces{kKey});
  report_missing_frame();
  EXPECT_EQ(retire_hung_receivers({1, 2}), CommandStatus::kRefused);
  EXPECT_EQ(retire_hung_receivers({1}), CommandStatus::kDone);
  EXPECT_EQ(retire_hung_receivers({2}), CommandStatus::kRefused);
  EXPECT_EQ(get_frame().copies.backups.size(), 1);
  propose_command(SaveFrame{kKey, get_frame().attempt});
  EXPECT_EQ(retire_hung_receivers({2}), CommandStatus::kDone);
  EXPECT_EQ(retire_hung_receivers({0}), CommandStatus::kRefused);
}

TEST_F(SavedFrameCopiesTest, PiecesOfTheSendersPermitARetirement) {
  save_backup(ReceiverId{1});
  EXPECT_EQ(retire_hung_receivers({0, 1}), CommandStatus::kDone);
}

TEST_F(SavedFrameCopiesTest, MoveEndsWhenItsSourceLacksTheFrame) {
  propose_command(BeginMove{kKey, ReceiverId{1}, get_incarnation(1), 1});
  report_missing_frame();
  EXPECT_TRUE(proposer_->get_state().moves.empty());
  EXPECT_NE(get_frame().attempt, AttemptId{});
}

}  // namespace
}  // namespace tfb
