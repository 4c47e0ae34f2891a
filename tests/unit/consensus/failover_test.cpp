// Elections in simulated time, with the default Timing. The tests print the failover times.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "simulated_cluster.h"

namespace tfb {
namespace {

constexpr std::uint64_t kTrialCount = 200;

using Fault = std::function<void(SimulatedCluster&, ReplicaIndex leader)>;

void cut_links(SimulatedCluster& cluster, ReplicaIndex index, bool is_inbound_cut,
               bool is_outbound_cut) {
  for (ReplicaIndex peer = 0; peer < cluster.options.replica_count; ++peer) {
    if (is_inbound_cut) cluster.set_link_cut(peer, index, true);
    if (is_outbound_cut) cluster.set_link_cut(index, peer, true);
  }
}

class FailoverTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  // From the fault to the first commit of a command that a new leader submitted.
  static Duration measure_longest_failover(const Fault& fault) {
    std::vector<Duration> durations;
    for (std::uint64_t seed = 0; seed < kTrialCount; ++seed) {
      SimulatedCluster cluster({.replica_count = GetParam(), .seed = seed});
      EXPECT_TRUE(cluster.run_until_healthy());
      cluster.run_for(cluster.draw_delay(12ms));
      const TimePoint fault_time = cluster.now;
      const ReplicaIndex leader = cluster.get_leader_index();
      fault(cluster, leader);
      EXPECT_TRUE(cluster.run_until([&] { return cluster.get_leader_index() != leader; }));
      EXPECT_TRUE(cluster.run_until_commit());
      durations.push_back(cluster.now - fault_time);
    }
    std::ranges::sort(durations);
    fmt::print("failover p50={:.1f} p99={:.1f} max={:.1f} ms\n", durations[kTrialCount / 2] / 1.0ms,
               durations[kTrialCount * 99 / 100 - 1] / 1.0ms, durations.back() / 1.0ms);
    return durations.back();
  }

  // Paused replicas get none.
  void send_busy_notices(const std::vector<ReplicaIndex>& sources, Duration duration) {
    for (Duration time{}; time < duration; time += 2ms) {
      cluster_.run_for(2ms);
      for (ReplicaIndex index = 0; index < GetParam(); ++index) {
        if (cluster_.get_replica(index).is_paused()) continue;
        for (const ReplicaIndex source : sources) {
          if (source != index) get_consensus(index).receive_busy_notice(source, cluster_.now);
        }
      }
    }
  }

  void SetUp() override {
    ASSERT_TRUE(cluster_.run_until_healthy());
    leader_ = cluster_.get_leader_index();
    follower_ = (leader_ + 1) % GetParam();
    term_ = get_consensus(leader_).get_term();
  }

  Consensus& get_consensus(ReplicaIndex index) { return *cluster_.get_replica(index).consensus; }

  void expect_no_election() {
    ASSERT_TRUE(cluster_.run_until_healthy());
    EXPECT_TRUE(get_consensus(leader_).is_leader());
    EXPECT_EQ(get_consensus(leader_).get_term(), term_);
  }

  const Duration election_timeout_ = Timing{}.election_timeout;
  SimulatedCluster cluster_{{.replica_count = GetParam()}};
  ReplicaIndex leader_ = 0;
  ReplicaIndex follower_ = 0;
  std::uint64_t term_ = 0;
};

TEST_P(FailoverTest, ClosedConnectionNeedsNoTimeout) {
  EXPECT_LT(measure_longest_failover([](SimulatedCluster& cluster, ReplicaIndex leader) {
              cluster.get_replica(leader).stop_process();
            }),
            election_timeout_);
}

TEST_P(FailoverTest, TransferNeedsNoTimeout) {
  EXPECT_LT(measure_longest_failover([](SimulatedCluster& cluster, ReplicaIndex leader) {
              cluster.get_replica(leader).consensus->transfer_leadership(cluster.now);
            }),
            election_timeout_);
}

TEST_P(FailoverTest, PausedLeaderNeedsOneTimeout) {
  EXPECT_LT(measure_longest_failover([](SimulatedCluster& cluster, ReplicaIndex leader) {
              cluster.get_replica(leader).pause_process(10s);
            }),
            2 * election_timeout_);
}

TEST_P(FailoverTest, LeaderThatCannotSendNeedsOneTimeout) {
  EXPECT_LT(measure_longest_failover([](SimulatedCluster& cluster, ReplicaIndex leader) {
              cut_links(cluster, leader, false, true);
            }),
            2 * election_timeout_);
}

TEST_P(FailoverTest, LeaderThatCannotReceiveNeedsOneAndAHalfTimeouts) {
  EXPECT_LT(measure_longest_failover([](SimulatedCluster& cluster, ReplicaIndex leader) {
              cut_links(cluster, leader, true, false);
            }),
            5 * election_timeout_ / 2);
}

TEST_P(FailoverTest, ElectsWhenTheRoundTripExceedsTheElectionTimeout) {
  cluster_.options.base_link_delay = 2 * election_timeout_;
  cluster_.run_for(2s);
  cluster_.get_replica(cluster_.get_leader_index()).stop_process();
  const TimePoint fault_time = cluster_.now;
  EXPECT_TRUE(cluster_.run_until_commit(3s));
  fmt::print("failover {:.1f} ms\n", (cluster_.now - fault_time) / 1.0ms);
}

TEST_P(FailoverTest, LeaderThatCopiesALargeStateKeepsItsTerm) {
  SimulatedCluster cluster({.replica_count = GetParam(),
                            .snapshot_interval_entries = 2048,
                            .copy_time = 3 * election_timeout_});
  ASSERT_TRUE(cluster.run_until_healthy());
  cluster.run_for(7s);
  EXPECT_GT(cluster.get_replica(0).disk.snapshot.last_entry.index, 4096U);
  EXPECT_EQ(cluster.get_election_count(), 1U);
  // Between snapshots, a pause is still noticed after one timeout.
  cluster.get_replica(0).pause_process(10s);
  EXPECT_TRUE(
      cluster.run_until([&] { return cluster.get_election_count() == 2; }, 2 * election_timeout_));
}

TEST_P(FailoverTest, IsolatedLeaderReportsNoLeaderThenStepsDown) {
  cut_links(cluster_, leader_, true, true);
  cluster_.run_for(election_timeout_ + 5ms);
  EXPECT_EQ(get_consensus(leader_).get_leader_index(), std::nullopt);
  cluster_.run_for(10 * election_timeout_);
  EXPECT_FALSE(get_consensus(leader_).is_leader());
  EXPECT_EQ(get_consensus(leader_).get_term(), term_);
}

TEST_P(FailoverTest, FollowerWithCutLinksReportsNoLeaderAndCausesNoElection) {
  for (const auto& [is_inbound_cut, is_outbound_cut] :
       {std::pair(true, false), std::pair(false, true), std::pair(true, true)}) {
    cut_links(cluster_, follower_, is_inbound_cut, is_outbound_cut);
    cluster_.run_for(1s);
    EXPECT_EQ(get_consensus(follower_).get_leader_index(), std::nullopt);
    EXPECT_TRUE(cluster_.run_until_commit(5ms));
    cluster_.heal_links();
    expect_no_election();
  }
}

TEST_P(FailoverTest, FollowerCutFromTheLeaderAloneCausesNoElection) {
  cluster_.is_submitting = false;  // So that its log stays complete enough to win.
  cluster_.run_for(10ms);
  cluster_.set_link_cut(leader_, follower_, true);
  get_consensus(follower_).handle_peer_disconnect(leader_, cluster_.now);
  cluster_.run_for(1s);
  cluster_.heal_links();
  cluster_.is_submitting = true;
  expect_no_election();
}

TEST_P(FailoverTest, StallOfAllFollowersCausesNoElection) {
  for (int stall = 0; stall < 50; ++stall) {
    for (ReplicaIndex index = 0; index < GetParam(); ++index) {
      if (index != leader_) cluster_.get_replica(index).pause_process(cluster_.draw_delay(80ms));
    }
    cluster_.run_for(200ms);
  }
  expect_no_election();
}

TEST_P(FailoverTest, StallOfTheWholeMachineCausesNoElection) {
  for (int stall = 0; stall < 50; ++stall) {
    for (ReplicaIndex index = 0; index < GetParam(); ++index) {
      cluster_.get_replica(index).pause_process(500ms + cluster_.draw_delay(8ms));
    }
    cluster_.run_for(600ms);
  }
  expect_no_election();
}

TEST_P(FailoverTest, LeaderThatRepeatsItsHeartbeatDuringALongStepKeepsItsTerm) {
  SimulatedReplica& leader = cluster_.get_replica(leader_);
  EXPECT_FALSE(leader.consensus->send_overdue_heartbeat(cluster_.now));
  leader.pause_process(300ms);  // It gets no input, and its timers do not advance.
  int heartbeat_count = 0;
  for (int step = 0; step < 290; ++step) {
    cluster_.run_for(1ms);
    heartbeat_count += leader.consensus->send_overdue_heartbeat(cluster_.now);
  }
  EXPECT_NEAR(heartbeat_count, 32, 1);
  cluster_.run_for(1s);
  expect_no_election();
}

TEST_P(FailoverTest, LeaderThatSendsBusyNoticesKeepsItsTerm) {
  for (const Duration step_time : {3000ms, 500ms, 500ms}) {
    cluster_.get_replica(leader_).pause_process(step_time);
    send_busy_notices({leader_}, step_time);
    cluster_.run_for(5ms);
  }
  cluster_.run_for(1s);
  expect_no_election();
}

TEST_P(FailoverTest, LeaderKeepsItsTermWhileAllFollowersSendBusyNotices) {
  std::vector<ReplicaIndex> followers;
  for (ReplicaIndex index = 0; index < GetParam(); ++index) {
    if (index == leader_) continue;
    followers.push_back(index);
    cluster_.get_replica(index).pause_process(1s);
  }
  send_busy_notices(followers, 1s);
  cluster_.run_for(1s);
  expect_no_election();
}

TEST_P(FailoverTest, LeaderIsReplacedOneTimeoutAfterItsLastBusyNotice) {
  cluster_.get_replica(leader_).pause_process(10s);
  send_busy_notices({leader_}, 500ms);
  EXPECT_TRUE(cluster_.run_until([&] { return get_consensus(follower_).is_leader(); }, 40ms));
}

TEST_P(FailoverTest, BusyNoticesDoNotKeepALeaderThatCannotReceive) {
  cut_links(cluster_, leader_, /*is_inbound_cut=*/true, /*is_outbound_cut=*/false);
  cluster_.run_for(25ms);
  send_busy_notices({leader_}, 40ms);
  EXPECT_TRUE(get_consensus(follower_).is_leader());
}

TEST_P(FailoverTest, SlowSyncsCauseNoElection) {
  cluster_.options.slow_sync_probability = 0.2;
  cluster_.run_for(20s);
  expect_no_election();
}

TEST_P(FailoverTest, LeaderWithAStalledDiskKeepsCommittingAndHandsOver) {
  SimulatedReplica& leader = cluster_.get_replica(leader_);
  leader.is_disk_stalled = true;
  cluster_.run_for(100ms);
  EXPECT_TRUE(cluster_.run_until_commit(5ms));
  cluster_.run_for(5s);
  EXPECT_NE(cluster_.get_leader_index(), leader_);
  const std::size_t write_count = leader.unsynced_writes.size();
  cluster_.run_for(5s);
  EXPECT_EQ(leader.unsynced_writes.size(), write_count);
  leader.is_disk_stalled = false;
  EXPECT_TRUE(cluster_.run_until_healthy());
}

INSTANTIATE_TEST_SUITE_P(ReplicaCounts, FailoverTest, testing::Values(3, 5),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tfb
