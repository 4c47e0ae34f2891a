#include "protocol/run_catalog.h"

#include <gmock/gmock.h>

namespace tfb {
namespace {

// Run 7 has the frame ids below 100, run 3 none, run 9 those below 200, and run 10 the rest.
RunCatalog make_series() {
  RunCatalog catalog;
  catalog.record_continuation({7}, {3, RunState::kRunning, 100}, false);
  catalog.record_continuation({3}, {9, RunState::kRunning, 100}, true);
  catalog.record_continuation({9}, {10, RunState::kRunning, 200}, false);
  return catalog;
}

TEST(RunCatalogTest, FrameIdSelectsTheRunOfASeries) {
  const RunCatalog catalog = make_series();
  for (const RunId stamped : {7, 3, 9, 10}) {
    EXPECT_EQ(catalog.resolve_key({stamped, 99}).run_id, 7);
    EXPECT_EQ(catalog.resolve_key({stamped, 100}).run_id, 9);
    EXPECT_EQ(catalog.resolve_key({stamped, 200}).run_id, 10);
  }
  EXPECT_EQ(catalog.resolve_key({8, 100}).run_id, 8);
  EXPECT_EQ(catalog.follow_sender_changes(3), 9);
  EXPECT_EQ(catalog.find_unused_run_id(8), 11);
}

TEST(RunCatalogTest, RangeIsSplitAtTheBoundaries) {
  using testing::FieldsAre;
  EXPECT_THAT(
      make_series().resolve_range(3, {90, 200}),
      testing::ElementsAre(FieldsAre(7, FrameRange{90, 99}), FieldsAre(9, FrameRange{100, 199}),
                           FieldsAre(10, FrameRange{200, 200})));
}

TEST(RunCatalogTest, CycleIsInconsistent) {
  RunCatalog catalog = make_series();
  catalog.record_continuation({10}, {7, RunState::kRunning, 300}, false);
  EXPECT_TRUE(catalog.is_consistent());
  catalog.entries.at(10).next_run_id = 7;
  catalog.entries.at(7).previous_run_id = 10;
  EXPECT_FALSE(catalog.is_consistent());
}

TEST(RunCatalogTest, HighFirstIdOfALongSeriesLocksOutNoLowerOne) {
  constexpr RunId kHighRunId = 900'000;
  RunCatalog catalog;
  RunInfo run{kHighRunId, RunState::kRunning};
  catalog.record_change(run);
  for (RunId run_id = 2; run_id <= 2 * RunCatalog::kMaxRunCount; ++run_id) {
    ASSERT_FALSE(catalog.has_started(run_id));
    const RunInfo next{run_id, RunState::kRunning, run_id};
    catalog.record_continuation(run, next, false);
    catalog.record_change({run.run_id, RunState::kStopped});
    catalog.record_change(run = next);
  }
  EXPECT_TRUE(catalog.has_started(2) && catalog.has_started(kHighRunId));
  EXPECT_EQ(catalog.find_unused_run_id(kHighRunId - 1), kHighRunId + 1);
}

TEST(RunCatalogTest, HighIdNeverLocksOutTheLowerOnes) {
  RunCatalog catalog;
  catalog.record_change({UINT64_MAX, RunState::kRunning});
  for (RunId run_id = 1; run_id <= 3 * RunCatalog::kMaxRunCount; ++run_id) {
    ASSERT_EQ(catalog.find_unused_run_id(UINT64_MAX), run_id);
    catalog.record_change({run_id, RunState::kRunning});
  }
  EXPECT_EQ(catalog.entries.size(), RunCatalog::kMaxRunCount);
  EXPECT_TRUE(catalog.has_started(1) && catalog.has_started(UINT64_MAX));
}

TEST(RunCatalogTest, UnusedRunIdWrapsAfterTheHighestLegalOne) {
  RunCatalog catalog;
  for (const RunId run_id : {RunId{1}, kMaxRunId})
    catalog.record_change({run_id, RunState::kRunning});
  EXPECT_EQ(catalog.find_unused_run_id(kMaxRunId - 1), 2);
  EXPECT_EQ(catalog.find_unused_run_id(kMaxRunId), 2);
  catalog.forgotten_run_id = kMaxRunId;
  EXPECT_GT(catalog.find_unused_run_id(1), kMaxRunId);
}

}  // namespace
}  // namespace tfb
