#include "scheduler/copies/backup_planner.h"

#include <set>

#include "cluster_fixture.h"

namespace tfb {
namespace {

constexpr std::uint32_t kReceiverCount = 40;

// Drives a BackupPlanner in steps of 50 ms. Each receiver reports in every step.
class BackupPlannerTest : public testing::Test {
 protected:
  BackupPlannerTest() { begin_term(); }

  void begin_term() {
    planner_.emplace(state_, farm_, host_links_,
                     [this](const Command& command, TimePoint) { return apply_to_state(command); });
  }

  bool apply_to_state(const Command& command) {
    Effects effects;
    const bool is_applied = apply_command(state_, command, effects);
    for (const LedgerEvent& event : effects.events) planner_->record_event(event, now_);
    return is_applied;
  }

  // Frame n is saved on receiver n.
  void save_frames(std::uint32_t count) {
    for (std::uint32_t index = 0; index < count; ++index) {
      const FrameKey key{kRunId, index};
      apply_to_state(
          AssignFrame{key, ReceiverId{index}, state_.receivers[index].incarnation, 1, 1, 64, 64});
      ASSERT_TRUE(apply_to_state(SaveFrame{key, state_.frames.at(key).attempt}));
    }
    advance_by(50ms);
  }

  void release_frame(std::uint32_t index) {
    ASSERT_TRUE(apply_to_state(ReleaseFrame{{kRunId, index}, state_.receivers[index].incarnation}));
  }

  void silence_receivers(std::uint32_t count) {
    for (std::uint32_t index = 0; index < count; ++index) silent_ids_.insert(ReceiverId{index});
  }

  void advance_by(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 50ms) {
      farm_.record_position(state_.position, now_);
      SenderStatus status;
      status.queues.link_busy_percent = is_congested_ && !is_cpu_short_ ? 100 : 0;
      if (!is_sender_silent_) farm_.record_status(status, now_);
      for (const auto& [name, id] : state_.receiver_ids) {
        if (!silent_ids_.contains(id)) send_report(id);
      }
      planner_->advance_time(now_, is_congested_);
    }
  }

  std::size_t count_backups() const {
    std::size_t count = 0;
    for (const ReceiverRecord& receiver : state_.receivers) count += receiver.backups.size();
    return count;
  }

  const FrameCopies& get_copies() const { return state_.frames.at({kRunId, 0}).copies; }

  const Timing timing_{};
  TimePoint now_{1h};
  FarmMonitor farm_{timing_};
  ClusterState state_ = make_running_cluster(1, std::vector(kReceiverCount, 1.0));
  HostLinks host_links_{state_, farm_};
  std::optional<BackupPlanner> planner_;
  std::set<ReceiverId> silent_ids_;
  std::set<ReceiverId> cut_ids_;                        // They cannot reach the sender.
  SlotStatus reported_status_ = SlotStatus::kComplete;  // Of each open backup.
  bool are_receiver_copies_failing_ = false;
  bool are_second_backups_failing_ = false;
  bool is_congested_ = false;
  bool is_cpu_short_ = false;  // The cause of the congestion.
  bool is_sender_silent_ = false;

 private:
  void send_report(ReceiverId id) {
    ReceiverReport report{id, state_.get_receiver(id).incarnation, ++sequence_};
    report.sender_count = 1;
    if (cut_ids_.contains(id)) report.disconnected_senders = {SenderId{0}};
    for (const FrameKey key : state_.get_receiver(id).backups) {
      const FrameCopies& copies = state_.frames.at(key).copies;
      const BackupRecord& backup = *copies.find_backup(id);
      const bool is_failing = (are_receiver_copies_failing_ && backup.source_id) ||
                              (are_second_backups_failing_ && copies.backups[0].holder_id != id);
      const SlotStatus status = is_failing ? SlotStatus::kFailed : reported_status_;
      if (!backup.is_saved) report.backups.push_back({key, backup.attempt, status});
    }
    farm_.record_report(report, true, now_);
    planner_->handle_report(report, now_);
  }

  std::uint64_t sequence_ = 0;
};

TEST_F(BackupPlannerTest, FrameOfASilentOwnerGetsTwoBackupsAndKeepsItsOwner) {
  save_frames(1);
  silence_receivers(1);
  advance_by(kBackupDelay - 200ms);
  EXPECT_EQ(count_backups(), 0);
  advance_by(1s);
  EXPECT_EQ(count_backups(), 2);
  EXPECT_TRUE(get_copies().are_pieces_released);
  advance_by(1min);
  EXPECT_EQ(state_.frames.at({kRunId, 0}).receiver_id, ReceiverId{0});
  release_frame(0);
  EXPECT_EQ(count_backups(), 0);
}

TEST_F(BackupPlannerTest, ReceiversThatCannotReachASenderAreTheLastChoiceOfAHolder) {
  for (std::uint32_t index = 10; index < kReceiverCount; ++index)
    cut_ids_.insert(ReceiverId{index});
  save_frames(7);
  silence_receivers(7);
  advance_by(kBackupDelay + 2s);
  EXPECT_EQ(count_backups(), 14);
  for (const ReceiverId id : cut_ids_) EXPECT_TRUE(state_.get_receiver(id).backups.empty());
}

TEST_F(BackupPlannerTest, ElectionsDoNotProlongTheWaitForASecondBackup) {
  are_second_backups_failing_ = true;
  save_frames(1);
  silence_receivers(1);
  advance_by(kBackupDelay + 1s);
  ASSERT_TRUE(get_copies().backups.at(0).is_saved);
  begin_term();
  advance_by(500ms);
  EXPECT_FALSE(get_copies().are_pieces_released);
  for (int count = 0; count < 3; ++count) {
    begin_term();
    advance_by(kBackupDelay - 500ms);
  }
  EXPECT_TRUE(get_copies().are_pieces_released);
}

TEST_F(BackupPlannerTest, SilentHolderIsReplacedFromTheOtherOne) {
  save_frames(1);
  silence_receivers(1);
  advance_by(5s);
  const std::vector<BackupRecord> first_backups = get_copies().backups;
  silent_ids_.insert(first_backups.at(0).holder_id);
  advance_by(5s);
  ASSERT_EQ(count_backups(), 2);
  EXPECT_EQ(get_copies().backups[0].holder_id, first_backups[1].holder_id);
  EXPECT_EQ(get_copies().backups[1].source_id, first_backups[1].holder_id);
}

TEST_F(BackupPlannerTest, TransfersAreBoundedAndFirstBackupsComeFirst) {
  save_frames(20);
  silence_receivers(20);
  reported_status_ = SlotStatus::kBuilding;
  is_congested_ = true;
  advance_by(4s);
  EXPECT_EQ(count_backups(), 1);
  is_congested_ = false;
  advance_by(200ms);
  EXPECT_EQ(count_backups(), BackupPlanner::kMaxTransferCount);
  EXPECT_EQ(get_copies().backups.size(), 1);
  reported_status_ = SlotStatus::kWriting;
  advance_by(1s);
  EXPECT_EQ(count_backups(), 40);
  EXPECT_FALSE(get_copies().are_pieces_released);
}

// The sender seems to be down at most checks, at which no backup can start.
TEST_F(BackupPlannerTest, StartsThatAStallingSenderPreventsAreMadeUp) {
  save_frames(20);
  silence_receivers(20);
  is_congested_ = is_cpu_short_ = true;
  for (int cycle = 0; cycle < 9; ++cycle) {
    is_sender_silent_ = true;
    advance_by(950ms);
    is_sender_silent_ = false;
    advance_by(50ms);
  }
  advance_by(150ms);
  for (const auto& [key, frame] : state_.frames) EXPECT_FALSE(frame.copies.backups.empty());
}

TEST_F(BackupPlannerTest, StallOfAllWorkersCausesNoBackupButAWorkerThatStaysHungDoes) {
  save_frames(kReceiverCount);
  advance_by(1min);
  for (std::uint32_t index = 1; index < kReceiverCount; ++index) {
    release_frame(index);
    advance_by(200ms);
    ASSERT_EQ(count_backups(), 0);
  }
  advance_by(30s);
  EXPECT_EQ(count_backups(), 2);
}

TEST_F(BackupPlannerTest, MostWorkersHangWhileTheOthersCarryTheLoad) {
  constexpr std::uint32_t kHungCount = 30;
  save_frames(kHungCount);
  const ReceiverRecord& receiver = state_.receivers[kHungCount];
  for (FrameKey key{kRunId, 100}; key.frame_id < 170; ++key.frame_id) {
    apply_to_state(AssignFrame{key, ReceiverId{kHungCount}, receiver.incarnation,
                               receiver.assignment_count + 1, UINT64_MAX, 64, 64});
    apply_to_state(SaveFrame{key, state_.frames.at(key).attempt});
    apply_to_state(ReleaseFrame{key, receiver.incarnation});
    advance_by(100ms);
  }
  EXPECT_EQ(count_backups(), 2 * kHungCount);
}

TEST_F(BackupPlannerTest, SilenceOfAllReceiversCausesNoBackup) {
  save_frames(kReceiverCount);
  silence_receivers(kReceiverCount);
  advance_by(1min);
  silent_ids_.erase(silent_ids_.begin(), std::next(silent_ids_.begin(), 30));
  advance_by(500ms);
  silent_ids_.clear();
  advance_by(5s);
  EXPECT_EQ(count_backups(), 0);
}

TEST_F(BackupPlannerTest, FrameWithABackupIsNotLostAndItsDeliveryCannotBeAbandoned) {
  save_frames(1);
  advance_by(6s);
  EXPECT_FALSE(apply_to_state(
      ReleaseFrame{{kRunId, 0}, state_.receivers[0].incarnation, ReleaseResult::kLost}));
  EXPECT_FALSE(apply_to_state(AbandonFrame{{kRunId, 0}}));
}

TEST_F(BackupPlannerTest, AttemptThatLackedAPieceIsReplacedWithoutABackoff) {
  save_frames(1);
  reported_status_ = SlotStatus::kBuilding;
  are_receiver_copies_failing_ = true;
  advance_by(6s);
  planner_->record_missing_piece(SenderId{0}, {{kRunId, 0}, get_copies().backups.at(0).attempt},
                                 now_);
  for (int step = 0; step < 100 && !get_copies().are_pieces_released; ++step) advance_by(50ms);
  ASSERT_EQ(count_backups(), 2);
  EXPECT_EQ(get_copies().backups[0].source_id, ReceiverId{0});
}

}  // namespace
}  // namespace tfb
