// A disk of a history that a rollback of all replicas has abandoned.
#include <gmock/gmock.h>

#include "simulated_cluster.h"

namespace tfb {
namespace {

// The parameter is the snapshot interval.
class DivergedLogTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.run_until_healthy());
    stop_cluster();
    const std::vector<std::uint64_t> kept_commands = cluster_.committed_commands;
    const std::array copies{get_replica(0).disk, get_replica(1).disk, get_replica(2).disk};
    for (int round = 0; round < 2; ++round) {
      abandoned_disk_ = get_replica(2).disk;
      for (ReplicaIndex index = 0; index < 3; ++index) start_replica(index, copies[index]);
      cluster_.committed_commands = kept_commands;
      ASSERT_TRUE(cluster_.run_until_healthy());
      cluster_.run_for(100ms);
      if (round == 0) stop_cluster();
    }
  }

  SimulatedReplica& get_replica(ReplicaIndex index) { return cluster_.get_replica(index); }

  void stop_cluster() {
    cluster_.is_submitting = false;
    cluster_.run_for(10ms);
    for (ReplicaIndex index = 0; index < 3; ++index) get_replica(index).stop_process();
    cluster_.is_submitting = true;
  }

  void start_replica(ReplicaIndex index, StoredConsensusState disk) {
    SimulatedReplica& replica = get_replica(index);
    if (replica.is_running()) replica.stop_process();
    replica.disk = std::move(disk);
    replica.restart_record = {};
    replica.start_process();
  }

  // A process that exits has no effect on the other two, which go on once its disk is empty.
  void expect_refusal() {
    cluster_.is_checking_application = false;
    start_replica(2, abandoned_disk_);
    EXPECT_THAT([&] { cluster_.run_for(1s); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("another history")));
    EXPECT_TRUE(get_replica(2).disk == abandoned_disk_);
    cluster_.is_checking_application = true;
    for (const ReplicaIndex index : {0, 1}) start_replica(index, get_replica(index).disk);
    start_replica(2, {});
    EXPECT_TRUE(cluster_.run_until_healthy());
  }

  SimulatedCluster cluster_{{.snapshot_interval_entries = GetParam()}};
  StoredConsensusState abandoned_disk_;
};

TEST_P(DivergedLogTest, ItDoesNotJoinALeader) { expect_refusal(); }

TEST_P(DivergedLogTest, ItTakesNoPartInARecovery) {
  stop_cluster();
  for (const ReplicaIndex index : {0, 1}) start_replica(index, get_replica(index).disk);
  expect_refusal();
}

TEST(ContinuedLogTest, ALogThatWentOnWithoutARecoveryIsRefusedOnceItHasASnapshot) {
  SimulatedCluster cluster({.snapshot_interval_entries = 32});
  ASSERT_TRUE(cluster.run_until_healthy());
  cluster.is_submitting = false;
  cluster.run_for(10ms);
  const std::vector<std::uint64_t> kept_commands = cluster.committed_commands;
  const StoredConsensusState copy = cluster.get_replica(0).disk;
  cluster.is_submitting = true;
  cluster.run_for(1s);
  const StoredConsensusState abandoned_disk = cluster.get_replica(2).disk;
  const auto restart_replica = [&](ReplicaIndex index, const StoredConsensusState& disk) {
    SimulatedReplica& replica = cluster.get_replica(index);
    replica.stop_process();
    replica.disk = disk;
    replica.restart_record = {};
    replica.start_process();
  };
  for (ReplicaIndex index = 0; index < 3; ++index) restart_replica(index, copy);
  cluster.committed_commands = kept_commands;
  ASSERT_TRUE(cluster.run_until_healthy());
  cluster.run_for(20ms);
  cluster.is_checking_application = false;
  restart_replica(2, abandoned_disk);
  EXPECT_THAT([&] { cluster.run_for(100ms); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("another history")));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutSnapshots, DivergedLogTest, testing::Values(32, 10'000));

}  // namespace
}  // namespace tfb
