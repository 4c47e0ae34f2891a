#include <gtest/gtest-spi.h>

#include "cluster_fixture.h"

namespace tfb {
namespace {

// Two logs continue one copy in the same term. True if the second takes a position of the first for
// its own after `command_count` decisions.
bool repeats_lost_position(LogPosition lost_offset, LogPosition offset, int command_count) {
  const auto continue_copy = [](LogPosition position_offset, int count) {
    ClusterState state = make_running_cluster(1, {1});
    Effects effects;
    EXPECT_TRUE(
        apply_command(state, BeginTerm{.term = 35, .position_offset = position_offset}, effects));
    for (FrameId id = 0; std::cmp_less(id, count); ++id) {
      EXPECT_TRUE(apply_command(state, DropFrames{kRunId, {id, id}, Outcome::kNoCredit}, effects));
    }
    return state;
  };
  return continue_copy(offset, command_count).has_position(continue_copy(lost_offset, 10).position);
}

TEST(PositionOffsetTest, LaterLogOfTheSameTermSkipsTheLostPositions) {
  EXPECT_TRUE(repeats_lost_position(1000, 1000, 100));
  EXPECT_FALSE(repeats_lost_position(1000, 2000, 100));
}

// A restoration can leave the position among those of a later term.
TEST(PositionOffsetTest, EveryTermAfterARestorationHasAGap) {
  for (const std::uint64_t term : {52, 53, 54}) {
    ClusterState state = make_running_cluster(1, {1});
    const LogPosition position = (LogPosition{53} << kTermPositionShift) + kMaxPositionOffset + 500;
    state.position = position;
    Effects effects;
    ASSERT_TRUE(apply_command(state, BeginTerm{.term = term, .position_offset = 1000}, effects));
    EXPECT_FALSE(state.has_position(position + 10)) << "term=" << term;
    EXPECT_GT(state.position, position + 10) << "term=" << term;
  }
}

// An expected failure: the leader's clock is behind, or the offset has wrapped.
TEST(PositionOffsetTest, KnownIssueLogWithALowerOffsetReachesTheLostPositions) {
  const bool is_repeated = repeats_lost_position(1000, 950, 100);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_repeated), "is_repeated");
}

}  // namespace
}  // namespace tfb
