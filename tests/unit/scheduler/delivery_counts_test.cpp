#include "cluster_fixture.h"
#include "scheduler/supervision/frame_mover.h"

namespace tfb {
namespace {

constexpr FrameKey kKey{kRunId, 0};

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

}  // namespace
}  // namespace tfb
