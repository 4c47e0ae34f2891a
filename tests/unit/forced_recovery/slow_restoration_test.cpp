#include <gtest/gtest.h>

#include "recovery/forking_cluster.h"

namespace tfb::simulation {
namespace {

TEST(SlowRestoration, LeaderKeepsItsTermWhileItPlans) {
  ForkingCluster cluster(/*seed=*/1, kSenderJournalBytes);
  cluster.environment.run_for(3s);
  for (ForkingReplica& replica : cluster.replicas) {
    replica.kill_process();
    if (replica.index > 0) replica.wipe_disk();
  }
  cluster.receivers[0].kill_process();  // The restoration waits 3 s for it.
  ForkingReplica& survivor = cluster.replicas[0];
  survivor.force_recovery();
  for (ForkingReplica& replica : cluster.replicas) replica.start_process();
  cluster.environment.run_for(2s);
  const ClusterStatus status = survivor.find_replica()->get_status(survivor.get_local_time());
  ASSERT_TRUE(std::ranges::all_of(status.replicas, [](auto member) { return member.is_voter; }));

  survivor.get_process()->pause_execution();
  cluster.environment.run_for(800ms);
  survivor.get_process()->resume_execution();
  cluster.environment.run_for(3s);
  EXPECT_TRUE(survivor.find_replica()->is_leader());
  EXPECT_EQ(survivor.find_replica()->get_term(), status.term);
}

}  // namespace
}  // namespace tfb::simulation
