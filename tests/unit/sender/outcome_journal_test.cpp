#include "sender/outcome_journal.h"

#include <gtest/gtest.h>

namespace tfb {
namespace {

PublishedPiece make_recovered_piece(FrameKey key, std::uint64_t sequence) {
  return {.key = key, .is_recovered = true, .sequence = sequence};
}

struct OutcomeJournalTest : testing::Test {
  void store_piece(const PublishedPiece& piece) {
    OutcomeJournal journal(memory);
    journal.record_piece(piece);
    journal.flush_pieces();
  }

  Bytes memory = Bytes(kOutcomeJournalBytes);
};

TEST_F(OutcomeJournalTest, RemembersAnyNumberOfConsecutiveFramesAcrossRestarts) {
  constexpr FrameId kFrameCount = 100'000;
  for (const FrameId first_id : {FrameId{0}, kFrameCount}) {
    OutcomeJournal journal(memory);
    for (FrameId id = first_id; id < first_id + kFrameCount; ++id)
      journal.record_piece(make_recovered_piece({1, id}, id + 1));
    journal.flush_pieces();
  }
  const OutcomeJournal journal(memory);
  EXPECT_TRUE(journal.is_repeat({.key = {1, 0}}));
  EXPECT_TRUE(journal.is_repeat({.key = {1, 2 * kFrameCount - 1}}));
  EXPECT_FALSE(journal.is_repeat({.key = {1, 2 * kFrameCount}}));
}

TEST_F(OutcomeJournalTest, DetectsARepeatBeforeTheFlush) {
  OutcomeJournal journal(memory);
  for (const FrameId id : {5, 6, 9, 10}) journal.record_piece({.key = {1, id}});
  for (FrameId id = 0; id < 12; ++id) {
    EXPECT_EQ(journal.is_repeat({.key = {1, id}}), id == 5 || id == 6 || id == 9 || id == 10) << id;
    EXPECT_FALSE(journal.is_repeat({.key = {2, id}}));
  }
}

TEST_F(OutcomeJournalTest, StoresTheHighestRangesOfSparseIds) {
  OutcomeJournal journal(memory);
  const auto make_key = [](FrameId index) { return FrameKey{UINT64_MAX, kMaxFrameId - 2 * index}; };
  for (FrameId index = 0; index < 3 * OutcomeHistory::kMaxSpanCount; ++index)
    journal.record_piece({.key = make_key(index)});
  journal.flush_pieces();
  const OutcomeJournal restarted(memory);
  EXPECT_TRUE(restarted.is_repeat({.key = make_key(OutcomeHistory::kMaxSpanCount - 1)}));
  EXPECT_FALSE(restarted.is_repeat({.key = make_key(OutcomeHistory::kMaxSpanCount)}));
}

TEST_F(OutcomeJournalTest, PieceOfARestoredBufferIsNoRepeatOfItself) {
  store_piece(make_recovered_piece({1, 5}, 7));
  EXPECT_FALSE(OutcomeJournal(memory).is_repeat(make_recovered_piece({1, 5}, 7)));
  EXPECT_TRUE(OutcomeJournal(memory).is_repeat(make_recovered_piece({1, 5}, 8)));
}

TEST_F(OutcomeJournalTest, AnotherRunWithTheSameIdHasNoRepeats) {
  OutcomeJournal(memory).record_run(1, RunUid{10});
  store_piece({.key = {1, 5}});
  OutcomeJournal(memory).record_run(1, RunUid{10});
  EXPECT_TRUE(OutcomeJournal(memory).is_repeat({.key = {1, 5}}));
  OutcomeJournal(memory).record_run(1, RunUid{11});
  EXPECT_FALSE(OutcomeJournal(memory).is_repeat({.key = {1, 5}}));
}

}  // namespace
}  // namespace tfb
