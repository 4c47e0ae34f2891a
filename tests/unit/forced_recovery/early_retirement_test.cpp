// A receiver is retired soon after a silent partition, while it still offers a saved frame.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "replica_copy.h"

namespace tfb::simulation {
namespace {

class EarlyRetirementTest : public testing::Test {
 protected:
  // Another receiver delivers the frame, and then the retired one does.
  void retire_owner(Duration partition_age) {
    cluster_.environment.run_for(3s);
    for (ForkingReceiver& receiver : cluster_.receivers) receiver.has_worker = false;
    const StartRunRequest start{.first_frame_id = 0, .allow_unready_receivers = true};
    ASSERT_EQ(cluster_.execute_command({"start", start}, 20s).status, CommandStatus::kDone);
    cluster_.environment.run_for(1s);
    cluster_.publish_frame({1, 0}, 0);
    cluster_.environment.run_for(100ms);
    const auto owner = std::ranges::find_if(
        cluster_.receivers, [](const ForkingReceiver& receiver) { return receiver.has_copy(0); });
    ASSERT_NE(owner, cluster_.receivers.end());
    // The delay extends the simulator's connection timeout of 2 s to that of a real connection.
    const PathCondition partition{.is_blocked = true, .delay = 2s};
    cluster_.network.add_rule({{}, {&*owner}, partition});
    cluster_.network.add_rule({{&*owner}, {}, partition});
    for (ForkingReceiver& receiver : cluster_.receivers) receiver.has_worker = &receiver != &*owner;

    cluster_.environment.run_for(partition_age);
    const RetireRequest retirement{{{owner->get_name()}}};
    ASSERT_EQ(cluster_.execute_command({"retire", retirement}, 20s).status, CommandStatus::kDone);
    cluster_.environment.run_until([&] { return get_frame().delivery_count > 0; }, 20s);
    ASSERT_EQ(get_frame().delivery_count, 1);
    ASSERT_EQ(get_frame().unmarked_delivery_count, 0);
    owner->has_worker = true;
    cluster_.environment.run_for(100ms);
    ASSERT_EQ(get_frame().delivery_count, 2);
  }

  const PublishedFrame& get_frame() const { return cluster_.checker.frames.at(0); }

  ForkingCluster cluster_{/*seed=*/1, kSenderJournalBytes};
};

TEST_F(EarlyRetirementTest, SecondDeliveryIsMarkedOnceTheReceiverHasNoticedThePartition) {
  ASSERT_NO_FATAL_FAILURE(retire_owner(7s));
  EXPECT_EQ(get_frame().unmarked_delivery_count, 0);
}

// An expected failure: the receiver's connections have not timed out yet.
TEST_F(EarlyRetirementTest, KnownIssueSecondDeliveryIsUnmarkedJustAfterASilentPartition) {
  ASSERT_NO_FATAL_FAILURE(retire_owner(3s));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_frame().unmarked_delivery_count, 0), "unmarked");
}

}  // namespace
}  // namespace tfb::simulation
