#include "receiver/receiver.h"

#include <gmock/gmock.h>

#include "base/codec.h"
#include "protocol/messages.h"
#include "receiver/redelivery_queue.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr FrameKey kKey{1, 5};
constexpr AttemptId kAttempt{11};
constexpr std::uint64_t kToken = 9;
constexpr std::uint32_t kSlotCount = 2;

struct RecordedOutput : ReceiverOutput {
  void send_to_replica(ReplicaIndex /*replica*/, ByteView message) override {
    const auto node_report = std::get<NodeReport>(decode<NodeMessage>(message).value());
    if (const auto* handover = std::get_if<HandoverReport>(&node_report)) {
      handover_report = *handover;
    } else {
      report = std::get<ReceiverReport>(node_report);
    }
  }
  void connect_to_senders(ReceiverId /*receiver_id*/, Incarnation incarnation) override {
    connected_incarnations.push_back(incarnation);
  }
  void test_paths(const std::vector<SenderId>& senders) override { path_tests.push_back(senders); }
  void begin_assembly(const Assembly& assembly) override { assemblies.push_back(assembly.attempt); }
  void set_log_position(LogPosition /*position*/) override {}
  AssemblyProgress get_progress(AttemptId /*attempt*/) override { return progress; }
  void resume_assembly(AttemptId attempt) override { redials.push_back(attempt); }
  void cancel_assembly(AttemptId attempt) override { cancellations.push_back(attempt); }
  void offer_slot(SlotIndex /*slot_index*/, bool is_possible_redelivery) override {
    redelivery_marks.push_back(is_possible_redelivery);
  }
  bool withdraw_slot(SlotIndex /*slot_index*/) override { return is_withdrawable; }
  void clear_slot(SlotIndex /*slot_index*/) override {}
  void quarantine_slot(SlotIndex slot_index) override { quarantined_slots.push_back(slot_index); }
  void begin_backup(const Assembly& /*assembly*/) override {}
  void list_backups(std::uint64_t /*copy_token*/) override {}
  void find_backup(const StoredBackup& /*backup*/) override {}
  void delete_backup(const AttemptKey& /*backup*/) override {}
  void reach_fault_point(FaultPoint /*point*/) override {}

  bool is_withdrawable = false;
  AssemblyProgress progress;
  ReceiverReport report;
  HandoverReport handover_report;
  std::vector<Incarnation> connected_incarnations;
  std::vector<AttemptId> assemblies;
  std::vector<AttemptId> redials;
  std::vector<std::vector<SenderId>> path_tests;
  std::vector<AttemptId> cancellations;
  std::vector<bool> redelivery_marks;  // One per offer.
  std::vector<SlotIndex> quarantined_slots;
};

class ReceiverTest : public testing::Test {
 protected:
  void start_receiver(std::vector<StoredSlot> stored_slots = {},
                      std::uint32_t slot_count = kSlotCount) {
    receiver_.emplace(ReceiverOptions{.profile = {.slot_count = slot_count, .capacity_hz = 1},
                                      .process_token = kToken,
                                      .stored_slots = std::move(stored_slots)},
                      output_);
  }

  void receive_view(std::uint64_t assignment_count, std::vector<ListedFrame> frames) {
    view_.assignment_count = assignment_count;
    view_.frames = std::move(frames);
    ++view_.position;
    ASSERT_TRUE(receiver_->receive_message(encode(ReceiverMessage{view_}), now_));
    receiver_->advance_time(now_);
  }

  void build_frame() {
    start_receiver();
    receive_view(1, {{kKey, kAttempt}});
    receiver_->complete_assembly(kAttempt);
    receiver_->advance_time(now_);
  }

  // Builds and saves the frames 0 to 3, which have the slots with those indices.
  void save_group(std::uint32_t slot_count) {
    start_receiver({}, slot_count);
    view_.max_group_size = 4;
    std::vector<ListedFrame> frames;
    for (FrameId id = 0; id < 4; ++id) frames.push_back({{1, id}, AttemptId{id + 1}});
    receive_view(4, frames);
    for (ListedFrame& frame : frames) {
      receiver_->complete_assembly(std::exchange(frame.attempt, {}));
      frame.is_saved = true;
    }
    receiver_->advance_time(now_);
    receive_view(4, frames);
  }

  void release_slot(SlotIndex slot_index) {
    receiver_->release_slot(slot_index);
    receiver_->advance_time(now_);
  }

  std::ptrdiff_t count_reported_releases() const {
    return std::ranges::count(output_.report.slots, SlotStatus::kReleased, &SlotReport::status);
  }

  void supersede_with_saved_frame() {
    build_frame();
    receive_view(1, {{kKey, {}, true}});
    view_.incarnation = Incarnation{2};
    view_.process_token = kToken + 1;
    receive_view(0, {{kKey, {}, true}});
  }

  // The next view is from a log that has lost the save.
  void lose_save_decision() {
    build_frame();
    receive_view(1, {{kKey, {}, true}});
    output_.is_withdrawable = true;
    view_.loss_position = view_.position + 1;
  }

  void receive_reply(LogPosition position, std::vector<RequiredFrame> frames) {
    const ReceiverMessage reply{HandoverReply{position, std::move(frames)}};
    ASSERT_TRUE(receiver_->receive_message(encode(reply), now_));
    receiver_->advance_time(now_);
  }

  // Reports the exit of the worker of these slots, and advances the time to their redelivery.
  void lose_worker(const std::vector<SlotIndex>& slot_indices) {
    for (const SlotIndex slot_index : slot_indices) receiver_->record_worker_loss(slot_index);
    receiver_->advance_time(now_);
    receiver_->advance_time(now_ += kRedeliveryDelay);
  }

  // kKey has ended max_delivery_count workers, and waits for the scheduler's decision.
  void allow_quarantine(std::vector<ListedFrame> frames = {}) {
    receiver_->advance_time(now_);
    EXPECT_THAT(output_.report.workers.exhausted_frames, ElementsAre(kKey));
    EXPECT_THAT(output_.quarantined_slots, IsEmpty());
    frames.insert(frames.begin(), {.key = kKey, .is_saved = true, .is_quarantine_allowed = true});
    receive_view(view_.assignment_count, frames);
  }

  SlotStatus get_reported_status() const { return output_.report.slots.at(0).status; }

  TimePoint now_{1h};
  ReceiverView view_{.incarnation = Incarnation{1}, .process_token = kToken};
  RecordedOutput output_;
  std::optional<Receiver> receiver_;
};

TEST_F(ReceiverTest, ReportsTheReleasesOfAGroupTogether) {
  save_group(8);
  release_slot(0);
  const TimePoint report_time = now_ + 100ms;
  now_ += 99ms;
  release_slot(1);
  receive_view(4, view_.frames);
  EXPECT_EQ(count_reported_releases(), 0);
  EXPECT_EQ(receiver_->get_next_deadline(), report_time);
  receiver_->advance_time(report_time);
  EXPECT_EQ(count_reported_releases(), 2);
  EXPECT_EQ(output_.report.credit_limit, 10);
}

TEST_F(ReceiverTest, ReportsTheLastReleaseOfAGroupAtOnce) {
  save_group(8);
  for (SlotIndex index = 0; index < 4; ++index) release_slot(index);
  EXPECT_EQ(count_reported_releases(), 4);
}

TEST_F(ReceiverTest, ReportsAReleaseAtOnceWhileTheCreditIsScarce) {
  save_group(4);
  release_slot(0);
  EXPECT_EQ(count_reported_releases(), 1);
  release_slot(1);
  EXPECT_EQ(count_reported_releases(), 2);
  release_slot(2);
  EXPECT_EQ(count_reported_releases(), 2);
  receive_view(6, {view_.frames[2], view_.frames[3], {{1, 4}, kAttempt}, {{1, 5}, AttemptId{12}}});
  EXPECT_EQ(output_.report.credit_limit, 7);
}

TEST_F(ReceiverTest, DataConnectionsFollowEachRestoredIncarnationOfTheProcess) {
  start_receiver();
  for (const LogPosition registration_position : {5, 5, 2, 5}) {
    view_.incarnation = Incarnation{registration_position};
    receive_view(0, {});
  }
  EXPECT_THAT(output_.connected_incarnations,
              ElementsAre(Incarnation{5}, Incarnation{2}, Incarnation{5}));
}

TEST_F(ReceiverTest, TestsThePathsOfItsGroupOnceAndThenReportsThat) {
  receiver_.emplace(ReceiverOptions{.profile = {.slot_count = kSlotCount, .capacity_hz = 1},
                                    .sender_count = 8,
                                    .process_token = kToken,
                                    .can_test_paths = true},
                    output_);
  view_.receiver_id = ReceiverId{4};
  view_.path_test = {.position = 7, .group_count = 3};
  receive_view(0, {});
  receive_view(0, {});
  EXPECT_THAT(output_.path_tests, ElementsAre(ElementsAre(SenderId{1}, SenderId{4}, SenderId{7})));
  EXPECT_EQ(output_.report.path_test_position, 0);
  receiver_->complete_path_test();
  receiver_->advance_time(now_);
  EXPECT_EQ(output_.report.path_test_position, 7);
}

TEST_F(ReceiverTest, ReportsEachStallItsEndAndThatItLasts) {
  start_receiver();
  output_.progress.missing_senders = {SenderId{0}, SenderId{1}};
  receive_view(1, {{kKey, kAttempt}});
  const TimePoint start_time = now_;
  std::vector<std::int64_t> report_times_ms;
  while (now_ - start_time < 700ms) {
    if (now_ - start_time == 640ms) output_.progress.missing_senders.pop_back();
    const std::uint64_t sequence = output_.report.sequence;
    receiver_->advance_time(now_ += 1ms);
    if (output_.report.sequence > sequence) report_times_ms.push_back((now_ - start_time) / 1ms);
  }
  EXPECT_THAT(report_times_ms, ElementsAre(20, 180, 340, 500, 660, 680));
}

TEST_F(ReceiverTest, AClosedConnectionWaitsForTheNextReportAndLeavesTheSenderReachable) {
  start_receiver();
  receive_view(0, {});
  receiver_->handle_sender_disconnect(SenderId{3});
  receiver_->advance_time(now_ += kReceiverHeartbeatPeriod / 2);
  EXPECT_THAT(output_.report.lost_senders, IsEmpty());
  receiver_->advance_time(now_ += kReceiverHeartbeatPeriod / 2);
  EXPECT_THAT(output_.report.lost_senders, ElementsAre(SenderId{3}));
  EXPECT_THAT(output_.report.disconnected_senders, IsEmpty());
}

TEST_F(ReceiverTest, DeliversOnlyAfterTheCommit) {
  build_frame();
  EXPECT_EQ(get_reported_status(), SlotStatus::kComplete);
  EXPECT_THAT(output_.redelivery_marks, IsEmpty());
  receive_view(1, {{kKey, {}, true}});
  EXPECT_THAT(output_.redelivery_marks, ElementsAre(false));
}

TEST_F(ReceiverTest, RepeatsAnUnansweredReportWithBackoff) {
  build_frame();
  const TimePoint start_time = now_;
  std::vector<Duration> repeat_times;
  for (int count = 0; count < 3; ++count) {
    const std::uint64_t sequence = output_.report.sequence;
    now_ = receiver_->get_next_deadline();
    receiver_->advance_time(now_);
    EXPECT_EQ(output_.report.sequence, sequence + 1);
    repeat_times.push_back(now_ - start_time);
  }
  EXPECT_THAT(repeat_times, ElementsAre(80ms, 160ms, 320ms));
}

TEST_F(ReceiverTest, DiscardsARestoredFrameThatALaterViewOmits) {
  lose_save_decision();
  receive_view(1, {{kKey, {}, true}});
  receive_view(1, {});
  EXPECT_EQ(output_.report.credit_limit, 1 + kSlotCount);
}

TEST_F(ReceiverTest, DiscardsACompleteFrameThatWasRevoked) {
  build_frame();
  receive_view(1, {});
  EXPECT_THAT(output_.redelivery_marks, IsEmpty());
  EXPECT_EQ(output_.report.credit_limit, 1 + kSlotCount);
}

TEST_F(ReceiverTest, StartsAgainWhenAFrameReturnsWithANewAttempt) {
  start_receiver();
  receive_view(1, {{kKey, kAttempt}});
  receive_view(2, {{kKey, AttemptId{12}}});
  EXPECT_THAT(output_.cancellations, ElementsAre(kAttempt));
  EXPECT_THAT(output_.assemblies, ElementsAre(kAttempt, AttemptId{12}));
}

TEST_F(ReceiverTest, DoesNotFetchASavedFrameThatExceedsItsSlots) {
  start_receiver();
  receive_view(0, {{.key = kKey, .attempt = kAttempt, .is_saved = true, .frame_bytes = 64}});
  EXPECT_THAT(output_.assemblies, IsEmpty());
}

TEST_F(ReceiverTest, IncompleteFrameCausesNoProgressReportsAndARedialWhenComplete) {
  start_receiver();
  receive_view(1, {{.key = kKey, .attempt = kAttempt, .is_incomplete = true}});
  EXPECT_GT(receiver_->get_next_deadline(), now_ + Timing{}.progress_period);
  EXPECT_THAT(output_.redials, IsEmpty());
  receive_view(1, {{kKey, kAttempt}});
  EXPECT_EQ(receiver_->get_next_deadline(), now_ + Timing{}.progress_period);
  EXPECT_THAT(output_.redials, ElementsAre(kAttempt));
  EXPECT_THAT(output_.assemblies, ElementsAre(kAttempt));
}

TEST_F(ReceiverTest, IgnoresAnOlderView) {
  build_frame();
  view_.position = 0;
  receive_view(0, {});
  EXPECT_EQ(receiver_->get_counters().free_slot_count, kSlotCount - 1);
}

TEST_F(ReceiverTest, DeliversAStoredFrameOnlyIfTheLogListsIt) {
  start_receiver({{0, {1, 4}, StoredSlotState::kSealed}, {1, kKey, StoredSlotState::kSealed}});
  receive_view(0, {{kKey, {}, true}});
  EXPECT_THAT(output_.redelivery_marks, ElementsAre(true));
  view_.verdicts = {{output_.report.claims.at(0), CopyAction::kDelete}};
  receive_view(0, {{kKey, {}, true}});
  EXPECT_EQ(output_.report.credit_limit, 1);
}

TEST_F(ReceiverTest, ReservesASlotForASavedFrameThatItLost) {
  start_receiver();
  receive_view(0, {{kKey, {}, true}});
  EXPECT_EQ(get_reported_status(), SlotStatus::kMissing);
  EXPECT_EQ(output_.report.credit_limit, 1);
  receive_view(0, {{kKey, kAttempt, true}});
  receiver_->complete_assembly(kAttempt);
  receive_view(0, {{kKey, {}, true}});
  EXPECT_THAT(output_.redelivery_marks, ElementsAre(true));
}

TEST_F(ReceiverTest, GivesNoCreditForASlotThatAWorkerStillHolds) {
  start_receiver({{0, {1, 4}, StoredSlotState::kHeld, 1}});
  receive_view(0, {});
  EXPECT_EQ(output_.report.credit_limit, 1);
  receiver_->release_slot(0);
  receiver_->advance_time(now_);
  view_.verdicts = {{output_.report.claims.at(0), CopyAction::kDelete}};
  receive_view(0, {});
  EXPECT_EQ(output_.report.credit_limit, 2);
}

TEST_F(ReceiverTest, QuarantinesAFrameAfterThreeLostWorkers) {
  build_frame();
  receive_view(1, {{kKey, {}, true}});
  for (int count = 0; count < 2; ++count) lose_worker({0});
  receiver_->record_worker_loss(0);
  EXPECT_THAT(output_.redelivery_marks, ElementsAre(false, true, true));
  allow_quarantine();
  EXPECT_THAT(output_.quarantined_slots, ElementsAre(0));
  receiver_->complete_quarantine(0);
  receiver_->advance_time(now_);
  EXPECT_EQ(get_reported_status(), SlotStatus::kFailed);
}

TEST_F(ReceiverTest, RedeliveryDelayBeginsWhenAWorkerIsPresent) {
  build_frame();
  receive_view(1, {{kKey, {}, true}});
  receiver_->set_worker_status({.is_absent = true});
  lose_worker({0});
  receiver_->set_worker_status({});
  receiver_->advance_time(now_ += 1min);
  EXPECT_EQ(receiver_->get_next_deadline(), now_ + kRedeliveryDelay);
  receiver_->set_worker_status(
      {.is_absent = true});  // Short-lived workers must not postpone the offer for ever.
  now_ += kRedeliveryDelay - 1ms;
  receive_view(1, {{kKey, {}, true}});
  EXPECT_THAT(output_.redelivery_marks, ElementsAre(false));
  receiver_->advance_time(now_ += 1ms);
  EXPECT_THAT(output_.redelivery_marks, ElementsAre(false, true));
  EXPECT_GT(receiver_->get_next_deadline(), now_);
}

TEST_F(ReceiverTest, RedeliveryDelayDoesNotApplyToOtherFrames) {
  build_frame();
  receive_view(1, {{kKey, {}, true}});
  receiver_->record_worker_loss(0);
  receive_view(2, {{kKey, {}, true}, {{1, 6}, AttemptId{12}}});
  receiver_->complete_assembly(AttemptId{12});
  receive_view(2, {{kKey, {}, true}, {{1, 6}, {}, true}});
  EXPECT_THAT(output_.redelivery_marks, ElementsAre(false, false));
}

TEST_F(ReceiverTest, RedeliveryNeedsAViewAfterARestart) {
  start_receiver({{0, kKey, StoredSlotState::kHeld, 1}});
  lose_worker({0});
  EXPECT_THAT(output_.redelivery_marks, IsEmpty());
  receive_view(0, {{kKey, {}, true}});
  EXPECT_THAT(output_.redelivery_marks, ElementsAre(true));
}

TEST_F(ReceiverTest, SupersededProcessRedeliversOnlyALastCopy) {
  supersede_with_saved_frame();
  lose_worker({0});
  EXPECT_THAT(output_.redelivery_marks, ElementsAre(false));
  receive_reply(view_.position, {{kKey, true}});
  EXPECT_THAT(output_.redelivery_marks, ElementsAre(false, true));
}

TEST_F(ReceiverTest, DoesNotCountDeliveriesThatEndedWithTheReceiver) {
  start_receiver({{0, kKey, StoredSlotState::kSealed, 11, 2}});
  receive_view(0, {{kKey, {}, true}});
  EXPECT_THAT(output_.redelivery_marks, ElementsAre(true));
  EXPECT_THAT(output_.quarantined_slots, IsEmpty());
  receiver_->record_worker_loss(0);
  allow_quarantine();
  EXPECT_THAT(output_.quarantined_slots, ElementsAre(0));
}

TEST_F(ReceiverTest, QuarantinesAFrameThatAlwaysEndsTheReceiverToo) {
  start_receiver({{0, kKey, StoredSlotState::kSealed, 12, 0}});
  receive_view(0, {{kKey, {}, true}});
  allow_quarantine();
  EXPECT_THAT(output_.quarantined_slots, ElementsAre(0));
}

TEST_F(ReceiverTest, RestartKeepsTheDoubledDeliveryLimit) {
  for (const std::uint32_t loss_count : {5, 6}) {
    start_receiver({{0, kKey, StoredSlotState::kSealed, loss_count, loss_count}});
    receive_view(0,
                 {{.key = kKey, .is_saved = true, .delivery_counts = {.has_shared_loss = true}}});
    EXPECT_EQ(output_.report.workers.exhausted_frames.size(), loss_count - 5);
  }
}

TEST_F(ReceiverTest, AmbiguousLossesOfAnEarlierReleaseCountAsShared) {
  for (const std::uint32_t loss_count : {5, 6}) {
    start_receiver({{0, kKey, StoredSlotState::kSealed, loss_count, 1, loss_count - 1}});
    receive_view(0, {{kKey, {}, true}});
    EXPECT_EQ(output_.report.workers.exhausted_frames.size(), loss_count - 5);
  }
}

TEST_F(ReceiverTest, FrameDoesNotFailWithAnotherFrameOfItsWorker) {
  const ListedFrame other{{1, 6}, {}, true};
  start_receiver({{0, kKey, StoredSlotState::kSealed}, {1, other.key, StoredSlotState::kSealed}});
  receive_view(0, {{kKey, {}, true}, other});
  lose_worker({0, 1});
  EXPECT_EQ(output_.redelivery_marks.size(), 3);  // Only slot 0 has its second delivery.
  lose_worker({0});
  receiver_->release_slot(1);
  receiver_->advance_time(now_);
  EXPECT_EQ(get_reported_status(), SlotStatus::kReleased);
  lose_worker({0});
  allow_quarantine();
  EXPECT_EQ(output_.redelivery_marks.size(), 3 + 2);
  EXPECT_THAT(output_.quarantined_slots, ElementsAre(0));
}

TEST_F(ReceiverTest, DecisiveDeliveryWaitsForHalfTheWorkerTimeoutAfterAnAbandonment) {
  build_frame();
  receive_view(1, {{kKey, {}, true}});
  receiver_->record_worker_loss(0, /*is_abandoned=*/true);
  lose_worker({});
  ASSERT_EQ(output_.redelivery_marks.size(), 2);
  receiver_->record_worker_loss(0, /*is_abandoned=*/true);
  receiver_->advance_time(now_);
  const TimePoint stop_deadline = now_ + output_.report.workers.timeout / 2;
  receiver_->advance_time(stop_deadline - 1ms);
  EXPECT_EQ(output_.redelivery_marks.size(), 2);
  receiver_->advance_time(stop_deadline);
  EXPECT_EQ(output_.redelivery_marks.size(), 3);
}

TEST_F(ReceiverTest, DecisiveLossExhaustsItsFrameOnlyIfTheOverlappingDeliveryIsReleased) {
  const ListedFrame other{{1, 6}, {}, true};
  for (const bool is_released : {false, true}) {
    start_receiver(
        {{0, kKey, StoredSlotState::kHeld, 3, 2}, {1, other.key, StoredSlotState::kHeld, 1}});
    receiver_->set_worker_status({.held_slots = {{0}, {1}}});
    receive_view(0, {{kKey, {}, true}, other});
    lose_worker({0});
    EXPECT_THAT(output_.report.workers.exhausted_frames, IsEmpty());
    is_released ? receiver_->release_slot(1) : receiver_->record_worker_loss(1);
    receiver_->advance_time(now_);
    EXPECT_EQ(output_.report.workers.exhausted_frames.size(), is_released ? 1 : 0);
  }
}

TEST_F(ReceiverTest, FrameThatThreadsAbandonInTurnWaitsForASecondReceiver) {
  build_frame();
  receive_view(1, {{kKey, {}, true}});
  for (int count = 0; count < 3; ++count) lose_worker({0});
  receiver_->advance_time(now_ += 1h);
  allow_quarantine();
  EXPECT_THAT(output_.quarantined_slots, ElementsAre(0));
}

TEST_F(ReceiverTest, FrameIsNotOfferedWhileTheLogCanCommitItsRequeue) {
  constexpr AttemptId kBackup{30};
  const std::vector<ListedFrame> frames{{kKey, {}, true}, {{1, 6}, {}, true}};
  const auto& requests = output_.report.workers.requeue_requests;
  start_receiver({{0, kKey, StoredSlotState::kHeld}, {1, frames[1].key, StoredSlotState::kHeld}});
  receive_view(0, frames);
  receiver_->record_worker_loss(0);
  receiver_->advance_time(now_);
  EXPECT_THAT(requests, ElementsAre(RequeueRequest{kKey}));
  view_.backups = {{kKey, kBackup, true}};
  receive_view(0, frames);
  EXPECT_THAT(requests, ElementsAre(RequeueRequest{kKey}));
  receiver_->set_backup_status(kBackup, SlotStatus::kComplete);
  receiver_->advance_time(now_);
  receiver_->advance_time(now_ += 1h);
  EXPECT_THAT(requests, ElementsAre(RequeueRequest{kKey, kBackup}));
  EXPECT_THAT(output_.redelivery_marks, IsEmpty());
  view_.backups.clear();
  receive_view(0, frames);
  receiver_->advance_time(now_);
  EXPECT_THAT(requests, IsEmpty());
  EXPECT_THAT(output_.redelivery_marks, ElementsAre(true));
}

TEST_F(ReceiverTest, RequeuesNothingWithHalfOfTheSlotsFreeOrFourRequeuedFramesPerSlot) {
  const std::vector<ListedFrame> frames{{kKey, {}, true}, {{1, 6}, kAttempt}};
  const auto& requests = output_.report.workers.requeue_requests;
  start_receiver({{0, kKey, StoredSlotState::kHeld}});
  receiver_->record_worker_loss(0);
  receive_view(0, {frames[0]});
  EXPECT_THAT(requests, IsEmpty());
  view_.requeued_frame_count = 4 * kSlotCount;
  receive_view(1, frames);
  EXPECT_THAT(requests, IsEmpty());
  --view_.requeued_frame_count;
  receive_view(1, frames);
  EXPECT_THAT(requests, ElementsAre(RequeueRequest{kKey}));
}

TEST_F(ReceiverTest, SupersededProcessReportsItsWorkersRelease) {
  supersede_with_saved_frame();
  EXPECT_EQ(output_.handover_report.slots.at(0).status, SlotStatus::kComplete);
  receiver_->release_slot(0);
  receive_reply(view_.position, {{kKey, true}});
  EXPECT_EQ(output_.handover_report.slots.at(0).status, SlotStatus::kReleased);
  receive_reply(view_.position - 1, {});
  EXPECT_FALSE(receiver_->is_handed_over());
  receive_reply(view_.position, {});
  EXPECT_TRUE(receiver_->is_handed_over());
}

TEST_F(ReceiverTest, SupersededProcessDeliversOnlyALastCopy) {
  output_.is_withdrawable = true;
  supersede_with_saved_frame();
  receive_reply(view_.position, {{kKey, false}});
  EXPECT_THAT(output_.redelivery_marks, ElementsAre(false));
  receive_reply(view_.position, {{kKey, true}});
  EXPECT_THAT(output_.redelivery_marks, ElementsAre(false, true));
}

TEST_F(ReceiverTest, ConfirmsAFenceOnlyWithoutAWorkerAndOffersAgainAfterIt) {
  constexpr AttemptId kFence{20};
  build_frame();
  receive_view(1, {{kKey, {}, true}});
  receive_view(1, {{.key = kKey, .is_saved = true, .fence = kFence}});
  EXPECT_THAT(output_.report.workers.confirmed_fences, IsEmpty());
  lose_worker({0});
  EXPECT_THAT(output_.report.workers.confirmed_fences, ElementsAre(kFence));
  EXPECT_THAT(output_.redelivery_marks, ElementsAre(false));
  receive_view(1, {{kKey, {}, true}});
  EXPECT_THAT(output_.redelivery_marks, ElementsAre(false, true));
}

TEST_F(ReceiverTest, IdleWorkerIsBlockedUntilItAsksForAFrame) {
  start_receiver();
  receive_view(0, {});
  receiver_->set_worker_status({.has_open_offer = true, .has_unread_signal = true});
  receiver_->advance_time(now_);
  receiver_->advance_time(now_ += output_.report.workers.timeout - 1ms);
  EXPECT_FALSE(output_.report.workers.is_blocked);
  receiver_->advance_time(now_ += 1ms);
  receiver_->set_worker_status({.has_unread_signal = true});
  receiver_->advance_time(now_ += 1min);
  EXPECT_TRUE(output_.report.workers.is_blocked);
  receiver_->set_worker_status({});
  receiver_->advance_time(now_);
  EXPECT_FALSE(output_.report.workers.is_blocked);
}

TEST_F(ReceiverTest, TheWorkerTimeoutFollowsTheCapacityInTheLog) {
  build_frame();
  ASSERT_EQ(output_.report.workers.timeout, 6s);
  view_.capacity_hz = 0.125;
  receive_view(1, {{kKey, {}, true}});
  receiver_->set_worker_status({.held_slots = {{0, 1}}});
  receiver_->advance_time(now_);
  receiver_->advance_time(now_ += 47s);
  EXPECT_THAT(output_.report.workers.hung_workers, IsEmpty());
  receiver_->advance_time(now_ += 1s);
  EXPECT_EQ(output_.report.workers.hung_workers.size(), 1);
}

TEST_F(ReceiverTest, ReportsTheCreditOfAnAssignmentThatTheSameViewRevokes) {
  start_receiver();
  receive_view(0, {});
  receive_view(1, {});
  EXPECT_EQ(output_.report.credit_limit, kSlotCount + 1);
}

TEST_F(ReceiverTest, ViewsDoNotPostponeTheHeartbeat) {
  start_receiver();
  receive_view(0, {});
  const std::uint64_t first_sequence = output_.report.sequence;
  for (int count = 0; count < 12; ++count) {
    now_ += kReceiverHeartbeatPeriod / 4;
    receive_view(0, {});
  }
  EXPECT_EQ(output_.report.sequence, first_sequence + 3);
}

TEST_F(ReceiverTest, StopsActingWhenAnotherProcessRegisters) {
  build_frame();
  view_.incarnation = Incarnation{2};
  view_.process_token = kToken + 1;
  receive_view(0, {{kKey, {}, true}});
  EXPECT_TRUE(receiver_->is_superseded());
  EXPECT_THAT(output_.redelivery_marks, IsEmpty());
}

TEST_F(ReceiverTest, FetchesACorruptFrameAgainUnlessItIsUnsavedOrHeldByAWorker) {
  build_frame();
  EXPECT_FALSE(receiver_->discard_corrupt_frame(kKey));
  receive_view(1, {{kKey, {}, true}});
  EXPECT_FALSE(receiver_->discard_corrupt_frame(kKey));
  output_.is_withdrawable = true;
  EXPECT_FALSE(receiver_->discard_corrupt_frame({1, 6}));
  EXPECT_TRUE(receiver_->discard_corrupt_frame(kKey));
  receiver_->advance_time(now_);
  EXPECT_EQ(get_reported_status(), SlotStatus::kMissing);
  EXPECT_EQ(output_.report.credit_limit, kSlotCount);
  receive_view(1, {{kKey, AttemptId{12}, true}});
  EXPECT_THAT(output_.assemblies, ElementsAre(kAttempt, AttemptId{12}));
  EXPECT_FALSE(receiver_->discard_corrupt_frame(kKey));
}

TEST_F(ReceiverTest, CompletesTheFetchOfAFrameThatItAlreadyHas) {
  for (const StoredSlotState state : {StoredSlotState::kSealed, StoredSlotState::kHeld}) {
    start_receiver({{0, kKey, state}});
    receive_view(1, {{kKey, kAttempt, true}});
    EXPECT_THAT(output_.assemblies, IsEmpty());
    EXPECT_EQ(get_reported_status(), SlotStatus::kComplete);
    EXPECT_EQ(output_.report.slots.at(0).attempt, kAttempt);
    receive_view(1, {{kKey, {}, true}});
    receiver_->advance_time(now_ += kReceiverHeartbeatPeriod);
    EXPECT_THAT(output_.report.slots, IsEmpty());
  }
}

TEST(WorkerWatchdogTest, LockThatEndsWithoutADeliveryAddsNothingToTheNextHoldDuration) {
  WorkerWatchdog watchdog(/*capacity_hz=*/100);
  const TimePoint unlock_time = TimePoint{} + watchdog.get_timeout();
  watchdog.set_status({.held_slots = {HeldSlot{}}});
  watchdog.advance_time(TimePoint{});
  EXPECT_TRUE(watchdog.find_hung_worker(0, {}, unlock_time));

  watchdog.set_status({.has_open_offer = true});
  watchdog.advance_time(unlock_time);
  EXPECT_FALSE(watchdog.is_held(0));
  watchdog.set_status({.held_slots = {HeldSlot{}}});
  watchdog.advance_time(unlock_time);
  EXPECT_FALSE(watchdog.find_hung_worker(0, {}, unlock_time));
}

}  // namespace
}  // namespace tfb
