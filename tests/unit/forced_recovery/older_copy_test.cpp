#include <gtest/gtest.h>

#include "replica_copy.h"

namespace tfb::simulation {
namespace {

void restart_processes(auto& hosts) {
  for (Host& host : hosts) {
    host.kill_process();
    host.start_process();
  }
}

std::optional<CommandResult> start_first_run(ForkingCluster& cluster) {
  const OperatorCommand start{
      "start", StartRunRequest{.run_id = 1, .first_frame_id = 0, .allow_unready_receivers = true}};
  const auto result = std::make_shared<std::optional<CommandResult>>();
  for (const ForkingReplica& replica : cluster.replicas) {
    if (replica.find_replica()->is_leader()) replica.submit_command(start, result);
  }
  cluster.environment.run_for(3s);
  return *result;
}

// A successful start would make the readouts repeat the frame ids of the restored run.
TEST(RestoredRun, EqualStartIsARepeatOnlyWhileTheLogHasTheOriginal) {
  ForkingCluster cluster(/*seed=*/1, kSenderJournalBytes);
  cluster.environment.run_for(3s);
  const auto log = cluster.replicas[0].log;
  const auto ledger = cluster.replicas[0].ledger;
  ASSERT_EQ(start_first_run(cluster).value().status, CommandStatus::kDone);
  cluster.publish_frame({1, 0}, 0);
  cluster.environment.run_for(3s);
  ASSERT_EQ(start_first_run(cluster).value().status, CommandStatus::kDone);

  recover_from_copy(cluster, log, ledger);
  const CommandResult result = start_first_run(cluster).value();
  EXPECT_EQ(result.status, CommandStatus::kRefused);
  EXPECT_EQ(result.message, "run 1 is still active: stop it first");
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

  start_first_run(cluster);
  cluster.publish_frame({1, 0}, 0);
  const PublishedFrame& frame = cluster.checker.frames.at(0);
  cluster.environment.run_for(10s);
  EXPECT_EQ(frame.outcomes, std::set{Outcome::kSaved});
  EXPECT_EQ(frame.delivery_count, 1);
}

}  // namespace
}  // namespace tfb::simulation
