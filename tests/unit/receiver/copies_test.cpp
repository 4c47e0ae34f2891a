// What a receiver does with the copies of saved frames.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/codec.h"
#include "receiver/orphan_loader.h"
#include "receiver/receiver.h"
#include "receiver/view_journal.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr FrameKey kKey{1, 5};
constexpr AttemptId kAttempt{11};
constexpr std::uint64_t kToken = 9;

struct CopyOutput : ReceiverOutput {
  void send_to_replica(ReplicaIndex /*replica*/, ByteView message) override {
    const auto node_report = std::get<NodeReport>(decode<NodeMessage>(message).value());
    if (const auto* own = std::get_if<ReceiverReport>(&node_report)) report = *own;
  }
  void connect_to_senders(ReceiverId /*receiver_id*/, Incarnation /*incarnation*/) override {}
  void begin_assembly(const Assembly& assembly) override { assemblies.push_back(assembly); }
  void set_log_position(LogPosition /*position*/) override {}
  AssemblyProgress get_progress(AttemptId /*attempt*/) override { return {}; }
  void resume_assembly(AttemptId /*attempt*/) override {}
  void cancel_assembly(AttemptId /*attempt*/) override {}
  void offer_slot(SlotIndex /*slot_index*/, bool /*is_possible_redelivery*/) override {
    ++offer_count;
  }
  bool withdraw_slot(SlotIndex /*slot_index*/) override { return !is_slot_held; }
  void clear_slot(SlotIndex /*slot_index*/) override {}
  void quarantine_slot(SlotIndex /*slot_index*/) override { ++quarantine_count; }
  void list_backups(std::uint64_t /*copy_token*/) override {}
  void find_backup(const AttemptKey& /*backup*/) override {}
  void begin_backup(const Assembly& assembly) override { assemblies.push_back(assembly); }
  void delete_backup(const AttemptKey& /*backup*/) override { ++deletion_count; }
  void reach_fault_point(FaultPoint /*point*/) override {}

  ReceiverReport report;
  std::vector<Assembly> assemblies;
  int offer_count = 0;
  int deletion_count = 0;
  int quarantine_count = 0;
  bool is_slot_held = false;
};

// The receiver's cluster file lists the senders c, b and a.
class ReceiverCopiesTest : public testing::Test {
 protected:
  void start_receiver(std::vector<StoredSlot> stored_slots = {}, std::uint32_t slot_count = 1) {
    receiver_.emplace(ReceiverOptions{.profile = {.slot_count = slot_count, .capacity_hz = 1},
                                      .sender_count = 3,
                                      .process_token = kToken,
                                      .stored_slots = std::move(stored_slots),
                                      .journal_memory = journal_memory_,
                                      .sender_names = {"c", "b", "a"}},
                      output_);
  }

  void receive_message(const ReceiverMessage& message) {
    ASSERT_TRUE(receiver_->receive_message(encode(message), now_));
    receiver_->advance_time(now_);
  }

  void receive_view(std::vector<ListedFrame> frames, std::vector<ListedFrame> backups = {}) {
    view_.frames = std::move(frames);
    view_.backups = std::move(backups);
    ++view_.position;
    receive_message(view_);
  }

  // The slots are filled by attempts that refetch the frames.
  void refetch_frames(std::vector<ListedFrame> frames) {
    receive_view(frames);
    for (ListedFrame& frame : frames)
      receiver_->complete_assembly(std::exchange(frame.attempt, {}));
    receive_view(frames);
  }

  void add_orphaned_backup() {
    view_.loss_position = view_.position = 100;
    receive_view({});
    receiver_->add_stored_backup({kKey, kAttempt});
    receiver_->advance_time(now_);
    ASSERT_THAT(output_.assemblies, IsEmpty());
    receive_message(OrphanedBackups{{kAttempt}});
  }

  // Slot 0 of 2 has a frame whose save a recovery has lost.
  void add_orphaned_frame(StoredSlotState state, std::vector<FrameKey> conflicting_frames) {
    journal_memory_.resize(kReceiverJournalBytes);
    start_receiver({{0, kKey, state}}, 2);
    receive_view({{.key = kKey, .is_saved = true}});
    view_.gap_end_position = view_.position = 100;
    view_.conflicting_frames = std::move(conflicting_frames);
    receive_view({});
    output_.offer_count = 0;
  }

  // The receiver has begun to build the listed frame with kKey, and must deliver it.
  void expect_delivery_of_listed_frame() {
    ASSERT_EQ(output_.assemblies.size(), 1);
    ASSERT_EQ(output_.offer_count, 0);
    receiver_->complete_assembly(kAttempt);
    receive_view({{.key = kKey, .is_saved = true}});
    EXPECT_EQ(output_.offer_count, 1);
    EXPECT_THAT(output_.report.slots, IsEmpty());
  }

  TimePoint now_{1h};
  ReceiverView view_{.incarnation = Incarnation{1}, .process_token = kToken};
  CopyOutput output_;
  Bytes journal_memory_;
  std::optional<Receiver> receiver_;
};

TEST_F(ReceiverCopiesTest, PiecesKeepTheirIdsIfTheClusterFileHasAnotherOrderThanTheLog) {
  start_receiver();
  ListedFrame frame{.key = kKey,
                    .attempt = kAttempt,
                    .is_saved = true,
                    .senders = {SenderId{0}, SenderId{1}},
                    .sender_names = {"a", "b"}};
  ListedFrame backup = frame;
  backup.is_saved = false;
  receive_view({frame}, {backup});
  ASSERT_EQ(output_.assemblies.size(), 2);
  for (const Assembly& assembly : output_.assemblies) {
    EXPECT_THAT(assembly.senders, ElementsAre(SenderId{1}, SenderId{2}));
    EXPECT_THAT(assembly.piece_ids, ElementsAre(SenderId{1}, SenderId{0}));
    EXPECT_TRUE(assembly.is_saved);
  }
}

TEST_F(ReceiverCopiesTest, OrphanedBackupIsDeliveredOnceAndDeletedAfterItsRelease) {
  start_receiver();
  add_orphaned_backup();
  ASSERT_EQ(output_.assemblies.size(), 1);
  EXPECT_EQ(output_.report.credit_limit, 0);
  EXPECT_THAT(output_.report.slots, IsEmpty());
  EXPECT_EQ(receiver_->find_listed_backup(kKey).value().attempt, kAttempt);
  receive_view({});
  receiver_->complete_assembly(kAttempt);
  now_ += 1h;
  receive_view({});
  EXPECT_EQ(output_.offer_count, 1);
  EXPECT_EQ(output_.deletion_count, 0);
  receiver_->release_slot(0);
  receive_message(OrphanedBackups{{kAttempt}});
  EXPECT_EQ(output_.deletion_count, 1);
  EXPECT_EQ(output_.assemblies.size(), 1);
  EXPECT_EQ(output_.report.credit_limit, 1);
}

TEST_F(ReceiverCopiesTest, OrphanedBackupThatCannotBeLoadedFreesItsSlotAndStays) {
  start_receiver();
  add_orphaned_backup();
  now_ += OrphanLoader::kStallTimeout;
  receive_message(OrphanedBackups{{kAttempt}});
  EXPECT_EQ(output_.report.credit_limit, 1);
  now_ += OrphanLoader::kRetryDelay;
  receive_view({});
  ASSERT_EQ(output_.assemblies.size(), 2);
  receiver_->complete_assembly(kAttempt);
  receiver_->discard_corrupt_slot(0);
  receive_view({});
  EXPECT_EQ(output_.report.credit_limit, 1);
  EXPECT_EQ(output_.deletion_count, 0);
}

TEST_F(ReceiverCopiesTest, ConflictingFrameIsNotOfferedIfARestartPrecedesItsQuarantine) {
  journal_memory_.resize(kReceiverJournalBytes);
  const std::vector<StoredSlot> slots{{0, kKey, StoredSlotState::kSealed}};
  start_receiver(slots);
  receive_view({{.key = kKey, .is_saved = true}});
  output_.offer_count = 0;
  start_receiver(slots);
  view_.gap_end_position = view_.position = 100;
  view_.conflicting_frames = {kKey};
  receive_view({});
  ASSERT_EQ(output_.quarantine_count, 1);
  ASSERT_EQ(output_.offer_count, 0);
  start_receiver(slots);
  view_.gap_end_position = 0;
  view_.conflicting_frames.clear();
  receive_view({});
  EXPECT_EQ(output_.offer_count, 0);
  EXPECT_EQ(output_.quarantine_count, 2);
}

TEST_F(ReceiverCopiesTest, FrameIsNotBuiltUntilTheConflictingFrameWithItsKeyIsQuarantined) {
  add_orphaned_frame(StoredSlotState::kSealed, {kKey});
  receive_view({{.key = kKey, .attempt = kAttempt}});
  EXPECT_THAT(output_.assemblies, IsEmpty());
  receiver_->complete_quarantine(0);
  receiver_->advance_time(now_);
  expect_delivery_of_listed_frame();
  EXPECT_EQ(output_.quarantine_count, 1);
}

TEST_F(ReceiverCopiesTest, ConflictingFrameIsNotTakenForARefetchedFrameAfterARestart) {
  add_orphaned_frame(StoredSlotState::kSealed, {kKey});
  const ListedFrame frame{.key = kKey, .attempt = kAttempt, .is_saved = true};
  receive_view({frame});
  start_receiver({{0, kKey, StoredSlotState::kSealed}}, 2);
  view_.conflicting_frames.clear();
  receive_view({frame});
  EXPECT_EQ(output_.quarantine_count, 2);
  EXPECT_THAT(output_.report.unplaced_frames, ElementsAre(kKey));
  EXPECT_THAT(output_.report.slots, IsEmpty());
  receiver_->complete_quarantine(0);
  receiver_->advance_time(now_);
  expect_delivery_of_listed_frame();
}

// While a run's start is open, a key is no conflict before its outcome.
TEST_F(ReceiverCopiesTest, FrameIsNotBuiltWhileAWorkerHoldsAnOrphanedFrameWithItsKey) {
  output_.is_slot_held = true;
  add_orphaned_frame(StoredSlotState::kHeld, {});
  receive_view({{.key = kKey, .attempt = kAttempt}});
  EXPECT_THAT(output_.assemblies, IsEmpty());
  receiver_->release_slot(0);
  receiver_->advance_time(now_);
  expect_delivery_of_listed_frame();
}

TEST_F(ReceiverCopiesTest, ReleaseOfAConflictingFrameDuringARestartIsNotReported) {
  output_.is_slot_held = true;
  add_orphaned_frame(StoredSlotState::kHeld, {kKey});
  start_receiver({{0, kKey, StoredSlotState::kReleased}}, 2);
  receive_view({{.key = kKey, .attempt = kAttempt, .is_saved = true}});
  expect_delivery_of_listed_frame();
}

TEST_F(ReceiverCopiesTest, ConflictLastsAcrossARestartUntilItsFrameIsQuarantined) {
  add_orphaned_frame(StoredSlotState::kSealed, {kKey});
  EXPECT_TRUE(receiver_->has_conflicting_frame(kKey));
  start_receiver({{0, kKey, StoredSlotState::kSealed}}, 2);
  EXPECT_TRUE(receiver_->has_conflicting_frame(kKey));
  receive_view({{.key = kKey, .attempt = kAttempt}});
  receiver_->complete_quarantine(0);
  receiver_->advance_time(now_);
  expect_delivery_of_listed_frame();
  EXPECT_FALSE(receiver_->has_conflicting_frame(kKey));
}

TEST_F(ReceiverCopiesTest, SupersededProcessTakesAConflictFromItsLastView) {
  add_orphaned_frame(StoredSlotState::kSealed, {});
  EXPECT_FALSE(receiver_->has_conflicting_frame(kKey));
  view_.is_retired = true;
  view_.conflicting_frames = {kKey};
  receive_view({});
  ASSERT_TRUE(receiver_->is_superseded());
  EXPECT_TRUE(receiver_->has_conflicting_frame(kKey));
}

TEST_F(ReceiverCopiesTest, SavedFrameIsDeliveredIfARestoredLogListsItAsInTransfer) {
  journal_memory_.resize(kReceiverJournalBytes);
  const std::vector<StoredSlot> slots{{0, kKey, StoredSlotState::kSealed}};
  start_receiver(slots);
  receive_view({{.key = kKey, .is_saved = true}});
  start_receiver(slots);
  output_.offer_count = 0;
  view_.gap_end_position = view_.position = 100;
  receive_view({{.key = kKey, .attempt = kAttempt}});
  EXPECT_EQ(output_.offer_count, 1);
  EXPECT_THAT(output_.assemblies, IsEmpty());
  start_receiver(slots);
  view_.gap_end_position = 0;
  receive_view({});
  EXPECT_EQ(output_.offer_count, 2);
  EXPECT_EQ(output_.quarantine_count, 0);
}

TEST_F(ReceiverCopiesTest, ShutdownWaitsForTheReleaseOfAnOrphanedFrame) {
  add_orphaned_frame(StoredSlotState::kSealed, {});
  ASSERT_THAT(ViewJournal(journal_memory_).get_knowledge().orphaned_frames, ElementsAre(kKey));
  ASSERT_FALSE(receiver_->is_drained());
  view_.is_shutting_down = true;
  receive_view({});
  EXPECT_FALSE(receiver_->is_drained());
  EXPECT_EQ(output_.report.orphaned_frame_count, 1);
  receiver_->release_slot(0);
  receiver_->advance_time(now_);
  EXPECT_TRUE(receiver_->is_drained());
  EXPECT_EQ(output_.report.orphaned_frame_count, 0);
}

TEST_F(ReceiverCopiesTest, ShutdownWaitsForTheQuarantineOfAConflictingFrame) {
  view_.is_shutting_down = true;
  add_orphaned_frame(StoredSlotState::kSealed, {kKey});
  EXPECT_FALSE(receiver_->is_drained());
  receiver_->complete_quarantine(0);
  receiver_->advance_time(now_);
  EXPECT_TRUE(receiver_->is_drained());
  EXPECT_EQ(output_.report.orphaned_frame_count, 0);
}

TEST_F(ReceiverCopiesTest, ShutdownWaitsForALoadedOrphanedBackupAndLoadsNoOther) {
  start_receiver();
  add_orphaned_backup();
  receiver_->complete_assembly(kAttempt);
  receiver_->add_stored_backup({{1, 6}, AttemptId{12}});
  receive_message(OrphanedBackups{{AttemptId{12}}});
  receiver_->begin_shutdown();
  view_.is_shutting_down = true;
  receive_view({});
  EXPECT_FALSE(receiver_->is_drained());
  receiver_->release_slot(0);
  receiver_->advance_time(now_);
  EXPECT_TRUE(receiver_->is_drained());
  EXPECT_EQ(output_.deletion_count, 1);
}

TEST_F(ReceiverCopiesTest, OrphanedFrameIsReportedAfterARestartUntilTheLogListsIt) {
  add_orphaned_frame(StoredSlotState::kSealed, {});
  start_receiver({{0, kKey, StoredSlotState::kSealed}}, 2);
  output_.report = {};
  receive_view({});
  EXPECT_EQ(output_.report.orphaned_frame_count, 1);
  receive_view({{.key = kKey, .is_saved = true}});
  EXPECT_EQ(output_.report.orphaned_frame_count, 0);
}

// An expected failure: the journal has the frame as unsaved, like one whose attempt was revoked.
TEST_F(ReceiverCopiesTest, KnownIssueFrameIsDeletedIfItsLostSaveNeverReachedTheReceiver) {
  const auto count_retained_frames = [&](bool is_save_received) {
    journal_memory_.assign(kReceiverJournalBytes, 0);
    view_.gap_end_position = view_.position = 0;
    start_receiver();
    receive_view({{.key = kKey, .attempt = kAttempt}});
    receiver_->complete_assembly(kAttempt);
    receiver_->advance_time(now_);
    if (is_save_received) receive_view({{.key = kKey, .is_saved = true}});
    start_receiver({{0, kKey, StoredSlotState::kSealed}});
    output_.offer_count = output_.quarantine_count = 0;
    view_.gap_end_position = view_.position = 100;
    receive_view({});
    return output_.offer_count + output_.quarantine_count;
  };
  EXPECT_EQ(count_retained_frames(/*is_save_received=*/true), 1);
  const int retained_count = count_retained_frames(/*is_save_received=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(retained_count, 1), "retained_count");
}

// An expected failure: only a replica can tell the receiver that another run has taken the key.
TEST_F(ReceiverCopiesTest, KnownIssueConflictingFrameIsOfferedUntilAViewArrives) {
  start_receiver({{0, kKey, StoredSlotState::kSealed}});
  receive_view({{.key = kKey, .is_saved = true}});
  view_.gap_end_position = view_.position = 100;
  view_.conflicting_frames = {kKey};
  receiver_->set_replica_connected(0, false);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(output_.quarantine_count, 1), "quarantine_count");
  receive_view({});
  EXPECT_EQ(output_.quarantine_count, 1);
}

TEST(ViewJournalTest, RecordOfVersion2IsRead) {
  Bytes record = encode(NodeKnowledge{.position = 7, .orphaned_frames = {kKey}});
  record.resize(record.size() - 3);  // Without conflicting_frames, lost_positions and copy_token.
  Bytes memory(kReceiverJournalBytes);
  RecordJournal(memory).begin_segment(record);
  const ViewJournal journal(memory);
  EXPECT_EQ(journal.get_knowledge().position, 7);
  EXPECT_EQ(journal.get_knowledge().orphaned_frames, std::vector{kKey});
}

TEST_F(ReceiverCopiesTest, HolderServesTheReadableOneOfTwoListedFiles) {
  start_receiver();
  const std::array attempts{kAttempt, AttemptId{12}};
  receive_view({}, {{kKey, attempts[0], true}, {kKey, attempts[1], true}});
  for (const std::size_t index : {0, 1}) {
    receiver_->set_backup_status(attempts.at(index), SlotStatus::kComplete);
    receiver_->set_backup_status(attempts.at(1 - index), SlotStatus::kNotFound);
    EXPECT_EQ(receiver_->find_listed_backup(kKey).value().attempt, attempts.at(index));
  }
}

TEST_F(ReceiverCopiesTest, SenderThatTheClusterFileLacksIsNotMistakenForAnother) {
  start_receiver();
  receive_view({{.key = kKey,
                 .attempt = kAttempt,
                 .is_saved = true,
                 .senders = {SenderId{0}},
                 .sender_names = {"d"}}});
  EXPECT_THAT(output_.assemblies, IsEmpty());
}

TEST_F(ReceiverCopiesTest, ReportsTheFramesForWhichItHasNoSlot) {
  start_receiver();
  receive_view({{kKey, {}, true}, {{1, 6}, {}, true}});
  EXPECT_THAT(output_.report.unplaced_frames, ElementsAre(FrameKey{1, 6}));
}

TEST_F(ReceiverCopiesTest, SupersededHolderStaysWhileItsBackupIsRequired) {
  start_receiver();
  receive_view({}, {{kKey, kAttempt, true}});
  EXPECT_EQ(output_.report.backups.at(0).status, SlotStatus::kUnreadable);
  receiver_->set_backup_status(kAttempt, SlotStatus::kComplete);
  view_.incarnation = Incarnation{2};
  view_.process_token = kToken + 1;
  receive_view({}, {{kKey, kAttempt, true}});
  receive_message(HandoverReply{view_.position, {}, {kAttempt}});
  EXPECT_FALSE(receiver_->is_handed_over());
  receive_message(HandoverReply{view_.position});
  EXPECT_TRUE(receiver_->is_handed_over());
}

TEST_F(ReceiverCopiesTest, CorruptFrameIsFetchedAgainInsteadOfFailing) {
  start_receiver({{0, kKey, StoredSlotState::kSealed, 3, 3}});
  receive_view({{.key = kKey, .is_saved = true, .is_quarantine_allowed = true}});
  ASSERT_EQ(output_.quarantine_count, 1);
  receiver_->discard_corrupt_slot(0);
  receiver_->advance_time(now_);
  EXPECT_EQ(output_.report.slots.at(0).status, SlotStatus::kMissing);
}

TEST_F(ReceiverCopiesTest, ExitsOnEarlierReceiversCount) {
  start_receiver();
  refetch_frames({{.key = kKey, .attempt = kAttempt, .is_saved = true, .delivery_counts = {2, 0}}});
  receiver_->record_worker_loss(0);
  receiver_->advance_time(now_);
  EXPECT_THAT(output_.report.workers.exhausted_frames, ElementsAre(kKey));
  EXPECT_EQ(output_.report.workers.deliveries.at(0).counts, (DeliveryCounts{3, 1}));
}

TEST_F(ReceiverCopiesTest, FrameThatIsLostWithEveryBufferIsExhaustedAfterTheDeliveryLimit) {
  start_receiver();
  refetch_frames(
      {{.key = kKey, .attempt = kAttempt, .is_saved = true, .delivery_counts = {0, 11}}});
  EXPECT_EQ(output_.offer_count, 0);
  EXPECT_THAT(output_.report.workers.exhausted_frames, ElementsAre(kKey));
}

TEST_F(ReceiverCopiesTest, MovedFrameAboveTheTotalLimitIsOfferedOnce) {
  constexpr DeliveryCounts kCounts{2, 15};  // Below the previous owner's raised limit.
  start_receiver();
  receive_view({{.key = kKey, .attempt = kAttempt, .fence = kAttempt}});
  receiver_->complete_assembly(kAttempt);
  receive_view({{.key = kKey, .is_saved = true, .delivery_counts = kCounts}});
  EXPECT_EQ(output_.offer_count, 1);
  EXPECT_THAT(output_.report.workers.exhausted_frames, IsEmpty());
  receiver_->record_worker_loss(0);
  receiver_->advance_time(now_);
  EXPECT_THAT(output_.report.workers.exhausted_frames, ElementsAre(kKey));
}

TEST_F(ReceiverCopiesTest, RefetchCountsOnlyOnceAWorkerIsPresent) {
  start_receiver();
  receiver_->set_worker_status({.is_absent = true});
  refetch_frames({{.key = kKey, .attempt = kAttempt, .is_saved = true}});
  receiver_->advance_time(now_ += 1s);
  EXPECT_THAT(output_.report.workers.deliveries, IsEmpty());
  receiver_->set_worker_status({});
  receiver_->advance_time(now_);
  receiver_->advance_time(now_ += 1s);
  EXPECT_EQ(output_.offer_count, 1);
  EXPECT_EQ(output_.report.workers.deliveries.at(0).counts, (DeliveryCounts{0, 1}));
}

TEST_F(ReceiverCopiesTest, ExitsWithSeveralFramesAddUpAcrossMoves) {
  DeliveryCounts counts;
  int exit_count = 0;
  for (; exit_count < 30 && output_.report.workers.exhausted_frames.empty(); ++exit_count) {
    start_receiver({}, 2);
    receive_view({{.key = kKey, .attempt = kAttempt, .delivery_counts = counts}});
    receiver_->complete_assembly(kAttempt);
    receive_view({{.key = kKey, .is_saved = true, .delivery_counts = counts}});
    receiver_->record_worker_loss(0, {.held_slot_mask = get_slot_bit(1)});
    receiver_->advance_time(now_);
    for (const auto& delivery : output_.report.workers.deliveries) counts = delivery.counts;
  }
  EXPECT_EQ(exit_count, 12);
}

TEST_F(ReceiverCopiesTest, ExitsWithTheReceiverAddUpAcrossMoves) {
  DeliveryCounts counts;
  int exit_count = 0;
  for (; exit_count < 30 && output_.report.workers.exhausted_frames.empty(); ++exit_count) {
    start_receiver({{0, kKey, StoredSlotState::kSealed, 1, 0}});
    receiver_->set_worker_status({.is_absent = true});
    receive_view({{.key = kKey, .is_saved = true, .delivery_counts = counts}});
    EXPECT_THAT(output_.report.workers.deliveries, IsEmpty());
    receive_view({{.key = kKey, .is_saved = true, .fence = kAttempt, .delivery_counts = counts}});
    for (const auto& delivery : output_.report.workers.deliveries) counts = delivery.counts;
  }
  EXPECT_EQ(exit_count, 12);
}

TEST_F(ReceiverCopiesTest, FrameBehindOneThatDestroysTheBufferIsNotCounted) {
  start_receiver({}, 2);
  refetch_frames(
      {{.key = kKey, .attempt = kAttempt, .is_saved = true, .delivery_counts = {0, 5}},
       {.key = {1, 6}, .attempt = AttemptId{12}, .is_saved = true, .delivery_counts = {0, 3}}});
  ASSERT_EQ(output_.report.workers.deliveries.size(), 1);
  EXPECT_EQ(output_.report.workers.deliveries[0].key, kKey);
}

}  // namespace
}  // namespace tfb
