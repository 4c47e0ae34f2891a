#include "scheduler/distribution/view_publisher.h"

#include "cluster_fixture.h"
#include "recorded_output.h"

namespace tfb {
namespace {

struct ViewOutput : RecordedOutput {
  void send_to_node(ConnectionId /*connection*/, ByteView message) override {
    views.push_back(std::get<ReceiverView>(decode<ReceiverMessage>(message).value()));
  }

  std::vector<ReceiverView> views;
};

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

}  // namespace
}  // namespace tfb
