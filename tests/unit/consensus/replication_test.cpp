#include <gtest/gtest.h>

#include "consensus/snapshot_transfer.h"
#include "simulated_cluster.h"

namespace tfb {
namespace {

TEST(ReplicationTest, FollowersApplyOneLinkDelayAfterTheCommit) {
  SimulatedCluster cluster({});
  ASSERT_TRUE(cluster.run_until_healthy());
  for (int trial = 0; trial < 20; ++trial) {
    cluster.is_submitting = false;
    cluster.run_for(cluster.draw_delay(20ms));
    const std::size_t command_count = cluster.command_terms.size();
    cluster.is_submitting = true;
    ASSERT_TRUE(cluster.run_until([&] { return cluster.command_terms.size() > command_count; }));
    cluster.is_submitting = false;
    ASSERT_TRUE(
        cluster.run_until([&] { return cluster.committed_commands.back() == command_count; }, 3ms));
    cluster.run_for(3 * cluster.options.link_delay / 2);
    for (ReplicaIndex index = 0; index < 3; ++index) {
      EXPECT_EQ(cluster.get_replica(index).applied_count, cluster.committed_commands.size());
    }
  }
}

TEST(ReplicationTest, CommitNeedsADurableMajority) {
  SimulatedCluster cluster({});
  ASSERT_TRUE(cluster.run_until_healthy());
  cluster.get_replica(1).is_disk_stalled = cluster.get_replica(2).is_disk_stalled = true;
  EXPECT_FALSE(cluster.run_until_commit(500ms));
  cluster.get_replica(1).is_disk_stalled = false;
  EXPECT_TRUE(cluster.run_until_commit(20ms));
}

TEST(ReplicationTest, CompactionWaitsForTheLedger) {
  SimulatedCluster cluster({.snapshot_interval_entries = 64});
  ASSERT_TRUE(cluster.run_until_healthy());
  SimulatedReplica& replica = cluster.get_replica(1);
  replica.ledger_limit = replica.applied_count;
  cluster.run_for(1s);
  EXPECT_GT(replica.disk.entries.size(), 900U);
  EXPECT_LT(cluster.get_replica(2).disk.entries.size(), 80U);
  replica.ledger_limit = UINT64_MAX;
  cluster.run_for(20ms);
  EXPECT_LT(replica.disk.entries.size(), 80U);
}

TEST(ReplicationTest, LargeSnapshotsAndBacklogsTravelInBoundedMessages) {
  SimulatedCluster cluster({.snapshot_interval_entries = 500,
                            .snapshot_padding_bytes = std::size_t{3} << 20,
                            .entry_padding_bytes = 4096});
  ASSERT_TRUE(cluster.run_until_healthy());
  SimulatedReplica& follower = cluster.get_replica(2);
  follower.pause_process(1400ms);
  ASSERT_TRUE(cluster.run_until_healthy());
  cluster.run_for(50ms);
  EXPECT_EQ(follower.restore_count, 1U);
  EXPECT_GT(follower.applied_count + 5, cluster.committed_commands.size());
  EXPECT_LT(cluster.max_message_bytes, kMaxConsensusPayloadBytes + 1024);
}

TEST(ReplicationTest, LeaderReportsLagAndReachability) {
  SimulatedCluster cluster({});
  ASSERT_TRUE(cluster.run_until_healthy());
  ASSERT_EQ(cluster.get_leader_index(), 0U);
  cluster.get_replica(2).pause_process(1s);
  cluster.run_for(200ms);
  const auto members = cluster.get_replica(0).consensus->get_members();
  EXPECT_TRUE(members[1].is_reachable);
  EXPECT_LT(members[1].lag_entry_count, 5U);
  EXPECT_FALSE(members[2].is_reachable);
  EXPECT_NEAR(static_cast<double>(members[2].lag_entry_count), 200, 5);
}

// The transfer takes longer than the library's timeout for an installation.
TEST(ReplicationTest, SnapshotIsSentOnceWithinAWindowAndResumesAfterALoss) {
  constexpr std::size_t kSnapshotBytes = std::size_t{14} << 20;
  SimulatedCluster cluster(
      {.snapshot_interval_entries = 500, .snapshot_padding_bytes = kSnapshotBytes});
  ASSERT_TRUE(cluster.run_until_healthy());
  ASSERT_EQ(cluster.get_leader_index(), 0U);
  SimulatedReplica& follower = cluster.get_replica(2);
  follower.stop_process();
  follower.disk = {};
  cluster.run_for(700ms);
  cluster.is_submitting = false;
  std::size_t sent_bytes = 0;
  std::size_t received_bytes = 0;
  cluster.message_observer = [&](ReplicaIndex source, ByteView bytes) {
    const MessageBody body = decode_consensus_message(bytes, source, 3).value().body;
    if (const auto* progress = std::get_if<SnapshotProgress>(&body))
      received_bytes = progress->received_bytes;
    if (const auto* chunk = std::get_if<SnapshotChunk>(&body)) {
      sent_bytes += chunk->data.size();
      EXPECT_LT(chunk->offset, received_bytes + SnapshotSender::kWindowBytes);
    }
  };
  follower.start_process();
  for (const std::size_t cut_bytes : {kSnapshotBytes / 3, 2 * kSnapshotBytes / 3}) {
    ASSERT_TRUE(cluster.run_until([&] { return received_bytes > cut_bytes; }));
    cluster.set_link_cut(0, 2, true);
    cluster.run_for(10ms);
    cluster.heal_links();
  }
  ASSERT_TRUE(cluster.run_until([&] { return follower.restore_count == 1; }));
  cluster.run_for(2s);
  EXPECT_LT(sent_bytes, kSnapshotBytes + 3 * SnapshotSender::kWindowBytes);
  cluster.message_observer = {};
  cluster.is_submitting = true;
  EXPECT_TRUE(cluster.run_until_healthy());
}

}  // namespace
}  // namespace tfb
