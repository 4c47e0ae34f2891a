// What a receiver does with the copies of saved frames.
#include "copies_fixture.h"
#include "receiver/view_journal.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(ReceiverCopiesTest, StoredSlotWithAnotherDigestIsNeitherOfferedNorReportedAsReleased) {
  for (const StoredSlotState state : {StoredSlotState::kSealed, StoredSlotState::kReleased}) {
    start_receiver({{.key = kKey, .state = state, .frame_digest = FrameDigest{1}}}, 2);
    receive_view({{.key = kKey, .is_saved = true, .frame_digest = FrameDigest{2}}});
    view_.verdicts = {{output_.report.claims.at(0), CopyAction::kDelete}};
    receive_view({{.key = kKey, .is_saved = true, .frame_digest = FrameDigest{2}}});
    EXPECT_EQ(output_.offer_count, 0);
    ASSERT_EQ(output_.report.slots.size(), 1);
    EXPECT_EQ(output_.report.slots[0].status, SlotStatus::kMissing);
  }
}

TEST_F(ReceiverCopiesTest, PiecesKeepTheirIdsIfTheClusterFileHasAnotherOrderThanTheLog) {
  start_receiver();
  view_.sender_names = {"a", "b"};
  ListedFrame frame{.key = kKey,
                    .attempt = kAttempt,
                    .is_saved = true,
                    .senders = {SenderId{0}, SenderId{1}},
                    .has_named_senders = true};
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

TEST(ViewJournalTest, RecordOfVersion2IsRead) {
  Bytes memory(get_receiver_journal_bytes(kMaxSlotCount));
  RecordJournal(memory).begin_segment(Bytes{7, 0, 0, 0, 0, 1, 1, 5});  // kKey is orphaned.
  const ViewJournal journal(memory, {{.key = kKey, .frame_digest = kLostDigest}});
  EXPECT_EQ(journal.get_record().point.position, 7);
  EXPECT_TRUE(journal.get_record().slots.at(0).is_saved);
  EXPECT_FALSE(journal.get_record().slots.at(0).is_confirmed);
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
  view_.sender_names = {"d"};
  receive_view({{.key = kKey,
                 .attempt = kAttempt,
                 .is_saved = true,
                 .senders = {SenderId{0}},
                 .has_named_senders = true}});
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
  EXPECT_EQ(
      output_.report.workers.deliveries.at(0).counts,
      (DeliveryCounts{.lost_worker_count = 3, .refetch_count = 1, .has_exclusive_loss = true}));
}

TEST_F(ReceiverCopiesTest, FrameThatIsLostWithEveryBufferIsExhaustedAfterTheDeliveryLimit) {
  start_receiver();
  refetch_frames(
      {{.key = kKey, .attempt = kAttempt, .is_saved = true, .delivery_counts = {0, 11}}});
  EXPECT_EQ(output_.offer_count, 0);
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

// A recovered log may lack the failure that has put the frame into the redelivery queue.
TEST_F(ReceiverCopiesTest, WaitingFrameWhoseFailureIsWithdrawnIsOfferedOnce) {
  start_receiver({}, 2);
  const FrameKey other_key{1, 6};
  std::vector<ListedFrame> frames{{.key = kKey, .attempt = kAttempt, .is_saved = true},
                                  {.key = other_key, .attempt = AttemptId{12}, .is_saved = true}};
  for (ListedFrame& frame : frames) frame.has_exhausted_receiver = true;
  refetch_frames(frames);
  ASSERT_EQ(output_.offer_count, 1);
  receive_view({{.key = kKey, .is_saved = true}, {.key = other_key, .is_saved = true}});
  receiver_->release_slot(0);
  receiver_->advance_time(now_ += 1s);
  EXPECT_EQ(output_.offer_count, 2);
}

TEST_F(ReceiverCopiesTest, ExitsAddUpAcrossMoves) {
  DeliveryCounts counts;
  int exit_count = 0;
  for (; exit_count < 30 && output_.report.workers.exhausted_frames.empty(); ++exit_count) {
    start_receiver({}, 2);
    receive_view({{.key = kKey, .attempt = kAttempt, .delivery_counts = counts}});
    receiver_->complete_assembly(kAttempt);
    receive_view({{.key = kKey, .is_saved = true, .delivery_counts = counts}});
    receiver_->record_worker_loss(0);
    receiver_->advance_time(now_);
    for (const auto& delivery : output_.report.workers.deliveries) counts = delivery.counts;
  }
  EXPECT_EQ(exit_count, 3);
}

TEST_F(ReceiverCopiesTest, ExitsWithSeveralFramesAddUpAcrossMoves) {
  DeliveryCounts counts;
  int exit_count = 0;
  for (; exit_count < 30 && output_.report.workers.exhausted_frames.empty(); ++exit_count) {
    start_receiver({}, 2);
    const ListedFrame other{{kKey.run_id, kKey.frame_id + 1}, AttemptId{to_integer(kAttempt) + 1}};
    receive_view({{.key = kKey, .attempt = kAttempt, .delivery_counts = counts}, other});
    for (const AttemptId attempt : {kAttempt, other.attempt}) receiver_->complete_assembly(attempt);
    receive_view(
        {{.key = kKey, .is_saved = true, .delivery_counts = counts}, {other.key, {}, true}});
    for (const SlotIndex index : {0, 1}) receiver_->record_worker_loss(index);
    receiver_->advance_time(now_);
    counts = output_.report.workers.deliveries.at(0).counts;
  }
  EXPECT_EQ(exit_count, 2 * 3);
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
