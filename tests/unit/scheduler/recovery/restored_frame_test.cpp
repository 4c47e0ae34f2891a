#include "leader_fixture.h"

namespace tfb {
namespace {

TEST_F(LeaderTest, RestoredFrameGetsASlotThatOnlyTheBoundOfItsPaddingExceeds) {
  ClusterState state = make_running_cluster(kSenderCount, {1});
  Effects effects;
  ASSERT_TRUE(
      apply_command(state, RestoreFrame{{kRunId, 0}, kSlotBytes + 128, kSlotBytes}, effects));
  ASSERT_TRUE(
      apply_command(state, RestoreFrame{{kRunId, 1}, kSlotBytes + 192, kSlotBytes + 1}, effects));
  proposer_.emplace(state, BeginTerm{1}, farm_, timing_, now_, now_);
  advance_by(1s);
  const std::vector<AssignFrame> assignments = list_commands<AssignFrame>();
  ASSERT_EQ(assignments.size(), 1);
  EXPECT_EQ(assignments[0].key.frame_id, 0);
  EXPECT_EQ(assignments[0].frame_bytes, kSlotBytes);
}

}  // namespace
}  // namespace tfb
