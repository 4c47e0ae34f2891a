// All replicas are restored from copies, and only an absent receiver knows a saved frame of run 1.
#include <gtest/gtest.h>

#include "recovery/forking_cluster.h"

namespace tfb::simulation {
namespace {

constexpr Duration kTimeout = 20s;

class LostFrameScenario {
 public:
  LostFrameScenario() {
    cluster.environment.run_for(3s);
    std::vector<std::pair<StoredConsensusState, std::vector<LedgerRecord>>> copies;
    for (const ForkingReplica& replica : cluster.replicas)
      copies.emplace_back(replica.log, replica.ledger);
    save_frame();
    owner->kill_process();
    for (ForkingReplica& replica : cluster.replicas) replica.kill_process();
    clear_nodes();
    for (ForkingReplica& replica : cluster.replicas) {
      std::tie(replica.log, replica.ledger) = copies.at(replica.index);
      replica.start_process();
    }
    cluster.environment.run_for(5s);
  }

  ForkingReplica& get_leader() {
    const auto leader = std::ranges::find_if(cluster.replicas, [](const ForkingReplica& host) {
      return host.find_replica() != nullptr && host.find_replica()->is_leader();
    });
    require_property(leader != cluster.replicas.end(), "no replica leads");
    return *leader;
  }

  RunId start_run() {
    const StartRunRequest request{.first_frame_id = 0, .allow_unready_receivers = true};
    const CommandResult result = cluster.execute_command({"start", request}, kTimeout);
    require_property(result.status == CommandStatus::kDone, "run start: {}", result.message);
    return result.run.run_id;
  }

  void expect_delivery_as_late_frame() {
    cluster.environment.run_for(10s);
    EXPECT_EQ(cluster.checker.frames.at(0).delivery_count, 1);
    EXPECT_TRUE(std::ranges::any_of(get_leader().ledger, [](const LedgerRecord& record) {
      const auto* release = std::get_if<FrameReleased>(&record.event);
      return release != nullptr && release->key == FrameKey{1, 0} && release->is_late &&
             release->result == ReleaseResult::kReconstructed;
    }));
    EXPECT_EQ(start_run(), 2);
  }

  ForkingCluster cluster{/*seed=*/1, kSenderJournalBytes};
  ForkingReceiver* owner = nullptr;

 private:
  void save_frame() {
    for (ForkingReceiver& receiver : cluster.receivers) receiver.has_worker = false;
    start_run();
    cluster.publish_frame({1, 0}, 0);
    cluster.environment.run_for(200ms);
    for (ForkingReceiver& receiver : cluster.receivers) {
      if (!receiver.slots.empty()) owner = &receiver;
    }
    require_property(owner != nullptr && owner->slots.begin()->second.was_offered,
                     "no receiver offers the frame");
  }

  // All but the owner restart with empty disks, and with workers.
  void clear_nodes() {
    for (ForkingSender& sender : cluster.senders) {
      sender.kill_process();
      sender.pieces.clear();
      sender.stored_state.clear();
      std::ranges::fill(sender.journal, 0);
      sender.start_process();
    }
    for (ForkingReceiver& receiver : cluster.receivers) {
      receiver.kill_process();
      receiver.has_worker = true;
      if (&receiver == owner) continue;
      std::ranges::fill(receiver.journal, 0);
      receiver.start_process();
    }
  }
};

TEST(LateReceiver, FrameIsDeliveredOnlyOnceTheLeaderHasListedIt) {
  LostFrameScenario scenario;
  Network& network = scenario.cluster.network;
  const auto rule =
      network.add_rule({{scenario.owner}, {&scenario.get_leader()}, {.is_blocked = true}});
  scenario.owner->start_process();
  scenario.cluster.environment.run_for(5s);
  EXPECT_EQ(scenario.cluster.checker.frames.at(0).delivery_count, 0);
  network.remove_rule(rule);
  scenario.expect_delivery_as_late_frame();
}

TEST(LateReceiver, FrameIsListedIfTheLeaderFailsAfterAnyOfItsRecords) {
  bool is_delivered = false;
  for (std::size_t record_count = 0; !is_delivered; ++record_count) {
    SCOPED_TRACE(record_count);
    LostFrameScenario scenario;
    ForkingReplica& leader = scenario.get_leader();
    const std::size_t end_count = leader.applied_records.size() + record_count;
    scenario.owner->start_process();
    Environment& environment = scenario.cluster.environment;
    environment.run_for(10ms);
    for (const Duration end_time = environment.get_time() + kTimeout;
         leader.applied_records.size() < end_count; environment.run_for(100us)) {
      ASSERT_LT(environment.get_time(), end_time);
    }
    is_delivered = scenario.cluster.checker.frames.at(0).delivery_count > 0;
    leader.kill_process();
    scenario.cluster.environment.run_for(1s);
    leader.start_process();
    scenario.expect_delivery_as_late_frame();
  }
}

}  // namespace
}  // namespace tfb::simulation
