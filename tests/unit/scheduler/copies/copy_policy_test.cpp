// The decisions that depend on which copies a saved frame has.
#include "copy_policy_fixture.h"
#include "scheduler/copies/loss_monitor.h"
#include "scheduler/leader/cluster_summary.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

TEST_F(CopyPolicyTest, EveryReleasedFrameHasABackupOnAnotherHostThanItsOwner) {
  start_farm(2, 8);
  save_frames(48);
  advance_by(10s);
  for (const auto& [key, frame] : state_.frames) {
    EXPECT_TRUE(frame.copies.are_pieces_released);
    EXPECT_THAT(list_holders(key), testing::Contains(testing::Ge(ReceiverId{8})));
  }
}

TEST_F(CopyPolicyTest, SendersKeepAFrameWhileOnlyTheOwnersHostCanWriteBackups) {
  start_farm(4);
  for (std::size_t index = 0; index < 3; ++index) state_.receivers[index].host = "machine";
  open_statuses_[ReceiverId{3}] = SlotStatus::kFailed;
  save_frames(1);
  advance_by(30s);
  EXPECT_FALSE(get_frame().copies.are_pieces_released);
  open_statuses_.clear();
  advance_by(5s);
  EXPECT_TRUE(get_frame().copies.are_pieces_released);
}

TEST_F(CopyPolicyTest, WithdrawnReleaseIsRepeatedOnceIfTheBackupsAreAvailable) {
  start_farm(3);
  back_up_frame();
  const RetainPieces retention{kKey, SenderId{0}, state_.position};
  ASSERT_TRUE(apply_to_state(retention));
  advance_by(50ms);
  EXPECT_TRUE(get_frame().copies.are_pieces_released);
  EXPECT_FALSE(apply_to_state(retention)) << "that status precedes the withdrawal";
}

TEST_F(CopyPolicyTest, WithdrawnReleaseWithoutOtherCopiesIsRepeatedOnlyIfAPieceIsMissing) {
  start_farm(3);
  for (const ReceiverId holder_id : back_up_frame()) silent_ids_.insert(holder_id);
  advance_by(5s);
  restart_owner_without_frame();
  ASSERT_TRUE(apply_to_state(RetainPieces{kKey, SenderId{0}, state_.position}));
  advance_by(10s);
  EXPECT_EQ(list_copies().pieces, PieceState::kUnverified);
  EXPECT_EQ(get_frame().copies.source_id, std::nullopt) << "the owner fetches from the senders";
  planner_->record_missing_piece(SenderId{0}, {kKey, get_frame().attempt}, now_);
  advance_by(50ms);
  EXPECT_TRUE(get_frame().copies.are_pieces_released);
}

TEST_F(CopyPolicyTest, BackupOfTheNewOwnerIsReplaced) {
  start_farm(5);
  const ReceiverId holder_id = back_up_frame().at(0);
  ASSERT_TRUE(apply_to_state(RestoreOwner{kKey, holder_id}));
  advance_by(1s);
  EXPECT_THAT(list_holders(),
              testing::AllOf(SizeIs(2), testing::Not(testing::Contains(holder_id))));
}

TEST_F(CopyPolicyTest, UnreadableBackupIsReplacedBeforeItIsDiscarded) {
  start_farm(4);
  const std::vector<ReceiverId> holder_ids = back_up_frame();
  saved_statuses_[get_attempt(holder_ids.at(0))] = SlotStatus::kUnreadable;
  advance_by(kBackupDelay - 500ms);
  EXPECT_EQ(list_holders(), holder_ids);
  EXPECT_THAT(get_wait().holder_names, SizeIs(1));
  advance_by(1s);
  EXPECT_THAT(list_holders(), ElementsAre(holder_ids[1], testing::Ne(holder_ids[0])));
}

TEST_F(CopyPolicyTest, LastBackupsAreKeptAndDoNotProtectTheFrameWhileTheyCannotBeRead) {
  start_farm(3);
  const std::vector<ReceiverId> holder_ids = back_up_frame();
  saved_statuses_[get_attempt(holder_ids.at(0))] = SlotStatus::kUnreadable;
  saved_statuses_[get_attempt(holder_ids.at(1))] = SlotStatus::kNotFound;
  restart_owner_without_frame();
  advance_by(1min);
  EXPECT_EQ(list_holders(), holder_ids);
  EXPECT_EQ(get_wait().cause, WaitCause::kHolders);
  EXPECT_FALSE(get_wait().has_available_backup);
}

TEST_F(CopyPolicyTest, HolderWithoutItsFileTakesTheReplacementIfNoOtherCan) {
  start_farm(3);
  const ReceiverId holder_id = back_up_frame().at(0);
  saved_statuses_[get_attempt(holder_id)] = SlotStatus::kNotFound;
  advance_by(5s);
  EXPECT_THAT(list_copies().list_sources(), SizeIs(2));
}

TEST_F(CopyPolicyTest, SupersededHolderServesItsBackupUntilThatIsReplaced) {
  start_farm(3);
  const std::vector<ReceiverId> holder_ids = back_up_frame();
  for (const ReceiverId id : holder_ids) saved_statuses_[get_attempt(id)] = SlotStatus::kNotFound;
  const AttemptId attempt = get_attempt(holder_ids.at(0));
  handover_ = {.backups = {{kKey, attempt}}, .copy_address = "10.0.1.1:1"};
  advance_by(1s);
  EXPECT_EQ(state_.get_copy_source(kKey, holder_ids[0]).address, handover_.copy_address);
  EXPECT_THAT(create_handover_reply(handover_, state_, farm_, nullptr, now_).backups,
              ElementsAre(attempt));
  advance_by(5s);
  EXPECT_THAT(create_handover_reply(handover_, state_, farm_, nullptr, now_).backups, IsEmpty());
  EXPECT_THAT(list_copies().list_sources(), SizeIs(2));
}

TEST_F(CopyPolicyTest, FrameThatHasNoSlotOnItsOwnerIsRequiredOfASupersededProcess) {
  start_farm(1);
  save_frames(1);
  unplaced_frames_ = {kKey};
  advance_by(50ms);
  const HandoverReport report{{{kKey, {}, SlotStatus::kComplete}}};
  EXPECT_THAT(create_handover_reply(report, state_, farm_, nullptr, now_).frames, SizeIs(1));
  unplaced_frames_.clear();
  advance_by(50ms);
  EXPECT_THAT(create_handover_reply(report, state_, farm_, nullptr, now_).frames, IsEmpty());
}

TEST_F(CopyPolicyTest, PiecesAreACopyOnlyIfTheSendersReportThem) {
  start_farm(3);
  save_frames(1);
  EXPECT_TRUE(list_copies().has_copy_outside({kOwner}));
  missing_piece_position_ = state_.position;
  save_frames(1);
  advance_by(50ms);
  EXPECT_FALSE(list_copies().has_copy_outside({kOwner}));
  EXPECT_TRUE(list_copies({kRunId, 1}).has_copy_outside({kOwner}));
  missing_piece_position_ = UINT64_MAX;
  advance_by(6s);
  for (const BackupRecord& backup : get_frame().copies.backups) EXPECT_TRUE(backup.source_id);
  EXPECT_THAT(list_holders(), SizeIs(2));
}

TEST_F(CopyPolicyTest, WritesSucceedHoweverSlowTheDisksAre) {
  start_farm(3);
  write_duration_ = 20s;
  save_frames(10);
  silent_ids_.insert(kOwner);
  advance_by(kBackupDelay + 10 * write_duration_ + 5s);
  for (const auto& entry : state_.frames) EXPECT_THAT(list_holders(entry.first), SizeIs(2));
}

TEST_F(CopyPolicyTest, BlockedDiskGetsNoRetryAndDelaysNoRelease) {
  start_farm(3);
  open_statuses_[ReceiverId{1}] = SlotStatus::kWriting;
  save_frames(1);
  silent_ids_.insert(kOwner);
  advance_by(10s);
  EXPECT_TRUE(get_frame().copies.are_pieces_released);
  const LogPosition position = state_.position;
  advance_by(1min);
  EXPECT_EQ(state_.position, position);
}

TEST_F(CopyPolicyTest, SlowSecondBackupIsReplacedAndDelaysNoRelease) {
  start_farm(4);
  save_frames(1);
  silent_ids_.insert(kOwner);
  while (get_frame().copies.backups.empty()) advance_by(50ms);
  bytes_per_report_[get_frame().copies.backups[0].holder_id] = 5;
  advance_by(kBackupCopyTime);
  EXPECT_TRUE(get_frame().copies.are_pieces_released);
  EXPECT_THAT(list_holders(), SizeIs(2));
}

TEST_F(CopyPolicyTest, SendersWaitForASlowFirstBackupAndThreeSecondsForTheSecond) {
  start_farm(3);
  bytes_per_report_ = {{ReceiverId{1}, 10}, {ReceiverId{2}, 8}};  // 20 s and 25 s.
  save_frames(1);
  silent_ids_.insert(kOwner);
  advance_by(kBackupDelay + 22s);
  EXPECT_THAT(list_holders(), SizeIs(1));
  EXPECT_FALSE(get_frame().copies.are_pieces_released);
  advance_by(2s);
  EXPECT_TRUE(get_frame().copies.are_pieces_released);
  advance_by(30s);
  EXPECT_THAT(list_holders(), SizeIs(2));
}

TEST_F(CopyPolicyTest, SlowFirstBackupsGetFewFurtherHoldersAndNoneWhileASenderHasAQueue) {
  start_farm(10);
  for (const auto& [name, id] : state_.receiver_ids) bytes_per_report_[id] = 1;
  sender_queue_delay_ = 100ms;
  save_frames(1);
  silent_ids_.insert(kOwner);
  advance_by(20s);
  EXPECT_THAT(get_frame().copies.backups, SizeIs(2));
  sender_queue_delay_ = 0ms;
  advance_by(2s);
  EXPECT_THAT(get_frame().copies.backups, SizeIs(3));
  advance_by(20s);
  EXPECT_THAT(get_frame().copies.backups, SizeIs(4));
}

TEST_F(CopyPolicyTest, FrameWithTwoSlowHoldersHasABackupWithinTenSeconds) {
  start_farm(5);
  save_frames(1);
  silent_ids_.insert(kOwner);
  while (get_frame().copies.backups.empty()) advance_by(50ms);
  for (const BackupRecord& backup : get_frame().copies.backups)
    bytes_per_report_[backup.holder_id] = 5;
  advance_by(kBackupCopyTime);
  EXPECT_GE(list_holders().size(), 1);
}

TEST_F(CopyPolicyTest, FullDisksDoNotDelayTheAttemptOnAnUntriedOne) {
  start_farm(20);
  for (std::uint32_t index = 0; index < 20; ++index) {
    if (index != 9) open_statuses_[ReceiverId{index}] = SlotStatus::kFailed;
  }
  save_frames(1);
  silent_ids_.insert(kOwner);
  advance_by(kBackupDelay + 2s);
  EXPECT_THAT(list_holders(), ElementsAre(ReceiverId{9}));
}

TEST_F(CopyPolicyTest, EarlierStallOfTheFarmDoesNotDelayTheBackupsOfALaterFrame) {
  start_farm(4);
  for (std::uint32_t index = 0; index < 4; ++index) save_frames(1, ReceiverId{index});
  advance_by(1min);
  for (const auto& [key, frame] : FrameTable(state_.frames)) {
    apply_to_state(ReleaseFrame{key, state_.get_receiver(*frame.receiver_id).incarnation});
  }
  save_frames(1);
  advance_by(6s);
  EXPECT_THAT(list_holders({kRunId, 4}), SizeIs(2));
}

TEST_F(CopyPolicyTest, SlowLinkHasOneBackupInTransferAheadOfNewFrames) {
  link_bytes_per_s_ = 8000;
  start_farm(2);
  open_statuses_[ReceiverId{1}] = SlotStatus::kBuilding;
  save_frames(6);
  silent_ids_.insert(kOwner);
  advance_by(kBackupDelay + 1s);
  EXPECT_THAT(state_.receivers[1].backups, SizeIs(1));
}

TEST_F(CopyPolicyTest, TargetOfAMoveIsNotEmpty) {
  start_farm(2);
  save_frames(1);
  ASSERT_TRUE(apply_to_state(BeginMove{kKey, ReceiverId{1}, state_.receivers[1].incarnation, 1}));
  EXPECT_EQ(summarize_cluster(state_, farm_, {}, now_).receivers.at(1).building_count, 1);
}

TEST_F(CopyPolicyTest, FrameThatTheSendersServeDoesNotWaitForItsHolders) {
  start_farm(2);
  save_frames(1);
  ASSERT_TRUE(apply_to_state(AssignBackup{kKey, ReceiverId{1}}));
  advance_by(50ms);
  farm_.record_receiver_disconnect(ReceiverId{1});
  silent_ids_.insert(ReceiverId{1});
  restart_owner_without_frame();
  ASSERT_THAT(list_holders(), SizeIs(1));
  EXPECT_EQ(get_wait().cause, WaitCause::kTransfer);
}

TEST_F(CopyPolicyTest, CancelledMoveDoesNotShortenALaterHandover) {
  LossMonitor losses;
  losses.record_event(FrameAssigned{.key = kKey, .number = 1, .is_saved = true});
  losses.record_event(AttemptRevoked{.key = kKey, .cause = RevocationCause::kMoveCancelled});
  EXPECT_FALSE(losses.record_missing_piece(kKey, now_));
}

TEST_F(CopyPolicyTest, LastBackupOnAnotherHostIsNotGivenUpForLocalOnes) {
  start_farm(2, 3);
  save_frames(1);
  advance_by(6s);
  silent_ids_ = {ReceiverId{3}, ReceiverId{4}, ReceiverId{5}};
  advance_by(20s);
  EXPECT_THAT(list_holders(), testing::Contains(testing::Ge(ReceiverId{3})));
}

TEST_F(CopyPolicyTest, BackupsThatAreNotFoundStayInTheLogBesideTheirReplacements) {
  for (const std::size_t receiver_count : {3, 5}) {
    next_frame_id_ = 0;
    saved_statuses_.clear();
    start_farm(receiver_count);
    save_frames(1);
    advance_by(6s);
    for (const BackupCopy& backup : list_copies().backups) {
      saved_statuses_[backup.attempt] = SlotStatus::kNotFound;
    }
    advance_by(20s);
    EXPECT_EQ(std::ranges::count(list_copies().backups, BackupState::kNotFound, &BackupCopy::state),
              2);
    EXPECT_THAT(list_copies().list_sources(), SizeIs(3)) << "two holders and the owner";
    farm_ = FarmMonitor(timing_);
  }
}

TEST_F(CopyPolicyTest, OnlyPossibleHolderWritesItsAbsentBackupAgain) {
  start_farm(2);
  save_frames(1);
  advance_by(10s);
  ASSERT_TRUE(get_frame().copies.are_pieces_released);
  saved_statuses_[get_attempt(ReceiverId{1})] = SlotStatus::kNotFound;
  advance_by(5s);
  EXPECT_TRUE(list_copies().can_fetch_backup());
}

TEST_F(CopyPolicyTest, OnlyPossibleHolderKeepsTheRecordOfEitherDirectory) {
  start_farm(2);
  save_frames(1);
  advance_by(10s);
  const AttemptId first_attempt = get_attempt(ReceiverId{1});
  saved_statuses_[first_attempt] = SlotStatus::kNotFound;
  advance_by(5s);
  const AttemptId second_attempt = get_attempt(ReceiverId{1});
  ASSERT_NE(second_attempt, first_attempt);
  silent_ids_.insert(kOwner);
  for (const AttemptId hidden_attempt : {second_attempt, first_attempt}) {
    saved_statuses_ = {{hidden_attempt, SlotStatus::kNotFound}};
    advance_by(20s);
    EXPECT_THAT(list_copies().list_sources(), ElementsAre(ReceiverId{1}));
  }
  EXPECT_THAT(get_wait().holder_names, SizeIs(1));
  ASSERT_TRUE(apply_to_state(ReceiverChanged{ReceiverId{1}, true, true, 1}));
  EXPECT_THAT(get_frame().copies.backups, IsEmpty());
  EXPECT_THAT(state_.receivers[1].backups, IsEmpty());
}

TEST_F(CopyPolicyTest, HolderThatLosesItsDirectoryAgainAndAgainHasFewRecords) {
  start_farm(2);
  save_frames(1);
  advance_by(10s);
  const AttemptId first_attempt = get_attempt(ReceiverId{1});
  for (int round = 0; round < 10; ++round) {
    const AttemptId attempt = get_attempt(ReceiverId{1});
    saved_statuses_[attempt] = SlotStatus::kNotFound;
    advance_by(5s);
    EXPECT_TRUE(list_copies().can_fetch_backup());
    EXPECT_NE(get_frame().copies.find_backup(attempt), nullptr);
    EXPECT_NE(get_frame().copies.find_backup(first_attempt), nullptr);
  }
  EXPECT_THAT(list_holders(), SizeIs(FrameCopies::kMaxCountPerHolder));
}

TEST_F(CopyPolicyTest, TwoFilesOfOneHolderCountAsOneBackup) {
  start_farm(3);
  silent_ids_.insert(ReceiverId{2});
  save_frames(1);
  advance_by(10s);
  saved_statuses_[get_attempt(ReceiverId{1})] = SlotStatus::kNotFound;
  advance_by(5s);
  saved_statuses_.clear();
  silent_ids_.clear();
  advance_by(5s);
  EXPECT_THAT(list_holders(), ElementsAre(ReceiverId{1}, ReceiverId{2}));
}

TEST_F(CopyPolicyTest, FramesOfAWholeRackHaveABackupWithinTenSeconds) {
  start_farm(400);
  transfer_duration_ = 250ms;
  for (std::uint32_t index = 0; index < 100; ++index) {
    save_frames(4, ReceiverId{index});
    silent_ids_.insert(ReceiverId{index});
  }
  advance_by(10s);
  EXPECT_EQ(
      std::ranges::count_if(state_.frames,
                            [&](const auto& entry) { return list_holders(entry.first).empty(); }),
      0);
}

TEST_F(CopyPolicyTest, BriefSenderQueuesDoNotDelayTheBackupsOfHalfOfTheFarm) {
  start_farm(1400);
  transfer_duration_ = 250ms;
  for (std::uint32_t index = 0; index < 700; ++index) {
    save_frames(1, ReceiverId{index});
    silent_ids_.insert(ReceiverId{index});
  }
  for (int step = 0; step < 200; ++step) {
    sender_queue_delay_ = step % 3 == 0 ? 20ms : 0ms;
    advance_by(50ms);
  }
  for (const auto& entry : state_.frames) ASSERT_FALSE(list_holders(entry.first).empty());
}

TEST_F(CopyPolicyTest, SenderQueuesOnIdleLinksDoNotDelayTheBackupsOfHalfOfTheFarm) {
  start_farm(1400);
  transfer_duration_ = 250ms;
  sender_queue_delay_ = 100ms;
  sender_link_busy_percent_ = 40;
  for (std::uint32_t index = 0; index < 700; ++index) {
    save_frames(1, ReceiverId{index});
    silent_ids_.insert(ReceiverId{index});
  }
  advance_by(10s);
  for (const auto& entry : state_.frames) ASSERT_FALSE(list_holders(entry.first).empty());
}

TEST_F(CopyPolicyTest, HoldLimitGrowsWithTheDeclaredWorkerCount) {
  start_farm(5);
  state_.receivers[0].profile.worker_count = 8;  // At 1 Hz, each takes 8 s.
  save_frames(1);
  advance_by(19s);
  EXPECT_THAT(list_holders(), IsEmpty());
  advance_by(2s);
  EXPECT_THAT(list_holders(), SizeIs(2));
}

TEST_F(CopyPolicyTest, SendersWithAQueueGetNoMoreBackupsThanTheLimit) {
  start_farm(100);
  transfer_duration_ = 250ms;
  sender_queue_delay_ = 100ms;
  save_frames(kLargeSlotCount);
  silent_ids_.insert(kOwner);
  for (int step = 0; step < 120; ++step) {
    advance_by(50ms);
    std::size_t open_count = 0;
    for (const auto& [key, frame] : state_.frames) {
      open_count += std::ranges::count(frame.copies.backups, false, &BackupRecord::is_saved);
    }
    ASSERT_LE(open_count, BackupPlanner::kMaxTransferCount);
  }
}

// New frames go first.
TEST_F(CopyPolicyTest, SendersWithoutSpareBandwidthKeepTheirPiecesUntilTheLateBackups) {
  start_farm(100);
  transfer_duration_ = 1s;
  sender_queue_delay_ = 100ms;
  save_frames(kLargeSlotCount);
  silent_ids_.insert(kOwner);
  advance_by(10s);
  std::size_t late_count = 0;
  for (const auto& [key, frame] : state_.frames) {
    if (!list_holders(key).empty()) continue;
    ++late_count;
    ASSERT_FALSE(frame.copies.are_pieces_released);
  }
  ASSERT_GT(late_count, 0);
  advance_by(20s);
  for (const auto& entry : state_.frames) EXPECT_THAT(list_holders(entry.first), SizeIs(2));
}

TEST_F(CopyPolicyTest, NearlyFullRingReleasesAFrameOnlyIfNoOtherHostCanTakeItsBackup) {
  start_farm(2, 2);
  silent_ids_ = {ReceiverId{2}, ReceiverId{3}};
  save_frames(2);
  advance_by(20s);
  ASSERT_FALSE(get_frame().copies.are_pieces_released);
  is_ring_nearly_full_ = true;
  advance_by(200ms);
  EXPECT_TRUE(get_frame().copies.are_pieces_released);
  silent_ids_.clear();
  advance_by(5s);
  save_frames(1);
  silent_ids_.insert(kOwner);
  open_statuses_ = {{ReceiverId{2}, SlotStatus::kWriting}, {ReceiverId{3}, SlotStatus::kWriting}};
  advance_by(kBackupDelay + 1s);
  ASSERT_THAT(list_holders({kRunId, 2}), ElementsAre(ReceiverId{1}));
  EXPECT_FALSE(get_frame({kRunId, 2}).copies.are_pieces_released);
}

TEST_F(CopyPolicyTest, OldestAbsentBackupStaysWhenALateMountHidesTheReplacement) {
  start_farm(3);
  save_frames(1);
  advance_by(6s);
  const AttemptId oldest_attempt = list_copies().backups.at(0).attempt;
  for (int round = 0; round < 2; ++round) {
    for (const BackupCopy& backup : list_copies().backups) {
      saved_statuses_[backup.attempt] = SlotStatus::kNotFound;
    }
    advance_by(5s);
    EXPECT_TRUE(list_copies().can_fetch_backup());
    EXPECT_EQ(list_copies().backups.at(0).attempt, oldest_attempt);
  }
}

TEST_F(CopyPolicyTest, AbsentBackupDoesNotDisplaceItsReplacementOnASilentHost) {
  start_farm(2, 3);
  save_frames(1);
  advance_by(6s);
  saved_statuses_[get_attempt(std::ranges::max(list_holders()))] = SlotStatus::kNotFound;
  advance_by(5s);
  const ReceiverId replacement_id = list_holders().back();
  ASSERT_GE(replacement_id, ReceiverId{3});
  silent_ids_ = {ReceiverId{3}, ReceiverId{4}, ReceiverId{5}};
  advance_by(20s);
  EXPECT_THAT(list_holders(), testing::Contains(replacement_id));
}

class FailingRemoteHolderTest : public CopyPolicyTest,
                                public testing::WithParamInterface<SlotStatus> {};

TEST_P(FailingRemoteHolderTest, FrameWithALocalBackupIsReleasedWhenASenderOverflows) {
  start_farm(2, 2);
  open_statuses_ = {{ReceiverId{2}, GetParam()}, {ReceiverId{3}, GetParam()}};
  save_frames(1);
  advance_by(1min);
  EXPECT_FALSE(get_frame().copies.are_pieces_released);
  ASSERT_TRUE(apply_to_state(DropFrames{kRunId, {1, 1}, Outcome::kSenderOverflow, {SenderId{0}}}));
  advance_by(200ms);
  EXPECT_TRUE(get_frame().copies.are_pieces_released);
}

// A full disk, a broken data link and a blocked disk.
INSTANTIATE_TEST_SUITE_P(Faults, FailingRemoteHolderTest,
                         testing::Values(SlotStatus::kFailed, SlotStatus::kBuilding,
                                         SlotStatus::kWriting));

TEST_F(CopyPolicyTest, SupersededProcessDeliversAFrameWhoseBackupsAreNotFound) {
  start_farm(3);
  const std::vector<ReceiverId> holder_ids = back_up_frame();
  restart_owner_without_frame();
  const HandoverReport report{{{kKey, {}, SlotStatus::kComplete}}};
  const LossMonitor losses;
  EXPECT_FALSE(
      create_handover_reply(report, state_, farm_, &losses, now_).frames.at(0).is_last_copy);
  for (const ReceiverId id : holder_ids) saved_statuses_[get_attempt(id)] = SlotStatus::kNotFound;
  advance_by(50ms);
  EXPECT_TRUE(
      create_handover_reply(report, state_, farm_, &losses, now_).frames.at(0).is_last_copy);
}

TEST_F(CopyPolicyTest, FileFromBeforeARecoveryIsNoBackupOfALaterFrameWithItsIds) {
  start_farm(2);
  const AttemptId attempt{state_.position};
  ASSERT_TRUE(apply_to_state(RecordLoss{state_.position + 100}));
  ASSERT_TRUE(apply_to_state(RecordLoss{}));
  save_frames(1);
  planner_->handle_report(
      {.receiver_id = ReceiverId{1}, .backups = {{kKey, attempt, SlotStatus::kComplete}}}, now_);
  EXPECT_THAT(list_holders(), IsEmpty());
}

TEST_F(CopyPolicyTest, FarmOnOneHostReleasesAFrameOnlyWhenASenderOverflows) {
  start_farm(1, 4);
  save_frames(1);
  advance_by(1min);
  EXPECT_FALSE(get_frame().copies.are_pieces_released);
  ASSERT_TRUE(apply_to_state(DropFrames{kRunId, {1, 1}, Outcome::kSenderOverflow, {SenderId{0}}}));
  advance_by(200ms);
  EXPECT_TRUE(get_frame().copies.are_pieces_released);
}

TEST_F(CopyPolicyTest, OwnersFetchFromASlowDiskGetsEverMoreTime) {
  start_farm(3);
  back_up_frame();
  restart_owner_without_frame();
  advance_by(100s);
  const AttemptId attempt = get_frame().attempt;
  advance_by(30s);
  EXPECT_EQ(get_frame().attempt, attempt);
}

}  // namespace
}  // namespace tfb
