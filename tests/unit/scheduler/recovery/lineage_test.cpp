#include "forked_log.h"

namespace tfb {
namespace {

using LineageTest = ForkedLogTest;

TEST_F(LineageTest, LogThatReachesTheSamePositionInTheSameTermLacksTheLostPoint) {
  const LogPoint common_point = kept_.state.get_point();
  for (ForkedLog* log : {&lost_, &kept_}) {
    log->begin_term(35);
    log->save_frame(0);
  }
  ASSERT_EQ(kept_.state.position, lost_.state.position);
  EXPECT_FALSE(kept_.state.has_point(lost_.state.get_point()));
  EXPECT_TRUE(kept_.state.has_point(common_point));
}

// No recovery, term or clock shows that `kept_` has lost decisions.
TEST_F(LineageTest, FrameOfTheActiveRunIsRestoredWhicheverLogHasTheHigherPositions) {
  for (const std::uint64_t lost_term : {2, 3, 4}) {
    ForkedLog lost = lost_;
    ForkedLog kept = kept_;
    lost.begin_term(lost_term);
    kept.begin_term(3);
    const FrameDigest digest = lost.save_frame(0);
    kept.save_frame(1);
    kept.restore_decisions({lost.summary});
    EXPECT_EQ(kept.state.frames.at({kRunId, 0}).frame_digest, digest);
    EXPECT_EQ(kept.find_outcome(0), Outcome::kSaved);
  }
}

TEST_F(LineageTest, FrameIsRestoredAfterARollbackThatContinuesTheEpoch) {
  const FrameDigest digest = lost_.save_frame(0);
  while (kept_.state.position < lost_.state.position) kept_.commit_command(ProbeReceiver{});
  lost_.save_frame(1);
  kept_.restore_decisions({lost_.summary});
  EXPECT_EQ(kept_.state.frames.at({kRunId, 0}).frame_digest, digest);
}

TEST_F(LineageTest, LossIsRecordedForTheRestOfAnEpochThatARestorationEnds) {
  lost_.assign_frame(0);
  const LogPoint point = lost_.state.get_point();
  EXPECT_FALSE(kept_.state.is_loss_recorded(point));
  kept_.restore_decisions({});
  EXPECT_FALSE(kept_.state.has_point(point));
  EXPECT_TRUE(kept_.state.is_loss_recorded(point));
}

TEST_F(LineageTest, ForgottenEpochCountsAsLostAndItsSummaryChangesNoOutcome) {
  kept_.save_frame(0);
  const HistorySummary summary = kept_.summary;
  kept_.release_frame({kRunId, 0});
  for (std::size_t count = 0; count <= PointSet::kMaxEpochCount; ++count) kept_.begin_term();
  EXPECT_EQ(kept_.state.lineage.earlier_points.last_points.size(), PointSet::kMaxEpochCount);
  EXPECT_FALSE(kept_.state.has_point(summary.get_point()));
  kept_.restore_decisions({summary});
  EXPECT_TRUE(kept_.state.frames.at({kRunId, 0}).copies.is_late);
  EXPECT_EQ(kept_.state.partitions[0].counters.outcome_counts[to_integer(Outcome::kSaved)], 1);
}

TEST(Version3Lineage, PositionWithoutAnEpochIsTestedAgainstTheGaps) {
  ClusterState state;
  Effects effects;
  apply_command(state, BeginTerm{1}, effects, 3);
  const LogPosition first_term_position = state.position;
  apply_command(state, BeginTerm{2}, effects, 3);
  const LogPosition second_term_position = state.position;
  apply_command(state, BeginTerm{.term = 3, .epoch_id = EpochId{1}}, effects);
  for (const LogPosition position : {first_term_position, second_term_position}) {
    EXPECT_TRUE(state.has_point({EpochId{}, position}));
    EXPECT_FALSE(state.has_point({EpochId{}, position + 1}));
  }
}

}  // namespace
}  // namespace tfb
