#include "sender/decision_journal.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/codec.h"
#include "base/file_content.h"

namespace tfb {
namespace {

TEST(DecisionJournal, HasEveryDecisionAfterItsJournalPositionAlsoAfterARestart) {
  Bytes memory(1000);
  DecisionJournal journal(memory);
  journal.record_snapshot({.position = 1});
  for (LogPosition position = 2; position < 100; ++position) {
    const Decisions decisions{position, {FrameSaved{{1, position}}}};
    journal.record_batch({1, position - 1, position, encode(decisions)}, {}, {});

    const DecisionJournal restarted(memory);
    EXPECT_TRUE(restarted.get_knowledge().is_stored);
    ASSERT_EQ(restarted.get_knowledge().position, position);
    LogPosition read_position = journal.get_knowledge().journal_position;
    ASSERT_EQ(restarted.get_knowledge().journal_position, read_position);
    for (const JournalSegment& segment : restarted.create_report().segments) {
      Decoder decoder(segment.decisions);
      for (Decisions read; decoder.read_value(read);) ASSERT_EQ(read.position, ++read_position);
    }
    ASSERT_EQ(read_position, position);
  }
  EXPECT_GT(journal.get_knowledge().journal_position, 1);
}

// The sample is the used part of the second half of a journal that release 0.2.0 has written.
TEST(DecisionJournal, ListsTheRunsOfASnapshotOnlyIfTheSenderListsAreEqual) {
  for (const bool is_equal : {false, true}) {
    Bytes memory(kSenderJournalBytes);
    DecisionJournal journal(memory, {"a", "b", "c"});
    SenderSnapshot snapshot{.position = 1, .listed_run_ids = {2}};
    snapshot.sender_list_checksum = compute_sender_list_checksum({"a", "b", is_equal ? "c" : "d"});
    snapshot.run_catalog.entries = {{1, {}}, {2, {}}};
    journal.record_snapshot(snapshot);
    EXPECT_EQ(read_listed_runs(journal.create_report().segments.back()).run_ids,
              is_equal ? std::set<RunId>{2} : std::set<RunId>{});
  }
}

TEST(DecisionJournal, ReadsASegmentOfRelease020Whole) {
  const Bytes segment = read_file_content(TFB_SAMPLE_DIRECTORY "/sender-journal-v2.segment").bytes;
  Bytes memory(kSenderJournalBytes);
  std::ranges::copy(segment, &memory[kSenderJournalBytes / 2]);
  const DecisionJournal journal(memory);
  const JournalSegment read = journal.create_report().segments.at(0);
  EXPECT_EQ(read.checkpoint.format_version, 2);
  Decoder decoder(read.decisions, read.checkpoint.format_version);
  Decisions decisions;
  std::size_t save_count = 0;
  while (!decoder.get_remaining_bytes().empty()) {
    ASSERT_TRUE(decoder.read_value(decisions));
    for (const LedgerEvent& event : decisions.events) {
      save_count += std::holds_alternative<FrameSaved>(event) ? 1 : 0;
    }
  }
  EXPECT_GE(save_count, 20);
  EXPECT_EQ(journal.get_knowledge().position, decisions.position);
}

}  // namespace
}  // namespace tfb
