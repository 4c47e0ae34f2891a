#include <gmock/gmock.h>

#include "cluster_fixture.h"
#include "scheduler/copies/delivery_deferrer.h"
#include "scheduler/copies/frame_mover.h"
#include "scheduler/health/takeover_guard.h"
#include "scheduler/health/worker_monitor.h"

namespace tfb {
namespace {

using testing::IsEmpty;
using Verdict = TakeoverGuard::Verdict;

// Three receivers of 10 Hz. The first has saved kKey.
class SupervisionTest : public testing::Test {
 protected:
  SupervisionTest() {
    for (std::uint32_t index = 0; index < 3; ++index) {
      reports_.push_back({.receiver_id = ReceiverId{index},
                          .incarnation = state_.receivers[index].incarnation,
                          .credit_limit = kSlotCount});
    }
    save_frame(kKey, 0);
    advance_time(0s);
  }

  bool try_apply(const Command& command) {
    Effects effects;
    return apply_command(state_, command, effects);
  }

  void apply_commands(const auto& commands) {
    for (const auto& command : commands) EXPECT_TRUE(try_apply(command));
  }

  void save_frame(FrameKey key, std::uint32_t index) {
    const ReceiverRecord& receiver = state_.receivers[index];
    EXPECT_TRUE(try_apply(AssignFrame{key, ReceiverId{index}, receiver.incarnation,
                                      receiver.assignment_count + 1, kSlotCount}));
    EXPECT_TRUE(try_apply(SaveFrame{key, state_.frames.at(key).attempt}));
  }

  void advance_time(Duration duration) {
    now_ += duration;
    for (ReceiverReport& report : reports_) {
      ++report.sequence;
      farm_.record_report(report, true, now_);
    }
    mover_.advance_time(now_);
  }

  ReceiverReport& get_owner_report() {
    return reports_[to_integer(*state_.frames.at(kKey).receiver_id)];
  }

  FrameMove begin_move() {
    get_owner_report().workers.exhausted_frames = {kKey};
    advance_time(1ms);
    const FrameMove move = state_.moves.at(kKey);
    reports_[to_integer(move.receiver_id)].slots = {{kKey, move.attempt, SlotStatus::kComplete}};
    return move;
  }

  bool is_quarantine_allowed() { return state_.failures[kKey].is_quarantine_allowed; }

  // The incumbent's last status is `silence` old.
  Verdict request_sender_name(SenderActivity activity, Duration silence = 0s) {
    farm_.record_status(incumbent_status_, now_ += 250ms);
    guard_.record_status(incumbent_status_);
    return guard_.check_registration(RegisterSender{.process_token = 2, .activity = activity},
                                     now_ += silence);
  }

  TimePoint now_{1h};
  ClusterState state_ = make_running_cluster(1, {10, 10, 10});
  FarmMonitor farm_{{}};
  std::vector<ReceiverReport> reports_;
  SenderStatus incumbent_status_{.activity = SenderActivity::kPublishing};
  FrameMover mover_{
      state_, farm_, {}, [this](const Command& command, TimePoint) { return try_apply(command); }};
  TakeoverGuard guard_{state_, farm_, {}, now_};
};

TEST_F(SupervisionTest, MoveNeedsTheOwnersConfirmationOfThatAttempt) {
  const FrameMove first = begin_move();
  advance_time(1ms);
  advance_time(Timing{}.frame_deadline);
  const FrameMove second = begin_move();
  EXPECT_NE(second.receiver_id, first.receiver_id);
  reports_[0].workers.confirmed_fences = {first.attempt};
  advance_time(1ms);
  EXPECT_EQ(state_.frames.at(kKey).receiver_id, ReceiverId{0});
  reports_[0].workers.confirmed_fences = {second.attempt};
  advance_time(1ms);
  EXPECT_EQ(state_.frames.at(kKey).receiver_id, second.receiver_id);
  EXPECT_THAT(state_.receivers[0].frames, IsEmpty());
}

TEST_F(SupervisionTest, RestartOfTheOwnerCancelsAMove) {
  const FrameMove move = begin_move();
  RegisterReceiver registration = make_registration(0);
  registration.process_token = 2;
  registration.previous_incarnation = state_.receivers[0].incarnation;
  ASSERT_TRUE(try_apply(registration));
  EXPECT_FALSE(try_apply(FinishMove{kKey, move.attempt}));
}

TEST_F(SupervisionTest, FrameFailsOnASecondReceiverWhoseWorkersWork) {
  reports_[1].workers.has_last_delivery_failed = true;
  const FrameMove move = begin_move();
  EXPECT_EQ(move.receiver_id, ReceiverId{2});
  reports_[0].workers.confirmed_fences = {move.attempt};
  advance_time(1ms);
  EXPECT_FALSE(is_quarantine_allowed());
  reports_[2].workers.exhausted_frames = {kKey};
  advance_time(1ms);
  EXPECT_TRUE(is_quarantine_allowed());
}

TEST_F(SupervisionTest, FrameThatIsExhaustedDuringItsMoveIsDeliveredOnTheTarget) {
  ASSERT_TRUE(
      try_apply(SetWorkerFault{ReceiverId{0}, reports_[0].incarnation, WorkerFault::kFailing}));
  WorkerReport& workers = reports_[0].workers;
  workers.queued_frames = {kKey};
  advance_time(1ms);
  ASSERT_EQ(state_.moves.at(kKey).cause, ReturnCause::kQueued);
  workers.queued_frames.clear();
  workers.exhausted_frames = {kKey};
  workers.deliveries = {{kKey, {.lost_worker_count = 3}}};
  for (int index = 0; index < 2 && state_.moves.contains(kKey); ++index) {
    const FrameMove move = state_.moves.at(kKey);
    reports_[to_integer(move.receiver_id)].slots = {{kKey, move.attempt, SlotStatus::kComplete}};
    workers.confirmed_fences = {move.attempt};
    advance_time(1ms);
  }
  EXPECT_NE(state_.frames.at(kKey).receiver_id, ReceiverId{0});
  EXPECT_EQ(state_.failures.at(kKey).counts, DeliveryCounts{});
  EXPECT_THAT(state_.failures.at(kKey).receivers, testing::ElementsAre(ReceiverId{0}));
}

TEST_F(SupervisionTest, MoveOfAFrameThatAWorkerHasAcquiredFreesItsSlotAtOnce) {
  ASSERT_TRUE(
      try_apply(SetWorkerFault{ReceiverId{0}, reports_[0].incarnation, WorkerFault::kBlocked}));
  reports_[0].workers.queued_frames = {kKey};
  advance_time(1ms);
  const AttemptId attempt = state_.moves.at(kKey).attempt;
  reports_[0].workers.queued_frames.clear();
  reports_[0].view_position = to_integer(attempt) - 1;
  advance_time(1ms);
  ASSERT_TRUE(state_.moves.contains(kKey)) << "the owner has not seen the move";
  reports_[0].view_position = to_integer(attempt);
  advance_time(1ms);
  EXPECT_THAT(state_.moves, IsEmpty());
  EXPECT_EQ(state_.frames.at(kKey).receiver_id, ReceiverId{0});
}

TEST_F(SupervisionTest, FrameWaitsForASecondReceiverUntilItsTimeout) {
  reports_[1].credit_limit = reports_[2].credit_limit = 0;
  reports_[0].workers.exhausted_frames = {kKey};
  advance_time(1ms);
  advance_time(FrameMover::kSecondReceiverTimeout - 1ms);
  EXPECT_FALSE(is_quarantine_allowed());
  advance_time(1ms);
  EXPECT_TRUE(is_quarantine_allowed());
}

TEST_F(SupervisionTest, OneFrameFailsWhenExhaustedFramesFillTheFarm) {
  for (std::uint32_t frame_id = 0; frame_id < 3 * kSlotCount; ++frame_id) {
    if (frame_id > 0) save_frame({kRunId, frame_id}, frame_id % 3);
    reports_[frame_id % 3].workers.exhausted_frames.push_back({kRunId, frame_id});
  }
  advance_time(1ms);
  advance_time(1ms);
  EXPECT_EQ(state_.failures.size(), 1);
}

TEST_F(SupervisionTest, AutomaticDrainEndsWhenTheFarmNeedsTheCapacity) {
  WorkerMonitor monitor(state_, farm_, now_);
  state_.receivers[0].failed_healthy_count = state_.receivers[1].failed_healthy_count = 2;
  advance_time(10s);
  apply_commands(monitor.find_changes(15, now_));
  EXPECT_FALSE(state_.receivers[0].accepts_frames());
  EXPECT_TRUE(state_.receivers[1].accepts_frames());
  reports_.pop_back();
  advance_time(10s);
  apply_commands(monitor.find_changes(15, now_));
  EXPECT_TRUE(state_.receivers[0].accepts_frames());
}

TEST_F(SupervisionTest, DeliveryIsDeferredWhileTheHolderIsReported) {
  DeliveryDeferrer deferrer(state_, farm_);
  const HandoverReport report{{{kKey, {}, SlotStatus::kComplete}}, {kKey}};
  for (int count = 0; count < 3; ++count) {
    apply_commands(deferrer.record_handover(report, now_));
    apply_commands(deferrer.find_expired_deferrals(now_ += kHandoverTimeout - 1ms));
    EXPECT_TRUE(state_.deferrals.contains(kKey));
  }
  apply_commands(deferrer.find_expired_deferrals(now_ + 1ms));
  EXPECT_THAT(state_.deferrals, IsEmpty());
}

TEST_F(SupervisionTest, OnlyANewProcessReplacesABrieflySilentReceiver) {
  RegisterReceiver stray = make_registration(0);
  RegisterReceiver replacement = stray;
  stray.process_token = 2;
  replacement.process_token = 3;
  EXPECT_EQ(guard_.check_registration(stray, now_), Verdict::kWait);
  advance_time(1s);
  EXPECT_EQ(guard_.check_registration(replacement, now_), Verdict::kWait);
  farm_.record_probe(ReceiverId{0}, now_);
  EXPECT_EQ(guard_.check_registration(replacement, now_ + 400ms), Verdict::kWait);
  EXPECT_EQ(guard_.check_registration(stray, now_ + 1s), Verdict::kWait);
  EXPECT_EQ(guard_.check_registration(replacement, now_ + 1s), Verdict::kAdmit);
}

TEST_F(SupervisionTest, RestartedReplicaAdmitsOnlyRestartsBeforeTheNodesCanReconnect) {
  const FarmMonitor empty_farm{Timing{}};
  TakeoverGuard guard(state_, empty_farm, {}, now_);
  const auto check_verdicts = [&](auto registration) {
    registration.process_token = 2;
    EXPECT_EQ(guard.check_registration(registration, now_ + 1s), Verdict::kWait);
    registration.kind = RegistrationKind::kRestart;
    EXPECT_EQ(guard.check_registration(registration, now_ + 1s), Verdict::kAdmit);
    registration.kind = RegistrationKind::kTakeover;
    EXPECT_EQ(guard.check_registration(registration, now_ + 2s), Verdict::kAdmit);
  };
  check_verdicts(make_registration(0));
  check_verdicts(RegisterSender{});
}

TEST_F(SupervisionTest, WorkerGetsItsTimeoutAgainAfterAStallOfTheFarm) {
  WorkerMonitor monitor(state_, farm_, now_);
  for (ReceiverReport& report : reports_) report.workers = {5s, 1min, /*is_blocked=*/true};
  advance_time(1min);
  EXPECT_THAT(monitor.find_changes(15, now_), IsEmpty());
  reports_[1].workers = reports_[2].workers = {};
  advance_time(4999ms);
  EXPECT_THAT(monitor.find_changes(15, now_), IsEmpty());
  advance_time(1ms);
  apply_commands(monitor.find_changes(15, now_));
  EXPECT_EQ(state_.receivers[0].worker_fault, WorkerFault::kBlocked);
}

TEST_F(SupervisionTest, SenderWithoutPiecesDoesNotDisplaceAPausedOne) {
  EXPECT_EQ(request_sender_name(SenderActivity::kNoPieces, 1500ms), Verdict::kWait);
  EXPECT_EQ(request_sender_name(SenderActivity::kPublishing, 300ms), Verdict::kWait);
  EXPECT_EQ(request_sender_name(SenderActivity::kPublishing, 600ms), Verdict::kAdmit);
}

TEST_F(SupervisionTest, PublishingSenderDisplacesOnlyOneWithoutAReadout) {
  EXPECT_EQ(request_sender_name(SenderActivity::kPublishing), Verdict::kWait);
  Verdict verdict = Verdict::kWait;
  const TimePoint deadline = now_ + TakeoverGuard::kRefusalDelay;
  while (now_ <= deadline) {
    EXPECT_EQ(std::exchange(verdict, request_sender_name(SenderActivity::kPublishing)),
              Verdict::kWait);
  }
  EXPECT_EQ(verdict, Verdict::kRefuse);
  incumbent_status_.activity = SenderActivity::kRecoveredPieces;
  EXPECT_EQ(request_sender_name(SenderActivity::kPublishing), Verdict::kAdmit);
}

}  // namespace
}  // namespace tfb
