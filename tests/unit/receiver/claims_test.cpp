// What a receiver does with the copies that the log may have lost.
#include "copies_fixture.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr RunUid kRunUid{1};
constexpr AttemptId kLostAttempt{5};
constexpr FrameDigest kOtherDigest{8};
constexpr StoredBackup kBackup{kKey, kLostAttempt, kRunUid, kLostDigest};

class ReceiverClaimsTest : public ReceiverCopiesTest {
 protected:
  void start_with_empty_journal() {
    journal_memory_.assign(get_receiver_journal_bytes(kMaxSlotCount), 0);
    start_receiver({}, 2);
  }

  // Slot 0 of 2 gets the frame. The counts of output_ are then 0.
  void build_frame(bool is_save_received = true) {
    start_with_empty_journal();
    receive_view({{.key = kKey, .attempt = kLostAttempt, .run_uid = kRunUid}});
    receiver_->complete_assembly(kLostAttempt, kLostDigest);
    receiver_->advance_time(now_);
    if (is_save_received) receive_view({make_lost_frame()});
    output_.offer_count = 0;
    output_.assemblies.clear();
  }

  // The next view is from a log that has recorded a loss.
  void record_loss() {
    view_.restored_run_position = view_.loss_position = view_.position += 100;
    view_.verdicts.clear();
  }

  void lose_saved_frame(bool is_save_received = true) {
    build_frame(is_save_received);
    record_loss();
    receive_view({});
  }

  void write_backup() {
    start_with_empty_journal();
    receive_view({}, {make_lost_backup(/*is_saved=*/false)});
    receiver_->set_backup_status(kLostAttempt, SlotStatus::kWriting, kLostDigest);
    receiver_->set_backup_status(kLostAttempt, SlotStatus::kComplete);
    receive_view({}, {make_lost_backup()});
    output_.assemblies.clear();
  }

  void lose_backup() {
    write_backup();
    record_loss();
    receive_view({});
  }

  // The new process finds the lost frame in slot 0, and a view without verdicts.
  void restart_receiver(StoredSlotState state) {
    const std::uint32_t delivery_count = state == StoredSlotState::kSealed ? 0 : 1;
    start_receiver({{.key = kKey,
                     .state = state,
                     .delivery_count = delivery_count,
                     .frame_digest = kLostDigest,
                     .frame_bytes = 128}},
                   2);
    view_.verdicts.clear();
    output_.report = {};
  }

  void receive_verdict(CopyAction action, std::vector<ListedFrame> frames = {}) {
    view_.verdicts = {{output_.report.claims.at(0), action}};
    receive_view(std::move(frames));
  }

  void complete_quarantine() {
    receiver_->complete_quarantine(0);
    receiver_->advance_time(now_);
  }

  void release_slot() {
    output_.is_slot_held = false;
    receiver_->release_slot(0);
    receiver_->advance_time(now_);
  }

  void supersede_process() {
    view_.incarnation = Incarnation{view_.position + 1};
    view_.process_token = kToken + 1;
    receive_view({});
    ASSERT_TRUE(receiver_->is_superseded());
  }

  static ListedFrame make_lost_frame() {
    return {.key = kKey, .is_saved = true, .run_uid = kRunUid, .frame_digest = kLostDigest};
  }

  static ListedFrame make_lost_backup(bool is_saved = true) {
    ListedFrame backup = make_lost_frame();
    backup.attempt = kLostAttempt;
    backup.is_saved = is_saved;
    return backup;
  }

  // An attempt to fetch other bytes with kKey.
  static ListedFrame make_other_frame() {
    return {.key = kKey,
            .attempt = kAttempt,
            .is_saved = true,
            .run_uid = kRunUid,
            .frame_digest = kOtherDigest};
  }

  // The receiver has begun to build the listed frame with kKey, and must deliver it.
  void expect_delivery_of_listed_frame() {
    ASSERT_EQ(output_.assemblies.size(), 1);
    ASSERT_EQ(output_.offer_count, 0);
    receiver_->complete_assembly(kAttempt, kOtherDigest);
    receive_view({{.key = kKey, .is_saved = true, .frame_digest = kOtherDigest}});
    EXPECT_EQ(output_.offer_count, 1);
    EXPECT_THAT(output_.report.slots, IsEmpty());
    EXPECT_THAT(output_.report.claims, IsEmpty());
  }
};

TEST_F(ReceiverClaimsTest, LostFrameIsClaimedWhetherItsSaveWasReceivedOrNot) {
  for (const bool is_save_received : {true, false}) {
    lose_saved_frame(is_save_received);
    ASSERT_EQ(output_.report.claims.size(), 1);
    EXPECT_EQ(output_.report.claims[0].frame_digest, kLostDigest);
    EXPECT_EQ(output_.report.claims[0].is_saved, is_save_received);
  }
}

TEST_F(ReceiverClaimsTest, ClaimedFrameSurvivesARestartAndIsOfferedOnlyOnceTheLogListsIt) {
  lose_saved_frame();
  start_receiver({{.key = kKey, .frame_digest = kLostDigest}}, 2);
  output_.report = {};
  receive_view({});
  EXPECT_EQ(output_.report.claims.size(), 1);
  EXPECT_EQ(output_.offer_count, 0);
  receive_view({make_lost_frame()});
  EXPECT_EQ(output_.offer_count, 1);
  EXPECT_THAT(output_.report.claims, IsEmpty());
}

TEST_F(ReceiverClaimsTest, FrameIsNotBuiltUntilTheClaimedCopyWithItsKeyIsQuarantined) {
  lose_saved_frame();
  view_.verdicts = {{output_.report.claims.at(0), CopyAction::kQuarantine}};
  receive_view({{.key = kKey, .attempt = kAttempt}});
  EXPECT_THAT(output_.assemblies, IsEmpty());
  ASSERT_EQ(output_.quarantine_count, 1);
  receiver_->complete_quarantine(0);
  receiver_->advance_time(now_);
  expect_delivery_of_listed_frame();
}

TEST_F(ReceiverClaimsTest, ShutdownWaitsForTheVerdictOnAClaimedFrame) {
  lose_saved_frame();
  view_.is_shutting_down = true;
  receive_view({});
  EXPECT_FALSE(receiver_->is_drained());
  view_.verdicts = {{output_.report.claims.at(0), CopyAction::kDelete}};
  receive_view({});
  EXPECT_TRUE(receiver_->is_drained());
}

TEST_F(ReceiverClaimsTest, UnlistedBackupIsDeletedOnlyByAVerdict) {
  start_receiver();
  receive_view({});
  receiver_->add_stored_backup({kKey, kAttempt, RunUid{1}, kLostDigest});
  receive_view({});
  EXPECT_EQ(output_.deletion_count, 0);
  view_.verdicts = {{output_.report.claims.at(0), CopyAction::kDelete}};
  receive_view({});
  EXPECT_EQ(output_.deletion_count, 1);
}

TEST_F(ReceiverClaimsTest, ClaimedFrameStaysAndTakesItsCreditUntilAVerdict) {
  lose_saved_frame();
  now_ += 1h;
  output_.report = {};
  receive_view({});
  ASSERT_THAT(output_.report.claims, SizeIs(1));
  EXPECT_TRUE(output_.report.claims[0].is_run_journaled);
  EXPECT_EQ(output_.report.credit_limit, 1);
  EXPECT_EQ(output_.offer_count + output_.cleared_slot_count + output_.quarantine_count, 0);
  receive_verdict(CopyAction::kDelete);
  EXPECT_EQ(output_.report.credit_limit, 2);
  EXPECT_EQ(output_.cleared_slot_count, 1);
}

TEST_F(ReceiverClaimsTest, FrameWhoseSaveNeverArrivedSurvivesARestartAndIsDeliveredOnceListed) {
  build_frame(/*is_save_received=*/false);
  restart_receiver(StoredSlotState::kSealed);
  record_loss();
  receive_view({});
  EXPECT_THAT(output_.report.claims, SizeIs(1));
  EXPECT_EQ(output_.cleared_slot_count, 0);
  receive_view({make_lost_frame()});
  EXPECT_EQ(output_.offer_count, 1);
  EXPECT_TRUE(output_.is_offer_marked);
}

TEST_F(ReceiverClaimsTest, OfferStaysWithoutAReplicaAndEndsInAFileIfAnotherRunHasTheId) {
  build_frame();
  for (ReplicaIndex replica = 0; replica < 3; ++replica)
    receiver_->set_replica_connected(replica, false);
  receiver_->advance_time(now_ += 1h);
  EXPECT_EQ(output_.withdrawal_count, 0);
  record_loss();
  receive_view({{.key = kKey, .attempt = kAttempt, .run_uid = RunUid{2}}});
  EXPECT_EQ(output_.withdrawal_count, 1);
  receive_verdict(CopyAction::kQuarantine);
  EXPECT_EQ(output_.quarantine_count, 1);
  EXPECT_EQ(output_.offer_count + output_.cleared_slot_count, 0);
}

TEST_F(ReceiverClaimsTest, EqualBytesOfAnotherRunUidDoNotConfirmAClaimedFrame) {
  lose_saved_frame();
  ListedFrame frame = make_lost_frame();
  frame.run_uid = RunUid{2};
  receive_view({frame});
  EXPECT_EQ(output_.offer_count, 0);
  EXPECT_THAT(output_.report.claims, SizeIs(1));
}

TEST_F(ReceiverClaimsTest, VerdictOnOtherBytesWithTheSameKeyIsIgnored) {
  lose_saved_frame();
  view_.verdicts = {{output_.report.claims.at(0), CopyAction::kDelete}};
  view_.verdicts[0].claim.frame_digest = kOtherDigest;
  receive_view({});
  EXPECT_EQ(output_.cleared_slot_count, 0);
}

TEST_F(ReceiverClaimsTest, RestartBeforeTheEndOfAQuarantineNeitherOffersNorDeletesTheFrame) {
  lose_saved_frame();
  receive_verdict(CopyAction::kQuarantine, {make_other_frame()});
  ASSERT_EQ(output_.quarantine_count, 1);
  restart_receiver(StoredSlotState::kSealed);
  receive_view({make_other_frame()});
  EXPECT_THAT(output_.report.unplaced_frames, ElementsAre(kKey));
  EXPECT_THAT(output_.report.slots, IsEmpty());
  receive_verdict(CopyAction::kQuarantine, {make_other_frame()});
  EXPECT_EQ(output_.quarantine_count, 2);
  EXPECT_EQ(output_.cleared_slot_count, 0);
  complete_quarantine();
  EXPECT_EQ(receiver_->get_counters().failed_count, 0);
  expect_delivery_of_listed_frame();
}

TEST_F(ReceiverClaimsTest, FrameThatIsListedDuringItsQuarantineIsFetchedInsteadOfFailing) {
  lose_saved_frame();
  receive_verdict(CopyAction::kQuarantine);
  receive_view({make_lost_frame()});
  complete_quarantine();
  ASSERT_THAT(output_.report.slots, SizeIs(1));
  EXPECT_EQ(output_.report.slots[0].status, SlotStatus::kMissing);
}

TEST_F(ReceiverClaimsTest, FrameIsNotBuiltWhileAWorkerHoldsAClaimedCopyWithItsKey) {
  output_.is_slot_held = true;
  lose_saved_frame();
  receive_verdict(CopyAction::kQuarantine, {make_other_frame()});
  EXPECT_THAT(output_.assemblies, IsEmpty());
  EXPECT_EQ(output_.quarantine_count + output_.cleared_slot_count, 0);
  release_slot();
  EXPECT_EQ(output_.quarantine_count, 0);
  ASSERT_THAT(output_.report.slots, SizeIs(1));
  EXPECT_EQ(output_.report.slots[0].status, SlotStatus::kBuilding);
  expect_delivery_of_listed_frame();
}

TEST_F(ReceiverClaimsTest, RejectedFrameBecomesAFileIfItsWorkerExits) {
  output_.is_slot_held = true;
  lose_saved_frame();
  receive_verdict(CopyAction::kQuarantine);
  receiver_->record_worker_loss(0);
  receiver_->advance_time(now_ += 1h);
  EXPECT_EQ(output_.quarantine_count, 1);
  EXPECT_EQ(output_.offer_count + output_.cleared_slot_count, 0);
}

TEST_F(ReceiverClaimsTest, HeldFrameIsClaimedAgainIfTheLogLosesItsVerdict) {
  output_.is_slot_held = true;
  lose_saved_frame();
  receive_verdict(CopyAction::kQuarantine);
  record_loss();
  receive_view({});
  receiver_->record_worker_loss(0);
  receiver_->advance_time(now_);
  EXPECT_EQ(output_.quarantine_count, 0);
  EXPECT_THAT(output_.report.claims, SizeIs(1));
}

TEST_F(ReceiverClaimsTest, ReleaseDuringARestartIsNotReportedForOtherBytesWithTheKey) {
  output_.is_slot_held = true;
  lose_saved_frame();
  restart_receiver(StoredSlotState::kReleased);
  receive_view({make_other_frame()});
  EXPECT_THAT(output_.report.slots, IsEmpty());
  EXPECT_TRUE(output_.report.claims.at(0).is_released);
  receive_verdict(CopyAction::kDelete, {make_other_frame()});
  expect_delivery_of_listed_frame();
}

TEST_F(ReceiverClaimsTest, ReleaseDuringARestartIsReportedOnceTheLogListsTheFrame) {
  output_.is_slot_held = true;
  lose_saved_frame();
  restart_receiver(StoredSlotState::kReleased);
  receive_view({});
  EXPECT_EQ(output_.cleared_slot_count, 0);
  receive_view({make_lost_frame()});
  ASSERT_THAT(output_.report.slots, SizeIs(1));
  EXPECT_EQ(output_.report.slots[0].status, SlotStatus::kReleased);
  EXPECT_EQ(output_.offer_count, 0);
}

// The deadline of that attempt could drop a frame that readouts have seen as saved.
TEST_F(ReceiverClaimsTest, SavedFrameThatARestoredLogListsAsInTransferIsClaimed) {
  build_frame();
  restart_receiver(StoredSlotState::kSealed);
  record_loss();
  receive_view({{.key = kKey, .attempt = kLostAttempt, .run_uid = kRunUid}});
  EXPECT_TRUE(output_.report.claims.at(0).is_saved);
  EXPECT_THAT(output_.assemblies, IsEmpty());
  receive_view({});
  EXPECT_EQ(output_.offer_count + output_.cleared_slot_count, 0);
  receive_view({make_lost_frame()});
  EXPECT_EQ(output_.offer_count, 1);
}

TEST_F(ReceiverClaimsTest, UnsavedFrameCompletesItsAttemptInARestoredLog) {
  build_frame(/*is_save_received=*/false);
  record_loss();
  output_.report = {};
  receive_view({{.key = kKey, .attempt = kLostAttempt, .run_uid = kRunUid}});
  EXPECT_THAT(output_.report.claims, IsEmpty());
  EXPECT_EQ(output_.report.slots.at(0).status, SlotStatus::kComplete);
}

TEST_F(ReceiverClaimsTest, ShutdownWaitsForTheEndOfAQuarantine) {
  view_.is_shutting_down = true;
  lose_saved_frame();
  receive_verdict(CopyAction::kQuarantine);
  EXPECT_FALSE(receiver_->is_drained());
  complete_quarantine();
  EXPECT_TRUE(receiver_->is_drained());
}

TEST_F(ReceiverClaimsTest, SupersededProcessQuarantinesAClaimedFrameBeforeItExits) {
  lose_saved_frame();
  supersede_process();
  receive_message(HandoverReply{view_.position});
  EXPECT_EQ(output_.quarantine_count, 1);
  EXPECT_EQ(output_.offer_count + output_.cleared_slot_count, 0);
  EXPECT_FALSE(receiver_->is_handed_over());
  complete_quarantine();
  EXPECT_TRUE(receiver_->is_handed_over());
}

TEST_F(ReceiverClaimsTest, SupersededProcessDeliversAClaimedFrameOnlyWithTheLogsDigest) {
  for (const FrameDigest digest : {kOtherDigest, kLostDigest}) {
    view_.process_token = kToken;
    lose_saved_frame();
    supersede_process();
    receive_message(HandoverReply{view_.position,
                                  {{.key = kKey, .is_last_copy = true, .frame_digest = digest}}});
    EXPECT_EQ(output_.offer_count, digest == kLostDigest ? 1 : 0);
  }
}

// A log that had only the journal's point could continue below that view, and be ignored.
TEST_F(ReceiverClaimsTest, SubscriptionPresentsAViewThatPrecedesTheRegistration) {
  build_frame();
  const LogPoint point{EpochId{2}, view_.position + 1000};
  receive_message(ReceiverView{.position = point.position, .epoch_id = point.epoch_id});
  receiver_->set_replica_connected(0, true);
  EXPECT_EQ(output_.subscribed_point, point);
}

// The replicas of the former history would otherwise send views that lack the later copies.
TEST_F(ReceiverClaimsTest, ConnectedReplicasGetThePointThatFollowsALoss) {
  build_frame();
  receiver_->set_replica_connected(0, true);
  view_.epoch_id = EpochId{2};
  view_.loss_position = view_.position += 1000;
  receive_view({});
  EXPECT_EQ(output_.subscribed_point, (LogPoint{view_.epoch_id, view_.position}));
}

TEST_F(ReceiverClaimsTest, ClaimedBackupIsServedOnlyWhileListedAndDeletedAfterItsRelease) {
  lose_backup();
  ASSERT_THAT(output_.report.claims, SizeIs(1));
  EXPECT_TRUE(output_.report.claims[0].is_run_journaled);
  EXPECT_FALSE(receiver_->find_listed_backup(kKey));
  receive_view({}, {make_lost_backup()});
  EXPECT_THAT(output_.report.claims, IsEmpty());
  EXPECT_TRUE(receiver_->find_listed_backup(kKey));
  EXPECT_EQ(output_.deletion_count, 0);
  receive_view({});
  EXPECT_EQ(output_.deletion_count, 1);
}

TEST_F(ReceiverClaimsTest, BackupThatCannotBeLoadedStaysAndIsClaimedOnceItIsReadable) {
  write_backup();
  receiver_->set_backup_status(kLostAttempt, SlotStatus::kUnreadable);
  record_loss();
  receive_view({});
  EXPECT_THAT(output_.report.claims, IsEmpty());
  receiver_->set_backup_status(kLostAttempt, SlotStatus::kComplete);
  receiver_->advance_time(now_);
  EXPECT_THAT(output_.report.claims, SizeIs(1));
  EXPECT_EQ(output_.deletion_count, 0);
}

TEST_F(ReceiverClaimsTest, AdoptedBackupThatCannotBeLoadedIsReportedAndStays) {
  lose_backup();
  receive_view({}, {make_lost_backup()});
  receiver_->set_backup_status(kLostAttempt, SlotStatus::kUnreadable);
  receive_view({}, {make_lost_backup()});
  EXPECT_EQ(output_.report.backups.at(0).status, SlotStatus::kUnreadable);
  EXPECT_EQ(output_.deletion_count, 0);
}

TEST_F(ReceiverClaimsTest, BackupIsClaimedAfterTwoRestartsThatPrecedeTheListingOfItsFile) {
  write_backup();
  start_receiver();
  record_loss();
  receive_view({});
  start_receiver();
  receive_view({});
  receiver_->add_stored_backup(kBackup);
  receive_view({});
  EXPECT_TRUE(output_.report.claims.at(0).is_run_journaled);
  EXPECT_EQ(output_.deletion_count, 0);
}

TEST_F(ReceiverClaimsTest, BackupIsNeitherServedNorOverwrittenForOtherBytesWithItsAttempt) {
  lose_backup();
  ListedFrame other_backup = make_lost_backup(/*is_saved=*/false);
  other_backup.frame_digest = kOtherDigest;
  receive_view({}, {other_backup});
  receiver_->advance_time(now_ += 1h);
  EXPECT_FALSE(receiver_->find_listed_backup(kKey));
  EXPECT_THAT(output_.assemblies, IsEmpty());
  EXPECT_EQ(output_.report.backups.at(0).status, SlotStatus::kFailed);
  EXPECT_EQ(output_.deletion_count, 0);
}

TEST_F(ReceiverClaimsTest, FileOfVersion2ClaimsNoRunAndIsKeptAndCounted) {
  start_with_empty_journal();
  receive_view({});
  receiver_->add_stored_backup({.key = kKey, .attempt = kLostAttempt, .is_version2 = true});
  receive_view({});
  EXPECT_FALSE(output_.report.claims.at(0).run_uid);
  receive_verdict(CopyAction::kLeave);
  EXPECT_THAT(output_.report.claims, IsEmpty());
  EXPECT_EQ(output_.report.unlisted_backup_count, 1);
  EXPECT_EQ(output_.deletion_count, 0);
}

TEST_F(ReceiverClaimsTest, BackupOfAnUnknownRunIsClaimedAgainWhenTheLogGainsARun) {
  lose_backup();
  receive_verdict(CopyAction::kLeave);
  ASSERT_THAT(output_.report.claims, IsEmpty());
  view_.verdicts.clear();
  view_.restored_run_position = view_.position;
  receive_view({});
  EXPECT_THAT(output_.report.claims, SizeIs(1));
  EXPECT_EQ(output_.report.unlisted_backup_count, 0);
}

TEST_F(ReceiverClaimsTest, RejectedBackupIsClaimedAgainIfTheLogLosesItsVerdict) {
  lose_backup();
  receive_verdict(CopyAction::kQuarantine);
  ASSERT_THAT(output_.report.claims, IsEmpty());
  EXPECT_EQ(output_.report.unlisted_backup_count, 1);
  record_loss();
  receive_view({});
  EXPECT_THAT(output_.report.claims, SizeIs(1));
  EXPECT_EQ(output_.deletion_count, 0);
}

TEST_F(ReceiverClaimsTest, SupersededProcessWritesItsCopyOfALostFrameBeforeItExits) {
  build_frame();
  supersede_process();
  receive_message(HandoverReply{.position = view_.position, .lost_frames = {kKey}});
  EXPECT_EQ(output_.quarantine_count, 1);
  EXPECT_FALSE(receiver_->is_handed_over());
  complete_quarantine();
  EXPECT_TRUE(receiver_->is_handed_over());
}

TEST_F(ReceiverClaimsTest, SupersededProcessWritesItsCopyIfALaterRecoveryHasLostTheFrame) {
  build_frame();
  supersede_process();
  const LogPosition loss_position = view_.position + 100;
  receive_message(HandoverReply{.position = loss_position, .loss_position = loss_position});
  EXPECT_EQ(output_.quarantine_count, 1);
  EXPECT_FALSE(receiver_->is_handed_over());
}

TEST_F(ReceiverClaimsTest, SupersededProcessDeliversAnUnlistedBackupThatIsTheLastCopy) {
  write_backup();
  supersede_process();
  HandoverReply reply{.position = view_.position,
                      .frames = {{kKey, false, kLostDigest}},
                      .backups = {kLostAttempt},
                      .unlisted_backups = {make_lost_backup()}};
  for (int count = 0; count < 2; ++count) receive_message(reply);
  ASSERT_THAT(output_.assemblies, SizeIs(1));
  EXPECT_TRUE(output_.assemblies[0].source);
  receiver_->complete_assembly(kLostAttempt, kLostDigest);
  receive_message(reply);
  EXPECT_EQ(output_.offer_count, 0);
  receive_message(HandoverReply{.position = view_.position, .frames = {{kKey, true, kLostDigest}}});
  EXPECT_EQ(output_.offer_count, 1);
  EXPECT_TRUE(output_.is_offer_marked);
  receiver_->release_slot(0);
  EXPECT_FALSE(receiver_->is_handed_over());
  receive_message(HandoverReply{.position = view_.position});
  EXPECT_TRUE(receiver_->is_handed_over());
}

TEST_F(ReceiverClaimsTest, UnlistedBackupWithOtherContentIsNotDeliveredAndDelaysNoExit) {
  write_backup();
  supersede_process();
  const HandoverReply reply{.position = view_.position,
                            .frames = {{kKey, true, kLostDigest}},
                            .backups = {kLostAttempt},
                            .unlisted_backups = {make_lost_backup()}};
  receive_message(reply);
  receiver_->complete_assembly(kLostAttempt, FrameDigest{to_integer(kLostDigest) + 1});
  for (int count = 0; count < 2; ++count) receive_message(reply);
  EXPECT_THAT(output_.assemblies, SizeIs(1));
  EXPECT_EQ(output_.offer_count, 0);
  EXPECT_TRUE(receiver_->is_handed_over());
}

TEST_F(ReceiverClaimsTest, FrameFromBeforeARetirementIsClaimedAfterTheRestart) {
  build_frame();
  restart_receiver(StoredSlotState::kSealed);
  view_.retirement_position = ++view_.position;
  receive_view({});
  EXPECT_EQ(output_.cleared_slot_count, 0);
  EXPECT_THAT(output_.report.claims, SizeIs(1));
}

TEST_F(ReceiverClaimsTest, BackupFromBeforeARetirementIsClaimedAfterTheRestart) {
  write_backup();
  start_receiver();
  view_.retirement_position = ++view_.position;
  receive_view({});
  receiver_->add_stored_backup(kBackup);
  receive_view({});
  EXPECT_EQ(output_.deletion_count, 0);
  EXPECT_THAT(output_.report.claims, SizeIs(1));
}

TEST_F(ReceiverClaimsTest, BackupThatWasReplacedInItsHoldersAbsenceIsClaimedOnce) {
  for (const bool is_restarted : {false, true}) {
    write_backup();
    output_.deletion_count = 0;
    if (is_restarted) start_receiver();
    view_.replacement_position = ++view_.position;
    receive_view({});
    if (is_restarted) receiver_->add_stored_backup(kBackup);
    receive_view({});
    EXPECT_EQ(output_.deletion_count, 0);
    EXPECT_THAT(output_.report.claims, SizeIs(1));
    receive_view({}, {make_lost_backup()});
    receive_view({});
    EXPECT_EQ(output_.deletion_count, 1);
  }
}

TEST_F(ReceiverClaimsTest, OpenOfferIsMarkedAfterALossAlthoughTheLogStillListsTheFrame) {
  build_frame();
  ASSERT_FALSE(output_.is_offer_marked);
  record_loss();
  receive_view({make_lost_frame()});
  EXPECT_EQ(output_.withdrawal_count, 1);
  EXPECT_EQ(output_.offer_count, 1);
  EXPECT_TRUE(output_.is_offer_marked);
  EXPECT_THAT(output_.report.claims, IsEmpty());
}

TEST_F(ReceiverClaimsTest, RetiredJobEndsItsRunsOnceNoFrameDependsOnIt) {
  is_job_ = true;
  build_frame();
  view_.is_retired = true;
  receive_view({});
  receive_message(HandoverReply{view_.position, {{kKey, /*is_last_copy=*/false, kLostDigest}}});
  EXPECT_THAT(output_.run_table.open_runs, SizeIs(1));
  receive_message(HandoverReply{view_.position});
  EXPECT_THAT(output_.run_table.open_runs, IsEmpty());
  EXPECT_TRUE(output_.run_table.is_complete);
}

TEST_F(ReceiverClaimsTest, FormerOwnerKeepsItsSlotOnlyIfTheMoveLeavesASpare) {
  for (const bool leaves_spare_slot : {false, true}) {
    build_frame();
    output_.cleared_slot_count = 0;
    ListedFrame frame = make_lost_frame();
    frame.fence = kAttempt;
    frame.leaves_spare_slot = leaves_spare_slot;
    receive_view({frame});
    receive_view({});
    EXPECT_EQ(output_.cleared_slot_count, leaves_spare_slot ? 0 : 1);
    EXPECT_THAT(output_.report.claims, SizeIs(leaves_spare_slot ? 1 : 0));
    EXPECT_EQ(output_.offer_count, 0);
  }
}

TEST_F(ReceiverClaimsTest, SpareSlotHasOnlyTheLossesThatTheLogLists) {
  build_frame();
  ListedFrame frame = make_lost_frame();
  frame.delivery_counts.lost_worker_count = ReceiverOptions{}.max_delivery_count;
  frame.fence = kAttempt;
  frame.leaves_spare_slot = true;
  receive_view({frame});
  ASSERT_THAT(output_.report.workers.exhausted_frames, ElementsAre(kKey));
  receive_view({});
  receive_view({make_lost_frame()});
  EXPECT_THAT(output_.report.workers.exhausted_frames, IsEmpty());
  EXPECT_EQ(output_.offer_count, 1);
}

}  // namespace
}  // namespace tfb
