#include "sender/decision_journal.h"

#include <gtest/gtest.h>

#include "base/codec.h"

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

}  // namespace
}  // namespace tfb
