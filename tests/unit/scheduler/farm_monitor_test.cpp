#include "scheduler/farm_monitor.h"

#include "cluster_fixture.h"

namespace tfb {
namespace {

TEST(FarmMonitorTest, ReceiverHasOneStrideMoreToRedialASenderThatHasReturned) {
  const Timing timing;
  const ClusterState state = make_running_cluster(1, {0.5});
  FarmMonitor farm(timing);
  ReceiverReport report{ReceiverId{0}, state.receivers[0].incarnation, 1};
  report.disconnected_senders = {SenderId{0}};
  TimePoint now{1h};
  farm.record_report(report, true, now);
  const auto is_path_broken_after = [&](Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 10ms) {
      farm.record_status({}, now);
    }
    return !farm.find_broken_paths(state, ReceiverId{0}, now).empty();
  };
  EXPECT_FALSE(is_path_broken_after(3100ms));
  EXPECT_TRUE(is_path_broken_after(200ms));
}

}  // namespace
}  // namespace tfb
