#include <gtest/gtest.h>

#include "recovery/forking_cluster.h"
#include "scheduler/recovery/committed_prefix.h"

namespace tfb::simulation {
namespace {

void force_first_replica(ForkingCluster& cluster) {
  for (ForkingReplica& replica : cluster.replicas) {
    replica.kill_process();
    if (replica.index > 0) replica.wipe_disk();
  }
  cluster.replicas[0].force_recovery();
  for (ForkingReplica& replica : cluster.replicas) replica.start_process();
  cluster.environment.run_for(5s);
}

// Restores every replica from a copy that precedes two forced recoveries. Only the first sender
// knows a position after them, and it returns when the replicas have recovered by themselves.
void lose_forced_recoveries(ForkingCluster& cluster) {
  const StoredConsensusState log = cluster.replicas[0].log;
  const std::vector<LedgerRecord> ledger = cluster.replicas[0].ledger;
  for (int count = 0; count < 2; ++count) force_first_replica(cluster);
  for (ForkingReplica& replica : cluster.replicas) {
    replica.kill_process();
    replica.log = log;
    replica.ledger = ledger;
  }
  for (ForkingSender& sender : cluster.senders) {
    sender.kill_process();
    if (cluster.get_sender_id(sender) == SenderId{0}) continue;
    std::ranges::fill(sender.journal, 0);
    sender.stored_state.clear();
    sender.start_process();
  }
  for (ForkingReceiver& receiver : cluster.receivers) {
    receiver.kill_process();
    std::ranges::fill(receiver.journal, 0);
    receiver.start_process();
  }
  for (ForkingReplica& replica : cluster.replicas) replica.start_process();
  cluster.environment.run_for(5s);
  cluster.senders[0].start_process();
  cluster.environment.run_for(5s);
}

TEST(ForcedTerm, RestorationFollowsAlthoughThePositionsAreAheadOfTheTerms) {
  ForkingCluster cluster(/*seed=*/1, kSenderJournalBytes);
  cluster.environment.run_for(3s);
  lose_forced_recoveries(cluster);
  const ForkingReplica& survivor = cluster.replicas[0];
  const ClusterState state = load_final_state(survivor.log);
  ASSERT_GT(state.position >> kTermPositionShift, survivor.log.metadata.term + (1 << 20));

  force_first_replica(cluster);
  const ClusterState restored = load_final_state(survivor.log);
  EXPECT_GT(restored.decision_loss.command_count, state.decision_loss.command_count);
  const LogPoint lost_point{state.lineage.epoch_id, state.position + 1000};
  EXPECT_FALSE(restored.has_point(lost_point));
  EXPECT_TRUE(restored.is_loss_recorded(lost_point));
}

}  // namespace
}  // namespace tfb::simulation
