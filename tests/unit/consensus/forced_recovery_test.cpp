// Forced recoveries that are repeated, compete, or discard the end of the survivor's log.
#include <gmock/gmock.h>

#include "base/codec.h"
#include "consensus/messages.h"
#include "simulated_cluster.h"

namespace tfb {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class RepeatedRecoveryTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.run_until_healthy());
    cluster_.run_for(50ms);
  }

  SimulatedReplica& get_replica(ReplicaIndex index) { return cluster_.get_replica(index); }

  void stop_cluster() {
    cluster_.is_submitting = false;
    cluster_.run_for(10ms);
    for (ReplicaIndex index = 0; index < 3; ++index) get_replica(index).stop_process();
  }

  void force_replica(ReplicaIndex index, const ForcedRecoveryOptions& options = {}) {
    SimulatedReplica& replica = get_replica(index);
    if (replica.is_running()) replica.stop_process();
    prepare_forced_recovery(replica.disk, options);
    replica.start_process();
  }

  void expect_refusal(ReplicaIndex index) {
    const StoredConsensusState disk = get_replica(index).disk;
    cluster_.is_checking_application = false;
    get_replica(index).start_process();
    EXPECT_THAT([&] { cluster_.run_for(100ms); },
                ThrowsMessage<std::runtime_error>(HasSubstr("forced recovery continued from")));
    EXPECT_GE(get_replica(index).disk.get_last_entry(), disk.get_last_entry());
    EXPECT_EQ(get_replica(index).disk.metadata.forced_recovery, disk.metadata.forced_recovery);
  }

  SimulatedCluster cluster_{{.snapshot_interval_entries = 10'000}};
};

TEST_F(RepeatedRecoveryTest, AReplicaWithEntriesThatTheFirstRecoveryLackedIsRefused) {
  const StoredConsensusState old_disk = get_replica(0).disk;
  cluster_.run_for(50ms);
  stop_cluster();
  get_replica(0).disk = old_disk;
  for (int count = 0; count < 3; ++count) {
    force_replica(0);
    cluster_.run_for(20ms);
  }
  expect_refusal(1);
}

TEST_F(RepeatedRecoveryTest, ReplicasWithoutLostEntriesJoinAfterEachRecovery) {
  stop_cluster();
  force_replica(0);
  get_replica(1).start_process();
  cluster_.run_for(200ms);
  get_replica(1).stop_process();
  cluster_.run_for(10ms);
  force_replica(0);
  cluster_.run_for(20ms);
  cluster_.is_submitting = true;
  for (const ReplicaIndex index : {1, 2}) get_replica(index).start_process();
  EXPECT_TRUE(cluster_.run_until_healthy());
}

TEST_F(RepeatedRecoveryTest, OfTwoForcedReplicasTheEarlierExits) {
  stop_cluster();
  get_replica(0).disk.metadata.term += 5;
  force_replica(0, {.unix_time = 1s});
  cluster_.run_for(20ms);
  get_replica(0).stop_process();
  force_replica(1, {.unix_time = 2s});
  cluster_.run_for(20ms);
  expect_refusal(0);
  EXPECT_TRUE(get_replica(1).consensus->is_leader());
}

class CompetingRecoveryTest : public RepeatedRecoveryTest {
 protected:
  // Replica 2 is forced last by the clocks, but only 0 and 1 are started.
  void SetUp() override {
    RepeatedRecoveryTest::SetUp();
    stop_cluster();
    get_replica(2).disk.metadata.term += 1000;
    prepare_forced_recovery(get_replica(2).disk, {.unix_time = 60s});
    force_replica(0, {.unix_time = 1s});
    get_replica(1).start_process();
    cluster_.run_for(500ms);
    cluster_.is_checking_application = false;
  }

  // The terms of the two recoveries differ, so the error identifies the replica.
  void expect_exit(ReplicaIndex index) {
    std::string message;
    try {
      cluster_.run_for(1s);
    } catch (const std::runtime_error& error) {
      message = error.what();
    }
    EXPECT_THAT(message, HasSubstr("the consensus log ends at term=" +
                                   std::to_string(get_replica(index).disk.get_last_entry().term)));
  }
};

TEST_F(CompetingRecoveryTest, LaterRecoveryYieldsToOneThatHasAMajority) {
  get_replica(2).start_process();
  expect_exit(2);
}

TEST_F(CompetingRecoveryTest, RecoveryThatHasHadAMajorityWaitsForIt) {
  for (const ReplicaIndex index : {0, 1}) get_replica(index).stop_process();
  for (const ReplicaIndex index : {0, 2}) get_replica(index).start_process();
  cluster_.run_for(1s);
  get_replica(1).start_process();
  expect_exit(2);
}

TEST_F(CompetingRecoveryTest, RecoveryThatHasLostItsMajorityYieldsToItsReplacement) {
  for (const ReplicaIndex index : {0, 1}) get_replica(index).stop_process();
  get_replica(1).disk = {};
  get_replica(1).restart_record = {};
  for (const ReplicaIndex index : {0, 2}) get_replica(index).start_process();
  cluster_.run_for(1s);
  get_replica(1).start_process();
  expect_exit(0);
}

class ServingRecoveryTest : public CompetingRecoveryTest {
 protected:
  void start_serving_replica(ReplicaIndex index, SenderService service = {.has_served = true}) {
    get_replica(index).start_process();
    cluster_.run_for(100ms);
    ASSERT_TRUE(get_replica(index).consensus->is_leader());
    get_replica(index).consensus->record_sender_service(service);
  }

  void cut_links_of_replica(ReplicaIndex index) {
    for (ReplicaIndex peer = 0; peer < 3; ++peer) {
      if (peer == index) continue;
      cluster_.set_link_cut(peer, index, true);
      cluster_.set_link_cut(index, peer, true);
    }
    cluster_.run_for(10ms);  // Delivers the messages that were sent before the cut.
  }
};

TEST_F(ServingRecoveryTest, ReturningMajorityYieldsToALaterRecoveryThatServesSenders) {
  for (const ReplicaIndex index : {0, 1}) get_replica(index).stop_process();
  start_serving_replica(2);
  cut_links_of_replica(2);
  for (const ReplicaIndex index : {0, 1}) get_replica(index).start_process();
  cluster_.run_for(500ms);
  cluster_.set_link_cut(0, 2, false);
  cluster_.set_link_cut(1, 2, false);
  EXPECT_NO_THROW(cluster_.run_for(500ms));
  cluster_.heal_links();
  expect_exit(0);
}

TEST_F(ServingRecoveryTest, MajorityThatServesSendersOutlastsALaterRecoveryThatServesFewOfThem) {
  get_replica(0).consensus->record_sender_service({100, true});
  cluster_.run_for(100ms);
  cut_links_of_replica(2);
  start_serving_replica(2);
  // Replica 0 learns of its former process's service from replica 1.
  get_replica(0).stop_process();
  get_replica(0).start_process();
  cluster_.run_for(500ms);
  cluster_.set_link_cut(2, 0, false);
  cluster_.set_link_cut(2, 1, false);
  EXPECT_NO_THROW(cluster_.run_for(500ms));
  cluster_.heal_links();
  expect_exit(2);
}

TEST_F(ServingRecoveryTest, CutOffMajorityYieldsToALaterRecoveryThatHasServedMostSenders) {
  get_replica(0).consensus->record_sender_service({100, true});
  cluster_.run_for(100ms);
  cut_links_of_replica(2);
  start_serving_replica(2, {200, true});
  cluster_.set_link_cut(0, 2, false);
  cluster_.set_link_cut(1, 2, false);
  EXPECT_NO_THROW(cluster_.run_for(500ms));
  cluster_.heal_links();
  expect_exit(0);
}

TEST_F(ServingRecoveryTest, LaterRecoveryYieldsToAMajorityThatHasTakenItsSendersBack) {
  cut_links_of_replica(2);
  start_serving_replica(2, {200, true});
  get_replica(0).consensus->record_sender_service({300, true});
  cluster_.run_for(100ms);
  cluster_.set_link_cut(2, 0, false);
  cluster_.set_link_cut(2, 1, false);
  EXPECT_NO_THROW(cluster_.run_for(500ms));
  cluster_.heal_links();
  expect_exit(2);
}

// Both lead the same term, which the simulated cluster does not allow, so the test drives them.
TEST_F(RepeatedRecoveryTest, OfTwoReplicasThatAreForcedFromEqualLogsOneExits) {
  stop_cluster();
  for (const ReplicaIndex index : {0, 1}) force_replica(index, {.unix_time = 1s + index * 1us});
  std::map<ReplicaIndex, Bytes> statuses;
  cluster_.message_observer = [&](ReplicaIndex, ByteView bytes) {
    const auto message = decode<ConsensusMessage>(bytes).value();
    statuses[get_replica_index(message.header.source)].assign(bytes.begin(), bytes.end());
  };
  for (const ReplicaIndex index : {0, 1}) get_replica(index).consensus->advance_time(cluster_.now);
  const auto deliver_status = [&](ReplicaIndex source) {
    return get_replica(1 - source)
        .consensus->receive_message(source, statuses[source], cluster_.now);
  };
  EXPECT_TRUE(deliver_status(0));
  EXPECT_THAT([&] { deliver_status(1); },
              ThrowsMessage<std::runtime_error>(HasSubstr("forced recovery continued from")));
}

TEST_F(RepeatedRecoveryTest, ReplicasThatHaveTheDiscardedEntriesReplaceThem) {
  stop_cluster();
  const std::uint64_t committed_index = get_replica(0).disk.get_last_entry().index - 5;
  cluster_.committed_commands.resize(cluster_.committed_commands.size() - 5);
  force_replica(0, {.committed_index = committed_index});
  cluster_.is_submitting = true;
  for (const ReplicaIndex index : {1, 2}) get_replica(index).start_process();
  ASSERT_TRUE(cluster_.run_until_healthy());
  EXPECT_EQ(get_replica(1).disk.entries.at(committed_index).term,
            get_replica(0).consensus->get_term());
}

TEST_F(RepeatedRecoveryTest, AReplicaWhoseSnapshotHasADiscardedEntryIsRefused) {
  stop_cluster();
  StoredConsensusState& disk = get_replica(1).disk;
  const EntryId last_entry = disk.get_last_entry();
  apply_storage_write(
      disk, CompactionWrite{
                {last_entry, {{make_raft_id(1, 5), true}}, get_replica(1).create_snapshot()}});
  force_replica(0, {.committed_index = last_entry.index - 1});
  expect_refusal(1);
}

TEST(RepeatedCommandTest, ItRenewsOnlyTheTimeOfAPreparedRecovery) {
  StoredConsensusState state = make_bootstrap_state();
  prepare_forced_recovery(state, {.unix_time = 1s});
  StoredConsensusState expected = state;
  expected.metadata.forced_recovery.unix_time = 2s;
  prepare_forced_recovery(state, {.unix_time = 2s});
  EXPECT_TRUE(state == expected);
}

TEST(ReorderedReplicaTest, ReplicasThatRestartUnderOtherIndexesRecover) {
  SimulatedCluster cluster({});
  ASSERT_TRUE(cluster.run_until_healthy());
  for (ReplicaIndex index = 0; index < 3; ++index) cluster.get_replica(index).stop_process();
  std::swap(cluster.get_replica(0).disk, cluster.get_replica(1).disk);
  std::swap(cluster.get_replica(0).restart_record, cluster.get_replica(1).restart_record);
  for (ReplicaIndex index = 0; index < 3; ++index) cluster.get_replica(index).start_process();
  EXPECT_TRUE(cluster.run_until_healthy());
}

}  // namespace
}  // namespace tfb
