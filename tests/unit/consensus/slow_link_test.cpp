// Links between replicas that carry less than is sent, so that their messages are ever older.
#include <gtest/gtest.h>

#include "simulated_cluster.h"

namespace tfb {
namespace {

// The parameter is the replica count.
class SlowLinkTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster_.run_until_healthy()); }

  // A leader sends about two messages in each millisecond.
  void limit_output(ReplicaIndex source) {
    for (ReplicaIndex peer = 0; peer < GetParam(); ++peer) {
      cluster_.set_message_duration(source, peer, 1ms);
    }
  }

  SimulatedCluster cluster_{{.replica_count = GetParam(), .snapshot_interval_entries = 10'000}};
};

TEST_P(SlowLinkTest, ALeaderWithSlowOutputIsReplacedOnce) {
  const ReplicaIndex leader = cluster_.get_leader_index();
  limit_output(leader);
  ASSERT_TRUE(cluster_.run_until([&] { return cluster_.get_leader_index() != leader; }, 1s));
  cluster_.run_for(3s);
  EXPECT_TRUE(cluster_.run_until_commit(10ms));
  EXPECT_EQ(cluster_.get_election_count(), 2);
}

TEST_P(SlowLinkTest, ASlowLinkToOneFollowerCausesNoElection) {
  const ReplicaIndex leader = cluster_.get_leader_index();
  cluster_.set_message_duration(leader, (leader + 1) % GetParam(), 1ms);
  cluster_.run_for(3s);
  EXPECT_EQ(cluster_.get_election_count(), 1);
}

TEST_P(SlowLinkTest, ADelayOfAllLinksCausesNoElection) {
  for (int step = 0; step < 100; ++step) {
    cluster_.options.base_link_delay += 1ms;
    cluster_.run_for(30ms);
  }
  EXPECT_EQ(cluster_.get_election_count(), 1);
}

INSTANTIATE_TEST_SUITE_P(ReplicaCounts, SlowLinkTest, testing::Values(3, 5));

}  // namespace
}  // namespace tfb
