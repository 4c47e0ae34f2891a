// Replicas that stall again and again, as they do on overloaded CPUs.
#include <gtest/gtest.h>

#include "simulated_cluster.h"

namespace tfb {
namespace {

class CpuShortageTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  // The longest stall grows from 0 to 100 ms in the first second.
  static void stall_replicas(SimulatedCluster& cluster, Duration duration) {
    for (Duration time{}; time < duration; time += 1ms) {
      for (ReplicaIndex index = 0; index < GetParam(); ++index) {
        SimulatedReplica& replica = cluster.get_replica(index);
        if (replica.is_paused() || !cluster.draw_boolean(0.2)) continue;
        const Duration limit = std::min<Duration>(time, 1s) / 10;
        replica.pause_process(std::min(cluster.draw_delay(limit / 2 + 1ms), limit));
      }
      cluster.run_for(1ms);
    }
  }

  static Duration measure_failover(SimulatedCluster& cluster) {
    const TimePoint fault_time = cluster.now;
    const ReplicaIndex leader = cluster.get_leader_index();
    cluster.get_replica(leader).stop_process(/*is_silent=*/true);
    EXPECT_TRUE(cluster.run_until_commit());
    return cluster.now - fault_time;
  }
};

TEST_P(CpuShortageTest, LeaderKeepsItsTerm) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    SimulatedCluster cluster({.replica_count = GetParam(), .seed = seed});
    ASSERT_TRUE(cluster.run_until_healthy());
    const std::size_t election_count = cluster.get_election_count();
    stall_replicas(cluster, 3s);
    EXPECT_TRUE(cluster.run_until_healthy());
    EXPECT_EQ(cluster.get_election_count(), election_count) << seed;
  }
}

TEST_P(CpuShortageTest, RecurringLongStallsOfEveryReplicaCauseNoElection) {
  SimulatedCluster cluster({.replica_count = GetParam()});
  ASSERT_TRUE(cluster.run_until_healthy());
  const auto stall_in_turn = [&](std::uint32_t round_count) {
    for (std::uint32_t index = 0; index < round_count * GetParam(); ++index) {
      cluster.get_replica(index % GetParam()).pause_process(250ms);
      cluster.run_for(300ms);
    }
  };
  stall_in_turn(2);
  const std::size_t election_count = cluster.get_election_count();
  stall_in_turn(5);
  EXPECT_EQ(cluster.get_election_count(), election_count);
  const Timing timing;
  EXPECT_LT(measure_failover(cluster), timing.drop_margin + 2 * timing.election_timeout);
}

TEST_P(CpuShortageTest, LeaderThatStallsAloneIsReplaced) {
  SimulatedCluster cluster({.replica_count = GetParam()});
  ASSERT_TRUE(cluster.run_until_healthy());
  const ReplicaIndex leader = cluster.get_leader_index();
  for (Duration stall = 1ms; stall <= 50ms; stall += 1ms) {
    cluster.get_replica(leader).pause_process(stall);
    cluster.run_for(stall + 10ms);
  }
  ASSERT_TRUE(cluster.run_until_healthy());
  EXPECT_NE(cluster.get_leader_index(), leader);
}

TEST_P(CpuShortageTest, FailoverFitsTheDropMarginAndIsQuickAgainLater) {
  const Timing timing;
  for (const auto& [delay, limit] : {std::pair<Duration, Duration>(100ms, timing.drop_margin),
                                     {5s, 2 * timing.election_timeout}}) {
    SimulatedCluster cluster({.replica_count = GetParam()});
    ASSERT_TRUE(cluster.run_until_healthy());
    stall_replicas(cluster, 2s);
    cluster.run_for(delay);
    EXPECT_LT(measure_failover(cluster), limit);
  }
}

INSTANTIATE_TEST_SUITE_P(ReplicaCounts, CpuShortageTest, testing::Values(3, 5));

}  // namespace
}  // namespace tfb
