#include "scheduler/distribution/committed_state.h"

#include "cluster_fixture.h"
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
  committed.restore_snapshot(committed.create_snapshot());
  EXPECT_EQ(count_recent_drops(), 1);
  committed.restore_snapshot(encode(make_running_cluster(1, {1})));
  EXPECT_EQ(count_recent_drops(), 0);
}

TEST_F(CommittedStateTest, SenderListEndsADropOfTheSameEntry) {
  apply_commands({drop, ListSenders{{"other"}}});
  EXPECT_EQ(count_recent_drops(), 0);
}

}  // namespace
}  // namespace tfb
