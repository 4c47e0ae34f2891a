#include "scheduler/state/range_commands.h"

#include "base/codec.h"
#include "cluster_fixture.h"

namespace tfb {
namespace {

class RangeCommandsTest : public testing::Test {
 protected:
  RangeCommandsTest() { state_.receivers[0].profile.slot_count = 8; }

  FrameKey get_key(FrameId frame_id) const { return {state_.partitions[0].run.run_id, frame_id}; }

  std::vector<Command> create_assignments(const std::vector<FrameId>& frame_ids) const {
    const ReceiverRecord& receiver = state_.receivers[0];
    std::vector<Command> commands;
    for (const FrameId id : frame_ids) {
      const std::uint64_t index = commands.size();
      commands.emplace_back(AssignFrame{get_key(id), ReceiverId{0}, receiver.incarnation, index + 1,
                                        8, 64, id, index * receiver.get_stride(), 0, id * 1ms});
    }
    return commands;
  }

  // Applies the commands as they are and packed, and compares the results. Returns the number of
  // packed commands.
  std::size_t apply_commands(const std::vector<Command>& commands) {
    ClusterState expected_state = state_;
    Effects expected_effects;
    for (const Command& command : commands)
      apply_command(expected_state, command, expected_effects);
    const auto packed = decode<std::vector<Command>>(encode(pack_ranges(commands))).value();
    Effects effects;
    for (const Command& command : packed) apply_command(state_, command, effects);
    EXPECT_EQ(encode(state_), encode(expected_state));
    EXPECT_EQ(encode(effects.events), encode(expected_effects.events));
    return packed.size();
  }

  ClusterState state_ = make_running_cluster(1, {1.0});
};

TEST_F(RangeCommandsTest, AssignsSavesAndReleasesTheRestOfAGroupThatLosesAFrame) {
  EXPECT_EQ(apply_commands(create_assignments({1, 2, 3, 4})), 1);
  ASSERT_EQ(state_.frames.size(), 4);
  std::vector<Command> saves;
  std::vector<Command> releases;
  for (const auto& [key, frame] : state_.frames) {
    saves.emplace_back(
        SaveFrame{key, frame.attempt, key.frame_id * 2ms, FrameDigest{key.frame_id}});
    releases.emplace_back(
        ReleaseFrame{key, state_.receivers[0].incarnation, ReleaseResult::kReconstructed});
  }
  apply_commands({DropFrames{state_.partitions[0].run.run_id, {2, 2}, Outcome::kTransferTimeout}});
  EXPECT_EQ(apply_commands(saves), 1);
  EXPECT_EQ(state_.history.find_outcome(get_key(2)), Outcome::kTransferTimeout);
  EXPECT_EQ(state_.frames.at(get_key(4)).frame_digest, FrameDigest{4});
  EXPECT_EQ(apply_commands(releases), 1);
  EXPECT_TRUE(state_.frames.empty());
}

TEST_F(RangeCommandsTest, EndsARangeAtAGapInTheFrameIds) {
  EXPECT_EQ(apply_commands(create_assignments({1, 2, 4, 5, 7})), 3);
  EXPECT_EQ(state_.frames.size(), 5);
}

}  // namespace
}  // namespace tfb
