#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "recovery/forking_cluster.h"

namespace tfb::simulation {
namespace {

// Replicas 0 and 1 have served after a forced recovery, and are paused. They cannot reach
// replica 2.
class AbandonedRecoveryTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.environment.run_for(3s);
    for (ForkingReplica& replica : replicas_) replica.kill_process();
    replicas_[1].wipe_disk();
    replicas_[0].force_recovery();
    for (const int index : {0, 1}) replicas_[index].start_process();
    cluster_.environment.run_for(5s);
    for (const int index : {0, 1}) replicas_[index].get_process()->pause_execution();
    block_paths({&replicas_[2]}, {&replicas_[0], &replicas_[1]});
  }

  void force_last_replica() {
    replicas_[2].force_recovery();
    replicas_[2].start_process();
    cluster_.environment.run_for(5s);
    ASSERT_EQ(count_recorded_losses(replicas_[0]), 0);
    ASSERT_EQ(count_recorded_losses(replicas_[2]), 1);
  }

  void resume_abandoned_replicas() {
    for (const int index : {0, 1}) replicas_[index].get_process()->resume_execution();
    cluster_.environment.run_for(5s);
  }

  void block_paths(const HostSet& left, const HostSet& right) {
    cluster_.network.add_rule({left, right, {.is_blocked = true}});
    cluster_.network.add_rule({right, left, {.is_blocked = true}});
  }

  static std::ptrdiff_t count_recorded_losses(const ForkingReplica& replica) {
    return std::ranges::count_if(replica.ledger, [](const LedgerRecord& record) {
      const auto* event = std::get_if<ConditionObserved>(&record.event);
      return event != nullptr && event->condition == NodeCondition::kDecisionsLost;
    });
  }

  ForkingCluster cluster_{/*seed=*/1, kSenderJournalBytes};
  std::deque<ForkingReplica>& replicas_ = cluster_.replicas;
};

TEST_F(AbandonedRecoveryTest, TakesTheNodesOnlyOnceTheServingRecoveryHasFailed) {
  force_last_replica();
  resume_abandoned_replicas();
  EXPECT_EQ(count_recorded_losses(replicas_[0]), 0);
  replicas_[2].kill_process();
  cluster_.environment.run_for(5s);
  EXPECT_EQ(count_recorded_losses(replicas_[0]), 1);
}

TEST_F(AbandonedRecoveryTest, PausedSendersDoNotCountAsServed) {
  force_last_replica();
  resume_abandoned_replicas();
  for (const ForkingSender& sender : cluster_.senders) sender.get_process()->pause_execution();
  replicas_[2].kill_process();
  cluster_.environment.run_for(5s);
  EXPECT_EQ(count_recorded_losses(replicas_[0]), 1);
}

TEST_F(AbandonedRecoveryTest, ServingRecoveryContinuesAboveTheViewsOfOneThatHasEnded) {
  HostSet senders;
  for (const ForkingSender& sender : cluster_.senders) senders.insert(&sender);
  block_paths(senders, {&replicas_[0], &replicas_[1]});
  force_last_replica();
  cluster_.receivers[0].kill_process();  // Its next process presents its point to all replicas.
  cluster_.receivers[0].start_process();
  resume_abandoned_replicas();
  ASSERT_EQ(count_recorded_losses(replicas_[0]), 1);
  replicas_[0].kill_process();
  replicas_[1].kill_process();
  cluster_.environment.run_for(5s);
  EXPECT_EQ(count_recorded_losses(replicas_[2]), 2);
}

// An expected failure: no sender shows the abandoned replicas that another recovery serves.
TEST_F(AbandonedRecoveryTest, KnownIssueOneThatReachesNoSenderTakesTheReceivers) {
  HostSet senders;
  for (const ForkingSender& sender : cluster_.senders) senders.insert(&sender);
  block_paths(senders, {&replicas_[0], &replicas_[1]});
  force_last_replica();
  // The next processes present their points to all replicas.
  for (ForkingReceiver& receiver : cluster_.receivers) {
    receiver.kill_process();
    receiver.start_process();
  }
  const auto result = std::make_shared<std::optional<CommandResult>>();
  const StartRunRequest request{.first_frame_id = 0, .allow_unready_receivers = true};
  replicas_[2].submit_command({"start", request}, result);
  cluster_.environment.run_for(3s);
  ASSERT_TRUE(result->has_value());
  const RunId run_id = result->value().run.run_id;
  const auto build_frame = [&](FrameId frame_id) {
    cluster_.publish_frame({run_id, frame_id}, frame_id);
    cluster_.environment.run_for(3s);
    return cluster_.checker.frames.at(frame_id).delivery_count;
  };
  ASSERT_EQ(build_frame(0), 1);

  resume_abandoned_replicas();
  const auto delivery_count = build_frame(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(delivery_count, 1), "delivery_count");
  EXPECT_GE(count_recorded_losses(replicas_[0]), 1);
}

}  // namespace
}  // namespace tfb::simulation
