#include <gtest/gtest-spi.h>

#include "cluster_fixture.h"
#include "scheduler/copies/frame_mover.h"

namespace tfb {
namespace {

// Receiver 0 fetches kKey again from the senders, and gets no byte.
class StalledFetchTest : public testing::Test {
 protected:
  StalledFetchTest() {
    for (std::uint32_t index = 0; index < 2; ++index) {
      reports_.push_back({ReceiverId{index}, state_.receivers[index].incarnation, 0, kSlotCount});
    }
    try_apply(AssignFrame{kKey, ReceiverId{0}, reports_[0].incarnation, 1, 1});
    try_apply(SaveFrame{kKey, get_frame().attempt});
    try_apply(RefetchFrame{kKey, reports_[0].incarnation});
    reports_[0].slots = {{kKey, get_frame().attempt, SlotStatus::kBuilding}};
  }

  bool try_apply(const Command& command) {
    Effects effects;
    return apply_command(state_, command, effects);
  }

  void advance_by(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      farm_.record_status({.missing_piece_position = missing_piece_position_}, now_);
      for (ReceiverReport& report : reports_) {
        ++report.sequence;
        farm_.record_report(report, true, now_);
      }
      mover_.advance_time(now_);
    }
  }

  const FrameRecord& get_frame() const { return state_.frames.at(kKey); }

  TimePoint now_{1h};
  ClusterState state_ = make_running_cluster(1, {1, 1});
  FarmMonitor farm_{{}};
  std::vector<ReceiverReport> reports_;
  LogPosition missing_piece_position_ = 0;
  FrameMover mover_{
      state_, farm_, {}, [this](const Command& command, TimePoint) { return try_apply(command); }};
};

TEST_F(StalledFetchTest, FrameMovesOnceItsOwnerHasConfirmedThatItLacksIt) {
  advance_by(FrameMover::kSenderFetchTimeout + 200ms);
  const FrameMove move = state_.moves.at(kKey);
  reports_[1].slots = {{kKey, move.attempt, SlotStatus::kComplete}};
  reports_[0].slots = {{kKey, {}, SlotStatus::kMissing}};
  EXPECT_FALSE(try_apply(RefetchFrame{kKey, reports_[0].incarnation}));
  advance_by(100ms);
  EXPECT_EQ(get_frame().receiver_id, ReceiverId{0});
  reports_[0].view_position = state_.position;
  advance_by(100ms);
  EXPECT_EQ(get_frame().receiver_id, ReceiverId{1});
}

TEST_F(StalledFetchTest, FrameStaysIfTheSourceMayBeTheCause) {
  missing_piece_position_ = state_.position;
  advance_by(1min);
  EXPECT_EQ(get_frame().attempt, reports_[0].slots[0].attempt);
}

// An expected failure: the owner first tries every source again, each with a doubled timeout.
TEST_F(StalledFetchTest, KnownIssueCancelledMoveDelaysTheNext) {
  const ReceiverId holder_id{1};
  ASSERT_TRUE(try_apply(AssignBackup{kKey, holder_id}));
  ASSERT_TRUE(try_apply(SaveBackup{kKey, AttemptId{state_.position}}));
  reports_[1].credit_limit = UINT64_MAX;
  const auto stall_fetch = [&] {
    reports_[0].slots = {{kKey, get_frame().attempt, SlotStatus::kBuilding}};
    advance_by(Timing().frame_deadline + 200ms);
  };
  ASSERT_TRUE(try_apply(ReleasePieces{kKey, PieceReleaseCause::kPieceMissing}));
  stall_fetch();
  ASSERT_TRUE(try_apply(ChangeSource{kKey, get_frame().attempt, holder_id}));
  stall_fetch();
  ASSERT_TRUE(state_.moves.contains(kKey));
  advance_by(Timing().frame_deadline + 200ms);
  ASSERT_FALSE(state_.moves.contains(kKey));
  ASSERT_TRUE(try_apply(RefetchFrame{kKey, reports_[0].incarnation, state_.position}));
  stall_fetch();
  const bool is_moving = state_.moves.contains(kKey);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_moving), "is_moving");
}

TEST_F(StalledFetchTest, MoveFromAnUnreachableOwnerTriesTheBackupAndTheSenders) {
  ASSERT_TRUE(try_apply(SaveFrame{kKey, get_frame().attempt}));
  ASSERT_TRUE(try_apply(AssignBackup{kKey, ReceiverId{1}}));
  ASSERT_TRUE(try_apply(SaveBackup{kKey, AttemptId{state_.position}}));
  ASSERT_TRUE(
      try_apply(SetWorkerFault{ReceiverId{0}, reports_[0].incarnation, WorkerFault::kFailing}));
  reports_[0].slots.clear();
  reports_[0].workers.queued_frames = {kKey};
  reports_[1].credit_limit = UINT64_MAX;
  advance_by(500ms);
  EXPECT_FALSE(state_.moves.at(kKey).source);
  advance_by(Timing().frame_deadline);
  EXPECT_EQ(state_.moves.at(kKey).source.value().holder_id, ReceiverId{1});
  advance_by(Timing().frame_deadline);
  const FrameMove move = state_.moves.at(kKey);
  EXPECT_TRUE(move.is_from_senders());
  reports_[1].slots = {{kKey, move.attempt, SlotStatus::kComplete}};
  advance_by(100ms);
  EXPECT_EQ(get_frame().receiver_id, ReceiverId{0}) << "the owner has not confirmed the move";
  reports_[0].workers.confirmed_fences = {move.attempt};
  advance_by(100ms);
  EXPECT_EQ(get_frame().receiver_id, ReceiverId{1});
}

}  // namespace
}  // namespace tfb
