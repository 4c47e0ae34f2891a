#include <random>

#include "base/codec.h"
#include "forked_log.h"

namespace tfb {
namespace {

void change_run_randomly(ForkedLog& log, FrameId frame_id, std::mt19937_64& random) {
  const ClusterState& state = log.state;
  const RunId next_run_id = state.run_catalog.find_unused_run_id(random() % 100);
  if (!state.partitions[0].run.is_active()) {
    log.commit_command(ConfirmRunEnd{state.partitions[0].run.run_id, frame_id});
    std::vector<std::string> names{"a", "b", "c"};
    std::ranges::shuffle(names, random);
    log.commit_command(ListSenders{names});
    RunInfo run = log.describe_next_run(next_run_id, frame_id);
    run.senders.pop_back();
    log.commit_command(RunChanged{run});
  } else if (random() % 2 == 0) {
    log.commit_command(ContinueRun{state.partitions[0].run.run_id,
                                   log.describe_next_run(next_run_id, frame_id + 3)});
  } else {
    if (random() % 2 == 0) log.commit_command(OpenRunEnd{state.partitions[0].run.run_id});
    log.stop_run(frame_id);
    log.commit_command(
        DropFrames{state.partitions[0].run.run_id, {0, frame_id + 5}, Outcome::kNoCredit});
    for (const RunInfo& run : std::vector(state.run_catalog.stopping_runs)) {
      log.commit_command(RunChanged{{run.run_id, RunState::kStopped}});
    }
    log.stop_run(frame_id);
  }
}

void commit_random_command(ForkedLog& log, FrameId frame_id, std::mt19937_64& random) {
  const std::uint64_t choice = random() % 30;
  if (choice == 0) return change_run_randomly(log, frame_id, random);
  if (choice == 1) return log.begin_term();
  if (choice < 6) return log.assign_frame(frame_id);
  if (choice < 18) {
    log.save_frame(frame_id);
  } else if (choice < 20) {
    log.commit_command(
        DropFrames{log.state.partitions[0].run.run_id, {frame_id, frame_id}, Outcome::kNoCredit});
  } else if (const auto& keys = log.state.receivers[random() % ForkedLog::kReceiverCount].frames;
             !keys.empty()) {
    log.release_frame(keys[random() % keys.size()],
                      choice == 20 ? ReleaseResult::kFailed : ReleaseResult::kReconstructed);
  }
}

void change_senders_randomly(ForkedLog& log, FrameId frame_id, std::mt19937_64& random) {
  ChangeSenders change{log.state.partitions[0].run.run_id, frame_id};
  for (std::size_t index = 0; index < log.state.listed_sender_count; ++index) {
    if (random() % 3 != 0) change.senders.push_back(static_cast<SenderId>(index));
  }
  log.commit_command(change);
}

// The sender name of each piece id of the frame.
std::map<SenderId, std::string> map_piece_ids(const ClusterState& state, FrameKey key) {
  const std::vector<SenderId>& senders = state.get_senders(key);
  const std::vector<SenderId> piece_ids = state.get_piece_ids(key);
  std::map<SenderId, std::string> names;
  for (std::size_t index = 0; index < senders.size(); ++index) {
    names[(piece_ids.empty() ? senders : piece_ids)[index]] =
        state.senders[to_integer(senders[index])].profile.name;
  }
  return names;
}

void expect_equal_decisions(const ClusterState& state, const ClusterState& expected) {
  EXPECT_EQ(encode(state.partitions[0].run), encode(expected.partitions[0].run));
  EXPECT_EQ(encode(state.run_history), encode(expected.run_history));
  EXPECT_EQ(encode(state.run_catalog), encode(expected.run_catalog));
  EXPECT_EQ(state.partitions[0].provisional_runs.empty(),
            expected.partitions[0].provisional_runs.empty());
  EXPECT_EQ(encode(state.history.ranges), encode(expected.history.ranges));
  EXPECT_EQ(encode(state.releases), encode(expected.releases));
  EXPECT_EQ(state.partitions[0].counters.outcome_counts,
            expected.partitions[0].counters.outcome_counts);
  EXPECT_EQ(state.partitions[0].counters.release_counts,
            expected.partitions[0].counters.release_counts);
  ASSERT_EQ(state.frames.size(), expected.frames.size());
  for (const auto& [key, frame] : expected.frames) {
    EXPECT_EQ(state.frames.at(key).frame_digest, frame.frame_digest);
    EXPECT_EQ(state.frames.at(key).frame_bytes, frame.frame_bytes);
    EXPECT_EQ(map_piece_ids(state, key), map_piece_ids(expected, key));
  }
}

TEST(SummaryMerger, RestoresEveryRunOutcomeAndReleaseAlsoAfterAnInterruption) {
  for (std::uint64_t seed = 0; seed < 800 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    std::mt19937_64 random(seed);
    ForkedLog lost;
    ForkedLog kept;
    for (std::uint64_t step = 0; step < 250; ++step) {
      if (step == seed % 400 / 2) kept = lost;
      commit_random_command(lost, step / 4 + random() % 3, random);
      if (seed >= 400 && random() % 15 == 0) change_senders_randomly(lost, step / 4, random);
    }
    if (seed % 2 == 1) {
      std::vector<Command> commands = kept.plan_restoration({lost.summary});
      commands.resize(random() % commands.size());
      for (const Command& command : commands) ASSERT_TRUE(kept.commit_command(command));
    }
    kept.restore_decisions({lost.summary});
    for (const auto& [key, frame] : FrameTable(lost.state.frames)) {
      lost.commit_command(SettleFrames{key.run_id, {key.frame_id, key.frame_id}});
    }
    expect_equal_decisions(kept.state, lost.state);
  }
}

using SummaryMergerTest = ForkedLogTest;

TEST_F(SummaryMergerTest, FrameOfAnotherBranchKeepsTheSendersThatItWasSavedWith) {
  lost_.begin_term();
  ASSERT_TRUE(lost_.commit_command(ChangeSenders{kRunId, 0, {SenderId{1}}}));
  lost_.save_frame(1);
  kept_.begin_term();
  kept_.save_frame(0);
  kept_.restore_decisions({lost_.summary});
  EXPECT_EQ(map_piece_ids(kept_.state, {kRunId, 1}), map_piece_ids(lost_.state, {kRunId, 1}));
  EXPECT_EQ(kept_.state.get_senders(FrameKey{kRunId, 0}).size(), 2);
  EXPECT_EQ(kept_.state.get_senders(kept_.state.partitions[0], FrameId{2}).size(), 2);
}

TEST_F(SummaryMergerTest, RestoresMoreFramesThanTheFarmHasSlotsInBoundedCommands) {
  constexpr FrameId kFrameCount = 10'000;
  lost_.begin_term();
  for (FrameId frame_id = 0; frame_id < kFrameCount; ++frame_id) {
    lost_.summary.unreleased_frames[{kRunId, frame_id}] = {FrameDigest{frame_id + 1}, 100, 128,
                                                           lost_.state.position};
  }
  for (const Command& command : kept_.plan_restoration({lost_.summary})) {
    EXPECT_LT(encode(command).size(), 64 << 10);
    ASSERT_TRUE(kept_.commit_command(command));
  }
  EXPECT_EQ(kept_.state.frames.size(), kFrameCount);
}

TEST_F(SummaryMergerTest, ReleasesThatASenderHasMissedAreRestoredAndTakeNoSlot) {
  constexpr FrameId kLaterFrameId = kSlotCount * ForkedLog::kReceiverCount;
  for (FrameId frame_id = 0; frame_id < kLaterFrameId; ++frame_id) lost_.save_frame(frame_id);
  kept_ = lost_;
  for (FrameId frame_id = 0; frame_id < kLaterFrameId; ++frame_id)
    lost_.release_frame({kRunId, frame_id});
  lost_.summary = {};
  lost_.commit_command(ListSenders{{"a", "b", "c"}});  // It causes a snapshot.
  lost_.save_frame(kLaterFrameId);
  kept_.restore_decisions({lost_.summary});
  ASSERT_EQ(kept_.state.frames.size(), 1);
  EXPECT_TRUE(kept_.state.frames.at({kRunId, kLaterFrameId}).is_saved);
  EXPECT_EQ(
      kept_.state.partitions[0].counters.release_counts[to_integer(ReleaseResult::kReconstructed)],
      kLaterFrameId);
}

TEST_F(SummaryMergerTest, AbsenceFromASummaryReleasesNoFrame) {
  lost_.save_frame(0);
  kept_ = lost_;
  lost_.save_frame(1);
  lost_.summary.unreleased_frames.clear();
  kept_.restore_decisions({lost_.summary});
  EXPECT_TRUE(kept_.state.frames.contains({kRunId, 0}));
  EXPECT_EQ(kept_.find_outcome(1), Outcome::kSaved);
  EXPECT_TRUE(kept_.state.releases.spans.empty());
}

TEST_F(SummaryMergerTest, FrameWithoutAKnownSizeHasRoomForItsPadding) {
  lost_.save_frame(0);
  lost_.summary.unreleased_frames.at({kRunId, 0}).frame_bytes = 0;
  kept_.restore_decisions({lost_.summary});
  EXPECT_EQ(kept_.state.frames.at({kRunId, 0}).frame_bytes,
            get_aligned_size(99) + get_aligned_size(1));
}

TEST_F(SummaryMergerTest, WithoutASummaryAbsentPiecesProveNoDropAndNoLoss) {
  kept_.save_frame(0);
  kept_.restore_decisions({});
  kept_.assign_frame(50);
  for (const FrameRange gap : {FrameRange{1, 49}, FrameRange{51, 60}}) {
    kept_.commit_command(
        DropFrames{kRunId, gap, Outcome::kMissingPiece, kept_.state.partitions[0].run.senders});
  }
  kept_.release_frame({kRunId, 0}, ReleaseResult::kLost);
  EXPECT_EQ(kept_.find_outcome(49), Outcome::kUnknown);
  EXPECT_EQ(kept_.find_outcome(51), Outcome::kMissingPiece);
  EXPECT_EQ(std::get<FrameReleased>(kept_.events.back()).result, ReleaseResult::kUnknown);
}

TEST_F(SummaryMergerTest, RestoresAnOpenStartAndItsEnd) {
  lost_.stop_run(0);
  lost_.start_run(kRunId + 1);
  lost_.commit_command(SetRunStart{kRunId + 1});
  kept_.restore_decisions({lost_.summary});
  EXPECT_TRUE(kept_.state.partitions[0].is_run_start_open);
  lost_.commit_command(SetRunStart{kRunId + 1, 500});
  kept_.restore_decisions({lost_.summary});
  EXPECT_FALSE(kept_.state.partitions[0].is_run_start_open);
  EXPECT_EQ(kept_.state.partitions[0].run.first_frame_id, 500);
}

TEST_F(SummaryMergerTest, RestoresTheStartThatAConfirmationHasSet) {
  lost_.commit_command(SetRunStart{kRunId});
  lost_.commit_command(OpenRunEnd{kRunId});
  lost_.stop_run(0);
  kept_ = lost_;
  lost_.commit_command(ConfirmRunEnd{kRunId, 5020, 5000});
  kept_.restore_decisions({lost_.summary});
  EXPECT_EQ(kept_.state.partitions[0].run.first_frame_id, 5000);
  expect_equal_decisions(kept_.state, lost_.state);
}

TEST_F(SummaryMergerTest, InheritedFrameIsRestoredOnceInItsOwnRun) {
  lost_.save_frame(0);
  lost_.commit_command(ContinueRun{kRunId, lost_.describe_next_run(kRunId + 1)});
  lost_.commit_command(FramesInherited{kRunId + 1, {0, 0}, Outcome::kSaved, kRunId});
  kept_.restore_decisions({lost_.summary});
  expect_equal_decisions(kept_.state, lost_.state);
}

TEST_F(SummaryMergerTest, SummaryExtendsANewerCopyOfTheHistoryThatItsLogHasRestored) {
  lost_.save_frame(0);
  ForkedLog newer_copy = lost_;
  lost_.save_frame(1);
  kept_.restore_decisions({lost_.summary});
  kept_.release_frame({kRunId, 0});
  kept_.stop_run(2);
  newer_copy.restore_decisions({kept_.summary});
  expect_equal_decisions(newer_copy.state, kept_.state);
}

TEST_F(SummaryMergerTest, OtherHistoryChangesNeitherTheActiveRunNorItsFrames) {
  lost_.save_frame(0);
  lost_.release_frame({kRunId, 0});
  lost_.commit_command(DropFrames{kRunId, {1, 1}, Outcome::kNoCredit});
  lost_.stop_run(2);
  lost_.start_run(kRunId + 1);
  const FrameDigest lost_digest = lost_.save_frame(0);
  kept_.restore_decisions({});
  const FrameDigest digest = kept_.save_frame(0);
  const RunInfo run = kept_.state.partitions[0].run;
  kept_.restore_decisions({lost_.summary});
  EXPECT_EQ(encode(kept_.state.partitions[0].run), encode(run));
  EXPECT_EQ(kept_.state.frames.at({kRunId, 0}).frame_digest, digest);
  EXPECT_EQ(kept_.find_outcome(1), std::nullopt);
  EXPECT_EQ(kept_.state.frames.at({kRunId + 1, 0}).frame_digest, lost_digest);
  EXPECT_EQ(kept_.state.run_history.find_entry(kRunId + 1)->run.end_frame_id, 1);
}

TEST_F(SummaryMergerTest, FrameWhoseIdWasReleasedWithOtherBytesIsRestoredAsLateOnce) {
  const FrameDigest digest = lost_.save_frame(0);
  kept_.restore_decisions({});
  kept_.save_frame(0);
  kept_.release_frame({kRunId, 0});
  kept_.restore_decisions({lost_.summary});
  EXPECT_EQ(kept_.state.frames.at({kRunId, 0}).frame_digest, digest);
  EXPECT_TRUE(kept_.state.frames.at({kRunId, 0}).copies.is_late);

  kept_.release_frame({kRunId, 0});
  ForkedLog third;
  third.restore_decisions({lost_.summary});
  ASSERT_TRUE(third.summary.unreleased_frames.contains({kRunId, 0}));
  kept_.restore_decisions({third.summary});
  EXPECT_TRUE(kept_.state.frames.empty());
}

TEST_F(SummaryMergerTest, FrameWhoseKeyHasOtherUnreleasedBytesIsAConflict) {
  const FrameIdentity frame{
      {kRunId, 0}, lost_.state.partitions[0].run.run_uid, lost_.save_frame(0)};
  kept_.restore_decisions({});
  const FrameDigest digest = kept_.save_frame(0);
  kept_.restore_decisions({lost_.summary});
  EXPECT_EQ(kept_.state.frames.at(frame.key).frame_digest, digest);
  EXPECT_EQ(kept_.state.decision_loss.conflicting_frames, std::vector{frame});
}

TEST_F(SummaryMergerTest, FrameOfALostRunDoesNotEnterARestoredRunWithTheSameId) {
  kept_.stop_run(0);
  std::array forks{kept_, kept_};
  for (ForkedLog& fork : forks) {
    fork.begin_term();
    fork.start_run(kRunId + 1);
  }
  forks[0].save_frame(0);
  const FrameIdentity frame{
      {kRunId + 1, 1}, forks[1].state.partitions[0].run.run_uid, forks[1].save_frame(1)};
  kept_.restore_decisions({forks[0].summary});
  kept_.restore_decisions({forks[1].summary});
  expect_equal_decisions(kept_.state, forks[0].state);
  EXPECT_EQ(kept_.state.decision_loss.conflicting_frames, std::vector{frame});
}

TEST_F(SummaryMergerTest, LateFrameChangesNeitherTheEndOfAStoppedRunNorTheIdsBelowIt) {
  constexpr FrameId kStrayFrameId = 1'000'000'000;
  lost_.save_frame(kStrayFrameId);
  kept_.restore_decisions({});
  kept_.stop_run(0);
  kept_.restore_decisions({lost_.summary});
  kept_.begin_term(2);
  EXPECT_TRUE(kept_.state.frames.at({kRunId, kStrayFrameId}).copies.is_late);
  EXPECT_EQ(kept_.state.partitions[0].run.end_frame_id, 0);
  EXPECT_TRUE(kept_.state.history.ranges.spans.empty());
}

TEST_F(SummaryMergerTest, ReleasesBeyondAFinalEndAreRecordedOutsideTheRun) {
  for (FrameId frame_id = 0; frame_id < 3; ++frame_id) {
    lost_.save_frame(frame_id);
    if (frame_id != 1) lost_.release_frame({kRunId, frame_id}, ReleaseResult::kReconstructed);
  }
  kept_.restore_decisions({});
  kept_.stop_run(0);
  kept_.restore_decisions({lost_.summary});
  EXPECT_EQ(kept_.state.partitions[0].run.end_frame_id, 0);
  EXPECT_EQ(kept_.state.releases.find_outcome({kRunId, 0}), ReleaseResult::kReconstructed);
  EXPECT_TRUE(kept_.state.frames.at({kRunId, 1}).copies.is_late);
  EXPECT_EQ(kept_.state.releases.find_outcome({kRunId, 2}), ReleaseResult::kReconstructed);
}

TEST_F(SummaryMergerTest, ProvisionalEndRisesOverLostDecisionsWithoutADrop) {
  kept_.restore_decisions({});
  ASSERT_TRUE(kept_.commit_command(OpenRunEnd{kRunId}));
  kept_.stop_run(0);
  ASSERT_TRUE(kept_.commit_command(ConfirmRunEnd{kRunId, 3}));
  EXPECT_EQ(kept_.state.history.find_outcome({kRunId, 2}), Outcome::kUnknown);
}

TEST_F(SummaryMergerTest, SummaryCompletesAReservedRun) {
  lost_.stop_run(0);
  lost_.start_run(kRunId + 1);
  lost_.save_frame(0);
  const std::vector<Command> commands = kept_.plan_restoration({});
  kept_.commit_command(commands.front());
  kept_.commit_command(
      MergeSummary{{{.run_id = kRunId + 1, .run_uid = lost_.state.partitions[0].run.run_uid}}});
  kept_.commit_command(commands.back());
  ASSERT_FALSE(kept_.state.can_use_run_id(kept_.describe_next_run(kRunId + 1)));
  kept_.restore_decisions({lost_.summary});
  expect_equal_decisions(kept_.state, lost_.state);
}

class SentFrameTest : public ForkedLogTest {
 protected:
  // Both senders have sent a piece of frame 0, which lost_ has assigned with these sizes.
  void restore_sent_frame(std::uint64_t piece_bytes, std::uint64_t payload_bytes) {
    const FrameKey key{kRunId, 0};
    const ReceiverRecord& receiver = lost_.state.receivers[0];
    ASSERT_TRUE(lost_.commit_command(AssignFrame{key, ReceiverId{0}, receiver.incarnation,
                                                 receiver.assignment_count + 1, UINT64_MAX,
                                                 kSlotBytes, payload_bytes}));
    const SentPiece piece{key, lost_.state.partitions[0].run.run_uid, piece_bytes, 1};
    kept_.restore_decisions({lost_.summary}, {{"a", {piece}}, {"b", {piece}}});
  }
};

TEST_F(SentFrameTest, FrameOfUnknownSizeIsSavedIfItFitsInASlot) {
  restore_sent_frame(kSlotBytes / 2, kUnknownBytes);
  EXPECT_EQ(kept_.find_outcome(0), Outcome::kSaved);
}

TEST_F(SentFrameTest, FrameThatFitsInNoKnownSlotIsUnknownAndItsPiecesAreKept) {
  restore_sent_frame(kSlotBytes / 2 + 1, kUnknownBytes);
  EXPECT_EQ(kept_.find_outcome(0), Outcome::kUnknown);
  EXPECT_EQ(kept_.state.decision_loss.unverified_frames.size(), 1U);
}

TEST_F(SentFrameTest, FrameThatFittedInTheSlotOfAnUnknownReceiverIsSaved) {
  for (ReceiverRecord& receiver : kept_.state.receivers) receiver.profile.slot_bytes = 64;
  restore_sent_frame(kSlotBytes / 2, kSlotBytes);
  EXPECT_EQ(kept_.find_outcome(0), Outcome::kSaved);
}

TEST_F(ForkedLogTest, RestoredSavesCountInTheTotalOfAllRuns) {
  lost_.save_frame(0);
  lost_.release_frame({kRunId, 0});
  lost_.save_frame(1);
  kept_.restore_decisions({lost_.summary});
  EXPECT_EQ(kept_.state.operator_state.total_outcome_counts[to_integer(Outcome::kSaved)], 2U);
}

}  // namespace
}  // namespace tfb
