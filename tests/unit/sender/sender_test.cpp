#include "sender/sender.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/codec.h"
#include "protocol/messages.h"
#include "sender/outcome_journal.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr FrameKey kKey{1, 5};
constexpr PieceHandle kHandle{42};
constexpr AttemptId kAttempt{11};
constexpr std::uint64_t kToken = 9;

struct RecordedOutput : SenderOutput {
  void send_to_replica(ReplicaIndex replica, ByteView message) override {
    const auto decoded = decode<NodeMessage>(message).value();
    if (std::holds_alternative<SubscribeSender>(decoded)) subscriptions.push_back(replica);
    if (const auto* status = std::get_if<SenderStatus>(std::get_if<NodeReport>(&decoded))) {
      visit_pieces(status->pieces, [&](PieceReport /*piece*/) { ++piece_report_count; });
      stop_report = status->stop_report;
      latest_status = *status;
      if (!status->unavailable.spans.empty()) unavailable = status->unavailable;
      unserved_attempts.clear();
      for (const AttemptKey& open : status->unserved_attempts) {
        unserved_attempts.push_back(open.attempt);
        unserved_reasons.push_back(status->unavailable.find_outcome(open.key));
      }
    }
    if (const auto* reply = std::get_if<SentPieceReply>(&decoded)) sent_pieces = reply->pieces;
    if (std::get_if<RegisterSender>(std::get_if<NodeReport>(&decoded)) != nullptr) {
      registrations.push_back(replica);
    }
  }
  void start_transfer(const Transfer& transfer) override { transfers.push_back(transfer.attempt); }
  void end_transfer(AttemptId attempt) override { ended_transfers.push_back(attempt); }
  void report_outcome(PieceHandle /*piece*/, Outcome outcome) override {
    outcomes.push_back(outcome);
  }
  std::optional<std::uint64_t> find_checksum(PieceHandle /*piece*/) const override {
    return checksum;
  }
  void release_piece(PieceHandle piece) override { releases.push_back(piece); }
  void announce_run(const RunInfo& /*run*/) override {}
  void store_state(ByteView state) override { stored_state.assign(state.begin(), state.end()); }

  std::vector<AttemptId> ended_transfers;
  std::vector<AttemptId> unserved_attempts;              // Of the latest status.
  std::vector<std::optional<Outcome>> unserved_reasons;  // Of every status.
  std::vector<ReplicaIndex> subscriptions;
  std::vector<ReplicaIndex> registrations;
  std::vector<AttemptId> transfers;
  std::vector<Outcome> outcomes;
  std::vector<PieceHandle> releases;
  std::optional<std::uint64_t> checksum;
  std::vector<SentPiece> sent_pieces;  // Of the latest reply.
  Bytes stored_state;
  OutcomeRanges unavailable;  // Of the latest status that had any.
  std::size_t piece_report_count = 0;
  std::optional<StopReport> stop_report;
  SenderStatus latest_status;
};

class SenderTest : public testing::Test {
 protected:
  SenderTest() { start_sender({}); }

  void start_sender(const std::vector<PublishedPiece>& stored_pieces,
                    std::uint64_t registered_token = kToken) {
    sender_.emplace(SenderOptions{.process_token = kToken,
                                  .release_on_saved = release_on_saved_,
                                  .clock_id = clock_id_,
                                  .stored_state = output_.stored_state},
                    output_);
    for (const PublishedPiece& piece : stored_pieces) sender_->add_piece(piece, now_);
    for (ReplicaIndex replica = 0; replica < 3; ++replica) {
      sender_->set_replica_connected(replica, true);
    }
    sender_->advance_time(now_);
    const RunInfo run{.run_id = 1, .state = RunState::kRunning, .senders = {SenderId{0}}};
    receive_message(SenderSnapshot{position_, Incarnation{1}, registered_token, run});
    receive_events({});
  }

  void receive_message(const SenderMessage& message) {
    ASSERT_TRUE(sender_->receive_message(0, encode(message), now_));
    sender_->advance_time(now_);
  }

  void receive_events(std::vector<LedgerEvent> events) {
    ++position_;
    receive_message(DecisionBatch{1, position_ - 1, position_,
                                  encode(Decisions{position_, std::move(events)})});
  }

  void publish_piece() { sender_->add_piece({kHandle, kKey, PieceKind::kData, 100, now_}, now_); }

  // Run 2 continues run 1 after kKey.
  void continue_run() {
    RunInfo run{.run_id = 2, .state = RunState::kRunning, .senders = {SenderId{0}}};
    run.first_frame_id = kKey.frame_id + 1;
    receive_events({RunContinued{.previous_run_id = 1, .run = run}});
  }

  void advance_by(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      sender_->advance_time(now_ += 10ms);
    }
  }

  void receive_empty_batches(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += 10ms;
      receive_events({});
    }
  }

  // Returns how often each of `piece_count` unassigned pieces is repeated in one second.
  std::size_t count_repeats(FrameId piece_count) {
    for (FrameId id = 0; id < piece_count; ++id) {
      sender_->add_piece({PieceHandle{id}, {1, id}, PieceKind::kData, 100, now_}, now_);
    }
    receive_events({});
    output_.piece_report_count = 0;
    receive_empty_batches(1s);
    return output_.piece_report_count / piece_count;
  }

  TimePoint now_{1h};
  LogPosition position_ = 1;
  RecordedOutput output_;
  std::uint64_t clock_id_ = 1;
  bool release_on_saved_ = false;
  std::optional<Sender> sender_;
};

// Of a recovered piece of the saved frame 22, which has no payload checksum. It is publication 10,
// and the journal has the outcome of `reported_id` for publication `reported_sequence`.
Outcome get_recovered_outcome(FrameId reported_id, std::uint64_t reported_sequence) {
  constexpr FrameKey kPieceKey{1, 22};
  Bytes memory(4096);
  OutcomeJournal journal(memory);
  journal.record_piece({.key = {1, reported_id}, .sequence = reported_sequence});
  journal.flush_pieces();
  const SenderOptions options{
      .process_token = kToken, .may_have_lost_state = true, .outcome_journal_memory = memory};
  RecordedOutput output;
  Sender sender(options, output);
  const TimePoint now{1h};
  sender.add_piece({.handle = kHandle,
                    .key = kPieceKey,
                    .publish_time = now,
                    .is_recovered = true,
                    .is_checksum_missing = true,
                    .sequence = 10},
                   now);
  SenderSnapshot snapshot{1,
                          Incarnation{1},
                          kToken,
                          {.run_id = 1, .state = RunState::kRunning, .senders = {SenderId{0}}}};
  snapshot.history.record_run(1, true);
  snapshot.history.record_outcome(1, {0, kPieceKey.frame_id}, Outcome::kSaved);
  EXPECT_TRUE(sender.receive_message(0, encode(SenderMessage{snapshot}), now));
  EXPECT_EQ(output.outcomes.size(), 1);
  return output.outcomes.at(0);
}

TEST(RestoredSenderTest, PieceWithoutARecordOfItsTransferIsUnknownUnlessItIsCertainlyARepeat) {
  EXPECT_EQ(get_recovered_outcome(22, 9), Outcome::kDuplicatePiece);
  EXPECT_EQ(get_recovered_outcome(22, 10), Outcome::kUnknown);  // Only the buffer was restored.
  // The journal was restored too, with or without a stray id.
  for (const FrameId reported_id : {19, 21, 30, 5000})
    EXPECT_EQ(get_recovered_outcome(reported_id, 9), Outcome::kUnknown);
}

TEST_F(SenderTest, DelayedStatusHasThePiecesPublishedMeanwhile) {
  const TimePoint answer_time = now_ + 9ms;
  receive_message(DecisionBatch{.term = 1,
                                .from_position = position_,
                                .to_position = position_,
                                .period_ms = 19,
                                .status_delay_ms = 9});
  publish_piece();
  EXPECT_EQ(sender_->get_next_deadline(), answer_time);
  sender_->advance_time(answer_time - 1us);
  EXPECT_EQ(output_.piece_report_count, 0);
  sender_->advance_time(answer_time);
  EXPECT_EQ(output_.piece_report_count, 1);
  EXPECT_EQ(sender_->get_next_deadline(), answer_time + 40ms);
}

TEST_F(SenderTest, SendsAndReportsAPieceThatIsPublishedAfterItsEarlyAssignment) {
  receive_events({FrameAssigned{.key = kKey, .attempt = kAttempt, .payload_bytes = kUnknownBytes}});
  publish_piece();
  receive_events({});
  EXPECT_THAT(output_.transfers, ElementsAre(kAttempt));
  EXPECT_EQ(output_.piece_report_count, 1);
}

TEST_F(SenderTest, HoldsAPieceUntilItsFrameIsReleased) {
  publish_piece();
  receive_events({FrameAssigned{kKey, kAttempt}, FrameSaved{kKey, kAttempt}});
  EXPECT_THAT(output_.transfers, ElementsAre(kAttempt));
  EXPECT_THAT(output_.outcomes, ElementsAre(Outcome::kSaved));
  EXPECT_THAT(output_.releases, IsEmpty());
  receive_events({FrameReleased{kKey}});
  EXPECT_THAT(output_.releases, ElementsAre(kHandle));
}

TEST_F(SenderTest, EndsTheTransferOfADroppedFrame) {
  publish_piece();
  receive_events(
      {FrameAssigned{kKey, kAttempt}, FramesDropped{1, {5, 5}, Outcome::kTransferTimeout}});
  EXPECT_THAT(output_.ended_transfers, ElementsAre(kAttempt));
  EXPECT_THAT(output_.outcomes, ElementsAre(Outcome::kTransferTimeout));
  EXPECT_THAT(output_.releases, ElementsAre(kHandle));
}

TEST_F(SenderTest, IgnoresDecisionsAfterAGap) {
  publish_piece();
  ++position_;
  receive_events({FrameAssigned{kKey, kAttempt}});
  EXPECT_THAT(output_.transfers, IsEmpty());
}

TEST_F(SenderTest, RejectsRepeatedAndForeignPieces) {
  publish_piece();
  publish_piece();
  sender_->add_piece({kHandle, {0, 5}, PieceKind::kData, 100, now_}, now_);
  EXPECT_THAT(output_.outcomes, ElementsAre(Outcome::kDuplicatePiece, Outcome::kOutsideRun));
}

TEST_F(SenderTest, DropsAnUnsentPieceWithoutASchedulerAndRefusesItsIdAfterARestart) {
  publish_piece();
  advance_by(Timing().get_expiry_age() - 10ms);
  EXPECT_THAT(output_.outcomes, IsEmpty());
  advance_by(10ms);
  EXPECT_THAT(output_.outcomes, ElementsAre(Outcome::kSchedulerUnavailable));
  start_sender({});
  publish_piece();
  receive_events({FrameAssigned{kKey, kAttempt}});
  EXPECT_THAT(output_.transfers, IsEmpty());
}

TEST_F(SenderTest, HoldsASentPieceWithoutAScheduler) {
  publish_piece();
  receive_events({FrameAssigned{kKey, kAttempt}});
  advance_by(5s);
  EXPECT_THAT(output_.outcomes, IsEmpty());
  EXPECT_EQ(sender_->get_counters().overdue_piece_count, 1);
}

TEST_F(SenderTest, DoesNotSendAnExpiredPieceAfterARestart) {
  start_sender({{kHandle, kKey, PieceKind::kData, 100, now_ - 2s, true}});
  receive_events({FrameAssigned{kKey, kAttempt}});
  EXPECT_THAT(output_.transfers, IsEmpty());
}

TEST_F(SenderTest, DoesNotReportARepeatedPieceOfASavedFrameAsDroppedAfterARestart) {
  publish_piece();
  receive_events({FrameAssigned{kKey, kAttempt}, FrameSaved{kKey, kAttempt}, FrameReleased{kKey}});
  sender_.emplace(SenderOptions{.stored_state = output_.stored_state}, output_);
  publish_piece();
  advance_by(3s);
  EXPECT_THAT(output_.outcomes, ElementsAre(Outcome::kSaved));
}

TEST_F(SenderTest, ReleasesARecoveredPieceOfARunThatNeverStarts) {
  start_sender({{kHandle, {99, 5}, PieceKind::kData, 100, now_, true}});
  advance_by(2s);
  EXPECT_THAT(output_.releases, ElementsAre(kHandle));
}

TEST_F(SenderTest, SubscribesToTheOtherReplicasWhenItsOwnIsSilent) {
  output_.subscriptions.clear();
  advance_by(20ms);
  EXPECT_THAT(output_.subscriptions, IsEmpty());
  advance_by(10ms);
  EXPECT_THAT(output_.subscriptions, ElementsAre(1, 2));
}

TEST_F(SenderTest, RegistersThroughAnotherReplicaAsSoonAsItsOwnIsSilentInARun) {
  start_sender({}, kToken + 1);
  advance_by(Timing().replica_timeout);
  ASSERT_TRUE(sender_->receive_message(
      1, encode(SenderMessage{DecisionBatch{1, position_, position_}}), now_));
  sender_->advance_time(now_);
  EXPECT_THAT(output_.registrations, ElementsAre(0, 1));
}

TEST_F(SenderTest, DoesNotRepeatPiecesThatWait) { EXPECT_EQ(count_repeats(1000), 0); }

TEST_F(SenderTest, RepeatsItsPiecesOnceAfterAGapInTheForwarding) {
  count_repeats(10);
  for (int count = 0; count < 3; ++count) {
    receive_message(DecisionBatch{
        .term = 1, .from_position = position_, .to_position = position_, .report_gap_count = 1});
  }
  EXPECT_EQ(output_.piece_report_count, 10);
}

TEST_F(SenderTest, SpreadsTheRepeatsOfALargeBacklogOverSeveralStatuses) {
  count_repeats(1000);
  const DecisionBatch batch{
      .term = 1, .from_position = position_, .to_position = position_, .report_gap_count = 1};
  receive_message(batch);
  EXPECT_EQ(output_.piece_report_count, kMinRepeatedPieceCount);
  for (FrameId id = 1000; id < 1200; ++id) {
    sender_->add_piece({PieceHandle{id}, {1, id}, PieceKind::kData, 100, now_}, now_);
  }
  receive_message(batch);
  EXPECT_EQ(output_.piece_report_count, 1200);
}

TEST_F(SenderTest, StopsActingWhenAnotherProcessRegisters) {
  publish_piece();
  receive_events({SenderRegistered{SenderId{0}, Incarnation{2}}, FrameAssigned{kKey, kAttempt}});
  EXPECT_TRUE(sender_->is_superseded());
  EXPECT_THAT(output_.transfers, IsEmpty());
}

TEST_F(SenderTest, RegistersAgainOnlyIfASnapshotHasAnEarlierIncarnation) {
  receive_message(SenderSnapshot{++position_, Incarnation{0}});
  receive_events({});
  EXPECT_FALSE(sender_->is_superseded());
  EXPECT_THAT(output_.registrations, ElementsAre(0));
  receive_message(SenderSnapshot{++position_, Incarnation{2}, kToken});
  EXPECT_TRUE(sender_->is_registered());
  receive_message(SenderSnapshot{++position_, Incarnation{3}, kToken + 1});
  EXPECT_TRUE(sender_->is_superseded());
}

TEST_F(SenderTest, HoldsPiecesAfterTheLossOfItsStateUntilItKnowsTheSavedFrames) {
  for (const bool may_have_lost_state : {true, false}) {  // The second process inherits the loss.
    sender_.emplace(SenderOptions{.stored_state = output_.stored_state,
                                  .may_have_lost_state = may_have_lost_state},
                    output_);
    publish_piece();
    advance_by(3s);
    EXPECT_THAT(output_.outcomes, IsEmpty());
  }
  start_sender({});
  sender_.emplace(SenderOptions{.stored_state = output_.stored_state}, output_);
  publish_piece();
  advance_by(3s);
  EXPECT_THAT(output_.outcomes, ElementsAre(Outcome::kSchedulerUnavailable));
}

// The node has read the clock just before a pause, and polls the buffer after it.
TEST_F(SenderTest, PieceThatWasPublishedAfterTheCallersTimeKeepsItsDeadline) {
  sender_->add_piece({kHandle, kKey, PieceKind::kData, 100, now_ + 1500ms}, now_);
  now_ += 1500ms;
  advance_by(1s);
  EXPECT_THAT(output_.outcomes, IsEmpty());
  receive_events({FrameAssigned{.key = kKey, .attempt = kAttempt}});
  EXPECT_THAT(output_.transfers, ElementsAre(kAttempt));
}

TEST_F(SenderTest, ExpiresAStrayIdAsMissingWhileOtherFramesAreSaved) {
  sender_->add_piece({PieceHandle{1}, {1, 1'000'000}, PieceKind::kData, 100, now_}, now_);
  advance_by(1500ms);
  publish_piece();
  receive_events({FrameAssigned{.key = kKey, .attempt = kAttempt}, FrameSaved{kKey, kAttempt}});
  advance_by(500ms);
  EXPECT_THAT(output_.outcomes, ElementsAre(Outcome::kSaved, Outcome::kMissingPiece));
}

TEST_F(SenderTest, StopsSendingACorruptPieceAndStillReportsTheLogsOutcome) {
  publish_piece();
  receive_events({FrameAssigned{.key = kKey, .attempt = kAttempt}});
  sender_->mark_piece_corrupt(kKey);
  EXPECT_THAT(output_.ended_transfers, ElementsAre(kAttempt));
  advance_by(3s);
  receive_events(
      {FrameSaved{kKey, kAttempt}, FrameAssigned{.key = kKey, .attempt = AttemptId{12}}});
  EXPECT_THAT(output_.transfers, ElementsAre(kAttempt));
  EXPECT_THAT(output_.outcomes, ElementsAre(Outcome::kSaved));
}

TEST_F(SenderTest, NeverSendsARecoveredPieceOfASavedFrameWithoutItsChecksum) {
  start_sender({{.handle = kHandle,
                 .key = kKey,
                 .publish_time = now_,
                 .is_recovered = true,
                 .is_checksum_missing = true}});
  receive_events({FrameSaved{kKey}, FrameAssigned{.key = kKey, .attempt = kAttempt}});
  EXPECT_THAT(output_.transfers, IsEmpty());
  EXPECT_THAT(output_.outcomes, ElementsAre(Outcome::kUnknown));
}

TEST_F(SenderTest, CountsPiecesOutsideTheRunOnceTheReadoutHadTimeToFollowIt) {
  const auto publish_without_run_id = [&] {
    sender_->add_piece({kHandle, {0, 5}, PieceKind::kData, 100, now_}, now_);
    return sender_->get_counters().discard_counts;
  };
  EXPECT_EQ(publish_without_run_id(), DiscardCounts{});
  advance_by(3s);
  EXPECT_EQ(publish_without_run_id()[to_integer(DiscardCause::kBeforeRun)], 1);
  receive_events({FrameSaved{{1, 0}}});
  EXPECT_EQ(publish_without_run_id()[to_integer(DiscardCause::kOutsideRun)], 1);
}

TEST_F(SenderTest, CountsPiecesOutsideTheRunUntilItsPlannedEnd) {
  const auto publish_without_run_id = [&](FrameId frame_id) {
    sender_->add_piece({kHandle, {0, frame_id}, PieceKind::kData, 100, now_}, now_);
    return sender_->get_counters().discard_counts[to_integer(DiscardCause::kOutsideRun)];
  };
  advance_by(3s);
  const RunInfo run{
      .run_id = 1, .state = RunState::kStopping, .end_frame_id = 100, .senders = {SenderId{0}}};
  receive_events({FrameSaved{{1, 0}}, RunChanged{run}});
  EXPECT_EQ(publish_without_run_id(5), 1);
  EXPECT_EQ(publish_without_run_id(100), 1);
  receive_events({FrameSaved{{1, 99}}});
  EXPECT_EQ(publish_without_run_id(6), 1);
}

TEST_F(SenderTest, ReportsOpenAttemptsAsUnservedAfterTheReleaseOfTheirPieces) {
  constexpr FrameKey kLostKey{1, 6};
  constexpr AttemptId kFetch{12};
  constexpr AttemptId kLostFetch{13};
  publish_piece();
  receive_events({FrameAssigned{kKey, kAttempt}, FrameSaved{kKey, kAttempt},
                  FrameAssigned{kKey, kFetch}, FrameAssigned{kLostKey, kLostFetch}});
  receive_events({PiecesReleased{kKey}, PiecesReleased{kLostKey}});
  advance_by(200ms);
  EXPECT_THAT(output_.ended_transfers, ElementsAre(kAttempt, kFetch));
  EXPECT_THAT(output_.releases, ElementsAre(kHandle));
  EXPECT_THAT(output_.unserved_attempts, ElementsAre(kFetch, kLostFetch));
  receive_events({FrameSaved{kKey, kFetch}, FrameReleased{kLostKey}});
  advance_by(200ms);
  EXPECT_THAT(output_.unserved_attempts, IsEmpty());
}

TEST_F(SenderTest, AppliesAReleaseThatItLearnsOfLateOnlyAfterTheLeaderHasRepeatedIt) {
  constexpr AttemptId kFetch{12};
  for (const bool is_snapshot : {false, true}) {
    output_ = {};
    start_sender({});
    publish_piece();
    receive_events({FrameAssigned{kKey, kAttempt}, FrameSaved{kKey, kAttempt}});
    now_ += 1min;
    if (is_snapshot) {
      SenderSnapshot snapshot{
          position_, Incarnation{1}, kToken, {1, RunState::kRunning, 0, {}, {SenderId{0}}}};
      snapshot.summary.unreleased_frames[kKey] = {};
      receive_message(snapshot);
    } else {
      receive_events({});
      receive_events({PiecesReleased{kKey}});
    }
    receive_empty_batches(1s);
    EXPECT_THAT(output_.latest_status.retained_frames, ElementsAre(kKey));
    receive_events(
        {PiecesRetained{kKey}, FrameAssigned{.key = kKey, .attempt = kFetch, .is_saved = true}});
    receive_empty_batches(1s);
    EXPECT_THAT(output_.latest_status.retained_frames, IsEmpty());
    EXPECT_THAT(output_.transfers, ElementsAre(kAttempt, kFetch));
    EXPECT_THAT(output_.releases, IsEmpty());
    receive_events({PiecesReleased{kKey}});
    EXPECT_THAT(output_.releases, ElementsAre(kHandle));
  }
}

TEST_F(SenderTest, RepeatedPieceWithTheIdOfARunThatExcludesTheSenderIsADuplicate) {
  sender_.emplace(SenderOptions{.process_token = kToken}, output_);
  PublishedPiece recovered{kHandle, kKey, PieceKind::kData, 100, now_ - 1ms};
  recovered.is_recovered = true;
  sender_->add_piece(recovered, now_);
  sender_->add_piece({PieceHandle{43}, {2, kKey.frame_id}, PieceKind::kData, 100, now_}, now_);
  sender_->set_replica_connected(0, true);
  sender_->advance_time(now_);
  RunInfo run{.run_id = 2, .state = RunState::kRunning, .senders = {SenderId{1}}};
  run.first_frame_id = kKey.frame_id + 1;
  SenderSnapshot snapshot{position_, Incarnation{1}, kToken, run};
  snapshot.run_catalog.record_continuation({.run_id = 1}, run, false);
  snapshot.run_catalog.record_change({1, RunState::kStopped});
  snapshot.excluded_run_ids = {2};
  snapshot.included_run_ids = {1};
  snapshot.unreleased_frames = {kKey};
  receive_message(snapshot);
  EXPECT_THAT(output_.outcomes, ElementsAre(Outcome::kDuplicatePiece, Outcome::kSaved));
  EXPECT_THAT(output_.releases, ElementsAre(PieceHandle{43}));
}

TEST_F(SenderTest, RecoveredPieceOfAnotherRunIsSavedOnlyIfTheLogStatesTheMembership) {
  sender_.emplace(SenderOptions{.process_token = kToken}, output_);
  SenderSnapshot snapshot{position_, Incarnation{1}, kToken, {.run_id = 1}};
  snapshot.included_run_ids = {2};
  snapshot.excluded_run_ids = {3};
  for (const RunId run_id : {2, 3, 4}) {
    PublishedPiece piece{PieceHandle{run_id}, {run_id, 5}, PieceKind::kData, 100, now_};
    piece.is_recovered = true;
    sender_->add_piece(piece, now_);
    snapshot.run_catalog.record_change({run_id, RunState::kRunning});
    snapshot.history.record_outcome(run_id, {5, 5}, Outcome::kSaved);
  }
  receive_message(snapshot);
  EXPECT_THAT(output_.outcomes,
              ElementsAre(Outcome::kSaved, Outcome::kOutsideRun, Outcome::kUnknown));
}

TEST_F(SenderTest, ExcludedSenderCountsOmissionsOnlyInItsOwnRun) {
  sender_.emplace(
      SenderOptions{.profile = {"a"}, .process_token = kToken, .is_included_automatically = true},
      output_);
  sender_->set_replica_connected(0, true);
  RunInfo run{.run_id = 1, .state = RunState::kRunning, .senders = {SenderId{1}}};
  run.auto_exclusion_counts["a"] = 1;
  receive_message(SenderSnapshot{position_, Incarnation{1}, kToken, run});
  receive_events({FrameSaved{{1, 5}}, FrameSaved{{1, 6}}, FrameSaved{{9, 7}}});
  publish_piece();
  sender_->add_piece({PieceHandle{43}, {9, 6}, PieceKind::kData, 100, now_}, now_);
  now_ += 1s;
  receive_events({});
  EXPECT_EQ(output_.latest_status.omissions.frame_count, 2);
  EXPECT_EQ(output_.latest_status.omissions.omitted_count, 1);
}

TEST_F(SenderTest, StatusSaysWhichPartOfAGapInTheBatchesWasItsOwnPause) {
  now_ += 4s;
  advance_by(1s);
  receive_events({});
  now_ += 100ms;
  receive_events({});
  EXPECT_EQ(output_.latest_status.batch_gap_age, 5100ms);
  EXPECT_EQ(output_.latest_status.batch_gap_end_age, 100ms);
  EXPECT_EQ(output_.latest_status.batch_gap_pause_duration, 4010ms);
}

TEST_F(SenderTest, IdOfAPieceThatTheLeaderDiscardsCanBePublishedAgain) {
  publish_piece();
  receive_events({PiecesDiscarded{1, SenderId{1}, DiscardCause::kOutsideRun, 1, kKey, true}});
  EXPECT_THAT(output_.outcomes, IsEmpty());
  receive_events({PiecesDiscarded{1, SenderId{0}, DiscardCause::kOutsideRun, 2, {1, 6}, true}});
  EXPECT_THAT(output_.releases, ElementsAre(kHandle));
  publish_piece();
  receive_events({FrameAssigned{kKey, kAttempt}, FrameSaved{kKey}});
  EXPECT_THAT(output_.outcomes, ElementsAre(Outcome::kOutsideRun, Outcome::kSaved));
}

TEST_F(SenderTest, RepeatedPieceOfAnInheritedFrameIsADuplicate) {
  continue_run();
  receive_events({FramesInherited{2, {30, 30}, Outcome::kSaved, 1}});
  sender_->add_piece({kHandle, {1, 30}, PieceKind::kData, 100, now_}, now_);
  EXPECT_THAT(output_.outcomes, ElementsAre(Outcome::kDuplicatePiece));
}

TEST_F(SenderTest, FirstPieceGetsTheDropReasonAlthoughItsRepeatInAnUnknownRunHasExpired) {
  publish_piece();
  receive_events({FrameAssigned{kKey, kAttempt}});
  sender_->add_piece({PieceHandle{43}, {2, kKey.frame_id}, PieceKind::kData, 100, now_}, now_);
  advance_by(2s);
  const RunInfo run{.run_id = 2, .state = RunState::kRunning, .senders = {SenderId{0}}};
  receive_events(
      {RunContinued{.previous_run_id = 1, .run = run},
       FramesDropped{2, {kKey.frame_id, kKey.frame_id}, Outcome::kSchedulerUnavailable}});
  EXPECT_THAT(output_.releases, ElementsAre(PieceHandle{43}, kHandle));
  EXPECT_THAT(output_.outcomes, testing::Each(Outcome::kSchedulerUnavailable));
}

TEST_F(SenderTest, OnlyTheFirstPieceOfADroppedFrameGetsTheDropReason) {
  publish_piece();
  receive_events({FramesDropped{1, {4, 6}, Outcome::kNoCredit}});
  for (const FrameId frame_id : {5, 6, 6, 4})
    sender_->add_piece({kHandle, {1, frame_id}, PieceKind::kData, 100, now_}, now_);
  EXPECT_THAT(output_.outcomes,
              ElementsAre(Outcome::kNoCredit, Outcome::kDuplicatePiece, Outcome::kNoCredit,
                          Outcome::kDuplicatePiece, Outcome::kNoCredit));
}

TEST_F(SenderTest, RestartKeepsThePieceOfAFrameThatALaterRunHasInherited) {
  sender_.emplace(SenderOptions{.process_token = kToken}, output_);
  PublishedPiece recovered{kHandle, {1, 30}, PieceKind::kData, 100, now_ - 1ms};
  recovered.is_recovered = true;
  sender_->add_piece(recovered, now_);
  sender_->set_replica_connected(0, true);
  sender_->advance_time(now_);
  const RunInfo run{3, RunState::kRunning, 10, {}, {SenderId{0}}};
  SenderSnapshot snapshot{position_, Incarnation{1}, kToken, run};
  snapshot.run_catalog.record_continuation({1}, {2, RunState::kRunning, 5}, false);
  snapshot.run_catalog.record_continuation({2}, run, false);
  snapshot.run_catalog.stopping_runs.clear();
  for (const RunId run_id : {2, 3})
    snapshot.history.record_outcome(run_id, {30, 30}, Outcome::kSaved);
  snapshot.included_run_ids = {2};
  snapshot.unreleased_frames = {{2, 30}};
  receive_message(snapshot);
  EXPECT_THAT(output_.outcomes, ElementsAre(Outcome::kSaved));
  EXPECT_THAT(output_.releases, IsEmpty());
}

TEST_F(SenderTest, RestartKeepsThePieceOfAContinuationThatIsRestoredWithoutItsBoundary) {
  sender_.emplace(SenderOptions{.process_token = kToken}, output_);
  PublishedPiece recovered{kHandle, {1, 30}, PieceKind::kData, 100, now_ - 1ms};
  recovered.is_recovered = true;
  sender_->add_piece(recovered, now_);
  sender_->set_replica_connected(0, true);
  sender_->advance_time(now_);
  SenderSnapshot snapshot{
      position_, Incarnation{1}, kToken, {3, RunState::kRunning, 0, {}, {SenderId{0}}}};
  snapshot.run_catalog.entries = {{1, {}}, {2, {.lost_series_id = 1}}};
  snapshot.history.record_outcome(2, {30, 30}, Outcome::kSaved);
  snapshot.included_run_ids = {2};
  snapshot.unreleased_frames = {{2, 30}};
  receive_message(snapshot);
  EXPECT_THAT(output_.outcomes, ElementsAre(Outcome::kSaved));
  EXPECT_THAT(output_.releases, IsEmpty());
}

TEST_F(SenderTest, SendsAPieceThatAwaitsTheLedgerIfItsSaveIsRestored) {
  constexpr AttemptId kFetch{12};
  for (const bool is_in_snapshot : {false, true}) {
    output_ = {};
    start_sender({});
    publish_piece();
    receive_events({FrameAssigned{kKey, kAttempt}, FrameRecordsLost{1, {5, 5}, Outcome::kUnknown}});
    if (is_in_snapshot) {
      SenderSnapshot snapshot{
          position_, Incarnation{1}, kToken, {1, RunState::kRunning, 0, {}, {SenderId{0}}}};
      snapshot.unreleased_frames = {kKey};
      receive_message(snapshot);
    } else {
      receive_events({FrameSaved{.key = kKey, .is_copy = true, .is_late = true}});
    }
    receive_events({FrameAssigned{.key = kKey, .attempt = kFetch, .is_saved = true}});
    EXPECT_THAT(output_.transfers, ElementsAre(kAttempt, kFetch));
    EXPECT_THAT(output_.outcomes, ElementsAre(Outcome::kSaved));
    receive_events({FrameReleased{kKey}});
    EXPECT_THAT(output_.releases, ElementsAre(kHandle));
  }
}

TEST_F(SenderTest, ListsAPieceForARestorationOnlyIfItIsSentCompletelyAndWillBeKept) {
  for (const bool release_on_saved : {false, true}) {
    output_ = {};
    release_on_saved_ = release_on_saved;
    start_sender({});
    publish_piece();
    receive_events({FrameAssigned{kKey, kAttempt}});
    receive_message(SentPieceRequest{});
    EXPECT_THAT(output_.sent_pieces, IsEmpty());
    output_.checksum = 7;
    receive_message(SentPieceRequest{});
    EXPECT_EQ(output_.sent_pieces.size(), release_on_saved ? 0 : 1);
  }
}

TEST_F(SenderTest, ListsItsSentPiecesInParts) {
  output_.checksum = 7;
  std::vector<LedgerEvent> assignments;
  for (FrameId id = 0; id <= kMaxPartFrameCount; ++id) {
    sender_->add_piece({PieceHandle{id}, {1, id}, PieceKind::kData, 100, now_}, now_);
    assignments.emplace_back(FrameAssigned{{1, id}, AttemptId{id + 1}});
  }
  receive_events(assignments);
  receive_message(SentPieceRequest{});
  EXPECT_EQ(output_.sent_pieces.size(), kMaxPartFrameCount);
  receive_message(SentPieceRequest{.first_key = {1, kMaxPartFrameCount}});
  EXPECT_EQ(output_.sent_pieces.size(), 1);
}

TEST_F(SenderTest, EveryReportOfAnUnservedAttemptHasTheReasonOfItsPiece) {
  publish_piece();
  advance_by(3s);
  receive_events({FrameAssigned{kKey, kAttempt}});
  for (FrameId id = 6; id < 16; ++id) {
    sender_->add_piece({PieceHandle{id}, {1, id}, PieceKind::kData, 100, now_}, now_);
    now_ += 5ms;
    receive_events({});
  }
  EXPECT_GT(output_.unserved_reasons.size(), 1);
  EXPECT_THAT(output_.unserved_reasons, testing::Each(Outcome::kSchedulerUnavailable));
}

TEST_F(SenderTest, KeepsTheFirstOfTwoCopiesWhosePublishTimesARebootHasErased) {
  const TimePoint unknown_time;
  start_sender({{kHandle, {2, kKey.frame_id}, PieceKind::kData, 100, unknown_time, true},
                {PieceHandle{43}, kKey, PieceKind::kData, 100, unknown_time, true}});
  continue_run();
  EXPECT_THAT(output_.outcomes, ElementsAre(Outcome::kDuplicatePiece));
  EXPECT_THAT(output_.releases, ElementsAre(PieceHandle{43}));
}

TEST_F(SenderTest, KeepsTheSentCopyWhenALaterRunRevealsAnEarlierOne) {
  sender_->add_piece({PieceHandle{43}, {2, kKey.frame_id}, PieceKind::kData, 100, now_}, now_);
  advance_by(10ms);
  publish_piece();
  receive_events({FrameAssigned{kKey, kAttempt}, FrameSaved{kKey, kAttempt}});
  continue_run();
  EXPECT_THAT(output_.outcomes, ElementsAre(Outcome::kSaved, Outcome::kDuplicatePiece));
  EXPECT_THAT(output_.releases, ElementsAre(PieceHandle{43}));
}

TEST_F(SenderTest, GivesReadoutAndLeaderOneReasonForAPieceThatExpiresBeforeItsRun) {
  sender_->add_piece({kHandle, {2, 0}, PieceKind::kData, 100, now_}, now_);
  for (const TimePoint end_time = now_ + 2s; now_ < end_time; now_ += 10ms) receive_events({});
  EXPECT_THAT(output_.outcomes, ElementsAre(Outcome::kOutsideRun));
  EXPECT_EQ(output_.unavailable.find_outcome({2, 0}), Outcome::kOutsideRun);
}

TEST_F(SenderTest, APieceThatExpiresJustAfterTheStartOfItsRunIsOutsideIt) {
  sender_->add_piece({kHandle, {2, 0}, PieceKind::kData, 100, now_}, now_);
  advance_by(Timing().get_expiry_age() - 10ms);
  receive_events(
      {RunChanged{{.run_id = 2, .state = RunState::kRunning, .senders = {SenderId{0}}}}});
  advance_by(10ms);
  EXPECT_THAT(output_.outcomes, ElementsAre(Outcome::kOutsideRun));
}

TEST_F(SenderTest, AnExcludedSenderReportsTheSecondCopyOfAHeldPieceAsADuplicate) {
  const RunInfo run{.run_id = 2, .state = RunState::kRunning, .senders = {SenderId{1}}};
  receive_events({RunContinued{.previous_run_id = 1, .run = run}});
  publish_piece();
  publish_piece();
  EXPECT_THAT(output_.outcomes, ElementsAre(Outcome::kDuplicatePiece));
}

TEST_F(SenderTest, AnotherNameAtItsIdDoesNotSupersedeIt) {
  receive_events({SenderRegistered{SenderId{0}, Incarnation{7}, {"other"}}});
  receive_message(SenderSnapshot{.position = ++position_,
                                 .incarnation = Incarnation{7},
                                 .process_token = kToken + 1,
                                 .sender_name = "other"});
  EXPECT_FALSE(sender_->is_superseded());
  EXPECT_FALSE(sender_->is_registered());
  receive_message(SenderSnapshot{++position_, Incarnation{1}, kToken});
  EXPECT_TRUE(sender_->is_registered());
}

class ProvisionalStopTest : public SenderTest {
 protected:
  void stop_run() {
    receive_events({RunEndChanged{1, /*is_provisional=*/true},
                    RunChanged{{1, RunState::kStopped, 0, 0, {SenderId{0}}}}});
  }

  // Publishes one piece every 10 ms.
  void publish_frames(std::initializer_list<FrameId> frame_ids) {
    for (const FrameId id : frame_ids) {
      sender_->add_piece({PieceHandle{id}, {1, id}, PieceKind::kData, 100, now_}, now_);
      advance_by(10ms);
    }
  }

  void receive_stop_age(Duration age) {
    receive_message(
        DecisionBatch{.term = 1,
                      .from_position = position_,
                      .to_position = position_,
                      .provisional_stops = {{1, to_microseconds(age), may_stop_be_older_}}});
  }

  FrameId report_last_frame_id(TimePoint stop_time) {
    for (int count = 0; count < 10; ++count) {
      advance_by(50ms);
      receive_stop_age(now_ - stop_time);
    }
    return output_.stop_report.value().frame_ids.value().last;
  }

  bool may_stop_be_older_ = false;
};

TEST_F(ProvisionalStopTest, ReportsOnlyThePiecesBeforeTheStop) {
  publish_frames({5, 6, 7});
  const TimePoint stop_time = now_ - 5ms;
  publish_frames({8, 9});
  advance_by(3s);
  receive_events({});
  EXPECT_FALSE(output_.stop_report);
  stop_run();
  EXPECT_EQ(report_last_frame_id(stop_time), 7);
}

TEST_F(ProvisionalStopTest, RestartedSenderReportsTheReadoutsLastIdWhateverItHasExpired) {
  sender_->add_piece({kHandle, {1000, 5}, PieceKind::kData, 100, now_}, now_);
  publish_frames({5, 6, 1'000'000, 1'000'001});
  // More ranges than the stored state holds.
  for (FrameId id = 8; id <= 2400; id += 2) publish_frames({id});
  advance_by(3s);
  start_sender({});
  stop_run();
  EXPECT_EQ(report_last_frame_id(now_), 2400);
}

TEST_F(ProvisionalStopTest, BatchesThatWaitedInTheSocketDoNotMoveTheStop) {
  publish_frames({5, 6, 7});
  const TimePoint stop_time = now_ - 5ms;
  publish_frames({8, 9});
  advance_by(30s);
  stop_run();
  for (Duration age = 0s; age < 30s; age += 50ms, now_ += 1ms) {
    receive_stop_age(age);
    ASSERT_FALSE(output_.stop_report);
  }
  EXPECT_EQ(report_last_frame_id(stop_time), 7);
}

TEST_F(ProvisionalStopTest, OlderPiecesInTheBufferDoNotHideTheExpiredOnes) {
  publish_frames({5, 6, 7});
  advance_by(3s);
  start_sender({{PieceHandle{3}, {1, 3}, PieceKind::kData, 100, now_ - 4s, true},
                {PieceHandle{4}, {1, 4}, PieceKind::kData, 100, now_ - 4s, true}});
  stop_run();
  EXPECT_EQ(report_last_frame_id(now_), 7);
}

TEST_F(ProvisionalStopTest, RestartedSenderReportsItsExpiredPiecesAsUnordered) {
  publish_frames({5, 6, 7});
  const TimePoint stop_time = now_ - 5ms;
  publish_frames({8, 9});
  advance_by(3s);
  start_sender({});
  stop_run();
  EXPECT_EQ(report_last_frame_id(stop_time), 9);
  EXPECT_EQ(output_.stop_report->first_unordered_id, 0);
}

TEST_F(ProvisionalStopTest, ExpiredPiecesKeepTheirTimeAcrossARestartButNotAReboot) {
  publish_frames({5, 6, 7});
  advance_by(3s);
  for (const FrameId expected_unordered_id : {8, 0}) {
    start_sender({});
    stop_run();
    EXPECT_EQ(report_last_frame_id(now_), 7);
    EXPECT_EQ(output_.stop_report->first_unordered_id, expected_unordered_id);
    ++clock_id_;
  }
}

TEST_F(ProvisionalStopTest, OverflowRangeWithoutALaterPieceIsUnordered) {
  publish_frames({5, 6, 7});
  sender_->add_overflow_range(1, {8, 20});
  stop_run();
  EXPECT_EQ(report_last_frame_id(now_), 20);
  EXPECT_EQ(output_.stop_report->first_unordered_id, 8);
}

TEST_F(ProvisionalStopTest, PiecesFromBeforeARebootAreUnordered) {
  start_sender({{PieceHandle{3}, {1, 3}, PieceKind::kData, 100, kLongAgo, true},
                {PieceHandle{4}, {1, 4}, PieceKind::kData, 100, kLongAgo, true}});
  stop_run();
  EXPECT_EQ(report_last_frame_id(now_), 4);
  EXPECT_EQ(output_.stop_report->first_unordered_id, 0);
}

TEST_F(ProvisionalStopTest, PiecesAreUnorderedIfNoReplicaSawTheStop) {
  publish_frames({5, 6, 7});
  stop_run();
  may_stop_be_older_ = true;
  EXPECT_EQ(report_last_frame_id(now_), 7);
  EXPECT_EQ(output_.stop_report->first_unordered_id, 0);
}

TEST_F(ProvisionalStopTest, RestartedSenderReportsItsExpiredPiecesDespiteAStrayId) {
  for (const FrameId id : {5, 6, 7, 1'000'000}) {
    sender_->add_piece({PieceHandle{id}, {1, id}, PieceKind::kData, 100, now_}, now_);
  }
  advance_by(3s);
  ASSERT_EQ(output_.releases.size(), 4);
  start_sender({});
  stop_run();
  EXPECT_EQ(report_last_frame_id(now_), 7);
}

// Its outcome is due before the end is known. Both answers say that the frame was not saved.
TEST_F(ProvisionalStopTest, PieceThatTheEndLaterCoversIsReportedOnceAsNotSaved) {
  publish_piece();
  stop_run();
  receive_events({FramesDropped{1, {0, kKey.frame_id}, Outcome::kMissingPiece},
                  RunChanged{{1, RunState::kStopped, 0, kKey.frame_id + 1, {SenderId{0}}}},
                  RunEndChanged{1, /*is_provisional=*/false}});
  ASSERT_EQ(output_.outcomes.size(), 1);
  EXPECT_EQ(output_.outcomes.front(), Outcome::kOutsideRun);
  EXPECT_EQ(output_.releases.size(), 1);
}

}  // namespace
}  // namespace tfb
