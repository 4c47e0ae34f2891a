#include <gtest/gtest.h>

#include "forking_cluster.h"

namespace tfb::simulation {
namespace {

void recover_from_copy(ForkingCluster& cluster, const StoredConsensusState& log,
                       const std::vector<LedgerRecord>& ledger) {
  for (ForkingReplica& replica : cluster.replicas) {
    replica.kill_process();
    replica.wipe_disk();
  }
  cluster.replicas[0].log = log;
  cluster.replicas[0].ledger = ledger;
  cluster.replicas[0].force_recovery();
  for (ForkingReplica& replica : cluster.replicas) replica.start_process();
  cluster.environment.run_for(5s);
}

void restart_processes(auto& hosts) {
  for (Host& host : hosts) {
    host.kill_process();
    host.start_process();
  }
}

// The nodes register again after the first recovery. The second restores their first registration.
TEST(EarlierIncarnation, RunningNodesBuildAfterRecoveriesFromAnOlderAndThenANewerCopy) {
  ForkingCluster cluster(/*seed=*/1, kSenderJournalBytes);
  const ForkingReplica& survivor = cluster.replicas[0];
  cluster.environment.run_for(3s);
  std::vector copies{std::pair(survivor.log, survivor.ledger)};
  restart_processes(cluster.senders);
  restart_processes(cluster.receivers);
  cluster.environment.run_for(5s);
  copies.emplace_back(survivor.log, survivor.ledger);
  for (const auto& [log, ledger] : copies) recover_from_copy(cluster, log, ledger);

  const OperatorCommand start{
      "start", StartRunRequest{.run_id = 1, .first_frame_id = 0, .allow_unready_receivers = true}};
  for (const ForkingReplica& replica : cluster.replicas) {
    if (!replica.find_replica()->is_leader()) continue;
    replica.submit_command(start, std::make_shared<std::optional<CommandResult>>());
  }
  cluster.environment.run_for(3s);
  const ClientRecord& frame = cluster.frames[0];
  for (ForkingSender& sender : cluster.senders) sender.publish_piece({1, 0});
  cluster.environment.run_for(10s);
  EXPECT_EQ(frame.outcomes, std::set{Outcome::kSaved});
  EXPECT_EQ(frame.delivery_count, 1);
}

}  // namespace
}  // namespace tfb::simulation
