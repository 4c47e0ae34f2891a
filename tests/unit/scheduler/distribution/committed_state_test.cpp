#include "scheduler/distribution/committed_state.h"

#include "cluster_fixture.h"
#include "protocol/frame_group.h"
#include "recorded_output.h"

namespace tfb {
namespace {

// The recent drops name senders by id, and another sender list gives the ids to others.
struct CommittedStateTest : testing::Test {
  CommittedStateTest() { committed.restore_snapshot(encode(make_running_cluster(2, {1}))); }

  void apply_commands(std::vector<Command> commands) {
    committed.apply_entry(encode(CommandBatch{.commands = std::move(commands)}), true, now);
  }
  std::size_t count_recent_drops() const {
    return committed.get_drops().list_recent_drops(now).size();
  }

  const TimePoint now{1h};
  const DropFrames drop{kRunId, {0, 0}, Outcome::kMissingPiece, {SenderId{1}}};
  Timing timing;
  FarmMonitor farm{timing};
  RecordedOutput output;
  CommittedState committed{farm, timing, output};
};

TEST_F(CommittedStateTest, SnapshotWithOtherSendersEndsTheRecentDrops) {
  apply_commands({drop});
  committed.restore_snapshot(encode(committed.get_state()));
  EXPECT_EQ(count_recent_drops(), 1);
  committed.restore_snapshot(encode(make_running_cluster(1, {1})));
  EXPECT_EQ(count_recent_drops(), 0);
}

TEST_F(CommittedStateTest, SenderListEndsADropOfTheSameEntry) {
  apply_commands({drop, ListSenders{{"other"}}});
  EXPECT_EQ(count_recent_drops(), 0);
}

TEST_F(CommittedStateTest, WithheldRevocationIsSentIfTheReceiverDoesNotAnswerIt) {
  constexpr ReceiverId kReceiver{0};
  constexpr FrameKey kFrame{kRunId, 0};
  ClusterState initial_state = make_running_cluster(1, {100});
  initial_state.receivers[0].profile.slot_count = 8;
  committed.restore_snapshot(encode(initial_state));
  farm.set_estimates({.frame_rate_hz = 10 * kMinGroupingRateHz});
  committed.get_view_filter().set_replicas({.replica_index = 0, .replica_count = 3}, 0);
  const ClusterState& state = committed.get_state();
  ReceiverReport report{kReceiver, state.receivers[0].incarnation};
  report.view_echoes = {{{.replica_index = 1}}};
  const auto report_current_view = [&] {
    ++report.sequence;
    report.view_position = state.position;
    ASSERT_TRUE(farm.record_report(report, /*is_direct=*/true, now));
    committed.record_report(report, now);
  };
  report_current_view();
  apply_commands({AssignFrame{kFrame, kReceiver, report.incarnation, 1, 8, 64, 64}});
  report_current_view();

  apply_commands({RevokeAttempt{kFrame, state.frames.at(kFrame).attempt}});

  ViewFilter& filter = committed.get_view_filter();
  EXPECT_EQ(filter.take_unanswered_receiver(now + timing.replica_timeout - 1ms), std::nullopt);
  EXPECT_EQ(filter.take_unanswered_receiver(now + timing.replica_timeout), kReceiver);
}

}  // namespace
}  // namespace tfb
