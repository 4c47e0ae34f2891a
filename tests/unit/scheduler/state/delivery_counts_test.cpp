#include "cluster_fixture.h"
#include "scheduler/copies/frame_mover.h"

namespace tfb {
namespace {

TEST(DeliveryCountsTest, CountsFollowAFrameUntilItLeavesAReceiverAsExhausted) {
  ClusterState state = make_running_cluster(1, {1, 1, 1});
  const auto try_apply = [&](const Command& command, TimePoint = {}) {
    Effects effects;
    return apply_command(state, command, effects);
  };
  const auto move_frame = [&](std::uint32_t index, ReturnCause cause) {
    return try_apply(
               BeginMove{kKey, ReceiverId{index}, state.receivers[index].incarnation, 1, cause}) &&
           try_apply(FinishMove{kKey, state.moves.at(kKey).attempt});
  };
  try_apply(AssignFrame{kKey, ReceiverId{0}, state.receivers[0].incarnation, 1, 1});
  try_apply(SaveFrame{kKey, state.frames.at(kKey).attempt});
  const TimePoint now{1h};
  FarmMonitor farm({});
  FrameMover mover(state, farm, {}, try_apply);
  ReceiverReport report{ReceiverId{0}, state.receivers[0].incarnation, 1};
  report.workers.deliveries = {{kKey, {2, 1}}};
  farm.record_report(report, true, now);
  farm.record_receiver_disconnect(ReceiverId{0});
  mover.advance_time(now);
  ASSERT_TRUE(move_frame(1, ReturnCause::kQueued));
  EXPECT_EQ(state.failures.at(kKey).counts, (DeliveryCounts{2, 1}));
  ASSERT_TRUE(move_frame(2, ReturnCause::kExhausted));
  mover.advance_time(now);
  EXPECT_EQ(state.failures.at(kKey).counts, DeliveryCounts{});
}

// The frame has ended three workers of receiver 0, which fetches it again.
class ExhaustedCountsTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(try_apply(AssignFrame{kKey, ReceiverId{0}, get_incarnation(0), 1, 1}));
    ASSERT_TRUE(try_apply(SaveFrame{kKey, state_.frames.at(kKey).attempt}));
    ASSERT_TRUE(try_apply(RecordDeliveries{kKey, get_incarnation(0), {3, 1}}));
    ASSERT_TRUE(try_apply(RefetchFrame{kKey, get_incarnation(0), state_.position}));
    ASSERT_EQ(state_.failures.at(kKey).counts, (DeliveryCounts{3, 1}));
  }

  bool try_apply(const Command& command) {
    Effects effects;
    return apply_command(state_, command, effects);
  }

  Incarnation get_incarnation(std::size_t index) const {
    return state_.receivers[index].incarnation;
  }

  ClusterState state_ = make_running_cluster(1, {1, 1});
};

TEST_F(ExhaustedCountsTest, RetirementResetsTheLossesButKeepsTheRefetches) {
  ASSERT_TRUE(try_apply(ReceiverChanged{ReceiverId{0}, false, /*is_retired=*/true, 1}));
  const AssignFrame assignment{kKey, ReceiverId{1}, get_incarnation(1), 1, 1};
  ClusterState version4_state = state_;
  Effects effects;
  ASSERT_TRUE(apply_command(version4_state, assignment, effects, /*format_version=*/4));
  EXPECT_EQ(version4_state.failures.at(kKey).counts, DeliveryCounts{});
  ASSERT_TRUE(try_apply(assignment));
  EXPECT_EQ(state_.failures.at(kKey).counts, (DeliveryCounts{0, 1}));
}

TEST_F(ExhaustedCountsTest, MoveOfAStalledFetchResetsTheCounts) {
  ASSERT_TRUE(
      try_apply(BeginMove{kKey, ReceiverId{1}, get_incarnation(1), 1, ReturnCause::kFetchStalled}));
  ASSERT_TRUE(try_apply(FinishMove{kKey, state_.moves.at(kKey).attempt}));
  EXPECT_EQ(state_.failures.at(kKey).counts, DeliveryCounts{});
}

}  // namespace
}  // namespace tfb
