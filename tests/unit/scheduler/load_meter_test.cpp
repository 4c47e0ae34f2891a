#include "scheduler/policy/load_meter.h"

#include "cluster_fixture.h"

namespace tfb {
namespace {

// Returns the tolerance at 400 Hz in a farm of 500 Hz, whose slowest receiver has `share_count`.
double get_tolerance_s(double share_count) {
  const double capacity_hz = share_count / 60 / 0.8;
  const ClusterState state = make_running_cluster(1, {500 - capacity_hz, capacity_hz});
  LoadMeter meter(state);
  for (int index = 0; index < 400; ++index) meter.record_arrival(TimePoint(1h + index * 2500us));
  EXPECT_NEAR(meter.get_utilisation(), 0.8, 1e-6);
  return std::chrono::duration<double>(meter.get_reorder_tolerance()).count();
}

TEST(LoadMeterTest, TheReorderToleranceFollowsTheSmallestShare) {
  EXPECT_NEAR(get_tolerance_s(15), 2.0, 1e-3);
  EXPECT_NEAR(get_tolerance_s(12), 1.0, 1e-3);
  EXPECT_NEAR(get_tolerance_s(10), 0.6, 1e-3);
}

}  // namespace
}  // namespace tfb
