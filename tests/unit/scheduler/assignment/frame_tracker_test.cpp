#include "scheduler/assignment/frame_tracker.h"

#include "cluster_fixture.h"

namespace tfb {
namespace {

TEST(FrameTrackerTest, StrayIdsOfASenderDoNotDisplaceItsOtherPieces) {
  const ClusterState state = make_running_cluster(2, {1});
  FrameTracker tracker(state, state.partitions[0], Timing{});
  const TimePoint now(1h);
  tracker.begin_run(now);
  SenderStatus status{.sender_id = SenderId{0}, .run_id = kRunId};
  for (FrameId id = 1'000'000; id < 1'040'000; id += 2) status.pieces.push_back({id});
  status.pieces.push_back({5});
  tracker.record_pieces(status, now);

  EXPECT_LT(tracker.get_frames().size(), 20'000);
  EXPECT_EQ(
      tracker.record_pieces({.sender_id = SenderId{1}, .run_id = kRunId, .pieces = {{5}}}, now),
      std::vector<FrameId>{5});
}

TEST(FrameTrackerTest, ListsTheOldestFramesByTheirEarliestPiece) {
  const ClusterState state = make_running_cluster(2, {1});
  FrameTracker tracker(state, state.partitions[0], Timing{});
  const TimePoint now(1h);
  tracker.begin_run(now);
  tracker.record_pieces({SenderId{0}, {}, kRunId, {{1, 0, 300ms}, {2, 0, 200ms}, {3, 0, 0ms}}},
                        now);
  tracker.record_pieces({SenderId{1}, {}, kRunId, {{3, 0, 400ms}}}, now);
  EXPECT_EQ(tracker.list_oldest_frames(now - 300ms, 10), (std::vector<FrameId>{1, 3}));
  EXPECT_EQ(tracker.list_oldest_frames(now, 1), std::vector<FrameId>{3});
  tracker.remove_frames({3, 3});
  EXPECT_EQ(tracker.list_oldest_frames(now, 10), (std::vector<FrameId>{1, 2}));
}

TEST(FrameTrackerTest, TracksTheBacklogOfADeadlineAtAHighRate) {
  const ClusterState state = make_running_cluster(2, {1});
  FrameTracker tracker(state, state.partitions[0], Timing{});
  const TimePoint now(1h);
  tracker.set_frame_rate(20'000);
  tracker.begin_run(now);
  SenderStatus status{.sender_id = SenderId{0}, .run_id = kRunId};
  for (FrameId id = 0; id < 40'000; ++id) status.pieces.push_back({id});
  tracker.record_pieces(status, now);
  status.sender_id = SenderId{1};
  EXPECT_EQ(tracker.record_pieces(status, now).size(), 40'000);
}

TEST(FrameTrackerTest, CountsARepeatedPieceOnceInALongStatus) {
  const ClusterState state = make_running_cluster(2, {1});
  FrameTracker tracker(state, state.partitions[0], Timing{});
  const TimePoint now(1h);
  tracker.begin_run(now);
  SenderStatus status{.sender_id = SenderId{0}, .run_id = kRunId};
  PieceRangeWriter writer(status.pieces);
  std::vector<FrameId> frame_ids;
  for (FrameId index = 0; index < 200; ++index) {
    frame_ids.push_back(index ^ 3);  // As with a readout's jitter.
    writer.append_piece({frame_ids.back(), frame_ids.back()});
    if (index % 3 == 0) writer.append_piece({frame_ids.back(), 1000});
  }
  EXPECT_TRUE(tracker.record_pieces(status, now).empty());
  status.sender_id = SenderId{1};
  EXPECT_EQ(tracker.record_pieces(status, now), frame_ids);
  for (const FrameId id : frame_ids) EXPECT_EQ(tracker.get_frame(id).payload_bytes, 2 * id);
}

TEST(FrameTrackerTest, NamesLateReadoutsIfTheFramesExpireOutOfOrder) {
  const ClusterState state = make_running_cluster(3, {1});
  FrameTracker tracker(state, state.partitions[0], Timing{});
  const TimePoint now(1h);
  tracker.begin_run(now);
  SenderStatus status{.sender_id = SenderId{0}, .run_id = kRunId, .pieces = {{96}, {97}}};
  status.latest_piece = {.frame_id = 97};
  tracker.record_pieces(status, now);
  tracker.remove_frames({97, 97});
  const std::vector late_senders{SenderId{1}, SenderId{2}};
  for (const SenderId sender_id : late_senders) {
    status = {.sender_id = sender_id, .run_id = kRunId};
    status.latest_piece = {.frame_id = 50};
    tracker.record_pieces(status, now + 1s);
  }
  EXPECT_EQ(tracker.list_responsible_senders(tracker.get_frames().at(96)), late_senders);
}

}  // namespace
}  // namespace tfb
