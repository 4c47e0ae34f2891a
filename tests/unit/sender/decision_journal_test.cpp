#include "sender/decision_journal.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/codec.h"
#include "base/file_content.h"

namespace tfb {
namespace {

constexpr RunId kRunId = 1'000'000;

void record_events(DecisionJournal& journal, std::vector<LedgerEvent> events) {
  const LogPosition position = journal.get_summary().position;
  const Decisions decisions{position + 1, std::move(events)};
  journal.record_batch({1, position, position + 1, encode(decisions)}, {decisions});
}

// With the sizes of the real farm. Every second frame is released.
void record_unreleased_frames(DecisionJournal& journal, std::size_t frame_count) {
  journal.record_snapshot({.position = LogPosition{1} << 60});
  for (std::size_t index = 0; index < 2 * frame_count; ++index) {
    const FrameKey key{kRunId, (FrameId{1} << 40) + index};
    record_events(journal, {FrameAssigned{.key = key, .frame_bytes = 2'000'000'000},
                            FrameSaved{.key = key,
                                       .payload_bytes = 2'000'000'000,
                                       .frame_digest = FrameDigest{~index}}});
    if (index % 2 == 0) record_events(journal, {FrameReleased{key}});
  }
}

TEST(DecisionJournal, ConflictEndsOnceTheLogListsTheFrameAndKnowsTheSendersOfItsRun) {
  const FrameIdentity frame{{kRunId, 0}, RunUid{1}, FrameDigest{7}};
  const RunInfo run{
      .run_id = kRunId, .end_frame_id = 1, .senders = {SenderId{0}}, .run_uid = frame.run_uid};
  SenderSnapshot snapshot{.position = 1, .conflicting_frames = {frame}};
  snapshot.summary.runs.record_descriptor({run}, /*is_restored=*/true);
  snapshot.summary.unreleased_frames[frame.key].frame_digest = frame.frame_digest;
  DecisionJournal journal({});
  journal.record_snapshot(snapshot);
  EXPECT_TRUE(journal.list_conflicting_frames(snapshot).empty());

  SenderSnapshot with_reserved_run = snapshot;
  with_reserved_run.summary.runs.entries.at(0).run.senders.clear();
  EXPECT_EQ(journal.list_conflicting_frames(with_reserved_run), std::vector{frame});
  snapshot.summary.unreleased_frames[frame.key].frame_digest = FrameDigest{8};
  EXPECT_EQ(journal.list_conflicting_frames(snapshot), std::vector{frame});
}

TEST(DecisionJournal, HasTheSameSummaryAfterARestartAtAnyPosition) {
  Bytes memory(1000);
  DecisionJournal journal(memory);
  journal.record_snapshot({.position = 1, .summary = {.lineage = {EpochId{9}}}});
  for (FrameId frame_id = 1; frame_id < 100; ++frame_id) {
    record_events(journal, {FrameSaved{{kRunId, frame_id}}, FrameReleased{{kRunId, frame_id - 1}}});
    const DecisionJournal restarted(memory);
    EXPECT_TRUE(restarted.get_knowledge().is_stored);
    ASSERT_EQ(restarted.get_knowledge().get_point(), (LogPoint{EpochId{9}, frame_id + 1}));
    ASSERT_EQ(encode(restarted.get_summary()), encode(journal.get_summary()));
  }
}

TEST(DecisionJournal, SummaryHasEachDecisionOfOverlappingBatchesOnce) {
  const FrameKey key{kRunId, 0};
  const Decisions save{2, {FrameSaved{key}}};
  const Decisions release{.position = 5,
                          .events = {FrameReleased{key}},
                          .epoch_change = EpochChange{{EpochId{9}, 4}, EpochId{10}}};
  Bytes repeated = encode(release);
  append_encoded(Decisions{7, {FrameSaved{{kRunId, 1}}}}, repeated);
  DecisionJournal journal({});
  journal.record_snapshot({.position = 1, .summary = {.lineage = {EpochId{9}}}});
  journal.record_batch({1, 1, 3, encode(save)}, {save});
  journal.record_batch({1, 3, 6, encode(release)}, {release});
  EXPECT_EQ(journal.get_knowledge().get_point(), (LogPoint{EpochId{10}, 6}));
  journal.record_batch({1, 3, 8, repeated}, {});
  const HistorySummary& summary = journal.get_summary();
  EXPECT_EQ(summary.get_point(), (LogPoint{EpochId{10}, 8}));
  EXPECT_EQ(summary.lineage.earlier_points.last_points, (std::vector{LogPoint{EpochId{9}, 4}}));
  EXPECT_FALSE(summary.unreleased_frames.contains(key));
  EXPECT_TRUE(summary.unreleased_frames.contains({kRunId, 1}));
}

TEST(DecisionJournal, StoresAnUnreleasedFrameForEachSlotOfTheFarm) {
  constexpr std::size_t kFarmSlotCount = 30'000;
  Bytes memory(get_sender_journal_bytes(kFarmSlotCount));
  DecisionJournal journal(memory);
  record_unreleased_frames(journal, kFarmSlotCount);
  const HistorySummary summary = journal.get_summary();
  SenderSnapshot snapshot{.position = summary.position};
  snapshot.history = summary.outcomes;
  snapshot.summary = summary;
  journal.record_snapshot(snapshot);
  EXPECT_EQ(encode(DecisionJournal(memory).get_summary()), encode(summary));
}

TEST(DecisionJournal, KeepsItsPointAndTheLatestFramesIfTheSummaryDoesNotFit) {
  Bytes memory(8 << 10);
  DecisionJournal journal(memory);
  record_unreleased_frames(journal, 1000);
  const HistorySummary stored = DecisionJournal(memory).get_summary();
  EXPECT_EQ(stored.position, journal.get_summary().position);
  FrameKey last_key;
  for (const auto& [key, frame] : journal.get_summary().unreleased_frames) {
    ASSERT_EQ(stored.releases.find_outcome(key), std::nullopt);
    last_key = key;
  }
  EXPECT_TRUE(stored.unreleased_frames.contains(last_key));
}

TEST(DecisionJournal, FollowsOnlyALogThatHasOrHasMergedItsPoint) {
  DecisionJournal journal({});
  journal.record_snapshot({.position = 10, .summary = {.lineage = {EpochId{1}}}});
  SenderSnapshot snapshot{.position = 20, .summary = {.lineage = {EpochId{1}}}};
  EXPECT_TRUE(journal.can_follow(snapshot));
  snapshot.summary.lineage.begin_epoch(EpochId{2}, 9);
  EXPECT_FALSE(journal.can_follow(snapshot));
  snapshot.merged_points.add_point({EpochId{1}, 10});
  EXPECT_TRUE(journal.can_follow(snapshot));
}

// The sample is the used part of the second half of a journal that release 0.2.0 has written.
TEST(DecisionJournal, ReadsASegmentOfRelease020Whole) {
  const Bytes segment = read_file_content(TFB_SAMPLE_DIRECTORY "/sender-journal-v2.segment").bytes;
  Bytes memory(kSenderJournalBytes);
  std::ranges::copy(segment, &memory[kSenderJournalBytes / 2]);
  const HistorySummary summary = DecisionJournal(memory).get_summary();
  const RecordJournal::Segment records = RecordJournal(memory).read_segments().at(0);
  Decisions decisions;
  std::size_t save_count = 0;
  for (const ByteView record : std::span(records).subspan(1)) {
    for (Decoder decoder(record, 2); !decoder.get_remaining_bytes().empty();) {
      ASSERT_TRUE(decoder.read_value(decisions));
      for (const LedgerEvent& event : decisions.events) {
        const auto* save = std::get_if<FrameSaved>(&event);
        if (save == nullptr) continue;
        ++save_count;
        EXPECT_EQ(summary.outcomes.find_outcome(save->key), Outcome::kSaved);
        EXPECT_NE(summary.unreleased_frames.contains(save->key),
                  summary.releases.find_outcome(save->key).has_value());
      }
    }
  }
  EXPECT_GE(save_count, 20);
  EXPECT_EQ(summary.get_point(), (LogPoint{EpochId{}, decisions.position}));
}

}  // namespace
}  // namespace tfb
