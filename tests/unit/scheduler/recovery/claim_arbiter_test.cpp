// The table of verdicts in docs/internals/consensus.md.
#include "scheduler/copies/claim_arbiter.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "forked_log.h"
#include "scheduler/state/claim_rules.h"

namespace tfb {
namespace {

using Coverage = ReleaseLookup::Coverage;

constexpr FrameKey kLostRunKey{kRunId + 1, 0};
constexpr ReceiverId kOwnerId{0};  // Of the first frame that a ForkedLog saves.
constexpr ReceiverId kClaimantId{3};
constexpr AttemptId kBackupAttempt{5};

// The claimant has its copies from lost_, and the arbiter leads kept_.
class ClaimArbiterTest : public ForkedLogTest {
 protected:
  // Saves frame 0 of lost_'s latest run, and returns the claim of its slot.
  CopyClaim save_lost_frame() {
    return {.key = lost_.state.get_frame_key(lost_.state.partitions[0], 0),
            .run_uid = lost_.state.partitions[0].run.run_uid,
            .frame_digest = lost_.save_frame(0),
            .frame_bytes = 128,
            .payload_bytes = 100,
            .is_saved = true,
            .is_run_journaled = true};
  }

  CopyClaim save_frame_in_both_logs() {
    const CopyClaim claim = save_lost_frame();
    kept_ = lost_;
    return claim;
  }

  CopyClaim save_frame_of_lost_run() {
    lost_.stop_run(0);
    kept_ = lost_;
    lost_.start_run(kLostRunKey.run_id);
    return save_lost_frame();
  }

  static CopyClaim make_backup_claim(CopyClaim claim) {
    claim.backup_attempt = kBackupAttempt;
    return claim;
  }

  void send_report(ReceiverId receiver_id, ReceiverReport report) {
    report.receiver_id = receiver_id;
    report.incarnation = kept_.state.get_receiver(receiver_id).incarnation;
    report.sequence = ++sequence_;
    report.view_position = kept_.state.position;
    farm_.record_report(report, /*is_direct=*/true, now_);
    arbiter_.handle_report(report, now_);
  }

  std::optional<ReleaseLookup> read_ledger(Coverage coverage) {
    std::optional<ReleaseLookup> lookup = arbiter_.take_lookup(kept_.state.position);
    if (!lookup) return std::nullopt;
    lookup->coverage = coverage;
    if (coverage != Coverage::kComplete) return lookup;
    for (const LedgerEvent& event : kept_.events) lookup->add_event(event);
    return lookup;
  }

  // Returns the committed verdict. Unless `coverage` is kComplete, the ledger has no record.
  std::optional<CopyAction> claim_copy(const CopyClaim& claim,
                                       Coverage coverage = Coverage::kComplete) {
    send_report(kClaimantId, {.claims = {claim}});
    if (const auto lookup = read_ledger(coverage)) arbiter_.complete_lookup(*lookup, now_);
    const std::span<const CopyVerdict> verdicts = get_verdicts(kept_.state, kClaimantId);
    return verdicts.empty() ? std::nullopt : std::optional(verdicts.front().action);
  }

  // True if the claimant's view lists the copy as saved.
  bool is_listed(const CopyClaim& claim) const {
    const FrameRecord* frame = kept_.state.find_frame(claim.key);
    if (frame == nullptr || !frame->is_saved || frame->frame_digest != claim.frame_digest)
      return false;
    if (claim.is_slot()) return frame->receiver_id == kClaimantId && frame->attempt == AttemptId{};
    const BackupRecord* backup = frame->copies.find_backup(claim.backup_attempt);
    return backup != nullptr && backup->holder_id == kClaimantId && backup->is_saved;
  }

  void expect_listing(const CopyClaim& claim) {
    EXPECT_EQ(claim_copy(claim), std::nullopt);
    EXPECT_TRUE(is_listed(claim));
  }

  void expect_quarantine_of_slot_and_backup(const CopyClaim& claim,
                                            Coverage coverage = Coverage::kComplete) {
    for (const CopyClaim& copy : {claim, make_backup_claim(claim)}) {
      const std::ptrdiff_t record_count = count_events<CopyQuarantined>();
      EXPECT_EQ(claim_copy(copy, coverage), CopyAction::kQuarantine);
      EXPECT_EQ(claim_copy(copy, coverage), CopyAction::kQuarantine);
      EXPECT_EQ(count_events<CopyQuarantined>(), record_count + 1);
      EXPECT_FALSE(is_listed(copy));
    }
  }

  template <typename Event>
  std::ptrdiff_t count_events() const {
    return std::ranges::count_if(kept_.events, [](const LedgerEvent& event) {
      return std::holds_alternative<Event>(event);
    });
  }

  TimePoint now_{1h};
  FarmMonitor farm_{Timing()};
  ClaimArbiter arbiter_{
      kept_.state, farm_,
      [this](const Command& command, TimePoint) { return kept_.commit_command(command); }, now_};
  std::uint64_t sequence_ = 0;
};

TEST_F(ClaimArbiterTest, ReportFromBeforeTheDiscardOfAnAttachedBackupDoesNotAttachItAgain) {
  const CopyClaim claim = make_backup_claim(save_frame_in_both_logs());
  expect_listing(claim);
  ASSERT_TRUE(kept_.commit_command(
      DiscardBackup{claim.key, kBackupAttempt, BackupDiscardCause::kFileLost}));
  arbiter_.handle_report(farm_.get_receiver(kClaimantId).report, now_);
  EXPECT_FALSE(is_listed(claim));
}

TEST_F(ClaimArbiterTest, SlotAndBackupOfARestoredFrameAreListed) {
  const CopyClaim claim = save_lost_frame();
  kept_.restore_decisions({lost_.summary});
  expect_listing(claim);
  expect_listing(make_backup_claim(claim));
}

TEST_F(ClaimArbiterTest, SlotWhoseSaveOnlyASenderKnowsIsListed) {
  CopyClaim claim = save_lost_frame();
  claim.is_saved = false;
  kept_.restore_decisions({lost_.summary});
  expect_listing(claim);
}

TEST_F(ClaimArbiterTest, SlotWaitsForTheReleaseByAnOwnerThatHasTheFrame) {
  const CopyClaim claim = save_frame_in_both_logs();
  send_report(kOwnerId, {});
  EXPECT_EQ(claim_copy(claim), std::nullopt);
  EXPECT_EQ(kept_.state.frames.at(kKey).receiver_id, kOwnerId);
  kept_.release_frame(kKey);
  EXPECT_EQ(claim_copy(claim), CopyAction::kDelete);
}

TEST_F(ClaimArbiterTest, SpareSlotOfAnExhaustedFrameIsDeletedOnceABackupRemains) {
  const CopyClaim claim = save_frame_in_both_logs();
  send_report(kOwnerId, {.workers = {.exhausted_frames = {kKey}}});
  EXPECT_EQ(claim_copy(claim), std::nullopt);
  expect_listing(make_backup_claim(claim));
  EXPECT_EQ(claim_copy(claim), CopyAction::kDelete);
}

TEST_F(ClaimArbiterTest, SlotReplacesAnOwnerThatLacksTheFrame) {
  const CopyClaim claim = save_frame_in_both_logs();
  send_report(kOwnerId, {.slots = {{kKey, {}, SlotStatus::kMissing}}});
  expect_listing(claim);
  EXPECT_THAT(kept_.state.get_receiver(kOwnerId).frames, testing::IsEmpty());
  EXPECT_THAT(kept_.events, testing::Contains(testing::VariantWith<FrameReturned>(
                                testing::Field(&FrameReturned::cause, ReturnCause::kCopyClaimed))));
}

TEST_F(ClaimArbiterTest, SlotReplacesAnOwnerThatIsDown) {
  const CopyClaim claim = save_frame_in_both_logs();
  send_report(kOwnerId, {});
  now_ += 1min;
  expect_listing(claim);
}

TEST_F(ClaimArbiterTest, CopyOfAReconstructedFrameIsDeleted) {
  const CopyClaim claim = save_frame_in_both_logs();
  kept_.release_frame(kKey);
  EXPECT_EQ(claim_copy(claim), CopyAction::kDelete);
  EXPECT_EQ(claim_copy(make_backup_claim(claim)), CopyAction::kDelete);
}

TEST_F(ClaimArbiterTest, CopyOfAFrameThatWasRecordedAsLostIsAdopted) {
  const CopyClaim claim = save_frame_in_both_logs();
  kept_.release_frame(kKey, ReleaseResult::kLost);
  expect_listing(claim);
}

TEST_F(ClaimArbiterTest, CopyOfAFrameThatWasLostDuringARetirementBecomesAFile) {
  const CopyClaim claim = save_frame_in_both_logs();
  ASSERT_TRUE(kept_.commit_command(ReceiverChanged{kClaimantId, false, /*is_retired=*/true, 1}));
  kept_.release_frame(kKey, ReleaseResult::kLost);
  const ReceiverRecord& claimant = kept_.state.get_receiver(kClaimantId);
  ASSERT_TRUE(kept_.commit_command(
      RegisterReceiver{claimant.profile, claimant.process_token + 1, claimant.incarnation}));
  expect_quarantine_of_slot_and_backup(claim);
}

TEST_F(ClaimArbiterTest, CopyBecomesAFileIfOtherReleasedBytesHaveItsKey) {
  const CopyClaim claim = save_lost_frame();
  kept_.save_frame(0);
  kept_.release_frame(kKey);
  expect_quarantine_of_slot_and_backup(claim);
  EXPECT_FALSE(kept_.state.frames.contains(kKey));
}

TEST_F(ClaimArbiterTest, CopyBecomesAFileIfOtherUnreleasedBytesHaveItsKey) {
  const FrameDigest digest = kept_.save_frame(0);
  expect_quarantine_of_slot_and_backup(save_lost_frame());
  EXPECT_EQ(kept_.state.frames.at(kKey).frame_digest, digest);
}

TEST_F(ClaimArbiterTest, CopyBecomesAFileIfALaterRunHasItsRunId) {
  const CopyClaim claim = save_frame_of_lost_run();
  kept_.start_run(kLostRunKey.run_id);
  expect_quarantine_of_slot_and_backup(claim);
}

TEST_F(ClaimArbiterTest, CopyBecomesAFileIfTheReleaseHasNoDigest) {
  const CopyClaim claim = save_lost_frame();
  lost_.release_frame(kKey);
  kept_.restore_decisions({lost_.summary});
  expect_quarantine_of_slot_and_backup(claim);
}

TEST_F(ClaimArbiterTest, CopyBecomesAFileIfItsOutcomeIsArchived) {
  const CopyClaim claim = save_frame_in_both_logs();
  kept_.release_frame(kKey);
  kept_.state.releases = {};
  expect_quarantine_of_slot_and_backup(claim, Coverage::kArchived);
}

TEST_F(ClaimArbiterTest, CopyOfAnArchivedFrameIsDeletedIfTheStateHasItsRelease) {
  const CopyClaim claim = save_frame_in_both_logs();
  kept_.release_frame(kKey);
  EXPECT_EQ(claim_copy(make_backup_claim(claim), Coverage::kArchived), CopyAction::kDelete);
}

TEST_F(ClaimArbiterTest, ReleaseInTheStateDeletesNoCopyOfARunThatHasLostDecisions) {
  const CopyClaim claim = save_lost_frame();
  kept_.restore_decisions({});
  kept_.save_frame(0);
  kept_.release_frame(kKey);
  expect_quarantine_of_slot_and_backup(claim, Coverage::kArchived);
}

TEST_F(ClaimArbiterTest, UnsavedSlotOfADroppedFrameIsDeletedUnlessDecisionsAreLost) {
  ASSERT_TRUE(kept_.commit_command(DropFrames{kRunId, {0, 1}, Outcome::kMissingPiece}));
  EXPECT_EQ(claim_copy({.key = kKey, .frame_digest = FrameDigest{1}}), CopyAction::kDelete);
  kept_.restore_decisions({});
  EXPECT_EQ(claim_copy({.key = {kRunId, 1}, .frame_digest = FrameDigest{2}}),
            CopyAction::kQuarantine);
}

TEST_F(ClaimArbiterTest, UnsavedSlotOfAFrameThatTheClaimantMustBuildAgainIsDeleted) {
  const ReceiverRecord& claimant = kept_.state.get_receiver(kClaimantId);
  ASSERT_TRUE(
      kept_.commit_command(AssignFrame{kKey, kClaimantId, claimant.incarnation,
                                       claimant.assignment_count + 1, UINT64_MAX, 128, 100}));
  EXPECT_EQ(claim_copy({.key = kKey, .frame_digest = FrameDigest{1}}), CopyAction::kDelete);
  EXPECT_EQ(claim_copy({.key = kKey, .frame_digest = FrameDigest{2}, .is_saved = true}),
            CopyAction::kQuarantine);
}

TEST_F(ClaimArbiterTest, CopyBecomesAFileIfTheLedgerIsDamaged) {
  const CopyClaim claim = save_frame_in_both_logs();
  kept_.release_frame(kKey);
  expect_quarantine_of_slot_and_backup(claim, Coverage::kDamaged);
}

TEST_F(ClaimArbiterTest, SlotBecomesAFileIfNoNodeKnowsOfASave) {
  CopyClaim claim = save_lost_frame();
  claim.is_saved = false;
  EXPECT_EQ(claim_copy(claim), CopyAction::kQuarantine);
  EXPECT_EQ(kept_.find_outcome(0), std::nullopt);
}

TEST_F(ClaimArbiterTest, ReleasedSlotThatTheLogCannotListIsDeleted) {
  CopyClaim claim = save_lost_frame();
  claim.is_released = true;
  kept_.save_frame(0);
  EXPECT_EQ(claim_copy(claim), CopyAction::kDelete);
  EXPECT_NE(kept_.state.find_frame(kKey), nullptr);
}

TEST_F(ClaimArbiterTest, ClaimWaitsWhileTheLedgerIsUnavailable) {
  const CopyClaim claim = save_frame_in_both_logs();
  kept_.release_frame(kKey);
  EXPECT_EQ(claim_copy(claim, Coverage::kUnavailable), std::nullopt);
  EXPECT_FALSE(is_listed(claim));
  EXPECT_EQ(claim_copy(claim), CopyAction::kDelete);
}

TEST_F(ClaimArbiterTest, ReleaseDuringALookupCausesNoSecondAdoption) {
  const CopyClaim claim = save_lost_frame();
  kept_.stop_run(0);
  send_report(kClaimantId, {.claims = {claim}});
  const ReleaseLookup outdated_lookup = read_ledger(Coverage::kComplete).value();
  kept_.restore_decisions({lost_.summary});
  kept_.release_frame(kKey);
  arbiter_.record_release(kKey);
  arbiter_.complete_lookup(outdated_lookup, now_);
  EXPECT_FALSE(is_listed(claim));
  EXPECT_EQ(claim_copy(claim), CopyAction::kDelete);
}

TEST_F(ClaimArbiterTest, FrameOfTheActiveRunIsAdoptedAsSaved) {
  expect_listing(save_lost_frame());
  EXPECT_EQ(kept_.find_outcome(0), Outcome::kSaved);
  EXPECT_FALSE(kept_.state.frames.at(kKey).copies.is_late);
}

TEST_F(ClaimArbiterTest, AdoptionWaitsForTheOutcomeOfAFrameInTransfer) {
  kept_.assign_frame(0);
  const CopyClaim claim = save_lost_frame();
  EXPECT_EQ(claim_copy(claim), std::nullopt);
  EXPECT_FALSE(is_listed(claim));
  EXPECT_EQ(count_events<AttemptRevoked>(), 0);
  EXPECT_EQ(kept_.find_outcome(0), std::nullopt);
  ASSERT_TRUE(kept_.commit_command(DropFrames{kRunId, {0, 0}, Outcome::kTransferTimeout}));
  expect_listing(claim);
  EXPECT_EQ(kept_.find_outcome(0), Outcome::kTransferTimeout);
  EXPECT_TRUE(kept_.state.frames.at(kKey).copies.is_late);
  EXPECT_THAT(kept_.state.get_receiver(kOwnerId).frames, testing::IsEmpty());
}

TEST_F(ClaimArbiterTest, AdoptionWaitsForAFrameInTransferToTheClaimantWhichHasOtherBytes) {
  const ReceiverRecord& claimant = kept_.state.get_receiver(kClaimantId);
  ASSERT_TRUE(
      kept_.commit_command(AssignFrame{kKey, kClaimantId, claimant.incarnation,
                                       claimant.assignment_count + 1, UINT64_MAX, 128, 100}));
  const CopyClaim claim = save_lost_frame();
  EXPECT_EQ(claim_copy(claim), std::nullopt);
  EXPECT_EQ(count_events<AttemptRevoked>(), 0);
  EXPECT_EQ(kept_.find_outcome(0), std::nullopt);
  ASSERT_TRUE(kept_.commit_command(SaveFrame{.key = kKey,
                                             .attempt = kept_.state.frames.at(kKey).attempt,
                                             .frame_digest = FrameDigest{1}}));
  EXPECT_EQ(claim_copy(claim), CopyAction::kQuarantine);
  EXPECT_FALSE(is_listed(claim));
}

TEST_F(ClaimArbiterTest, FrameThatIsAdoptedFromABackupCanBeDelivered) {
  const CopyClaim claim = make_backup_claim(save_lost_frame());
  expect_listing(claim);
  kept_.release_frame(kKey);
  EXPECT_EQ(kept_.state.find_frame(kKey), nullptr);
  EXPECT_EQ(claim_copy(claim), CopyAction::kDelete);
}

TEST_F(ClaimArbiterTest, DroppedFrameKeepsItsOutcomeAndIsAdoptedAsLate) {
  ASSERT_TRUE(kept_.commit_command(DropFrames{kRunId, {0, 0}, Outcome::kMissingPiece}));
  expect_listing(save_lost_frame());
  EXPECT_EQ(kept_.find_outcome(0), Outcome::kMissingPiece);
  EXPECT_TRUE(kept_.state.frames.at(kKey).copies.is_late);
}

TEST_F(ClaimArbiterTest, FrameBeyondTheEndOfAStoppedRunIsAdoptedAsLate) {
  kept_.stop_run(0);
  expect_listing(save_lost_frame());
  EXPECT_EQ(kept_.state.partitions[0].run.end_frame_id, 0);
  EXPECT_TRUE(kept_.state.frames.at(kKey).copies.is_late);
}

TEST_F(ClaimArbiterTest, ReleasedFrameOfALostRunIsRecordedAndReservesTheRunId) {
  CopyClaim claim = save_frame_of_lost_run();
  claim.is_released = true;
  expect_listing(claim);
  EXPECT_TRUE(kept_.state.frames.at(kLostRunKey).copies.is_late);
  EXPECT_FALSE(kept_.state.can_use_run_id(kept_.describe_next_run(kLostRunKey.run_id)));
}

TEST_F(ClaimArbiterTest, ReleaseOfAnAdoptedFrameEndsItsConflict) {
  const CopyClaim claim = save_lost_frame();
  kept_.restore_decisions({});
  kept_.save_frame(0);
  kept_.restore_decisions({lost_.summary});
  ASSERT_EQ(kept_.state.decision_loss.conflicting_frames.size(), 1);
  ASSERT_TRUE(kept_.commit_command(AbandonFrame{kKey, kOwnerId, kept_.state.position}));
  ASSERT_EQ(kept_.state.decision_loss.conflicting_frames.size(), 1);
  expect_listing(claim);
  kept_.release_frame(kKey);
  EXPECT_THAT(kept_.state.decision_loss.conflicting_frames, testing::IsEmpty());
}

TEST_F(ClaimArbiterTest, BackupOfAnUnknownRunStaysUntilTheLogGainsThatRun) {
  CopyClaim claim = make_backup_claim(save_frame_of_lost_run());
  claim.is_run_journaled = false;
  EXPECT_EQ(claim_copy(claim), CopyAction::kLeave);
  EXPECT_FALSE(kept_.state.run_catalog.has_started(kLostRunKey.run_id));
  kept_.restore_decisions({lost_.summary});
  expect_listing(claim);
}

TEST_F(ClaimArbiterTest, FileOfVersion2StaysUnlessTheLogHasItsDigest) {
  CopyClaim claim = make_backup_claim(save_lost_frame());
  claim.run_uid.reset();
  claim.is_run_journaled = false;
  EXPECT_EQ(claim_copy(claim), CopyAction::kLeave);
  EXPECT_EQ(kept_.find_outcome(0), std::nullopt);
  kept_.restore_decisions({lost_.summary});
  expect_listing(claim);
}

// An expected failure: such a file does not name its run, so nothing shows that it is of this log.
TEST_F(ClaimArbiterTest, KnownIssueFileOfVersion2IsNotDeliveredIfItsSaveIsLost) {
  CopyClaim claim = make_backup_claim(save_lost_frame());
  claim.run_uid.reset();
  claim.is_run_journaled = false;
  kept_.stop_run(1);
  EXPECT_EQ(claim_copy(claim), CopyAction::kLeave);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_listed(claim)), "is_listed");
}

TEST_F(ClaimArbiterTest, ClaimedSlotDisplacesTheListedFramesThatTheReceiverLacks) {
  for (FrameId frame_id = 1; frame_id <= ForkedLog::kReceiverCount * kSlotCount; ++frame_id)
    kept_.save_frame(frame_id);
  const CopyClaim claim = save_lost_frame();
  const FrameKey unplaced_key = kept_.state.get_receiver(kClaimantId).frames.at(0);
  send_report(kClaimantId, {.unplaced_frames = {unplaced_key}, .claims = {claim}});
  EXPECT_TRUE(is_listed(claim));
  EXPECT_EQ(kept_.state.frames.at(unplaced_key).receiver_id, std::nullopt);
}

// kClaimantId owns the frame, and its only backup is on kOwnerId, to which it moves.
class SpareSlotTest : public ClaimArbiterTest {
 protected:
  void SetUp() override {
    claim_ = save_frame_in_both_logs();
    send_report(kOwnerId, {.slots = {{kKey, {}, SlotStatus::kMissing}}});
    expect_listing(claim_);
    add_backup(kOwnerId);
  }

  void add_backup(ReceiverId holder_id) {
    ASSERT_TRUE(kept_.commit_command(AssignBackup{kKey, holder_id, kClaimantId}));
    ASSERT_TRUE(kept_.commit_command(
        SaveBackup{kKey, AttemptId{kept_.state.position}, claim_.frame_digest}));
  }

  FrameMove begin_move() {
    EXPECT_TRUE(kept_.commit_command(
        BeginMove{kKey, kOwnerId, kept_.state.get_receiver(kOwnerId).incarnation, UINT64_MAX}));
    return kept_.state.moves.at(kKey);
  }

  bool finish_move(const FrameMove& move) {
    return kept_.commit_command(FinishMove{kKey, move.attempt, claim_.frame_digest});
  }

  CopyClaim claim_;
};

TEST_F(SpareSlotTest, MoveToTheOnlyHolderLeavesASlotThatReplacesOnlyARetiredOwner) {
  ASSERT_TRUE(kept_.commit_command(ReleasePieces{kKey}));
  const FrameMove move = begin_move();
  EXPECT_TRUE(move.leaves_spare_slot);
  ASSERT_TRUE(finish_move(move));
  send_report(kOwnerId, {.workers = {.exhausted_frames = {kKey}}});
  EXPECT_EQ(claim_copy(claim_), std::nullopt);
  now_ += 1min;
  EXPECT_EQ(claim_copy(claim_), std::nullopt);
  EXPECT_EQ(kept_.state.frames.at(kKey).receiver_id, kOwnerId);
  ASSERT_TRUE(kept_.commit_command(ReceiverChanged{kOwnerId, false, /*is_retired=*/true, 1}));
  expect_listing(claim_);
}

class ExhaustedSpareSlotTest : public SpareSlotTest {
 protected:
  // The frame leaves the claimant as exhausted, and its next owner requeues it.
  void SetUp() override {
    SpareSlotTest::SetUp();
    ASSERT_TRUE(kept_.commit_command(ReleasePieces{kKey}));
    const Incarnation incarnation = kept_.state.get_receiver(kOwnerId).incarnation;
    ASSERT_TRUE(kept_.commit_command(
        BeginMove{kKey, kOwnerId, incarnation, UINT64_MAX, ReturnCause::kExhausted}));
    ASSERT_TRUE(finish_move(kept_.state.moves.at(kKey)));
    send_report(kOwnerId, {});
    const AttemptId backup = kept_.state.frames.at(kKey).copies.backups.front().attempt;
    ASSERT_TRUE(
        kept_.commit_command(RequeueFrame{kKey, incarnation, kept_.state.position, backup}));
  }
};

TEST_F(ExhaustedSpareSlotTest, SlotTakesNoFrameThatAnotherReceiverCanFetch) {
  EXPECT_EQ(claim_copy(claim_), std::nullopt);
  ASSERT_FALSE(is_listed(claim_));
  const ReceiverRecord& owner = kept_.state.get_receiver(kOwnerId);
  const FrameRecord& frame = kept_.state.frames.at(kKey);
  ASSERT_TRUE(kept_.commit_command(AssignFrame{kKey, kOwnerId, owner.incarnation,
                                               owner.assignment_count + 1, UINT64_MAX,
                                               frame.frame_bytes, frame.payload_bytes}));
  EXPECT_EQ(claim_copy(claim_), std::nullopt);
  EXPECT_FALSE(is_listed(claim_));
}

TEST_F(ExhaustedSpareSlotTest, SlotTakesTheFrameIfTheOnlyHolderIsDown) {
  now_ += 1min;
  expect_listing(claim_);
}

TEST_F(ExhaustedSpareSlotTest, SlotTakesTheFrameIfEveryOtherReceiverIsDraining) {
  for (std::uint32_t index = 0; index < kept_.state.receivers.size(); ++index) {
    if (ReceiverId{index} == kClaimantId) continue;
    ASSERT_TRUE(
        kept_.commit_command(ReceiverChanged{ReceiverId{index}, /*is_draining=*/true, false, 1}));
  }
  expect_listing(claim_);
}

TEST_F(SpareSlotTest, MoveLeavesNoSlotBesideABackupOnAnotherHost) {
  add_backup(ReceiverId{1});
  ASSERT_TRUE(kept_.commit_command(ReleasePieces{kKey}));
  const FrameMove move = begin_move();
  EXPECT_FALSE(move.leaves_spare_slot);
  EXPECT_TRUE(finish_move(move));
}

TEST_F(SpareSlotTest, MoveDoesNotFinishIfTheSendersHaveFreedTheFrameMeanwhile) {
  const FrameMove move = begin_move();
  ASSERT_TRUE(kept_.commit_command(ReleasePieces{kKey}));
  EXPECT_FALSE(finish_move(move));
}

}  // namespace
}  // namespace tfb
