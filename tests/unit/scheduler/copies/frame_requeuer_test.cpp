#include "scheduler/copies/frame_requeuer.h"

#include <gmock/gmock.h>

#include "cluster_fixture.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr FrameKey kOtherKey{kRunId, 1};
constexpr ReceiverId kOther{1};
constexpr DeliveryCounts kCounts{.lost_worker_count = 1, .has_shared_loss = true};

// Two receivers, which both have a redelivery. The first has lost kKey and kOtherKey once.
class FrameRequeuerTest : public testing::Test {
 protected:
  FrameRequeuerTest() {
    for (const ReceiverId id : {kOwner, kOther}) {
      reports_.push_back({.receiver_id = id,
                          .incarnation = state_.get_receiver(id).incarnation,
                          .credit_limit = kSlotCount,
                          .workers = {.has_redelivery = true}});
    }
    const Incarnation incarnation = reports_[0].incarnation;
    for (const FrameKey key : {kKey, kOtherKey}) {
      EXPECT_TRUE(try_apply(AssignFrame{key, kOwner, incarnation, key.frame_id + 1, kSlotCount}));
      EXPECT_TRUE(try_apply(SaveFrame{key, state_.frames.at(key).attempt}));
      EXPECT_TRUE(try_apply(RecordDeliveries{key, incarnation, kCounts}));
    }
  }

  bool try_apply(const Command& command) {
    Effects effects;
    return apply_command(state_, command, effects);
  }

  void advance_time(Duration duration = 1ms) {
    now_ += duration;
    for (ReceiverReport& report : reports_) {
      ++report.sequence;
      report.view_position = state_.position;
      farm_.record_report(report, true, now_);
    }
    requeuer_.advance_time(now_);
  }

  AttemptId request_backup(FrameKey key) {
    reports_[0].workers.requeue_requests = {{key}};
    advance_time();
    return state_.frames.at(key).copies.backups.at(0).attempt;
  }

  RequeueFrame requeue_frame(FrameKey key) {
    const AttemptId attempt = request_backup(key);
    EXPECT_TRUE(try_apply(SaveBackup{key, attempt}));
    reports_[0].workers.requeue_requests = {{key, attempt}};
    advance_time();
    reports_[0].workers.requeue_requests.clear();
    EXPECT_TRUE(state_.frames.at(key).is_requeued());
    return {key, reports_[0].incarnation, reports_[0].view_position, attempt};
  }

  void end_redelivery(ReceiverId id) {
    reports_[to_integer(id)].workers.has_redelivery = false;
    advance_time();
  }

  TimePoint now_{1h};
  ClusterState state_ = make_running_cluster(1, {10, 10});
  FarmMonitor farm_{{}};
  std::vector<ReceiverReport> reports_;
  FrameRequeuer requeuer_{state_, farm_,
                          [this](const Command& command, TimePoint) { return try_apply(command); }};
};

TEST_F(FrameRequeuerTest, SlotIsFreedOnlyWithTheOwnersSavedBackup) {
  ASSERT_TRUE(try_apply(AssignBackup{kOtherKey, kOther}));
  const AttemptId other_attempt = state_.frames.at(kOtherKey).copies.backups.at(0).attempt;
  ASSERT_TRUE(try_apply(SaveBackup{kOtherKey, other_attempt}));
  const AttemptId open_attempt = request_backup(kKey);
  reports_[0].workers.requeue_requests = {{kKey, open_attempt}, {kOtherKey, other_attempt}};
  advance_time();
  EXPECT_THAT(state_.get_receiver(kOwner).frames, ElementsAre(kKey, kOtherKey));
  ASSERT_TRUE(try_apply(SaveBackup{kKey, open_attempt}));
  advance_time();
  EXPECT_THAT(state_.get_receiver(kOwner).frames, ElementsAre(kOtherKey));
}

TEST_F(FrameRequeuerTest, FailedWriteIsRepeatedAfterADelay) {
  ASSERT_TRUE(
      try_apply(DiscardBackup{kKey, request_backup(kKey), BackupDiscardCause::kWriteFailed}));
  advance_time(FrameRequeuer::kWriteRetryDelay - 1ms);
  EXPECT_THAT(state_.frames.at(kKey).copies.backups, IsEmpty());
  advance_time();
  EXPECT_EQ(state_.frames.at(kKey).copies.backups.size(), 1);
}

TEST_F(FrameRequeuerTest, FramesReturnSinglyInFifoOrderWithinCreditAndKeepTheirCounts) {
  requeue_frame(kOtherKey);
  requeue_frame(kKey);
  reports_[1].credit_limit = 0;
  end_redelivery(kOther);
  EXPECT_THAT(state_.get_receiver(kOther).frames, IsEmpty());
  reports_[1].credit_limit = kSlotCount;
  advance_time();
  advance_time();
  EXPECT_THAT(state_.get_receiver(kOther).frames, ElementsAre(kOtherKey));
  EXPECT_THAT(state_.get_receiver(kOwner).requeued_frames, ElementsAre(kKey));
  EXPECT_EQ(state_.failures.at(kOtherKey).counts, kCounts);
}

TEST_F(FrameRequeuerTest, FramesWithoutACopyDoNotWaitForOtherRedeliveries) {
  for (const FrameKey key : {kKey, kOtherKey}) {
    const AttemptId attempt = requeue_frame(key).backup_attempt;
    ASSERT_TRUE(try_apply(ReleasePieces{key, PieceReleaseCause::kPieceMissing}));
    ASSERT_TRUE(try_apply(DiscardBackup{key, attempt, BackupDiscardCause::kFileLost}));
  }
  advance_time();
  EXPECT_THAT(state_.get_receiver(kOther).frames, ElementsAre(kKey, kOtherKey));
}

TEST_F(FrameRequeuerTest, FormerOwnerReadsItsOwnFileAndItsOldRequestIsRefused) {
  const RequeueFrame old_request = requeue_frame(kKey);
  ++reports_[0].credit_limit;
  end_redelivery(kOwner);
  EXPECT_EQ(state_.frames.at(kKey).copies.source_id, kOwner);
  EXPECT_FALSE(try_apply(old_request));
  ASSERT_TRUE(try_apply(SaveFrame{kKey, state_.frames.at(kKey).attempt}));
  EXPECT_FALSE(try_apply(old_request));
}

TEST_F(FrameRequeuerTest, ExhaustedReceiverGetsTheFrameAgainOnlyIfNoOtherIsInService) {
  requeue_frame(kKey);
  state_.failures.at(kKey).receivers = {kOther};
  end_redelivery(kOther);
  EXPECT_TRUE(state_.frames.at(kKey).is_requeued());
  ASSERT_TRUE(try_apply(ReceiverChanged{kOwner, /*is_draining=*/true, /*is_retired=*/false, 10}));
  advance_time();
  EXPECT_EQ(state_.frames.at(kKey).receiver_id, kOther);
}

TEST_F(FrameRequeuerTest, ReconstructionCountsOnlyAgainstAnOwnerThatLostEveryDelivery) {
  requeue_frame(kKey);
  reports_[0].workers.are_deliveries_failing = true;
  requeue_frame(kOtherKey);
  for (const FrameKey key : {kKey, kOtherKey}) {
    end_redelivery(kOther);
    ASSERT_TRUE(try_apply(SaveFrame{key, state_.frames.at(key).attempt}));
    ASSERT_TRUE(try_apply(ReleaseFrame{key, reports_[1].incarnation}));
    EXPECT_EQ(state_.get_receiver(kOwner).failed_healthy_count, key == kKey ? 0 : 1);
  }
}

}  // namespace
}  // namespace tfb
