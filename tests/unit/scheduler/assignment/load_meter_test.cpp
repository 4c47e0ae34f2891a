#include "scheduler/assignment/load_meter.h"

#include "cluster_fixture.h"

namespace tfb {
namespace {

TEST(LoadMeterTest, TheOfferedRateIsTheCapacityUntilItIsMeasured) {
  const ClusterState state = make_running_cluster(1, {300, 200});
  LoadMeter meter(state, state.partitions[0], {}, 0);
  EXPECT_EQ(meter.estimate_offered_rate_hz(), 500);
  for (int index = 0; index < 400; ++index) meter.record_arrival(TimePoint(1h + index * 2500us));
  EXPECT_NEAR(meter.get_utilisation(), 0.8, 1e-6);
  EXPECT_NEAR(meter.estimate_offered_rate_hz(), 400, 1e-3);
}

}  // namespace
}  // namespace tfb
