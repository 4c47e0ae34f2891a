#include <gtest/gtest.h>

#include "recovery/forking_cluster.h"
#include "scheduler/recovery/committed_prefix.h"

namespace tfb::simulation {
namespace {

void restart_leader(ForkingCluster& cluster) {
  const auto is_leader = [](const ForkingReplica& replica) {
    return replica.find_replica()->is_leader();
  };
  const auto leader = std::ranges::find_if(cluster.replicas, is_leader);
  ASSERT_NE(leader, cluster.replicas.end());
  leader->kill_process();
  leader->start_process();
  ASSERT_TRUE(cluster.environment.run_until(
      [&] {
        return cluster.are_all_replicas_voters() &&
               std::ranges::any_of(cluster.replicas, is_leader);
      },
      10s));
  cluster.environment.run_for(10ms);
}

// The sender has missed the release of frame 0.
TEST(ForgottenEpoch, SenderThatReturnsAfterMoreEpochsThanTheLogKnowsBuildsAgain) {
  ForkingCluster cluster(/*seed=*/1, kSenderJournalBytes);
  const auto set_workers = [&](bool has_worker) {
    for (ForkingReceiver& receiver : cluster.receivers) receiver.has_worker = has_worker;
  };
  set_workers(false);
  cluster.environment.run_for(3s);
  const StartRunRequest start{.run_id = 1, .first_frame_id = 0, .allow_unready_receivers = true};
  ASSERT_EQ(cluster.execute_command({"start", start}, 10s).status, CommandStatus::kDone);
  cluster.publish_frame({1, 0}, 0);
  cluster.environment.run_for(100ms);
  ASSERT_EQ(cluster.checker.frames.at(0).outcomes, std::set{Outcome::kSaved});
  const LogPoint point = load_final_state(cluster.replicas[0].log).get_point();
  cluster.senders[0].kill_process();
  set_workers(true);
  cluster.environment.run_for(1s);
  for (std::size_t count = 0; count < PointSet::kMaxEpochCount + 2; ++count) {
    ASSERT_NO_FATAL_FAILURE(restart_leader(cluster));
  }
  ASSERT_FALSE(load_final_state(cluster.replicas[0].log).has_point(point));

  cluster.senders[0].start_process();
  cluster.environment.run_for(10s);
  cluster.publish_frame({1, 1}, 1);
  cluster.environment.run_for(10s);
  for (const auto& [serial, frame] : cluster.checker.frames) {
    EXPECT_EQ(frame.outcomes, std::set{Outcome::kSaved}) << serial;
    EXPECT_EQ(frame.delivery_count, 1) << serial;
  }
  for (const ForkingSender& sender : cluster.senders) EXPECT_TRUE(sender.pieces.empty());
  EXPECT_TRUE(load_final_state(cluster.replicas[0].log).frames.empty());
}

}  // namespace
}  // namespace tfb::simulation
