#include "scheduler/distribution/view_publisher.h"

#include "cluster_fixture.h"
#include "recorded_output.h"

namespace tfb {
namespace {

struct ViewOutput : RecordedOutput {
  void send_to_node(ConnectionId /*connection*/, ByteView message) override {
    views.push_back(std::get<ReceiverView>(decode<ReceiverMessage>(message).value()));
  }
  bool is_node_congested(ConnectionId /*connection*/) const override { return is_congested; }

  std::vector<ReceiverView> views;
  bool is_congested = false;
};

TEST(ViewPublisher, ViewStatesASlowPathWhileItsDelayIdlesTheReceiversSlots) {
  ClusterState state = make_running_cluster(1, {400});
  state.receivers[0].profile.slot_count = 8;
  ViewOutput output;
  ViewPublisher publisher(state, output);
  publisher.add_subscriber(ConnectionId{1}, {state.receivers[0].profile.name});
  const auto is_path_slow = [&](Duration round_trip) {
    output.views.clear();
    publisher.record_round_trip(ConnectionId{1}, round_trip);
    publisher.mark_changed(ReceiverId{0});
    publisher.send_views({}, [](PartitionIndex) { return 0.0; });
    return output.views.at(0).timestamp.has_slow_path;
  };
  EXPECT_FALSE(is_path_slow(1ms));
  EXPECT_TRUE(is_path_slow(25ms));
  EXPECT_FALSE(is_path_slow(1ms));
  state.receivers[0].capacity_hz = 20;
  EXPECT_FALSE(is_path_slow(25ms));
}

TEST(ViewPublisher, ReceiverWithALostPointGetsNoViewUntilTheLossIsRecorded) {
  ClusterState state = make_running_cluster(1, {1});
  ViewOutput output;
  ViewPublisher publisher(state, output);
  const NodeKnowledge knowledge{.position = 2, .epoch_id = EpochId{9}};
  publisher.add_subscriber(ConnectionId{1}, {state.receivers[0].profile.name, knowledge});
  publisher.send_views({}, [](PartitionIndex) { return 0.0; });
  EXPECT_TRUE(output.views.empty());
  BeginRestoration beginning{EpochId{1}};
  beginning.lost_points.add_point(knowledge.get_point());
  Effects effects;
  ASSERT_TRUE(apply_command(state, beginning, effects));
  ASSERT_TRUE(apply_command(state, EndRestoration{}, effects));
  publisher.send_views({}, [](PartitionIndex) { return 0.0; });
  EXPECT_GT(output.views.at(0).loss_position, knowledge.position);
}

TEST(ViewPublisher, ReceiverThatDoesNotReadGetsOnlyTheLatestViewAfterwards) {
  ClusterState state = make_running_cluster(1, {1});
  ViewOutput output;
  ViewPublisher publisher(state, output);
  publisher.add_subscriber(ConnectionId{1}, {state.receivers[0].profile.name});
  for (const bool is_congested : {true, true, false, false}) {
    output.is_congested = is_congested;
    if (is_congested) {
      ++state.position;
      publisher.mark_changed(ReceiverId{0});
    }
    publisher.send_views({}, [](PartitionIndex) { return 0.0; });
    EXPECT_FALSE(publisher.has_views_to_send());
    ASSERT_EQ(output.views.size(), is_congested ? 0 : 1);
  }
  EXPECT_EQ(output.views[0].position, state.position);
}

}  // namespace
}  // namespace tfb
