// Reports of a run that a late journal has restored after a later run.
#include "history_fixture.h"
#include "operator/reports/run_list.h"
#include "operator/reports/run_report.h"
#include "operator/reports/status_report.h"
#include "support/test_utilities.h"

namespace tfb {
namespace {

class RestoredRunTest : public HistoryTest {
 public:
  RestoredRunTest() {
    const RunChanged stop{{1, RunState::kStopped, 100, 100}};
    add_event(2s, stop);
    add_event(3s, RunChanged{{7, RunState::kRunning, 10}});
    add_event(3s, RunChanged{{7, RunState::kStopped, 10, 10}});
    add_event(3s, stop);
  }
};

TEST_F(RestoredRunTest, LaterRunStaysTheLatest) {
  EXPECT_EQ(open_ledger().find_run(std::nullopt).run_id, 1);
}

TEST_F(RestoredRunTest, ReportIncludesTheFramesOfALateHolder) {
  add_event(4s, FrameRecordsLost{7, {10, 12}, Outcome::kUnknown});
  add_event(4s, RunEndChanged{7, /*is_provisional=*/false, 13});
  LedgerSession ledger = open_ledger();
  expect_members(describe_run_account(read_run_account(ledger, ledger.find_run(7)), std::nullopt),
                 R"({"end_frame_id": 13, "total": 3, "unknown": 3, "is_final": true})");
  EXPECT_EQ(ledger.find_run(std::nullopt).end_frame_id, 100);
}

TEST_F(RestoredRunTest, AnswersNameTheRunsThatARecoveryHasOmitted) {
  add_event(4s, RestorationBegun{.max_omitted_run_id = 5});
  LedgerSession ledger = open_ledger();
  EXPECT_EQ(describe_runs(ledger, {}, /*limit=*/1)["max_omitted_run_id"], nullptr);
  EXPECT_EQ(describe_runs(ledger, {}, /*limit=*/2)["max_omitted_run_id"], 5);
  EXPECT_THAT([&] { ledger.find_run(5); }, throws_message("a recovery may have lost its records"));
  EXPECT_THAT([&] { ledger.find_run(6); }, testing::Not(throws_message("a recovery")));
}

TEST(RestoredRunStatusTest, UnknownFramesIncludeThoseWithoutAKnownOutcome) {
  ClusterView view{{{"sched-0", ReplicaStatus{}}}};
  RunCounters& counters = view.replicas[0].status->cluster.counters;
  counters.outcome_counts[to_integer(Outcome::kUnknown)] = 2;
  counters.release_counts[to_integer(ReleaseResult::kUnknown)] = 1;
  EXPECT_EQ(describe_status({}, view, /*lists_nodes=*/false)["frames"]["unknown"], 3);
}

}  // namespace
}  // namespace tfb
