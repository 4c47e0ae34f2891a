#include "cluster_fixture.h"
#include "scheduler/copies/frame_mover.h"

namespace tfb {
namespace {

// Receiver 0 gives kKey back. Receiver 1 has no credit, and receiver 2 has a broken path.
TEST(MoveTargetTest, FrameWaitsForABusyReceiverUnlessOnlyOneWithABrokenPathIsLeft) {
  ClusterState state = make_running_cluster(1, {1, 1, 1});
  const auto try_apply = [&](const Command& command, TimePoint = {}) {
    Effects effects;
    return apply_command(state, command, effects);
  };
  try_apply(AssignFrame{kKey, ReceiverId{0}, state.receivers[0].incarnation, 1, 1});
  try_apply(SaveFrame{kKey, state.frames.at(kKey).attempt});
  std::vector<ReceiverReport> reports;
  for (std::uint32_t index = 0; index < 3; ++index) {
    reports.push_back({ReceiverId{index}, state.receivers[index].incarnation});
  }
  reports[0].workers.exhausted_frames = {kKey};
  reports[2].credit_limit = kSlotCount;
  reports[2].disconnected_senders = {SenderId{0}};
  TimePoint now{1h};
  FarmMonitor farm({});
  for (int step = 0; step < 200; ++step) {
    now += 100ms;
    farm.record_status({}, now);
    for (ReceiverReport& report : reports) {
      ++report.sequence;
      farm.record_report(report, true, now);
    }
  }
  ASSERT_FALSE(farm.find_broken_paths(state, ReceiverId{2}, now).empty());
  FrameMover mover(state, farm, {}, try_apply);
  mover.advance_time(now);
  ASSERT_FALSE(state.moves.contains(kKey));
  farm.record_receiver_disconnect(ReceiverId{1});
  mover.advance_time(now);
  EXPECT_EQ(state.moves.at(kKey).receiver_id, ReceiverId{2});
}

}  // namespace
}  // namespace tfb
