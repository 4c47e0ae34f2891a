#include "operator/reports/run_load.h"

#include <gtest/gtest.h>

#include "operator/reports/status_report.h"

namespace tfb {
namespace {

TEST(RunLoadTest, StatusFollowsTheWorstOfTheConcurrentRuns) {
  ClusterView view{{{"sched-0", ReplicaStatus{}}}};
  ClusterStatus& status = view.replicas[0].status->cluster;
  status = {.is_caught_up = true,
            .leader_index = 0,
            .frame_rate_hz = 30,
            .release_rate_hz = 20,
            .save_rate_hz = 30};
  status.runs = {{.run = {1, RunState::kRunning}, .frame_rate_hz = 20, .fill_rate_hz = 10},
                 {.run = {2, RunState::kRunning}, .frame_rate_hz = 10}};
  for (const RunId run_id : {1, 2, 2, 2}) {
    ReceiverSummary receiver{
        .is_up = true, .is_ready = true, .measured_capacity_hz = 10, .run_id = run_id};
    receiver.profile.slot_count = 50;
    status.receivers.push_back(receiver);
  }
  const Json rates = describe_status({}, view, /*lists_nodes=*/false)["rates"];
  EXPECT_EQ(rates["utilisation"], 2);
  EXPECT_EQ(rates["time_until_full_s"], 5);
}

}  // namespace
}  // namespace tfb
