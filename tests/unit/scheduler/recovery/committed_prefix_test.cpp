#include "scheduler/recovery/committed_prefix.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "cluster_fixture.h"
#include "scheduler/leader/leader.h"

namespace tfb {
namespace {

constexpr std::uint64_t kSnapshotIndex = 1000;

// Each entry after the snapshot has one ledger record.
class CommittedPrefixTest : public testing::Test {
 protected:
  void append_command(std::uint64_t term, const Command& command,
                      std::optional<std::uint64_t> uncommitted_entry_count = {}) {
    log_.entries.push_back(
        {term, EntryType::kCommand,
         encode(CommandBatch{.commands = {command},
                             .uncommitted_entry_count = uncommitted_entry_count})});
  }

  void append_drops(std::uint64_t term, int count) {
    for (; count > 0; --count, ++frame_id_) {
      append_command(term, DropFrames{kRunId, {frame_id_, frame_id_}, Outcome::kNoCredit});
    }
  }

  // `record_count` and the result count from the snapshot.
  std::uint64_t count_kept_entries(std::uint64_t record_count) const {
    return find_committed_index(log_, state_.record_count + record_count) - kSnapshotIndex;
  }

  const ClusterState state_ = make_running_cluster(2, {1});
  StoredConsensusState log_{.snapshot = {{1, kSnapshotIndex}, {}, encode(state_)}};
  FrameId frame_id_ = 0;
};

TEST_F(CommittedPrefixTest, EndsWithTheLedger) {
  append_drops(2, 20);
  EXPECT_EQ(count_kept_entries(17), 17);
  EXPECT_EQ(count_kept_entries(20), 20);
  EXPECT_EQ(count_kept_entries(100), 20);
  EXPECT_EQ(find_committed_index(make_bootstrap_state(), 0), 1);
}

TEST_F(CommittedPrefixTest, HasWhatTheLastLeaderMustHaveCommitted) {
  append_drops(2, 20);
  EXPECT_EQ(count_kept_entries(0), 20 - kMaxUncommittedEntryCount);
  append_drops(3, 2);
  EXPECT_EQ(count_kept_entries(0), 20);
}

TEST_F(CommittedPrefixTest, HasARunStartOnlyIfALaterEntryShowsItsCommit) {
  append_command(2, RunChanged{{kRunId, RunState::kStopping, 0, 0}}, 0);
  append_command(2, RunChanged{{kRunId, RunState::kStopped, 0, 0}}, 0);
  append_command(
      2, RunChanged{{kRunId + 1, RunState::kRunning, 0, {}, state_.partitions[0].run.senders}}, 0);
  EXPECT_EQ(count_kept_entries(0), 2);
  append_command(2, ReceiverChanged{ReceiverId{0}, false, false, 5}, 1);
  EXPECT_EQ(count_kept_entries(0), 2);
  append_command(2, ReceiverChanged{ReceiverId{0}, false, false, 6}, 1);
  EXPECT_EQ(count_kept_entries(0), 5);
}

TEST_F(CommittedPrefixTest, HasTheEntriesThatARestorationCanCorrect) {
  append_command(2, ReceiverChanged{ReceiverId{0}, false, false, 5});
  append_command(2, AssignFrame{{kRunId, 0}, ReceiverId{0}, state_.receivers[0].incarnation, 1, 1});
  EXPECT_EQ(count_kept_entries(0), 2);
  append_command(2, RunChanged{{kRunId, RunState::kStopping, 0, 5}});
  EXPECT_EQ(count_kept_entries(0), 2);
}

}  // namespace
}  // namespace tfb
