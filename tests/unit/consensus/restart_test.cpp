// Restarts with and without a RestartRecord. The cluster fails a test if any committed command is
// replaced, or if a term has two leaders.
#include <gmock/gmock.h>

#include "base/codec.h"
#include "consensus/messages.h"
#include "simulated_cluster.h"

namespace tfb {
namespace {

// Replica 0 leads at first.
class RestartTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.run_until_healthy());
    cluster_.run_for(100ms);
  }

  SimulatedCluster cluster_{{}};
  SimulatedReplica& leader_ = cluster_.get_replica(0);
  SimulatedReplica& follower_ = cluster_.get_replica(1);
  SimulatedReplica& other_follower_ = cluster_.get_replica(2);
};

TEST_F(RestartTest, TwoOfThreeCommitAfterEitherOrBothRestart) {
  other_follower_.stop_process();
  using Replicas = std::vector<SimulatedReplica*>;
  for (const Replicas& replicas :
       {Replicas{&follower_}, Replicas{&leader_}, Replicas{&leader_, &follower_}}) {
    for (SimulatedReplica* replica : replicas) replica->stop_process();
    cluster_.run_for(300ms);
    for (SimulatedReplica* replica : replicas) replica->start_process();
    ASSERT_TRUE(cluster_.run_until_commit(100ms));
  }
}

TEST_F(RestartTest, DiskWithoutARecordDoesNotVote) {
  other_follower_.stop_process();
  follower_.stop_process();
  follower_.restart_record = {};
  follower_.start_process();
  EXPECT_FALSE(cluster_.run_until_commit(2s));
}

TEST_F(RestartTest, DiskThatLacksOneAcknowledgedEntryDoesNotVoteAtAnyLaterStart) {
  other_follower_.stop_process();
  ASSERT_TRUE(cluster_.run_until([&] {
    return !follower_.disk.entries.empty() &&
           follower_.disk.get_last_entry() == follower_.restart_record.durable_entry;
  }));
  follower_.disk.entries.pop_back();
  for (int start_count = 0; start_count < 2; ++start_count) {
    follower_.stop_process();
    follower_.start_process();
    EXPECT_FALSE(cluster_.run_until_commit(1s));
    EXPECT_FALSE(leader_.consensus->get_members()[1].is_voter);
  }
}

TEST_F(RestartTest, VoteSurvivesARestartBeforeItsTermIsSynced) {
  std::vector<bool> grants;
  cluster_.message_observer = [&](ReplicaIndex, ByteView bytes) {
    const MessageBody body = decode<ConsensusMessage>(bytes).value().body;
    if (const auto* result = std::get_if<VoteResult>(&body)) grants.push_back(result->is_granted);
  };
  const std::uint64_t term = leader_.consensus->get_term() + 1;
  const RaftId voter = follower_.restart_record.id;
  for (const ReplicaIndex candidate : {0, 2}) {
    const ConsensusMessage request{{cluster_.get_replica(candidate).restart_record.id, voter, term},
                                   VoteRequest{{term - 1, 1'000'000}}};
    ASSERT_TRUE(follower_.consensus->receive_message(candidate, encode(request), cluster_.now));
    follower_.stop_process();
    follower_.start_process();
  }
  EXPECT_THAT(grants, testing::ElementsAre(true, false));
}

TEST_F(RestartTest, ResumedReplicaHasNoCurrentStateBeforeItHearsALeader) {
  follower_.stop_process();
  cluster_.run_for(20ms);
  const std::uint64_t committed_count = cluster_.committed_commands.size();
  cluster_.set_link_cut(0, 1, true);
  follower_.start_process();
  const auto has_current_state = [&] { return follower_.consensus->has_current_state(); };
  EXPECT_FALSE(cluster_.run_until(has_current_state, 10ms));
  cluster_.heal_links();
  ASSERT_TRUE(cluster_.run_until(has_current_state));
  EXPECT_GE(follower_.applied_count, committed_count);
}

TEST_F(RestartTest, RecoveryNeedsNoCheckOnlyIfEveryReplicaHasItsRecord) {
  cluster_.is_recovery_check_passing = false;
  for (const bool has_record : {true, false}) {
    for (SimulatedReplica* replica : {&follower_, &other_follower_}) {
      replica->stop_process();
      replica->disk = {};
    }
    if (!has_record) follower_.restart_record = {};
    follower_.start_process();
    other_follower_.start_process();
    EXPECT_EQ(cluster_.run_until_healthy(has_record ? 100ms : 1000ms), has_record);
  }
}

TEST_F(RestartTest, RecordsDoNotProveALaggingLogComplete) {
  cluster_.is_recovery_check_passing = false;
  other_follower_.stop_process();
  cluster_.run_for(5ms);
  other_follower_.start_process();
  // The second start shows that a process with a new id passes the bound on.
  for (int start_count = 0; start_count < 2; ++start_count) {
    for (SimulatedReplica* replica : {&leader_, &follower_}) {
      replica->stop_process();
      replica->disk = {};
      replica->start_process();
    }
    EXPECT_FALSE(cluster_.run_until_commit(1s));
  }
}

TEST(SingleReplicaRestartTest, LeadsInAHigherTerm) {
  SimulatedCluster cluster({.replica_count = 1});
  ASSERT_TRUE(cluster.run_until_healthy());
  SimulatedReplica& replica = cluster.get_replica(0);
  const std::uint64_t term = replica.consensus->get_term();
  replica.stop_process();
  replica.start_process();
  ASSERT_TRUE(cluster.run_until_commit());
  EXPECT_EQ(replica.consensus->get_term(), term + 1);
}

}  // namespace
}  // namespace tfb
