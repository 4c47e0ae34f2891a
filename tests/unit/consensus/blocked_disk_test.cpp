// Replicas that answer, but whose log writes do not complete.
#include <gtest/gtest.h>

#include "simulated_cluster.h"

namespace tfb {
namespace {

// The replica count, and the blocked replicas by their distance from the leader's index.
using BlockedDisks = std::pair<std::uint32_t, std::vector<std::uint32_t>>;

class BlockedQuorumTest : public testing::TestWithParam<BlockedDisks> {};
INSTANTIATE_TEST_SUITE_P(Disks, BlockedQuorumTest,
                         testing::Values(BlockedDisks{1, {0}}, BlockedDisks{3, {1, 2}},
                                         BlockedDisks{3, {0, 1}}, BlockedDisks{3, {0, 1, 2}}));

TEST_P(BlockedQuorumTest, NoReplicaLeadsUntilANewTermFollowsWithoutARecovery) {
  const auto& [replica_count, distances] = GetParam();
  SimulatedCluster cluster({.replica_count = replica_count});
  ASSERT_TRUE(cluster.run_until_healthy());
  const ReplicaIndex leader_index = cluster.get_leader_index();
  const Consensus& leader = *cluster.get_replica(leader_index).consensus;
  const std::uint64_t term = leader.get_term();
  const std::uint64_t recovery_id = leader.get_recovery_id();
  const auto set_blocked = [&](bool is_blocked) {
    for (const std::uint32_t distance : GetParam().second)
      cluster.get_replica((leader_index + distance) % GetParam().first)
          .set_disk_stalled(is_blocked);
  };
  set_blocked(true);
  cluster.run_for(900ms);
  EXPECT_TRUE(leader.is_leader());
  cluster.run_for(4s);
  for (ReplicaIndex index = 0; index < replica_count; ++index) {
    EXPECT_FALSE(cluster.get_replica(index).consensus->is_leader());
    EXPECT_FALSE(cluster.get_replica(index).consensus->get_leader_index());
  }
  set_blocked(false);
  ASSERT_TRUE(cluster.run_until_healthy(500ms));
  EXPECT_GT(leader.get_term(), term);
  EXPECT_EQ(leader.get_recovery_id(), recovery_id);
}

TEST(BlockedDiskTest, LeaderNamesABlockedFollowerAndKeepsItsTerm) {
  SimulatedCluster cluster({});
  ASSERT_TRUE(cluster.run_until_healthy());
  const ReplicaIndex follower_index = (cluster.get_leader_index() + 1) % 3;
  const Consensus& leader = *cluster.get_replica(cluster.get_leader_index()).consensus;
  for (const bool is_blocked : {true, false}) {
    cluster.get_replica(follower_index).set_disk_stalled(is_blocked);
    cluster.run_for(1500ms);
    EXPECT_EQ(leader.get_members()[follower_index].is_disk_blocked, is_blocked);
    EXPECT_TRUE(leader.is_leader());
  }
}

TEST(BlockedDiskTest, DisksThatAreAlwaysSlowCostOneElectionAtMost) {
  SimulatedCluster cluster({});
  ASSERT_TRUE(cluster.run_until_healthy());
  const std::size_t election_count = cluster.get_election_count();
  for (int count = 0; count < 8; ++count) {
    for (const bool is_blocked : {true, false}) {
      for (ReplicaIndex index = 0; index < 3; ++index)
        cluster.get_replica(index).set_disk_stalled(is_blocked);
      if (is_blocked) cluster.run_for(1500ms);
    }
  }
  EXPECT_LE(cluster.get_election_count(), election_count + 1);
  EXPECT_TRUE(cluster.get_replica(cluster.get_leader_index()).consensus->is_leader());
}

}  // namespace
}  // namespace tfb
