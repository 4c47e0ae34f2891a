// Random faults from a seed. --gtest_repeat=N with --gtest_shuffle runs N further sets of seeds.
#include <gtest/gtest.h>

#include "simulated_cluster.h"

namespace tfb {
namespace {

constexpr std::uint64_t kSeedCount = 25;
constexpr int kFaultCount = 25;

class FaultInjector {
 public:
  explicit FaultInjector(SimulatedCluster& cluster)
      : cluster_(cluster), disk_images_(cluster.options.replica_count) {}

  void inject_fault() {
    const ReplicaIndex index = draw_index();
    SimulatedReplica& replica = cluster_.get_replica(index);
    if (cluster_.draw_boolean(0.5)) disk_images_[index].push_back(replica.disk);
    switch (cluster_.random() % 10) {
      case 0:
        return replica.stop_process(cluster_.draw_boolean(0.5));
      case 1:
      case 2:
        return restart_replica(index);
      case 3:
        return restart_replicas(cluster_.draw_boolean(0.5) ? 1.0 : 0.5);
      case 4:
        return replica.pause_process(cluster_.draw_delay(100ms));
      case 5:
        return cut_links(index);
      case 6:
        if (replica.is_running()) replica.consensus->transfer_leadership(cluster_.now);
        return;
      case 7:
        replica.ledger_limit = cluster_.committed_commands.size();
        return;
      default:
        return end_faults();
    }
  }

  void end_faults() {
    cluster_.heal_links();
    for (ReplicaIndex index = 0; index < cluster_.options.replica_count; ++index) {
      SimulatedReplica& replica = cluster_.get_replica(index);
      replica.ledger_limit = UINT64_MAX;
      if (!replica.is_running()) replica.start_process();
    }
  }

 private:
  ReplicaIndex draw_index() {
    if (cluster_.draw_boolean(0.3)) {
      return cluster_.get_leader_index();
    }
    return static_cast<ReplicaIndex>(cluster_.random() % cluster_.options.replica_count);
  }

  void cut_links(ReplicaIndex index) {
    const double inbound_probability = 0.5 * static_cast<double>(cluster_.random() % 3);
    const double outbound_probability = 0.5 * static_cast<double>(cluster_.random() % 3);
    for (ReplicaIndex peer = 0; peer < cluster_.options.replica_count; ++peer) {
      cluster_.set_link_cut(peer, index, cluster_.draw_boolean(inbound_probability));
      cluster_.set_link_cut(index, peer, cluster_.draw_boolean(outbound_probability));
    }
  }

  void restart_replicas(double probability) {
    for (ReplicaIndex index = 0; index < cluster_.options.replica_count; ++index) {
      if (cluster_.draw_boolean(probability)) restart_replica(index);
    }
  }

  // The disk may come back empty, old or torn if another disk has the most complete log.
  void restart_replica(ReplicaIndex index) {
    SimulatedReplica& replica = cluster_.get_replica(index);
    replica.stop_process(cluster_.draw_boolean(0.5));
    if (cluster_.draw_boolean(reboot_probability_)) replica.restart_record = {};
    if (has_other_complete_disk(index)) {
      const auto& images = disk_images_[index];
      const std::uint64_t choice = cluster_.random() % 4;
      if (choice == 0) replica.disk = {};
      if (choice == 1 && !images.empty()) replica.disk = images[cluster_.random() % images.size()];
      if (choice == 2) replica.disk.entries.resize(replica.disk.entries.size() / 2);
    }
    replica.start_process();
  }

  bool has_other_complete_disk(ReplicaIndex index) {
    for (ReplicaIndex peer = 0; peer < cluster_.options.replica_count; ++peer) {
      if (peer != index && cluster_.get_replica(peer).disk.get_last_entry() >=
                               cluster_.get_replica(index).disk.get_last_entry()) {
        return true;
      }
    }
    return false;
  }

  SimulatedCluster& cluster_;
  std::vector<std::vector<StoredConsensusState>> disk_images_;
  double reboot_probability_ = 0.5 * static_cast<double>(cluster_.random() % 3);
};

void run_seed(std::uint32_t replica_count, std::uint64_t seed) {
  SCOPED_TRACE(testing::Message() << "seed=" << seed);
  SimulatedCluster cluster({.replica_count = replica_count,
                            .seed = seed,
                            .snapshot_interval_entries = 4U << (seed % 7),
                            .link_delay = seed % 5 == 0 ? 4ms : 500us,
                            .loss_probability = seed % 2 == 0 ? 0.05 : 0,
                            .slow_sync_probability = seed % 3 == 0 ? 0.02 : 0});
  FaultInjector injector(cluster);
  for (int fault = 0; fault < kFaultCount; ++fault) {
    // Short gaps put faults inside elections, recoveries and membership changes.
    cluster.run_for(cluster.draw_delay(Duration(1ms) * (1 << cluster.random() % 9)));
    injector.inject_fault();
  }
  injector.end_faults();
  cluster.options.loss_probability = 0;
  cluster.run_for(400ms);
  ASSERT_TRUE(cluster.run_until_healthy());
  cluster.run_for(400ms);
  for (ReplicaIndex count = 0; count < (replica_count - 1) / 2; ++count) {
    cluster.get_replica(cluster.get_leader_index()).stop_process(cluster.draw_boolean(0.5));
    ASSERT_TRUE(cluster.run_until_commit(1s));
  }
}

using RandomFaultTest = testing::TestWithParam<std::uint32_t>;

TEST_P(RandomFaultTest, KeepsCommittedEntriesAndRecovers) {
  const auto set_number = static_cast<std::uint64_t>(
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0);
  for (std::uint64_t offset = 0; offset < kSeedCount && !HasFailure(); ++offset) {
    run_seed(GetParam(), set_number * kSeedCount + offset);
  }
}

INSTANTIATE_TEST_SUITE_P(ReplicaCounts, RandomFaultTest, testing::Values(1, 2, 3, 5));

}  // namespace
}  // namespace tfb
