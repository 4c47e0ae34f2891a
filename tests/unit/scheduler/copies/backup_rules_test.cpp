// When the senders give up a frame, and how backups behave with many frames and concurrent runs.
#include "copy_policy_fixture.h"

namespace tfb {
namespace {

using testing::SizeIs;

class PieceReleaseTest : public CopyPolicyTest {
 protected:
  void save_backup(ReceiverId holder_id) {
    ASSERT_TRUE(apply_to_state(AssignBackup{kKey, holder_id}));
    ASSERT_TRUE(apply_to_state(SaveBackup{kKey, get_attempt(holder_id)}));
  }
  void retire_owner() { ASSERT_TRUE(apply_to_state(ReceiverChanged{kOwner, false, true, 1})); }
  bool are_pieces_released(FrameKey key = kKey) const {
    return get_frame(key).copies.are_pieces_released;
  }
};

TEST_F(PieceReleaseTest, StateRefusesAReleaseWhileAllCopiesAreOnOneHost) {
  start_farm(2, 3);
  start_other_run(5);
  save_frames(1);
  const ReleasePieces for_space{kKey, PieceReleaseCause::kSenderFull, SenderId{0}};
  EXPECT_FALSE(apply_to_state(for_space)) << "no backup";
  save_backup(ReceiverId{1});
  save_backup(ReceiverId{2});
  EXPECT_FALSE(apply_to_state(ReleasePieces{kKey}));
  EXPECT_FALSE(apply_to_state(ReleasePieces{kKey, PieceReleaseCause::kSenderFull, kOtherSender}));
  ASSERT_TRUE(apply_to_state(AssignBackup{kKey, ReceiverId{3}}));
  EXPECT_FALSE(apply_to_state(ReleasePieces{kKey})) << "the remote backup is not synced";
  EXPECT_FALSE(apply_to_state(for_space)) << "the remote backup is in transfer";
  ASSERT_TRUE(apply_to_state(DiscardBackup{kKey, get_attempt(ReceiverId{3})}));
  EXPECT_TRUE(apply_to_state(for_space));
}

TEST_F(PieceReleaseTest, EntryOfAnEarlierFormatKeepsItsEffect) {
  start_farm(1, 2);
  save_frames(1);
  Effects effects;
  EXPECT_TRUE(apply_command(state_, ReleasePieces{kKey}, effects, 4));
}

TEST_F(PieceReleaseTest, StateKeepsTheOnlyBackupOnAnotherHost) {
  start_farm(2, 3);
  save_frames(1);
  for (const std::uint32_t index : {1, 2, 3}) save_backup(ReceiverId{index});
  const auto replace_backup = [&](std::uint32_t index) {
    return apply_to_state(
        DiscardBackup{kKey, get_attempt(ReceiverId{index}), BackupDiscardCause::kReplaced});
  };
  EXPECT_FALSE(replace_backup(3));
  EXPECT_TRUE(replace_backup(2));
  EXPECT_FALSE(replace_backup(1));
}

TEST_F(PieceReleaseTest, StateRecordsTheReplacementOfABackupOnlyIfItsHolderIsDown) {
  start_farm(6, 1);
  save_frames(1);
  silent_ids_.insert(kOwner);
  advance_by(5s);
  const std::vector<ReceiverId> holder_ids = list_holders();
  ASSERT_THAT(holder_ids, SizeIs(2));
  silent_ids_.insert(holder_ids[0]);
  ASSERT_TRUE(apply_to_state(ReceiverChanged{holder_ids[1], /*is_draining=*/true, false, 1}));
  advance_by(10s);
  for (const ReceiverId id : holder_ids) {
    EXPECT_EQ(get_frame(kKey).copies.find_backup(id), nullptr);
    EXPECT_EQ(state_.get_receiver(id).replacement_position != 0, id == holder_ids[0]);
  }
}

TEST_F(PieceReleaseTest, BackupsOfOneHostDoNotBecomeRemoteWhenTheOwnerIsRetired) {
  start_farm(1, 3);
  save_frames(1);
  silent_ids_.insert(kOwner);
  advance_by(5s);
  ASSERT_THAT(list_holders(), SizeIs(2));
  retire_owner();
  advance_by(10s);
  EXPECT_FALSE(are_pieces_released());
}

TEST_F(PieceReleaseTest, FrameWithoutAnOwnerGetsBackupsOnTwoHosts) {
  start_farm(2, 8);
  save_frames(1);
  retire_owner();
  advance_by(5s);
  ASSERT_THAT(list_holders(), SizeIs(2));
  EXPECT_FALSE(are_on_one_host(state_, list_holders()[0], list_holders()[1]));
  EXPECT_TRUE(are_pieces_released());
}

TEST_F(PieceReleaseTest, OwnerThatStillFetchesTheFrameHasNoCopyOnItsHost) {
  start_farm(2, 2);
  save_frames(1);
  save_backup(ReceiverId{2});
  save_backup(ReceiverId{3});
  restart_owner_without_frame();
  advance_by(kBackupDelay + 1s);
  EXPECT_FALSE(are_pieces_released());
  ASSERT_TRUE(apply_to_state(SaveFrame{kKey, get_frame().attempt}));
  advance_by(200ms);
  EXPECT_TRUE(are_pieces_released());
}

TEST_F(PieceReleaseTest, OwnerThatRegistersOnAnotherHostHasNoCopyThere) {
  start_farm(1, 3);
  save_frames(1);
  save_backup(ReceiverId{1});
  ASSERT_TRUE(apply_to_state(RegisterReceiver{state_.receivers[0].profile, 2,
                                              state_.receivers[0].incarnation, "10.0.9.9:1"}));
  EXPECT_FALSE(apply_to_state(ReleasePieces{kKey}));
}

TEST_F(PieceReleaseTest, FullSenderOfAnotherRunReleasesNoFrame) {
  start_farm(1, 4);
  start_other_run(3);
  save_frames(1);
  advance_by(10s);
  ASSERT_THAT(list_holders(), SizeIs(2));
  other_status_.is_ring_nearly_full = true;
  ASSERT_TRUE(
      apply_to_state(DropFrames{kOtherRunId, {9, 9}, Outcome::kSenderOverflow, {kOtherSender}}));
  advance_by(5s);
  EXPECT_FALSE(are_pieces_released());
}

TEST_F(PieceReleaseTest, PastWriteErrorDoesNotEndTheWaitForARemoteBackup) {
  start_farm(2, 2);
  silent_ids_.insert(ReceiverId{3});
  open_statuses_[ReceiverId{2}] = SlotStatus::kFailed;
  save_frames(1);
  advance_by(10s);
  ASSERT_TRUE(apply_to_state(ReleaseFrame{kKey, state_.receivers[0].incarnation}));
  open_statuses_.clear();
  bytes_per_report_[ReceiverId{2}] = 100;  // 2 s.
  is_ring_nearly_full_ = true;
  const FrameKey key{kRunId, 1};
  save_frames(1);
  for (int step = 0; step < 300 && !are_pieces_released(key); ++step) advance_by(50ms);
  EXPECT_TRUE(are_pieces_released(key));
  EXPECT_THAT(list_holders(key), testing::Contains(ReceiverId{2}));
}

TEST_F(PieceReleaseTest, NewLeaderDoesNotTakeTheOtherHostForUnable) {
  start_farm(2, 2);
  save_frames(1);
  save_backup(ReceiverId{1});
  is_ring_nearly_full_ = true;
  begin_term();
  for (int step = 0; step < 100 && !are_pieces_released(); ++step) advance_by(50ms);
  EXPECT_TRUE(are_pieces_released());
  EXPECT_THAT(list_holders(), testing::Contains(testing::Ge(ReceiverId{2})));
}

TEST_F(CopyPolicyTest, FramesThatBlockASenderBesideFreeSlotsGetBackups) {
  start_farm(4);
  for (std::uint32_t index = 0; index < 4; ++index) save_frames(1, ReceiverId{index});
  advance_by(1min);
  ASSERT_EQ(count_frames_without_backup(), 4);
  is_ring_nearly_full_ = true;
  advance_by(1s);
  EXPECT_EQ(count_frames_without_backup(), 0);
}

TEST_F(CopyPolicyTest, FullSenderCausesNoBackupWhileEverySlotIsInUse) {
  start_farm(4);
  for (std::uint32_t index = 0; index < 4; ++index) save_frames(kLargeSlotCount, ReceiverId{index});
  is_ring_nearly_full_ = true;
  advance_by(30s);
  EXPECT_EQ(count_frames_without_backup(), state_.frames.size());
}

TEST_F(CopyPolicyTest, LargeFrameWithTwoBlockedDisksHasABackupWithinTenSeconds) {
  start_farm(4);
  save_frames(1);
  state_.frames.at(kKey).frame_bytes = 2'160'000'000;
  silent_ids_.insert(kOwner);
  while (get_frame().copies.backups.empty()) advance_by(50ms);
  for (const BackupRecord& backup : get_frame().copies.backups)
    open_statuses_[backup.holder_id] = SlotStatus::kWriting;
  advance_by(kBackupCopyTime - 1s);
  EXPECT_THAT(list_holders(), SizeIs(1));
}

TEST_F(CopyPolicyTest, FetchOfALargeFrameDoesNotWaitForTheDiskOfADeadHolder) {
  start_farm(3);
  const std::vector<ReceiverId> holder_ids = back_up_frame();
  state_.frames.at(kKey).frame_bytes = 2'160'000'000;
  silent_ids_.insert(holder_ids.at(1));
  restart_owner_without_frame();
  ASSERT_EQ(get_frame().copies.source_id, holder_ids[1]);
  advance_by(5s);
  EXPECT_EQ(get_frame().copies.source_id, holder_ids[0]);
}

TEST_F(CopyPolicyTest, FrameWhoseMoveWasCancelledGetsBackupsWhenItsOwnerFails) {
  start_farm(4);
  state_.receivers[0].profile.worker_count = 60;
  save_frames(1);
  ASSERT_TRUE(apply_to_state(BeginMove{kKey, ReceiverId{1}, state_.receivers[1].incarnation, 1}));
  advance_by(1s);
  ASSERT_TRUE(apply_to_state(CancelMove{kKey, state_.moves.at(kKey).attempt}));
  advance_by(5s);
  silent_ids_.insert(kOwner);
  advance_by(5s);
  EXPECT_THAT(list_holders(), SizeIs(2));
}

class ManyBackupsTest : public CopyPolicyTest {
 protected:
  void fill_receiver(ReceiverId owner_id) {
    state_.receivers[to_integer(owner_id)].profile.slot_count = kMaxSlotCount;
    save_frames(kMaxSlotCount, owner_id);
  }
};

TEST_F(ManyBackupsTest, EveryFrameOfALargeReceiverHasABackupWithinTenSecondsAndThenASecond) {
  start_farm(3);
  fill_receiver(kOwner);
  silent_ids_.insert(kOwner);
  step_duration_ = 20ms;
  for (int step = 0; step < 500 && count_frames_without_backup() > 0; ++step) {
    const auto has_second = [](const auto& entry) {
      return entry.second.copies.backups.size() > 1;
    };
    const auto has_none = [](const auto& entry) { return entry.second.copies.backups.empty(); };
    ASSERT_FALSE(std::ranges::any_of(state_.frames, has_second) &&
                 std::ranges::any_of(state_.frames, has_none));
    advance_by(20ms);
  }
  EXPECT_EQ(count_frames_without_backup(), 0);
  advance_by(15s);
  EXPECT_THAT(state_.receivers[1].backups, SizeIs(kMaxSlotCount));
  EXPECT_THAT(state_.receivers[2].backups, SizeIs(kMaxSlotCount));
  const std::uint64_t visit_count = planner_->get_visit_count();
  advance_by(2s);
  EXPECT_EQ(planner_->get_visit_count(), visit_count);
}

TEST_F(ManyBackupsTest, FramesThatAreNotDueAreNeverVisited) {
  start_farm(8);
  for (std::uint32_t index = 0; index < 8; ++index) fill_receiver(ReceiverId{index});
  advance_by(10s);
  begin_term();
  advance_by(10s);
  EXPECT_EQ(planner_->get_visit_count(), 0);
}

TEST_F(ManyBackupsTest, VisitsOfAStepAreBoundedWhileNoHolderCanWrite) {
  start_farm(10);
  for (std::uint32_t index = 0; index < 8; ++index) {
    fill_receiver(ReceiverId{index});
    silent_ids_.insert(ReceiverId{index});
  }
  open_statuses_ = {{ReceiverId{8}, SlotStatus::kFailed}, {ReceiverId{9}, SlotStatus::kFailed}};
  for (int step = 0; step < 300; ++step) {
    const std::uint64_t visit_count = planner_->get_visit_count();
    advance_by(50ms);
    ASSERT_LE(planner_->get_visit_count() - visit_count, 1024);
  }
  EXPECT_GE(planner_->get_visit_count(), state_.frames.size());
}

TEST_F(ManyBackupsTest, FramesThatOnlyAFailingHolderCanTakeDelayNoOtherFrame) {
  start_farm(3);
  for (ReceiverRecord& receiver : state_.receivers) receiver.profile.worker_count = 60;
  open_statuses_[ReceiverId{1}] = SlotStatus::kFailed;
  state_.receivers[0].profile.worker_count = 1;
  silent_ids_.insert(ReceiverId{2});
  save_frames(kLargeSlotCount);
  advance_by(20s);
  silent_ids_.clear();
  open_statuses_[ReceiverId{2}] = SlotStatus::kFailed;
  save_frames(kLargeSlotCount, ReceiverId{2});
  advance_by(2s);
  silent_ids_.insert(ReceiverId{2});
  advance_by(10s);
  EXPECT_EQ(count_frames_without_backup(), kLargeSlotCount);
}

class StalledBackupsTest : public CopyPolicyTest,
                           public testing::WithParamInterface<std::size_t> {};

TEST_P(StalledBackupsTest, LaterFramesHaveABackupWithinTenSeconds) {
  start_farm(4);
  state_.receivers[0].profile.slot_count = kMaxSlotCount;
  stalling_frame_count_ = GetParam();
  save_frames(stalling_frame_count_);
  silent_ids_.insert(kOwner);
  advance_by(40s);
  save_frames(6, ReceiverId{1});
  silent_ids_.insert(ReceiverId{1});
  advance_by(10s);
  EXPECT_EQ(count_frames_without_backup(), stalling_frame_count_);
}

INSTANTIATE_TEST_SUITE_P(FrameCounts, StalledBackupsTest, testing::Values(6, 200, kMaxSlotCount));

TEST_F(CopyPolicyTest, FirstBackupsTakeTheDiskSpaceOfSecondOnes) {
  start_farm(3);
  max_file_count_ = 20;
  save_frames(20);
  advance_by(10s);
  ASSERT_THAT(list_holders({kRunId, 19}), SizeIs(2));
  save_frames(20);
  advance_by(get_hold_limit(1s) + kBackupCopyTime);
  EXPECT_EQ(count_frames_without_backup(), 0);
  save_frames(1);
  advance_by(30s);
  EXPECT_EQ(count_frames_without_backup(), 1) << "no first backup is displaced";
}

TEST_F(CopyPolicyTest, BackupOfAFrameWhoseOwnerIsDownIsNotDisplaced) {
  start_farm(3);
  max_file_count_ = 1;
  const std::vector<ReceiverId> holder_ids = back_up_frame();
  save_frames(1, ReceiverId{1});
  advance_by(30s);
  EXPECT_EQ(list_holders(), holder_ids);
}

TEST_F(CopyPolicyTest, BackupInAFaultyRangeIsReplaced) {
  start_farm(4);
  const std::vector<ReceiverId> holder_ids = back_up_frame();
  const AttemptId attempt = get_attempt(holder_ids.at(0));
  faulty_backups_[holder_ids[0]] = {{attempt, attempt}};
  advance_by(kBackupDelay + 1s);
  EXPECT_THAT(list_holders(), testing::ElementsAre(holder_ids[1], testing::Ne(holder_ids[0])));
}

TEST_F(CopyPolicyTest, StallOfOneRunCausesNoBackupBesideAFastRun) {
  start_farm(7);
  start_other_run(2);
  for (std::uint32_t index = 0; index < 2; ++index) save_frames(1, ReceiverId{index});
  for (int step = 0; step < 200; ++step) {
    save_frames(1, ReceiverId{2});
    advance_by(100ms);
    ASSERT_TRUE(apply_to_state(
        ReleaseFrame{{kOtherRunId, next_frame_id_ - 1}, state_.receivers[2].incarnation}));
  }
  EXPECT_EQ(count_frames_without_backup(), 2);
}

TEST_F(CopyPolicyTest, FullLinkOfAnotherRunDelaysNoBackup) {
  start_farm(10);
  start_other_run(9);
  other_status_.queue_delay = 100ms;
  other_status_.queues.link_busy_percent = 100;
  congested_partitions_.set(1);
  transfer_duration_ = 250ms;
  save_frames(kLargeSlotCount);
  silent_ids_.insert(kOwner);
  advance_by(10s);
  EXPECT_EQ(count_frames_without_backup(), 0);
}

// A backup takes 1 s of every link, so it delays the frames of another run.
class SlowOtherRunTest : public CopyPolicyTest {
 protected:
  SlowOtherRunTest() { link_bytes_per_s_ = 4000; }

  std::ptrdiff_t count_holders_of_other_run() const {
    return std::ranges::count_if(state_.receivers, [](const ReceiverRecord& receiver) {
      return receiver.partition_index == 1 && !receiver.backups.empty();
    });
  }
};

TEST_F(SlowOtherRunTest, ItsHostGetsACopyBeforeAFullSenderReleasesTheFrame) {
  start_farm(2, 2);
  start_other_run(2);
  is_ring_nearly_full_ = true;
  save_frames(1);
  for (int step = 0; step < 400 && !get_frame().copies.are_pieces_released; ++step)
    advance_by(50ms);
  EXPECT_TRUE(get_frame().copies.are_pieces_released);
  EXPECT_EQ(count_holders_of_other_run(), 1);
}

TEST_F(SlowOtherRunTest, ItTakesOnlyTheBackupsThatPutAFrameOnTwoHosts) {
  start_farm(4);
  start_other_run(2);
  ASSERT_TRUE(apply_to_state(ReceiverChanged{ReceiverId{1}, true, false, 1}));
  is_ring_nearly_full_ = true;
  save_frames(1);
  advance_by(20s);
  EXPECT_THAT(list_holders(), SizeIs(1));
  silent_ids_.insert(kOwner);
  advance_by(10s);
  EXPECT_THAT(list_holders(), SizeIs(2));
}

TEST_F(SlowOtherRunTest, ItTakesTheFirstBackupIfTheOwnRunsHolderFails) {
  start_farm(4);
  start_other_run(2);
  open_statuses_[ReceiverId{1}] = SlotStatus::kNoSpace;
  save_frames(3);
  silent_ids_.insert(kOwner);
  advance_by(10s);
  EXPECT_EQ(count_frames_without_backup(), 0);
}

TEST_F(SlowOtherRunTest, ItReplacesTheOnlyBackupOfAFrameWhoseOwnerIsUp) {
  start_farm(4);
  start_other_run(2);
  is_ring_nearly_full_ = true;
  save_frames(1);
  advance_by(20s);
  ASSERT_THAT(list_holders(), testing::ElementsAre(ReceiverId{1}));
  ASSERT_TRUE(get_frame().copies.are_pieces_released);
  silent_ids_.insert(ReceiverId{1});
  advance_by(10s);
  EXPECT_THAT(list_holders(), testing::Contains(testing::Ge(ReceiverId{2})));
}

TEST_F(SlowOtherRunTest, FramesWaitForTheCapacityOfTheOwnRunsHolders) {
  start_farm(5);
  start_other_run(3);
  transfer_duration_ = 250ms;
  save_frames(6);
  silent_ids_.insert(kOwner);
  advance_by(20s);
  EXPECT_EQ(count_frames_without_backup(), 0);
  EXPECT_EQ(count_holders_of_other_run(), 0);
}

TEST_F(SlowOtherRunTest, ItTakesTheFirstBackupsForWhichTheOwnRunsHolderIsTooSlow) {
  start_farm(6);
  start_other_run(2);
  transfer_duration_ = 1s;
  save_frames(10);
  silent_ids_.insert(kOwner);
  advance_by(10s);
  EXPECT_EQ(count_frames_without_backup(), 0);
}

TEST_F(CopyPolicyTest, BackupsOnOneHostGetASecondHostWhenTheOwnerIsDown) {
  start_farm(3, 2);
  save_frames(1);
  for (const ReceiverId id : {ReceiverId{2}, ReceiverId{3}}) {
    ASSERT_TRUE(apply_to_state(AssignBackup{kKey, id}));
    ASSERT_TRUE(apply_to_state(SaveBackup{kKey, get_attempt(id)}));
  }
  advance_by(10s);
  ASSERT_THAT(list_holders(), testing::ElementsAre(ReceiverId{2}, ReceiverId{3}));
  silent_ids_.insert({kOwner, ReceiverId{1}});
  advance_by(10s);
  EXPECT_THAT(list_holders(), testing::ElementsAre(ReceiverId{2}, testing::Ge(ReceiverId{4})));
}

}  // namespace
}  // namespace tfb
