#include "scheduler/restoration_plan.h"

#include <gtest/gtest-spi.h>

#include <random>

#include "base/codec.h"
#include "cluster_fixture.h"
#include "scheduler/orphaned_backups.h"
#include "sender/decision_journal.h"

namespace tfb {
namespace {

constexpr std::size_t kReceiverCount = 4;

// A log that continues in `lost`, while a recovery keeps only `kept`.
struct DivergedLog {
  void commit_command(const Command& command) {
    Effects effects;
    if (!apply_command(lost, command, effects)) return;
    append_encoded(Decisions{lost.position, effects.events}, journal.decisions);
  }

  void assign_frame(FrameId frame_id, std::size_t receiver_index) {
    const ReceiverRecord& receiver = lost.receivers[receiver_index];
    commit_command(AssignFrame{{lost.run.run_id, frame_id},
                               static_cast<ReceiverId>(receiver_index),
                               receiver.incarnation,
                               receiver.assignment_count + 1,
                               UINT64_MAX,
                               128,
                               100});
  }

  void save_frame(FrameId frame_id) {
    const FrameKey key{lost.run.run_id, frame_id};
    if (const FrameRecord* frame = lost.find_frame(key))
      commit_command(SaveFrame{key, frame->attempt});
  }

  void release_frame(FrameId frame_id, std::size_t receiver_index) {
    commit_command(
        ReleaseFrame{{lost.run.run_id, frame_id}, lost.receivers[receiver_index].incarnation});
  }

  void move_frame(FrameKey key, ReceiverId receiver_id) {
    commit_command(
        BeginMove{key, receiver_id, lost.get_receiver(receiver_id).incarnation, UINT64_MAX});
    commit_command(FinishMove{key, AttemptId{lost.position}});
  }

  void begin_journal_segment() { journal = {{lost.position, lost.run, lost.history.ranges}}; }

  void add_running_sender() {
    evidence.journals.push_back({lost.position, {journal}});
    evidence.has_running_sender = true;
    evidence.known_position = lost.position;
  }

  void add_receiver(std::size_t index) {
    NodeKnowledge& knowledge = evidence.receivers[lost.receivers[index].profile.name];
    evidence.known_position = knowledge.position = lost.position;
    for (const FrameKey key : lost.receivers[index].frames) {
      knowledge.frames.push_back({key, lost.frames.at(key).is_saved, 128});
    }
  }

  void force_recovery() {
    evidence.kept_position = kept.position;
    for (const Command& command : plan_restoration(kept, evidence, 0)) apply_to_kept(command);
  }

  void apply_to_kept(const Command& command) {
    Effects effects;
    EXPECT_TRUE(apply_command(kept, command, effects));
  }

  std::optional<Outcome> find_outcome(FrameId frame_id, RunId run_id = kRunId) const {
    return kept.history.find_outcome({run_id, frame_id});
  }

  std::uint64_t count_releases(ReleaseResult result) const {
    return kept.counters.release_counts[to_integer(result)];
  }

  ClusterState kept = make_running_cluster(2, std::vector(kReceiverCount, 1.0));
  ClusterState lost = kept;
  JournalSegment journal{{lost.position, lost.run}};
  LossEvidence evidence{.forced_recovery_term = 1 << 20};
};

void commit_random_command(DivergedLog& log, FrameId frame_id, std::mt19937_64& random) {
  const FrameKey key{kRunId, frame_id};
  const std::uint64_t choice = random() % 25;
  const auto receiver_id = static_cast<ReceiverId>(random() % kReceiverCount);
  if (choice > 22) return log.move_frame(key, receiver_id);
  if (choice == 22) return log.commit_command(ReleasePieces{key});
  if (choice >= 20) {
    log.commit_command(AssignBackup{key, receiver_id});
    return log.commit_command(SaveBackup{key, AttemptId{log.lost.position}});
  }
  if (choice < 5) return log.assign_frame(frame_id, random() % kReceiverCount);
  if (choice < 9) return log.save_frame(frame_id);
  if (choice == 9)
    return log.commit_command(DropFrames{kRunId, {frame_id, frame_id}, Outcome::kNoCredit});
  if (const FrameRecord* frame = log.lost.find_frame(key); frame != nullptr && choice == 10) {
    return log.commit_command(RevokeAttempt{key, frame->attempt});
  }
  const std::size_t index = random() % kReceiverCount;
  const std::vector<FrameKey>& frames = log.lost.receivers[index].frames;
  if (!frames.empty()) log.release_frame(frames.front().frame_id, index);
}

TEST(RestorationPlan, CompleteKnowledgeRestoresEveryFrameAndCredit) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    std::mt19937_64 random(seed);
    DivergedLog log;
    for (std::uint64_t step = 0; step < 300; ++step) {
      if (step == seed) log.kept = log.lost;
      commit_random_command(log, step / 15 + random() % 3, random);
    }
    log.add_running_sender();
    for (std::size_t index = 0; index < kReceiverCount; ++index) log.add_receiver(index);
    log.force_recovery();
    ASSERT_TRUE(log.kept.has_position(log.lost.position));
    ASSERT_EQ(encode(log.kept.history), encode(log.lost.history));
    ASSERT_EQ(encode(log.kept.counters), encode(log.lost.counters));
    for (const auto& [key, frame] : log.lost.frames) {
      const FrameCopies& copies = log.kept.frames.at(key).copies;
      ASSERT_EQ(copies.are_pieces_released, frame.copies.are_pieces_released);
      for (const BackupRecord& backup : frame.copies.backups) {
        ASSERT_NE(copies.find_backup(backup.attempt), nullptr);
      }
    }
    for (std::size_t index = 0; index < kReceiverCount; ++index) {
      ASSERT_EQ(log.kept.receivers[index].frames, log.lost.receivers[index].frames);
      ASSERT_EQ(log.kept.receivers[index].assignment_count,
                log.lost.receivers[index].assignment_count);
    }
  }
}

TEST(RestorationPlan, ReceiversDecideTheFramesThatTheSendersSawInTransfer) {
  DivergedLog log;
  for (std::size_t index = 0; index < kReceiverCount; ++index) log.assign_frame(index, index);
  log.add_running_sender();
  log.save_frame(0);
  log.save_frame(1);
  log.release_frame(1, 1);
  for (const std::size_t index : {0, 1, 2}) log.add_receiver(index);
  log.force_recovery();
  EXPECT_TRUE(log.kept.frames.at({kRunId, 0}).is_saved);
  EXPECT_EQ(log.find_outcome(1), Outcome::kUnknown);
  EXPECT_EQ(log.find_outcome(2), std::nullopt);
  EXPECT_EQ(log.find_outcome(3), Outcome::kUnknown);
}

TEST(RestorationPlan, TheLatestClaimOfAReceiverDecidesTheOwner) {
  DivergedLog log;
  log.assign_frame(0, 0);
  log.save_frame(0);
  log.kept = log.lost;
  log.add_receiver(0);
  for (const std::size_t index : {3, 1, 2}) {
    log.move_frame({kRunId, 0}, static_cast<ReceiverId>(index));
    log.add_receiver(index);
  }
  log.force_recovery();
  EXPECT_EQ(log.kept.frames.at({kRunId, 0}).receiver_id, ReceiverId{2});
}

TEST(RestorationPlan, TheClaimOfAFormerOwnerDoesNotUndoAMoveInTheJournal) {
  DivergedLog log;
  log.assign_frame(0, 0);
  log.save_frame(0);
  log.add_receiver(0);
  log.move_frame({kRunId, 0}, ReceiverId{1});
  log.add_running_sender();
  log.force_recovery();
  EXPECT_EQ(log.kept.frames.at({kRunId, 0}).receiver_id, ReceiverId{1});
}

TEST(RestorationPlan, WithoutKnowledgeAbsentPiecesProveNoDropAndNoLoss) {
  DivergedLog log;
  log.assign_frame(0, 0);
  log.save_frame(0);
  log.kept = log.lost;
  log.force_recovery();
  const std::vector<ReceiverRecord>& receivers = log.kept.receivers;
  log.apply_to_kept(AssignFrame{{kRunId, 50}, ReceiverId{1}, receivers[1].incarnation, 1, 1});
  for (const FrameRange gap : {FrameRange{1, 49}, FrameRange{51, 60}}) {
    log.apply_to_kept(DropFrames{kRunId, gap, Outcome::kMissingPiece, log.kept.run.senders});
  }
  log.apply_to_kept(ReleaseFrame{{kRunId, 0}, receivers[0].incarnation, ReleaseResult::kLost});
  EXPECT_EQ(log.find_outcome(49), Outcome::kUnknown);
  EXPECT_EQ(log.find_outcome(51), Outcome::kMissingPiece);
  EXPECT_EQ(log.count_releases(ReleaseResult::kLost), 0);
  EXPECT_EQ(log.count_releases(ReleaseResult::kUnknown), 1);
}

TEST(RestorationPlan, ACheckpointRestoresTheOutcomesBeforeItsSegment) {
  DivergedLog log;
  for (FrameId frame_id = 0; frame_id < 10; ++frame_id) {
    if (frame_id == kSlotCount) log.kept = log.lost;  // The receiver is full there.
    if (frame_id >= kSlotCount) log.release_frame(frame_id - kSlotCount, 0);
    log.assign_frame(frame_id, 0);
    log.save_frame(frame_id);
  }
  log.begin_journal_segment();
  log.release_frame(8, 0);
  log.add_running_sender();
  log.add_receiver(0);
  log.force_recovery();
  EXPECT_EQ(encode(log.kept.history), encode(log.lost.history));
  EXPECT_EQ(log.count_releases(ReleaseResult::kUnknown), 8);
  EXPECT_EQ(log.count_releases(ReleaseResult::kReconstructed), 1);
  EXPECT_EQ(log.kept.receivers[0].frames, log.lost.receivers[0].frames);
}

TEST(RestorationPlan, ACheckpointRestoresTheFrameOfAnAbsentReceiverWithRoomForItsPadding) {
  DivergedLog log;
  log.assign_frame(0, 2);
  log.save_frame(0);
  log.begin_journal_segment();
  log.journal.checkpoint.unreleased_frames[{kRunId, 0}] = {ReceiverId{2}, 16};
  log.add_running_sender();
  log.force_recovery();
  const FrameRecord& frame = log.kept.frames.at({kRunId, 0});
  EXPECT_EQ(frame.receiver_id, ReceiverId{2});
  EXPECT_EQ(frame.payload_bytes, 16);
  EXPECT_EQ(frame.frame_bytes, 2 * get_aligned_size(8));
}

// The sender was stopped during the releases, and the frames' owner is absent.
TEST(RestorationPlan, ACheckpointReleasesTheReplayedFramesThatItHasAsReleased) {
  for (const bool is_forced : {true, false}) {
    DivergedLog log;
    if (!is_forced) log.evidence.forced_recovery_term = 0;
    const FrameId slot_count = log.lost.receivers[0].profile.slot_count;
    const auto save_frames = [&](FrameId first, FrameId end) {
      for (FrameId frame_id = first; frame_id < end; ++frame_id) {
        log.assign_frame(frame_id, 0);
        log.save_frame(frame_id);
      }
    };
    save_frames(0, slot_count);
    const JournalSegment first_segment = log.journal;
    for (FrameId frame_id = 1; frame_id < slot_count; ++frame_id) log.release_frame(frame_id, 0);
    log.begin_journal_segment();
    log.journal.checkpoint.unreleased_frames[{kRunId, 0}] = {ReceiverId{0}, 100};
    save_frames(slot_count, 2 * slot_count - 1);
    log.add_running_sender();
    log.evidence.journals[0].segments = {first_segment, log.journal};
    log.force_recovery();
    EXPECT_EQ(log.kept.receivers[0].frames, log.lost.receivers[0].frames);
    EXPECT_EQ(log.count_releases(ReleaseResult::kUnknown), slot_count - 1);
  }
}

// The checkpoint is of another history, or precedes a batch that its journal could not hold.
TEST(RestorationPlan, ACheckpointWithoutTheSaveReleasesNoReplayedFrame) {
  DivergedLog log;
  log.assign_frame(0, 0);
  log.save_frame(0);
  log.add_running_sender();
  log.assign_frame(1, 0);
  log.journal = {{log.lost.position, log.lost.run}};
  log.add_running_sender();
  log.force_recovery();
  EXPECT_TRUE(log.kept.frames.contains({kRunId, 0}));
}

// The journal has the saves that fill receiver 0, a checkpoint instead of their releases, and the
// save of kLaterKey, which that receiver reports.
class JournalGapTest : public testing::Test {
 protected:
  static constexpr FrameKey kLaterKey{kRunId, kSlotCount};

  JournalGapTest() {
    for (FrameId frame_id = 0; frame_id < kSlotCount; ++frame_id) {
      log_.assign_frame(frame_id, 0);
      log_.save_frame(frame_id);
    }
    const JournalSegment first_segment = log_.journal;
    log_.add_receiver(1);
    for (FrameId frame_id = 0; frame_id < kSlotCount; ++frame_id) log_.release_frame(frame_id, 0);
    log_.begin_journal_segment();
    log_.assign_frame(kLaterKey.frame_id, 0);
    log_.save_frame(kLaterKey.frame_id);
    log_.add_running_sender();
    log_.add_receiver(0);
    log_.evidence.journals[0].segments = {first_segment, log_.journal};
  }

  JournalSegment& get_last_segment() { return log_.evidence.journals[0].segments.back(); }

  // Returns the holder, which reports a backup of each released frame.
  NodeKnowledge& add_backups() {
    NodeKnowledge& holder = log_.evidence.receivers.at(log_.lost.receivers[1].profile.name);
    for (FrameId frame_id = 0; frame_id < kSlotCount; ++frame_id) {
      holder.backups.push_back({{kRunId, frame_id}, /*is_saved=*/true, 128});
    }
    return holder;
  }

  // Without a record of kLaterKey, the senders free its pieces before its delivery.
  bool is_later_frame_restored() {
    log_.force_recovery();
    return log_.kept.frames.contains(kLaterKey);
  }

  DivergedLog log_;
};

TEST_F(JournalGapTest, TheLaterFrameIsRestored) { EXPECT_TRUE(is_later_frame_restored()); }

TEST_F(JournalGapTest, StaleBackupsKeepNoReleasedFrameInItsSlot) {
  add_backups();
  EXPECT_TRUE(is_later_frame_restored());
}

TEST_F(JournalGapTest, ABackupAtThePositionOfTheCheckpointPreventsTheRelease) {
  add_backups().position = get_last_segment().checkpoint.position;
  log_.force_recovery();
  EXPECT_TRUE(log_.kept.frames.contains({kRunId, 0}));
}

TEST_F(JournalGapTest, ACheckpointAfterAnotherRestorationReleasesNoFrameWithABackup) {
  add_backups();
  get_last_segment().checkpoint.position += LogPosition{1} << kTermPositionShift;
  get_last_segment().decisions.clear();
  log_.force_recovery();
  EXPECT_TRUE(log_.kept.frames.contains({kRunId, 0}));
}

// A checkpoint of release 0.2.0 has no unreleased_frames.
TEST_F(JournalGapTest, TheLaterFrameIsRestoredAfterAVersion2Checkpoint) {
  get_last_segment().checkpoint.format_version = 2;
  get_last_segment().decisions.clear();  // They are encoded in version 3.
  EXPECT_TRUE(is_later_frame_restored());
}

// A list of kMaxFrameCount frames may be truncated.
TEST_F(JournalGapTest, TheLaterFrameIsRestoredAfterAFullCheckpoint) {
  for (std::size_t index = 1; index <= JournalCheckpoint::kMaxFrameCount; ++index) {
    const FrameKey key{kRunId, kLaterKey.frame_id + index};
    get_last_segment().checkpoint.unreleased_frames[key] = {kUnknownReceiverId, 100};
  }
  EXPECT_TRUE(is_later_frame_restored());
}

// Later outcome ranges have displaced the saves from the checkpoint.
TEST_F(JournalGapTest, TheLaterFrameIsRestoredAfterACheckpointWithoutTheOutcomes) {
  get_last_segment().checkpoint.outcomes = {};
  EXPECT_TRUE(is_later_frame_restored());
}

TEST_F(JournalGapTest, ARelocatedFrameIsNotReleased) {
  get_last_segment().checkpoint.outcomes = {};
  log_.force_recovery();
  EXPECT_EQ(log_.kept.frames.size(), kSlotCount + 1);
  EXPECT_EQ(log_.kept.frames.at(kLaterKey).receiver_id, ReceiverId{0});
  EXPECT_EQ(log_.kept.receivers[1].frames.size(), 1);
}

// An expected failure: no receiver can take a frame whose release no checkpoint proves.
TEST_F(JournalGapTest, KnownIssueTheLaterFrameIsNotRestoredWithoutAnotherFreeSlot) {
  get_last_segment().checkpoint.outcomes = {};
  log_.evidence.receivers.erase(log_.lost.receivers[1].profile.name);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_later_frame_restored()), "is_later_frame_restored");
}

TEST(RestorationPlan, TheFrameOfAnUnknownOwnerWaitsForASlot) {
  DivergedLog log;
  log.commit_command(make_registration(kReceiverCount));
  log.assign_frame(0, kReceiverCount);
  log.save_frame(0);
  log.add_running_sender();
  log.force_recovery();
  const FrameRecord* frame = log.kept.find_frame({kRunId, 0});
  ASSERT_NE(frame, nullptr);
  EXPECT_TRUE(frame->is_saved && !frame->receiver_id && !frame->copies.are_pieces_released);
  EXPECT_EQ(frame->frame_bytes, 128);
  EXPECT_EQ(frame->payload_bytes, 100);
  EXPECT_EQ(log.find_outcome(0), Outcome::kSaved);
  EXPECT_EQ(log.count_releases(ReleaseResult::kUnknown), 0);
}

TEST(RestorationPlan, TheSendersKeepAFrameThatItsRetiredOwnerLacks) {
  for (const bool is_fetching : {false, true}) {
    SCOPED_TRACE(testing::Message() << "is_fetching=" << is_fetching);
    DivergedLog log;
    log.commit_command(ReceiverChanged{ReceiverId{0}, false, /*is_retired=*/true, 1.0});
    log.kept = log.lost;
    log.lost.receivers[0].is_retired = false;
    log.assign_frame(0, 0);
    log.save_frame(0);
    log.add_running_sender();
    if (is_fetching) {
      log.add_receiver(0);
      log.evidence.receivers.begin()->second.frames.at(0).has_open_attempt = true;
    }
    log.force_recovery();
    const FrameRecord* frame = log.kept.find_frame({kRunId, 0});
    ASSERT_NE(frame, nullptr);
    EXPECT_TRUE(frame->is_saved && !frame->copies.are_pieces_released);
    EXPECT_EQ(frame->frame_bytes, 128);
  }
}

TEST(RestorationPlan, AFrameAboveTheLoggedSlotBytesKeepsItsSizeAndOwner) {
  for (const bool is_owner_present : {false, true}) {
    SCOPED_TRACE(testing::Message() << "is_owner_present=" << is_owner_present);
    DivergedLog log;
    log.kept.receivers[0].profile.slot_bytes = 64;
    log.assign_frame(0, 0);
    log.save_frame(0);
    log.add_running_sender();
    if (is_owner_present) log.add_receiver(0);
    log.force_recovery();
    const FrameRecord* frame = log.kept.find_frame({kRunId, 0});
    ASSERT_NE(frame, nullptr);
    EXPECT_EQ(frame->receiver_id, ReceiverId{0});
    EXPECT_EQ(frame->frame_bytes, 128);
  }
}

TEST(RestorationPlan, TheBackupOfAnUnknownHolderIsTakenBackAndPreventsTheResultLost) {
  DivergedLog log;
  const FrameKey key{kRunId, 0};
  const ReceiverId holder_id{kReceiverCount};
  log.commit_command(make_registration(kReceiverCount));
  log.assign_frame(0, 0);
  log.save_frame(0);
  log.commit_command(AssignBackup{key, holder_id});
  const AttemptId attempt{log.lost.position};
  log.commit_command(SaveBackup{key, attempt});
  log.commit_command(ReleasePieces{key});
  log.add_running_sender();
  log.force_recovery();
  log.apply_to_kept(make_registration(kReceiverCount));
  log.apply_to_kept(RestoreBackup{key, attempt, holder_id});
  log.apply_to_kept(DiscardBackup{key, attempt});
  log.apply_to_kept(ReleaseFrame{key, log.kept.receivers[0].incarnation, ReleaseResult::kLost});
  EXPECT_EQ(log.count_releases(ReleaseResult::kUnknown), 1);
}

// The kept log ends before the next run, which has saved its frame 0 on receiver 0.
DivergedLog make_log_with_lost_run() {
  DivergedLog log;
  for (const RunState state : {RunState::kStopping, RunState::kStopped}) {
    const RunChanged change{{.run_id = kRunId, .state = state, .end_frame_id = 0}};
    log.commit_command(change);
    log.apply_to_kept(change);
  }
  log.begin_journal_segment();
  log.commit_command(RunChanged{{kRunId + 1, RunState::kRunning, 0, {}, log.lost.run.senders}});
  log.assign_frame(0, 0);
  log.save_frame(0);
  log.force_recovery();
  log.evidence.forced_recovery_term = 0;
  return log;
}

TEST(RestorationPlan, LateSendersRestoreARunWhoseIdCountsAsUsed) {
  DivergedLog log = make_log_with_lost_run();
  log.apply_to_kept(RecordLostRun{kRunId + 1});
  log.apply_to_kept(RecordLostRun{kRunId + 2});
  log.add_running_sender();
  for (const Command& command : plan_restoration(log.kept, log.evidence, 0))
    log.apply_to_kept(command);
  EXPECT_EQ(log.find_outcome(0, kRunId + 1), Outcome::kSaved);
  EXPECT_EQ(log.kept.decision_loss.lost_run_ids, std::vector{kRunId + 2});
  EXPECT_TRUE(log.kept.run_catalog.has_started(kRunId + 2));
  EXPECT_FALSE(log.kept.decision_loss.has_started_after(kRunId + 1, log.lost.position));
}

TEST(RestorationPlan, ARunThatOnlyAReceiversSlotShowsCountsAsUsed) {
  DivergedLog log = make_log_with_lost_run();
  log.add_receiver(0);
  for (const Command& command : plan_restoration(log.kept, log.evidence, 0))
    log.apply_to_kept(command);
  EXPECT_EQ(log.kept.run_catalog.find_unused_run_id(kRunId), kRunId + 2);
}

TEST(RestorationPlan, ALateSenderChangesNoFrameOfAnotherRunWithTheSameId) {
  for (const bool has_checkpoint : {false, true}) {
    DivergedLog log = make_log_with_lost_run();
    const FrameKey key{kRunId + 1, 0};
    log.release_frame(0, 0);
    if (has_checkpoint) log.begin_journal_segment();
    log.assign_frame(1, 0);
    log.save_frame(1);
    log.apply_to_kept(RunChanged{log.lost.run});
    log.apply_to_kept(AssignFrame{key, ReceiverId{0}, log.kept.receivers[0].incarnation, 1, 1});
    log.apply_to_kept(SaveFrame{key, log.kept.frames.at(key).attempt});
    log.add_running_sender();
    for (const Command& command : plan_restoration(log.kept, log.evidence, 0))
      log.apply_to_kept(command);
    EXPECT_TRUE(log.kept.frames.contains(key));
    EXPECT_EQ(log.find_outcome(1, key.run_id), std::nullopt);
    EXPECT_EQ(log.kept.run.state, RunState::kRunning);
  }
}

TEST(RestorationPlan, ARunThatIsRestoredAfterALaterOneIsStoppedAndAwaitsNoDeliveredBackup) {
  DivergedLog log = make_log_with_lost_run();
  const FrameKey key{kRunId + 1, 0};
  log.commit_command(AssignBackup{key, ReceiverId{1}});
  log.commit_command(SaveBackup{key, AttemptId{log.lost.position}});
  log.apply_to_kept(RecordLostRun{key.run_id});
  for (const RunState state : {RunState::kRunning, RunState::kStopping, RunState::kStopped}) {
    log.apply_to_kept(RunChanged{{kRunId + 2, state, 0, 0, log.lost.run.senders}});
  }
  log.add_running_sender();
  for (const Command& command : plan_restoration(log.kept, log.evidence, 0))
    log.apply_to_kept(command);
  EXPECT_FALSE(log.kept.run.is_active());
  EXPECT_EQ(log.kept.run.run_id, kRunId + 2);
  EXPECT_TRUE(log.kept.frames.at(key).copies.backups.empty());
  EXPECT_GT(log.kept.decision_loss.uncertain_position,
            log.kept.frames.at(key).copies.save_position);
}

// The journal ends at frame 0 of the lost run, and a later run has ended before its sender returns.
DivergedLog restore_lost_run_from_old_journal(FrameId backup_end_frame_id = 0) {
  DivergedLog log = make_log_with_lost_run();
  log.apply_to_kept(RecordLostRun{kRunId + 1, /*is_lost=*/true, backup_end_frame_id});
  for (const RunState state : {RunState::kRunning, RunState::kStopping, RunState::kStopped}) {
    log.apply_to_kept(RunChanged{{kRunId + 2, state, 0, 0, log.lost.run.senders}});
  }
  log.add_running_sender();
  for (const Command& command : plan_restoration(log.kept, log.evidence, 0))
    log.apply_to_kept(command);
  return log;
}

TEST(RestorationPlan, BackupsBeyondTheOldJournalOfARestoredRunAreOrphaned) {
  const DivergedLog log = restore_lost_run_from_old_journal();
  ReceiverReport report;
  report.backups.push_back(
      {{kRunId + 1, 10}, AttemptId{log.lost.position + 10}, SlotStatus::kComplete});
  EXPECT_EQ(find_orphaned_backups(report, log.kept).attempts.size(), 1);
}

TEST(RestorationPlan, ARunThatIsRestoredFromAnOldJournalIncludesTheBackupsOfItsHolders) {
  for (const bool is_holder_late : {false, true}) {
    DivergedLog log = restore_lost_run_from_old_journal(is_holder_late ? 0 : 11);
    if (is_holder_late) log.apply_to_kept(RecordLostRun{kRunId + 1, /*is_lost=*/true, 11});
    EXPECT_EQ(log.kept.decision_loss.presumed_ends.at(kRunId + 1), 11);
    EXPECT_EQ(log.find_outcome(0, kRunId + 1), Outcome::kSaved);
    EXPECT_EQ(log.find_outcome(1, kRunId + 1), Outcome::kUnknown);
    EXPECT_EQ(log.find_outcome(10, kRunId + 1), Outcome::kUnknown);
    ReceiverReport report;
    report.backups.push_back(
        {{kRunId + 1, 10}, AttemptId{log.lost.position + 10}, SlotStatus::kComplete});
    EXPECT_EQ(find_orphaned_backups(report, log.kept).attempts.size(), 1);
  }
}

TEST(RestorationPlan, ALaterJournalRaisesThePresumedEndOfARunAndLeavesTheActiveOneAlone) {
  DivergedLog log = restore_lost_run_from_old_journal();
  const RunInfo run{kRunId + 3, RunState::kRunning, 0, {}, log.lost.run.senders};
  log.apply_to_kept(RunChanged{run});
  log.assign_frame(4, 0);
  log.save_frame(4);
  log.release_frame(4, 0);
  log.evidence.journals.clear();
  log.add_running_sender();
  for (const Command& command : plan_restoration(log.kept, log.evidence, 0))
    log.apply_to_kept(command);
  EXPECT_EQ(log.kept.decision_loss.presumed_ends.at(kRunId + 1), 5);
  EXPECT_EQ(log.find_outcome(4, kRunId + 1), Outcome::kUnknown);
  EXPECT_EQ(encode(log.kept.run), encode(run));
}

TEST(RestorationPlan, ALateHolderRaisesAStopUnlessTheRunHasSavedAFrameSinceTheRecovery) {
  for (const bool has_new_frame : {false, true}) {
    DivergedLog log;
    log.force_recovery();
    const FrameKey key{kRunId, 1};
    if (has_new_frame) {
      log.apply_to_kept(AssignFrame{key, ReceiverId{0}, log.kept.receivers[0].incarnation, 1, 1});
      log.apply_to_kept(SaveFrame{key, log.kept.frames.at(key).attempt});
    }
    log.apply_to_kept(DropFrames{kRunId, {0, 1}, Outcome::kNoCredit});
    for (const RunState state : {RunState::kStopping, RunState::kStopped}) {
      log.apply_to_kept(RunChanged{{kRunId, state, 0, 2}});
    }
    Effects effects;
    EXPECT_FALSE(apply_command(log.kept, RecordLostRun{kRunId, /*is_lost=*/true, 2}, effects));
    apply_command(log.kept, RecordLostRun{kRunId, /*is_lost=*/true, 5}, effects);
    EXPECT_EQ(log.kept.run.end_frame_id, has_new_frame ? 2 : 5);
    EXPECT_EQ(log.find_outcome(4).has_value(), !has_new_frame);
  }
}

TEST(RestorationPlan, ARestoredStopIsNoPresumedEnd) {
  DivergedLog log = make_log_with_lost_run();
  log.apply_to_kept(RecordLostRun{kRunId + 1, /*is_lost=*/true, 1});
  for (const RunState state : {RunState::kStopping, RunState::kStopped}) {
    log.commit_command(RunChanged{{kRunId + 1, state, 0, 1}});
  }
  log.add_running_sender();
  for (const Command& command : plan_restoration(log.kept, log.evidence, 0))
    log.apply_to_kept(command);
  Effects effects;
  EXPECT_FALSE(apply_command(log.kept, RecordLostRun{kRunId + 1, /*is_lost=*/true, 9}, effects));
  EXPECT_EQ(log.kept.run.end_frame_id, 1);
}

// The first recovery loses a run. The second loses and restores another one with its id.
TEST(RestorationPlan, AFileFromAnEarlierRecoveryIsNotOfARunThatTheNextOneRestores) {
  DivergedLog log = make_log_with_lost_run();
  const RunInfo run = log.lost.run;
  const AttemptId old_attempt{log.lost.position};
  log.lost = log.kept;
  log.begin_journal_segment();
  log.commit_command(RunChanged{run});
  log.commit_command(SettleFrames{run.run_id, {0, 0}});
  log.add_running_sender();
  log.evidence.forced_recovery_term = 2 << 20;
  log.force_recovery();
  const FrameKey key{run.run_id, 0};
  const AttemptId new_attempt{log.lost.position};
  const ReceiverReport report{.backups = {{key, old_attempt, SlotStatus::kComplete},
                                          {key, new_attempt, SlotStatus::kComplete}}};
  EXPECT_EQ(find_orphaned_backups(report, log.kept).attempts, std::vector{new_attempt});
}

TEST(RestorationPlan, ALateReceiverPutsNoFrameIntoAnotherRunWithTheSameId) {
  DivergedLog log = make_log_with_lost_run();
  log.apply_to_kept(RunChanged{log.lost.run});
  log.add_receiver(0);
  log.evidence.receivers.begin()->second.backups = {{{kRunId + 1, 1}, true, 128}};
  for (const Command& command : plan_restoration(log.kept, log.evidence, 0))
    log.apply_to_kept(command);
  EXPECT_TRUE(log.kept.frames.empty());
  EXPECT_TRUE(log.kept.history.ranges.spans.empty());
}

TEST(RestorationPlan, ALateJournalDoesNotEndARunThatHasSavedFramesSinceTheRecovery) {
  for (const bool has_checkpoint : {false, true}) {
    for (const bool is_continued : {false, true}) {
      SCOPED_TRACE(testing::Message()
                   << "has_checkpoint=" << has_checkpoint << " is_continued=" << is_continued);
      DivergedLog log;
      log.assign_frame(0, 0);
      log.save_frame(0);
      log.kept = log.lost;
      log.release_frame(0, 0);
      log.assign_frame(1, 1);
      log.save_frame(1);
      log.release_frame(1, 1);
      const RunInfo next{kRunId + 1, RunState::kRunning, 2, {}, log.lost.run.senders};
      if (is_continued) log.commit_command(ContinueRun{kRunId, next});
      log.commit_command(RunChanged{{kRunId, RunState::kStopping, 0, 2}});
      log.commit_command(RunChanged{{kRunId, RunState::kStopped}});
      log.commit_command(RunChanged{next});
      if (has_checkpoint) {
        log.begin_journal_segment();
        log.journal.checkpoint.run_catalog = log.lost.run_catalog;
      }
      log.force_recovery();
      const RunInfo run = log.kept.run;
      const FrameKey key{kRunId, 1};
      log.apply_to_kept(AssignFrame{key, ReceiverId{1}, log.kept.receivers[1].incarnation, 1, 1});
      log.apply_to_kept(SaveFrame{key, log.kept.frames.at(key).attempt});
      log.evidence.forced_recovery_term = 0;
      log.add_running_sender();
      for (const Command& command : plan_restoration(log.kept, log.evidence, 0))
        log.apply_to_kept(command);
      EXPECT_EQ(encode(log.kept.run), encode(run));
      EXPECT_TRUE(log.kept.frames.contains(key));
      EXPECT_EQ(log.kept.frames.contains({kRunId, 0}), has_checkpoint);
      EXPECT_TRUE(log.kept.run_catalog.has_started(next.run_id));
    }
  }
}

// The lost log has reached term 20. The kept one has recovered by itself, in term 18.
TEST(RestorationPlan, ALateNodeWithAHigherPositionChangesNoRunThatBeganAfterTheRecovery) {
  for (const bool is_run_id_reused : {false, true}) {
    DivergedLog log;
    for (const RunState state : {RunState::kStopping, RunState::kStopped}) {
      log.commit_command(RunChanged{{kRunId, state, 0, 0}});
    }
    log.kept = log.lost;
    log.begin_journal_segment();
    log.commit_command(BeginTerm{20});
    const RunInfo run{kRunId + 1, RunState::kRunning, 0, {}, log.lost.run.senders};
    log.commit_command(RunChanged{run});
    log.assign_frame(0, 0);
    log.save_frame(0);
    log.add_receiver(0);
    log.commit_command(RunChanged{{run.run_id, RunState::kStopping, 0, 1}});
    log.add_running_sender();
    log.apply_to_kept(BeginTerm{18});
    if (is_run_id_reused) log.apply_to_kept(RunChanged{run});
    log.evidence.forced_recovery_term = 0;
    log.evidence.recovery_term = 18;
    log.force_recovery();
    EXPECT_EQ(log.kept.run.run_id, run.run_id);
    EXPECT_EQ(log.kept.run.state, is_run_id_reused ? RunState::kRunning : RunState::kStopping);
    EXPECT_EQ(log.kept.frames.empty(), is_run_id_reused);
    EXPECT_EQ(log.kept.decision_loss.has_started_after(run.run_id, log.lost.position),
              is_run_id_reused);
  }
}

// The next run starts in `log.kept`. A receiver then returns with a frame from term 80.
bool is_late_frame_restored(DivergedLog& log, std::uint64_t recovery_term, bool is_same_run) {
  const RunChanged start{{kRunId + 1, RunState::kRunning, 0, {}, log.kept.run.senders}};
  for (const RunState state : {RunState::kStopping, RunState::kStopped}) {
    log.apply_to_kept(RunChanged{{kRunId, state, 0, 0}});
  }
  log.lost = log.kept;
  log.apply_to_kept(start);
  if (is_same_run) log.lost = log.kept;
  log.commit_command(BeginTerm{80});
  log.commit_command(start);
  log.assign_frame(0, 0);
  log.save_frame(0);
  log.add_receiver(0);
  log.apply_to_kept(BeginTerm{recovery_term});
  log.evidence.forced_recovery_term = 0;
  log.evidence.recovery_term = recovery_term;
  log.force_recovery();
  return log.kept.frames.contains({kRunId + 1, 0});
}

TEST(RestorationPlan, AFrameOfTheActiveRunIsRestoredWhileThePositionsAreAheadOfTheTerms) {
  DivergedLog log;
  log.apply_to_kept(RecordLoss{.min_position = LogPosition{74} << kTermPositionShift});
  log.apply_to_kept(RecordLoss{.known_position = LogPosition{73} << kTermPositionShift});
  EXPECT_TRUE(is_late_frame_restored(log, 55, /*is_same_run=*/true));
}

// The terms have the offsets of the wall clock, as those of a real leader do.
struct TimedLog : DivergedLog {
  explicit TimedLog(std::chrono::microseconds start_time = 500000h) : unix_time(start_time) {
    begin_term(kept, 1);
    for (const RunState state : {RunState::kStopping, RunState::kStopped}) {
      apply_to_kept(RunChanged{{kRunId, state, 0, 0}});
    }
    evidence.forced_recovery_term = 0;
  }

  void begin_term(ClusterState& state, std::uint64_t term) {
    unix_time += 1h;
    const LogPosition offset = state.decision_loss.get_position_offset(unix_time);
    Effects effects;
    EXPECT_TRUE(apply_command(state, BeginTerm{.term = term, .position_offset = offset}, effects));
  }

  void recover_automatically(std::uint64_t term) {
    begin_term(kept, term);
    evidence.recovery_term = term;
  }

  // Starts the next run unless `kept` has it.
  void save_lost_frame(std::uint64_t term, FrameId frame_id = 0) {
    lost = kept;
    begin_journal_segment();
    begin_term(lost, term);
    commit_command(start);
    assign_frame(frame_id, 0);
    save_frame(frame_id);
  }

  void restore_decisions() {
    unix_time += 1h;
    evidence.position_offset = kept.decision_loss.get_position_offset(unix_time);
    force_recovery();
  }

  std::chrono::microseconds unix_time;
  RunChanged start{{kRunId + 1, RunState::kRunning, 0, {}, kept.run.senders}};
};

void check_late_frame(TimedLog log, std::uint64_t lost_term, bool is_same_run) {
  SCOPED_TRACE(testing::Message() << "lost_term=" << lost_term << " is_same_run=" << is_same_run);
  if (!is_same_run) log.save_lost_frame(lost_term);
  log.recover_automatically(18);
  log.apply_to_kept(log.start);
  if (is_same_run) log.save_lost_frame(lost_term);
  log.recover_automatically(35);
  EXPECT_FALSE(log.kept.has_position(log.lost.position));
  log.add_receiver(0);
  log.restore_decisions();
  EXPECT_EQ(log.kept.frames.contains({kRunId + 1, 0}), is_same_run);
  log.unix_time += 24h * 150;
  log.recover_automatically(52);
  EXPECT_NE(log.kept.decision_loss.has_started_after(kRunId + 1, log.lost.position), is_same_run);
}

TEST(RestorationPlan, ALateFrameEntersOnlyItsOwnRunAfterASecondAutomaticRecovery) {
  const auto wrap_time = 512us * static_cast<std::int64_t>(102 * kMaxPositionOffset);
  for (auto wrap_delay = 30min; wrap_delay < 7h; wrap_delay += 1h) {
    for (const bool was_restored : {false, true}) {
      SCOPED_TRACE(testing::Message()
                   << "wrap_delay=" << wrap_delay.count() << " was_restored=" << was_restored);
      TimedLog log(wrap_time - wrap_delay);
      if (was_restored) {
        log.evidence.known_position = LogPosition{73} << kTermPositionShift;
        log.restore_decisions();
      }
      for (const std::uint64_t lost_term : {19, 35, 80}) {
        for (const bool is_same_run : {false, true}) check_late_frame(log, lost_term, is_same_run);
      }
    }
  }
}

TEST(RestorationPlan, AFrameOfTheActiveRunIsRestoredIfTheLostLeadersClockWasBehind) {
  for (const std::chrono::hours clock_lag : {2h, 24h * 50, 400000h}) {
    TimedLog log;
    log.recover_automatically(18);
    log.apply_to_kept(log.start);
    log.unix_time -= clock_lag;
    log.save_lost_frame(19);
    log.unix_time += clock_lag + 3h;
    log.recover_automatically(35);
    log.add_receiver(0);
    log.restore_decisions();
    EXPECT_TRUE(log.kept.frames.contains({kRunId + 1, 0})) << "clock_lag=" << clock_lag.count();
  }
}

// The log recovers in term 18, and restores the run of `log.lost` from a sender's journal.
void restore_lost_run(TimedLog& log, bool has_start_in_journal) {
  if (!has_start_in_journal) log.begin_journal_segment();
  log.recover_automatically(18);
  log.add_running_sender();
  const PositionGap* gap = log.kept.decision_loss.find_gap(log.lost.position);
  log.evidence.kept_position = gap != nullptr ? gap->before : log.kept.position;
  log.evidence.position_offset = log.kept.decision_loss.get_position_offset(log.unix_time += 1h);
  for (const Command& command : plan_restoration(log.kept, log.evidence, 0)) {
    log.apply_to_kept(command);
  }
  ASSERT_EQ(log.kept.run.run_id, kRunId + 1);
  log.evidence.journals.clear();
}

// Two histories continue one copy, and each starts a run with the same id.
bool is_frame_of_other_run_restored(bool is_other_run_earlier, bool has_start_in_journal) {
  TimedLog log;
  log.save_lost_frame(2, /*frame_id=*/is_other_run_earlier ? 1 : 0);
  ClusterState other_state = log.lost;
  const JournalSegment first_journal = log.journal;
  log.save_lost_frame(3, /*frame_id=*/is_other_run_earlier ? 0 : 1);
  if (!is_other_run_earlier) {
    std::swap(log.lost, other_state);
    log.journal = first_journal;
  }
  restore_lost_run(log, has_start_in_journal);
  EXPECT_EQ(log.find_outcome(0, kRunId + 1), Outcome::kSaved);
  log.lost = other_state;
  log.add_receiver(0);
  log.restore_decisions();
  return log.kept.frames.contains({kRunId + 1, 1});
}

TEST(RestorationPlan, ALateFrameFromBeforeTheStartOfARestoredRunDoesNotEnterIt) {
  EXPECT_FALSE(
      is_frame_of_other_run_restored(/*is_other_run_earlier=*/true, /*has_start_in_journal=*/true));
}

TEST(RestorationPlan, APresentReceiversFrameEntersARestoredRunOnlyIfItFollowsTheStart) {
  for (const bool is_same_run : {false, true}) {
    TimedLog log;
    log.save_lost_frame(2, /*frame_id=*/1);
    const LogPosition earlier_position = log.lost.position;
    log.save_lost_frame(3);
    NodeKnowledge& knowledge = log.evidence.receivers[log.lost.receivers[1].profile.name];
    knowledge.position = is_same_run ? log.lost.position : earlier_position;
    knowledge.frames.push_back({{kRunId + 1, 1}, true, 128});
    knowledge.backups.push_back({{kRunId + 1, 2}, true, 128});
    restore_lost_run(log, /*has_start_in_journal=*/true);
    EXPECT_EQ(log.find_outcome(0, kRunId + 1), Outcome::kSaved);
    for (const FrameId frame_id : {1, 2}) {
      EXPECT_EQ(log.find_outcome(frame_id, kRunId + 1).has_value(), is_same_run) << frame_id;
    }
  }
}

// An expected failure: a checkpoint lacks its run's start position, and a higher position may be
// from a later term of the restored history.
TEST(RestorationPlan, KnownIssueLateFrameEntersARestoredRunWithTheSameId) {
  for (const bool is_other_run_earlier : {false, true}) {
    const bool is_restored = is_frame_of_other_run_restored(
        is_other_run_earlier, /*has_start_in_journal=*/!is_other_run_earlier);
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_restored), "is_restored");
  }
}

TEST(RestorationPlan, EveryPositionSinceTheStartOfARestoredRunIsOfThatRun) {
  for (const auto& [start_term, last_term, has_start_in_journal] :
       std::vector<std::tuple<std::uint64_t, std::uint64_t, bool>>{
           {2, 3, false}, {2, 3, true}, {2, 18, true}, {2, 80, false}, {19, 80, true}}) {
    SCOPED_TRACE(testing::Message() << "start_term=" << start_term << " last_term=" << last_term
                                    << " has_start_in_journal=" << has_start_in_journal);
    TimedLog log;
    log.save_lost_frame(start_term);
    const LogPosition save_position = log.lost.position;
    log.begin_term(log.lost, last_term);
    log.assign_frame(1, 1);
    restore_lost_run(log, has_start_in_journal);
    log.begin_term(log.lost, last_term + 17);
    for (const LogPosition position : {save_position, log.lost.position, log.kept.position}) {
      EXPECT_FALSE(log.kept.decision_loss.has_started_after(kRunId + 1, position)) << position;
    }
  }
}

// The checkpoint has the run, so its next RunChanged is no start.
TEST(RestorationPlan, AMovedRunStartIsNoStartPosition) {
  TimedLog log;
  log.save_lost_frame(2, /*frame_id=*/5);
  const LogPosition save_position = log.lost.position;
  log.commit_command(SetRunStart{kRunId + 1});
  log.begin_journal_segment();
  log.commit_command(SetRunStart{kRunId + 1, 5});
  restore_lost_run(log, /*has_start_in_journal=*/true);
  EXPECT_FALSE(log.kept.decision_loss.has_started_after(kRunId + 1, save_position));
}

// An expected failure: the position's offset wraps, so it equals one from 54 days before the run.
TEST(RestorationPlan, KnownIssueFrameOfTheActiveRunConflictsIfTheLostLeadersClockWasFarAhead) {
  TimedLog log;
  log.recover_automatically(18);
  log.apply_to_kept(log.start);
  log.unix_time += 24h * 150;
  log.save_lost_frame(19);
  log.unix_time -= 24h * 150;
  log.recover_automatically(35);
  log.add_receiver(0);
  log.restore_decisions();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(log.kept.frames.contains({kRunId + 1, 0})), "contains");
}

// An expected failure: the replicas resume from snapshots of their machines, without a recovery.
TEST(RestorationPlan, KnownIssueFrameOfTheActiveRunConflictsAfterARollbackWithoutARecovery) {
  TimedLog log;
  log.recover_automatically(18);
  log.apply_to_kept(log.start);
  log.save_lost_frame(19);
  log.add_receiver(0);
  log.restore_decisions();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(log.kept.frames.contains({kRunId + 1, 0})), "contains");
}

// The log, and the lost term and its offset, equal those of the previous test. The run is another.
TEST(RestorationPlan, ALateFrameEntersNoOtherRunIfTheNewLeadersClockIsBehind) {
  TimedLog log;
  log.unix_time += 1h;
  log.save_lost_frame(19);
  log.unix_time -= 2h;
  log.recover_automatically(18);
  log.apply_to_kept(log.start);
  log.unix_time += 1h;
  log.add_receiver(0);
  log.restore_decisions();
  EXPECT_FALSE(log.kept.frames.contains({kRunId + 1, 0}));
}

TEST(RestorationPlan, ARunWhoseStartIsLostContinues) {
  for (const bool has_start_in_journal : {true, false}) {
    DivergedLog log;
    RunInfo run = log.lost.run;
    log.commit_command(RunChanged{{kRunId, RunState::kStopping, 0, 0}});
    log.commit_command(RunChanged{{kRunId, RunState::kStopped}});
    ++run.run_id;
    log.commit_command(RunChanged{run});
    log.assign_frame(0, 0);
    log.save_frame(0);
    if (!has_start_in_journal) log.begin_journal_segment();
    log.add_running_sender();
    log.force_recovery();
    EXPECT_EQ(encode(log.kept.run), encode(run));
    EXPECT_EQ(log.find_outcome(0, run.run_id), Outcome::kSaved);
  }
}

// Passes the lost decisions through a sender's journal, whose checkpoints then cover them.
void write_checkpoint(DivergedLog& log) {
  Bytes memory(kSenderJournalBytes);
  DecisionJournal journal(memory);
  journal.record_snapshot({.position = log.kept.position, .run = log.kept.run});
  Decoder decoder(log.journal.decisions);
  for (Decisions decisions; decoder.read_value(decisions);) journal.follow_decisions(decisions);
  journal.record_batch({.to_position = log.lost.position, .decisions = Bytes(memory.size())},
                       log.lost.run, log.lost.history, log.lost.run_catalog);
  log.journal = journal.create_report().segments.back();
}

TEST(RestorationPlan, ACheckpointHasTheExactSizeOfTheFrameOfAnUnknownOwner) {
  DivergedLog log;
  log.commit_command(make_registration(kReceiverCount));
  log.assign_frame(0, kReceiverCount);
  log.save_frame(0);
  write_checkpoint(log);
  log.add_running_sender();
  log.force_recovery();
  EXPECT_EQ(log.kept.frames.at({kRunId, 0}).frame_bytes, 128);
}

TEST(RestorationPlan, AProvisionalEndAndItsConfirmationAreRestored) {
  for (const bool has_checkpoint : {false, true}) {
    for (const bool is_confirmed : {false, true}) {
      for (const bool is_stop_kept : {false, true}) {
        SCOPED_TRACE(testing::Message() << "has_checkpoint=" << has_checkpoint << " is_confirmed="
                                        << is_confirmed << " is_stop_kept=" << is_stop_kept);
        DivergedLog log;
        log.commit_command(OpenRunEnd{kRunId});
        for (const RunState state : {RunState::kStopping, RunState::kStopped}) {
          log.commit_command(RunChanged{{kRunId, state, 0, 0}});
        }
        ASSERT_EQ(log.lost.provisional_runs.size(), 1);
        if (is_stop_kept) log.kept = log.lost;
        if (is_confirmed) log.commit_command(ConfirmRunEnd{kRunId, 5});
        if (has_checkpoint) write_checkpoint(log);
        log.add_running_sender();
        log.force_recovery();
        EXPECT_EQ(encode(log.kept.run), encode(log.lost.run));
        EXPECT_EQ(encode(log.kept.history), encode(log.lost.history));
        EXPECT_EQ(log.kept.provisional_runs.size(), is_confirmed ? 0 : 1);
      }
    }
  }
}

TEST(RestorationPlan, TheStartThatAConfirmationHasSetIsRestored) {
  for (const bool has_checkpoint : {false, true}) {
    SCOPED_TRACE(testing::Message() << "has_checkpoint=" << has_checkpoint);
    DivergedLog log;
    log.commit_command(SetRunStart{kRunId});
    log.commit_command(OpenRunEnd{kRunId});
    for (const RunState state : {RunState::kStopping, RunState::kStopped}) {
      log.commit_command(RunChanged{{kRunId, state, 0, 0}});
    }
    log.kept = log.lost;
    log.commit_command(ConfirmRunEnd{kRunId, 5020, 5000});
    ASSERT_EQ(log.lost.run.first_frame_id, 5000);
    if (has_checkpoint) write_checkpoint(log);
    log.add_running_sender();
    log.force_recovery();
    EXPECT_EQ(encode(log.kept.run), encode(log.lost.run));
    EXPECT_EQ(encode(log.kept.history), encode(log.lost.history));
  }
}

}  // namespace
}  // namespace tfb
