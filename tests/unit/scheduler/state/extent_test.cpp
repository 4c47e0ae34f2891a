// The rules for the extents of receivers with buffer_bytes, whatever a leader proposes.
#include "base/codec.h"
#include "cluster_fixture.h"
#include "scheduler/state/range_commands.h"

namespace tfb {
namespace {

class ExtentRuleTest : public testing::Test {
 protected:
  ExtentRuleTest() {
    register_receiver(0, 4096);
    register_receiver(1, 4096);
  }

  bool apply(const Command& command) {
    Effects effects;
    return apply_command(state_, command, effects);
  }

  void register_receiver(std::size_t index, std::uint64_t buffer_bytes) {
    RegisterReceiver command = make_registration(index);
    command.profile.slot_count = 8;
    command.profile.slot_bytes = command.profile.buffer_bytes = buffer_bytes;
    command.previous_incarnation = state_.receivers[index].incarnation;
    command.process_token = state_.receivers[index].process_token + 1;
    ASSERT_TRUE(apply(command));
  }

  AssignFrame create_assignment(FrameId frame_id, Extent extent, std::uint32_t index = 0) const {
    const ReceiverRecord& receiver = state_.receivers[index];
    return {.key = {kRunId, frame_id},
            .receiver_id = ReceiverId{index},
            .incarnation = receiver.incarnation,
            .number = receiver.assignment_count + 1,
            .credit_limit = 100,
            .frame_bytes = extent.size_bytes,
            .extent_offset = extent.offset_bytes};
  }

  bool assign_frame(FrameId frame_id, Extent extent, std::uint32_t index = 0) {
    return apply(create_assignment(frame_id, extent, index));
  }

  AttemptId get_attempt(FrameId frame_id) const {
    return state_.frames.at({kRunId, frame_id}).attempt;
  }

  void save_frame(FrameId frame_id, Extent extent, std::uint32_t index = 0) {
    ASSERT_TRUE(assign_frame(frame_id, extent, index));
    ASSERT_TRUE(apply(SaveFrame{{kRunId, frame_id}, get_attempt(frame_id)}));
  }

  bool begin_move(FrameId frame_id, std::uint64_t extent_offset) {
    return apply(BeginMove{.key = {kRunId, frame_id},
                           .receiver_id = ReceiverId{1},
                           .incarnation = state_.receivers[1].incarnation,
                           .credit_limit = 100,
                           .cause = ReturnCause::kQueued,
                           .extent_offset = extent_offset});
  }

  ClusterState state_ = make_running_cluster(1, {1, 1});
};

TEST_F(ExtentRuleTest, AssignmentNeedsAFreeAlignedExtentWithinTheBuffer) {
  ASSERT_TRUE(assign_frame(0, {1024, 1024}));
  for (const Extent extent : {Extent{960, 128},
                              {1984, 128},
                              {1088, 0},
                              {0, 4096},
                              {4032, 128},
                              {32, 64},
                              {UINT64_MAX - 63, 128}}) {
    EXPECT_FALSE(assign_frame(1, extent)) << extent.offset_bytes;
  }
  EXPECT_TRUE(assign_frame(1, {0, 1024}));
  EXPECT_TRUE(assign_frame(2, {2048, 2048}));
}

TEST_F(ExtentRuleTest, RevocationFreesTheExtent) {
  ASSERT_TRUE(assign_frame(0, {0, 4096}));
  ASSERT_TRUE(apply(RevokeAttempt{{kRunId, 0}, get_attempt(0)}));
  EXPECT_TRUE(assign_frame(1, {0, 4096}));
}

TEST_F(ExtentRuleTest, SavedFrameKeepsItsExtentThroughARestartAndASnapshotUntilItsRelease) {
  save_frame(0, {0, 4096});
  register_receiver(0, 4096);
  state_ = decode<ClusterState>(encode(state_)).value();
  EXPECT_FALSE(assign_frame(1, {0, 64}));
  ASSERT_TRUE(apply(ReleaseFrame{{kRunId, 0}, state_.receivers[0].incarnation}));
  EXPECT_TRUE(assign_frame(1, {0, 64}));
}

TEST_F(ExtentRuleTest, OtherBufferSizeLeavesThePlacementToTheReceiver) {
  save_frame(0, {2048, 2048});
  register_receiver(0, 2048);
  EXPECT_EQ(state_.receivers[0].frames.size(), 1);
  EXPECT_TRUE(state_.receivers[0].extents.entries.empty());
}

TEST_F(ExtentRuleTest, MoveOccupiesBothExtentsUntilItEnds) {
  save_frame(0, {0, 2048});
  save_frame(1, {0, 2048}, 1);
  EXPECT_FALSE(begin_move(0, 1984));
  ASSERT_TRUE(begin_move(0, 2048));
  EXPECT_FALSE(assign_frame(2, {0, 64}));
  EXPECT_FALSE(assign_frame(2, {2048, 64}, 1));
  ASSERT_TRUE(apply(CancelMove{{kRunId, 0}, state_.moves.at({kRunId, 0}).attempt}));
  ASSERT_TRUE(begin_move(0, 2048));
  ASSERT_TRUE(apply(FinishMove{{kRunId, 0}, state_.moves.at({kRunId, 0}).attempt}));
  EXPECT_FALSE(assign_frame(2, {2048, 64}, 1));
  EXPECT_TRUE(assign_frame(2, {0, 64}));
}

TEST_F(ExtentRuleTest, RangeCommandHasEachFramesExtent) {
  AssignFrame second = create_assignment(1, {2048, 64});
  ++second.number;
  const auto packed = pack_ranges({create_assignment(0, {128, 64}), second});
  ASSERT_EQ(packed.size(), 1);
  std::vector<Command> commands;
  expand_range(decode<Command>(encode(packed[0])).value(),
               [&](const auto& single) { commands.emplace_back(single); });
  EXPECT_EQ(std::get<AssignFrame>(commands.at(0)).extent_offset, 128);
  EXPECT_EQ(std::get<AssignFrame>(commands.at(1)).extent_offset, 2048);
}

}  // namespace
}  // namespace tfb
