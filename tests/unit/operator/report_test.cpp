#include "history_fixture.h"
#include "operator/client/errors.h"
#include "operator/reports/event_report.h"
#include "operator/reports/frame_report.h"
#include "operator/reports/run_report.h"

namespace tfb {
namespace {

class ReportTest : public HistoryTest {
 public:
  void save_frames(FrameRange range, std::optional<ReleaseResult> result) {
    for (FrameId id = range.first; id <= range.last; ++id) {
      add_event(2s, FrameSaved{{1, id}, AttemptId{id}, ReceiverId{1}, 10});
      if (result) add_event(3s, FrameReleased{{1, id}, ReceiverId{1}, *result, 10});
    }
  }

  Json read_report(const RunInfo& reported) {
    LedgerSession ledger = open_ledger();
    return describe_run_account(read_run_account(ledger, reported), {});
  }

  RunAccount make_account() { return make_run_account(run, open_ledger().summarize_run(1)); }
};

TEST_F(ReportTest, EveryFrameOfARunHasOneState) {
  save_frames({100, 104}, ReleaseResult::kReconstructed);
  save_frames({105, 105}, ReleaseResult::kFailed);
  save_frames({106, 106}, ReleaseResult::kLost);
  save_frames({108, 109}, std::nullopt);
  add_event(4s, FrameSaved{{1, 109}, AttemptId{500}, ReceiverId{2}, 10, true});
  add_event(4s, FramesDropped{1, {110, 119}, Outcome::kNoCredit});
  run.state = RunState::kStopped;
  run.end_frame_id = 120;
  const Json report = describe_run_account(make_account(), 8);
  expect_members(report, R"({"total": 20, "reconstructed": 5, "pending": 3, "without_outcome": 1,
      "failed": 1, "lost": 1, "dropped": 10, "is_final": false, "live_fraction": 0.35,
      "bytes": {"saved": 90, "reconstructed": 50, "failed": 10, "lost": 10, "unknown": 0, "pending": 20}})");
  expect_members(report["blocks"][0], R"({"last_frame_id": 107, "live_fraction": 0.625})");
  expect_members(report["blocks"][2], R"({"last_frame_id": 119, "live_count": 0})");
  EXPECT_EQ(format_frame_ranges_as_csv(describe_frame_ranges(make_account())),
            "first_frame_id,last_frame_id,state\n100,104,reconstructed\n105,105,failed\n"
            "106,106,lost\n107,107,without_outcome\n108,109,pending\n110,119,no_credit\n");
}

TEST_F(ReportTest, ActiveRunCountsNoIdsBelowASavedStrayAsPending) {
  save_frames({100, 104}, ReleaseResult::kReconstructed);
  save_frames({1'000'000, 1'000'000}, ReleaseResult::kReconstructed);
  save_frames({105, 139}, ReleaseResult::kReconstructed);
  const std::uint64_t pending_count = describe_run_account(make_account(), {})["pending"];
  EXPECT_EQ(pending_count, 0);
  expect_members(describe_run_account(make_account(), {}),
                 R"({"total": 41, "saved_beyond_end": 0, "live_fraction": 1.0})");
}

TEST_F(ReportTest, ActiveRunCountsNoIdsOfAJumpBeforeTheirDrop) {
  save_frames({100, 104}, ReleaseResult::kReconstructed);
  save_frames({5100, 5101}, ReleaseResult::kReconstructed);
  save_frames({5103, 5103}, ReleaseResult::kReconstructed);
  expect_members(describe_run_account(make_account(), {}),
                 R"({"total": 8, "pending": 0, "saved": 8, "saved_beyond_end": 0})");
}

TEST_F(ReportTest, ActiveRunCountsASparseIdOnceTheIdsBelowAreDropped) {
  save_frames({100, 100}, ReleaseResult::kReconstructed);
  save_frames({5100, 5100}, ReleaseResult::kReconstructed);
  add_event(4s, FramesDropped{1, {101, 5099}, Outcome::kMissingPiece});
  expect_members(describe_run_account(make_account(), {}),
                 R"({"total": 5001, "saved": 2, "saved_beyond_end": 0})");
}

TEST_F(ReportTest, ActiveRunCountsNoIdsBelowAnOpenStart) {
  run.first_frame_id = 0;
  save_frames({5000, 5009}, ReleaseResult::kReconstructed);
  const Json report = describe_run_account(make_account(), {});
  expect_members(report, R"({"total": 10, "pending": 0, "live_fraction": 1.0})");
  ASSERT_EQ(report["blocks"].size(), 1);
  expect_members(report["blocks"][0], R"({"first_frame_id": 5000, "live_fraction": 1.0})");
}

TEST_F(ReportTest, ARunIsFinalOnlyWhenStoppedWithNothingPending) {
  save_frames({100, 101}, ReleaseResult::kReconstructed);
  expect_members(describe_run_account(make_account(), {}), R"({"total": 2, "is_final": false})");
  run.state = RunState::kStopped;
  run.end_frame_id = 103;
  expect_members(describe_run_account(make_account(), {}), R"({"total": 3, "is_final": false})");
  save_frames({102, 102}, ReleaseResult::kReconstructed);
  expect_members(describe_run_account(make_account(), {}), R"({"total": 3, "is_final": true})");
}

TEST_F(ReportTest, AFrameSavedBeyondTheEndIsCountedApart) {
  run.state = RunState::kStopped;
  run.end_frame_id = 102;
  save_frames({100, 101}, ReleaseResult::kReconstructed);
  save_frames({105, 105}, std::nullopt);
  expect_members(describe_run_account(make_account(), {}), R"({"total": 2, "is_final": false})");
  add_event(4s, FrameReleased{{1, 105}, ReceiverId{1}, ReleaseResult::kReconstructed, 10});
  expect_members(describe_run_account(make_account(), {}),
                 R"({"total": 2, "reconstructed": 2, "saved_beyond_end": 1, "is_final": true})");
  save_frames({107, 107}, ReleaseResult::kLost);
  save_frames({109, 110}, ReleaseResult::kFailed);
  const Json report = describe_run_account(make_account(), {});
  expect_members(report, R"({"total": 2, "saved_beyond_end": 4, "is_final": true})");
  expect_members(report["released_beyond_end"], R"({"reconstructed": 1, "lost": 1, "failed": 2})");
}

TEST_F(ReportTest, AnInheritedFrameCountsInTheRunThatHasItsId) {
  save_frames({105, 105}, ReleaseResult::kFailed);
  save_frames({106, 106}, std::nullopt);
  for (const RunId run_id : {2, 3}) {
    add_event(4s, FramesInherited{run_id, {105, 106}, Outcome::kSaved, run_id - 1});
    add_event(4s, FramesInherited{run_id, {107, 120}, Outcome::kMissingPiece, run_id - 1});
  }
  expect_members(read_report({2, RunState::kStopped, 105, 105}),
                 R"({"total": 0, "saved_beyond_end": 0, "is_final": true})");
  const RunInfo last{3, RunState::kStopped, 105, 110};
  expect_members(read_report(last), R"({"total": 5, "saved": 2, "failed": 1, "pending": 1,
      "dropped": 3, "dropped_beyond_end": 0, "is_final": false})");
  add_event(5s, FrameReleased{{1, 106}, ReceiverId{1}, ReleaseResult::kReconstructed, 10});
  expect_members(read_report(last), R"({"reconstructed": 1, "is_final": true})");
}

TEST_F(ReportTest, AnInheritedFrameHasItsBytesInTheRunThatHasItsId) {
  save_frames({104, 105}, ReleaseResult::kReconstructed);
  save_frames({106, 106}, ReleaseResult::kFailed);
  add_event(4s, FramesInherited{2, {105, 106}, Outcome::kSaved, 1});
  expect_members(read_report({2, RunState::kStopped, 105, 107})["bytes"],
                 R"({"saved": 20, "reconstructed": 10, "failed": 10, "pending": 0})");
}

TEST_F(ReportTest, BytesAreNullIfARecoveryHasLostTheSizeOfAFrame) {
  save_frames({100, 101}, ReleaseResult::kReconstructed);
  add_event(4s, FrameRecordsLost{1, {102, 109}, Outcome::kSaved, ReleaseResult::kReconstructed});
  const Json report = read_report(run);
  expect_members(report["bytes"], R"({"saved": null, "reconstructed": null, "failed": 0})");
  expect_members(report["min_bytes"], R"({"saved": 20, "reconstructed": 20})");
}

TEST_F(ReportTest, AFrameIsDiscardedOnlyIfEachSenderOfTheSetInForceHasDiscardedAPiece) {
  const auto change_senders = [&](std::vector<SenderId> senders) {
    run.senders = std::move(senders);
    add_event(2s, SendersChanged{run});
  };
  const auto discard_pieces = [&](std::uint16_t index, std::uint64_t count) {
    add_event(2s, PiecesDiscarded{1, SenderId{index}, DiscardCause::kDuplicate, count});
  };
  change_senders({SenderId{0}});
  discard_pieces(0, 3);
  change_senders({SenderId{0}, SenderId{1}});
  discard_pieces(0, 50);
  EXPECT_EQ(read_report(run)["discarded_frames"], 3);
  discard_pieces(1, 20);
  change_senders({SenderId{0}});
  EXPECT_EQ(read_report(run)["discarded_frames"], 23);
}

TEST_F(ReportTest, SenderOfAnInheritedFrameBeyondTheEndIsNoSenderOfTheRun) {
  RunInfo next{2, RunState::kRunning, 200, {}, {SenderId{0}}};
  next.sender_sets = next.get_sender_sets();
  next.sender_sets.replace_ranges({{500, 500}},
                                  SenderSets::create_uniform({SenderId{0}, SenderId{1}}));
  add_event(2s, RunChanged{next});
  EXPECT_EQ(open_ledger().find_run_senders(2).sender_ids.size(), 2);
  add_event(3s, RunChanged{{2, RunState::kStopped, 200, 500}});
  EXPECT_EQ(open_ledger().find_run_senders(2).sender_ids.size(), 1);
}

TEST_F(ReportTest, ARaisedEndDoesNotMakeAContinuedRunTheLatest) {
  add_event(2s, RunChanged{{2, RunState::kRunning, 200}});
  add_event(3s, RunChanged{{1, RunState::kStopped, 100, 150}});
  add_event(3s, RunChanged{{2, RunState::kStopped, 200, 200}});
  add_event(4s, RunChanged{{1, RunState::kStopped, 100, 180}});
  EXPECT_EQ(open_ledger().find_run({}).run_id, 2);
  EXPECT_EQ(open_ledger().find_run(1).end_frame_id, 180);
}

TEST_F(ReportTest, AStrayDropIsNotPartOfTheRun) {
  save_frames({100, 101}, ReleaseResult::kReconstructed);
  add_event(4s, FramesDropped{1, {1'000'000, 1'000'000}, Outcome::kMissingPiece});
  const char* expected = R"({"total": 2, "pending": 0, "dropped": 0, "dropped_beyond_end": 1})";
  expect_members(describe_run_account(make_account(), {}), expected);
  run.end_frame_id = 102;
  expect_members(describe_run_account(make_account(), {}), expected);
}

TEST_F(ReportTest, AnEmptyRunAndAHugeRunHaveBoundedBlocks) {
  expect_members(describe_run_account(make_account(), {}),
                 R"({"total": 0, "live_fraction": null, "blocks": []})");
  add_event(2s, FramesDropped{1, {100, kMaxFrameId}, Outcome::kMissingPiece});
  const Json report = describe_run_account(make_account(), {});
  EXPECT_EQ(report["total"], UINT64_MAX - 100);
  EXPECT_LE(report["blocks"].size(), 100);
  EXPECT_THROW(describe_run_account(make_account(), 1000), std::invalid_argument);
}

TEST_F(ReportTest, AFrameHistoryHasEachAttempt) {
  const FrameKey key{1, 100};
  add_event(2000ms, FrameAssigned{key, AttemptId{20}, ReceiverId{1}});
  add_event(
      2080ms,
      AttemptRevoked{
          key, AttemptId{20}, ReceiverId{1}, RevocationCause::kMissingSenders, {SenderId{2}}});
  add_event(2081ms, FrameAssigned{key, AttemptId{22}, ReceiverId{5}});
  add_event(2085ms, FrameSaved{key, AttemptId{22}, ReceiverId{5}, 10, false, 90ms});
  LedgerSession ledger = open_ledger();
  const Json history = describe_frame_history(ledger, nodes, key);
  expect_members(history,
                 R"({"outcome": "saved", "receiver": "r5", "latency_ms": 90, "release": null})");
  expect_members(history["attempts"][0], R"({"receiver": "r1", "result": "missing_senders",
      "duration_ms": 80, "missing_senders": ["s2"]})");
  expect_members(history["attempts"][1], R"({"result": "saved", "duration_ms": 4})");
  EXPECT_THROW(describe_frame_history(ledger, nodes, {1, 101}), OperatorError);
}

TEST_F(ReportTest, TooLargeDropShowsTheFrameSizeAndTheLargestPiece) {
  add_event(2s, FramesDropped{.run_id = 1,
                              .range = {100, 100},
                              .reason = Outcome::kFrameTooLarge,
                              .size = FrameSize{9024, PieceSize{SenderId{2}, 8000}}});
  LedgerSession ledger = open_ledger();
  const char* const expected =
      R"({"frame_bytes": 9024, "largest_piece_bytes": 8000, "largest_piece_sender": "s2"})";
  const Json history = describe_frame_history(ledger, nodes, {1, 100});
  expect_members(history, expected);
  expect_members(history["records"][0], expected);
  const Json outcomes = describe_outcomes(ledger, nodes, {{.frames = RunFrames{1}}, "dropped", 5});
  expect_members(outcomes["frames"][0], expected);
  EXPECT_THAT(format_outcomes(outcomes), testing::ContainsRegex("9024 +8000 +s2"));
}

TEST_F(ReportTest, TheLimitKeepsTheOldestOrTheNewestOutcomes) {
  save_frames({100, 5099}, ReleaseResult::kReconstructed);
  LedgerSession ledger = open_ledger();
  for (const bool selects_oldest : {false, true}) {
    const Json report =
        describe_outcomes(ledger, nodes, {{.frames = RunFrames{1}}, "", 3000, selects_oldest});
    EXPECT_EQ(report["is_truncated"], true);
    ASSERT_EQ(report["frames"].size(), 3000);
    EXPECT_EQ(report["frames"][0]["frame_id"], selects_oldest ? 100 : 2100);
  }
}

TEST_F(ReportTest, ADroppedRangeIsClippedToTheSelection) {
  save_frames({100, 101}, std::nullopt);
  add_event(4s, FramesDropped{1, {102, 150}, Outcome::kMissingPiece, {SenderId{3}}});
  LedgerSession ledger = open_ledger();
  const Json report =
      describe_outcomes(ledger, nodes, {{.frames = RunFrames{1, {0, 110}}}, "dropped", 5});
  ASSERT_EQ(report["frames"].size(), 1);
  expect_members(report["frames"][0], R"({"frame_id": 102, "last_frame_id": 110,
      "outcome": "missing_piece", "responsible_nodes": ["s3"]})");
}

TEST_F(ReportTest, EventsAreMergedAndNewestFirst) {
  add_condition(10s, NodeRole::kReceiver, 2, NodeCondition::kSilent);
  add_condition(10200ms, NodeRole::kReceiver, 3, NodeCondition::kSilent);
  add_event(20s, LeaderElected{2, 1});
  LedgerSession ledger = open_ledger();
  const Json events = describe_events(ledger, nodes, {.min_unix_time = 5s}, 10)["events"];
  ASSERT_EQ(events.size(), 2);
  expect_members(events[0], R"({"type": "leader_elected", "nodes": ["scheduler#0"]})");
  expect_members(events[1], R"({"message": "receiver silent", "nodes": ["r2", "r3"]})");
}

TEST_F(ReportTest, SilentFollowersAreNamedAndNotTheirLeader) {
  add_condition(10s, NodeRole::kScheduler, 1, NodeCondition::kSilent);
  add_condition(10200ms, NodeRole::kScheduler, 2, NodeCondition::kSilent);
  LedgerSession ledger = open_ledger();
  expect_members(describe_events(ledger, nodes, {.min_unix_time = 5s}, 10)["events"][0],
                 R"({"nodes": ["scheduler#1", "scheduler#2"], "peers": ["scheduler#0"]})");
}

TEST_F(ReportTest, DiscardedPiecesDisplaceNoEvent) {
  add_event(10s, FrameReleased{{1, 100}, ReceiverId{1}, ReleaseResult::kLost});
  add_event(11s, PiecesDiscarded{1, SenderId{0}, DiscardCause::kDuplicate, 5});
  LedgerSession ledger = open_ledger();
  expect_members(describe_events(ledger, nodes, {}, 1)["events"][0],
                 R"({"message": "frame 100 of run 1 is lost"})");
}

TEST_F(ReportTest, ADropBelowTheStartIsNotPartOfTheRun) {
  add_event(2s, FramesDropped{1, {90, 100}, Outcome::kMissingPiece});
  save_frames({101, 101}, ReleaseResult::kReconstructed);
  expect_members(describe_run_account(make_account(), {}),
                 R"({"total": 2, "dropped": 1, "dropped_beyond_end": 10, "live_fraction": 0.5})");
}

}  // namespace
}  // namespace tfb
