#include <gtest/gtest.h>

#include "replica_copy.h"
#include "scheduler/recovery/committed_prefix.h"

namespace tfb::simulation {
namespace {

void restart_leader(ForkingCluster& cluster) {
  const auto is_leader = [](const ForkingReplica& replica) {
    return replica.find_replica()->is_leader();
  };
  const auto leader = std::ranges::find_if(cluster.replicas, is_leader);
  ASSERT_NE(leader, cluster.replicas.end());
  leader->kill_process();
  leader->start_process();
  ASSERT_TRUE(cluster.environment.run_until(
      [&] {
        return cluster.are_all_replicas_voters() &&
               std::ranges::any_of(cluster.replicas, is_leader);
      },
      10s));
  cluster.environment.run_for(10ms);
}

ClusterState get_state(const ForkingCluster& cluster) {
  return load_final_state(cluster.replicas[0].log);
}

void start_run(ForkingCluster& cluster, RunId run_id) {
  const StartRunRequest start{.run_id = run_id, .allow_unready_receivers = true};
  ASSERT_EQ(cluster.execute_command({"start", start}, 10s).status, CommandStatus::kDone);
}

// One test has both parts, because the elections take most of its time.
TEST(ForgottenEpoch, StaysPartOfTheHistoryForAReturningSenderAndForAnOldReplica) {
  ForkingCluster cluster(/*seed=*/1, kSenderJournalBytes);
  const auto set_workers = [&](bool has_worker) {
    for (ForkingReceiver& receiver : cluster.receivers) receiver.has_worker = has_worker;
  };
  set_workers(false);
  cluster.environment.run_for(3s);
  ASSERT_NO_FATAL_FAILURE(start_run(cluster, 1));
  cluster.publish_frame({1, 0}, 0);
  cluster.environment.run_for(100ms);
  ASSERT_EQ(cluster.checker.frames.at(0).outcomes, std::set{Outcome::kSaved});
  const StoredConsensusState old_log = cluster.replicas[0].log;
  const LogPoint point = get_state(cluster).get_point();
  // The senders miss the release of frame 0.
  for (const ForkingSender& sender : cluster.senders) sender.kill_process();
  set_workers(true);
  cluster.environment.run_for(1s);
  for (std::size_t count = 0; count < PointSet::kMaxEpochCount + 2; ++count) {
    ASSERT_NO_FATAL_FAILURE(restart_leader(cluster));
  }
  ASSERT_EQ(get_state(cluster).lineage.earlier_points.find_last_point(point), nullptr);

  for (ForkingSender& sender : cluster.senders) sender.start_process();
  cluster.environment.run_for(10s);
  cluster.publish_frame({1, 1}, 1);
  cluster.environment.run_for(10s);
  EXPECT_EQ(get_state(cluster).decision_loss.command_count, 0);
  for (const auto& [serial, frame] : cluster.checker.frames) {
    EXPECT_EQ(frame.outcomes, std::set{Outcome::kSaved}) << serial;
    EXPECT_EQ(frame.delivery_count, 1) << serial;
  }
  for (const ForkingSender& sender : cluster.senders) EXPECT_TRUE(sender.pieces.empty());
  EXPECT_TRUE(get_state(cluster).frames.empty());

  ASSERT_EQ(cluster.execute_command({"stop", StopRunRequest{}}, 10s).status, CommandStatus::kDone);
  ASSERT_NO_FATAL_FAILURE(start_run(cluster, 2));
  cluster.environment.run_for(1s);
  recover_from_copy(cluster, old_log, {});
  const RunInfo run = cluster.get_status().run;
  EXPECT_EQ(run.run_id, 2);
  EXPECT_TRUE(run.is_active());
}

// Otherwise a forgotten epoch of one fork would count as part of the other.
TEST(EpochBranch, ChangesWithEachRecoveryAndWithNoElection) {
  ForkingCluster cluster(/*seed=*/1, kSenderJournalBytes);
  const auto get_branch = [&] { return get_branch_id(get_state(cluster).lineage.epoch_id); };
  cluster.environment.run_for(3s);
  std::set branch_ids{get_branch()};
  const StoredConsensusState old_log = cluster.replicas[0].log;
  ASSERT_NO_FATAL_FAILURE(restart_leader(cluster));
  EXPECT_TRUE(branch_ids.contains(get_branch()));
  for (int count = 0; count < 2; ++count) {
    recover_from_copy(cluster, old_log, {});
    EXPECT_TRUE(branch_ids.insert(get_branch()).second);
  }
  for (const ForkingReplica& replica : cluster.replicas) replica.kill_process();
  for (ForkingReplica& replica : cluster.replicas) replica.start_process();
  cluster.environment.run_for(5s);
  EXPECT_TRUE(branch_ids.insert(get_branch()).second);
}

TEST(EpochBranch, ForgottenEpochsEndWhereTheirLogHasLeftThem) {
  const auto make_point = [](std::uint64_t branch_id, std::uint64_t index, LogPosition position) {
    return LogPoint{EpochId{branch_id << kBranchShift | index}, position};
  };
  PointSet points;
  points.add_point(make_point(1, 1, 100));
  points.add_point(make_point(1, 2, 200));
  for (std::uint64_t index = 0; index < PointSet::kMaxEpochCount; ++index)
    points.add_point(make_point(2, index, 1000 + index));
  PointSet copy;
  copy.add_points(points);
  EXPECT_EQ(copy.branch_ends.size(), 1);
  EXPECT_TRUE(copy.contains_point(make_point(1, 1, 100)));
  EXPECT_TRUE(copy.contains_point(make_point(1, 2, 200)));
  EXPECT_FALSE(copy.contains_point(make_point(1, 2, 201)));
  EXPECT_FALSE(copy.contains_point(make_point(3, 1, 100)));
}

}  // namespace
}  // namespace tfb::simulation
