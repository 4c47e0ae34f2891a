// Later releases must keep reading tests/samples/scheduler-v1.log. Its snapshot is a ClusterState,
// and its last entry is a CommandBatch with one command of each type of format version 1.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include "base/codec.h"
#include "base/mapped_file.h"
#include "consensus/log_format.h"
#include "scheduler/state/cluster_state.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::Pair;

class SchedulerSampleTest : public testing::Test {
 protected:
  const MappedFile file_{TFB_SAMPLE_DIRECTORY "/scheduler-v1.log", O_RDONLY, PROT_READ};
  const DecodedLog log_ = decode_log(file_.get_bytes());
  ClusterState state_ = decode_version3_state(log_.state.snapshot.data, 1).value();
};

TEST_F(SchedulerSampleTest, SnapshotOfVersion1IsRead) {
  EXPECT_EQ(log_.damage_offset, std::nullopt);
  EXPECT_EQ(state_.format_version, 1U);
  EXPECT_EQ(state_.position, 10U);
  EXPECT_EQ(state_.record_count, 9U);
  EXPECT_EQ(state_.partitions[0].run.run_id, 7U);
  EXPECT_EQ(state_.partitions[0].run.first_frame_id, 100U);
  EXPECT_EQ(state_.partitions[0].counters.saved_bytes, 120U);
  EXPECT_EQ(state_.senders.at(0).profile.name, "sender-0");
  const ReceiverRecord& receiver = state_.get_receiver(state_.receiver_ids.at("receiver-0"));
  EXPECT_THAT(receiver.profile.labels, ElementsAre(Pair("rack", "a")));
  EXPECT_EQ(receiver.capacity_hz, 0.5);
  EXPECT_EQ(receiver.assignment_count, 3U);
  EXPECT_THAT(receiver.frames, ElementsAre(FrameKey{7, 100}, FrameKey{7, 101}, FrameKey{7, 102}));
  EXPECT_TRUE(state_.frames.at({7, 100}).is_saved);
  EXPECT_EQ(state_.frames.at({7, 101}).attempt, AttemptId{5});
  EXPECT_EQ(state_.history.find_outcome({7, 111}), Outcome::kNoCredit);
  EXPECT_EQ(state_.replica_addresses.at(1).address, "replica-1:7400");
}

TEST_F(SchedulerSampleTest, CommandsOfVersion1ApplyToTheSnapshot) {
  const CommandBatch batch = decode<CommandBatch>(log_.state.entries.at(0).data, 1).value();
  EXPECT_EQ(batch.format_version, 1U);
  EXPECT_EQ(batch.unix_time, 1'800'000'000s);
  ASSERT_EQ(batch.commands.size(), 16U);
  Effects effects;
  for (std::size_t index = 0; index < batch.commands.size(); ++index) {
    EXPECT_EQ(batch.commands[index].index(), index);
    EXPECT_TRUE(apply_command(state_, batch.commands[index], effects)) << "index=" << index;
  }
  EXPECT_EQ(state_.senders.at(1).profile.name, "sender-1");
  EXPECT_EQ(state_.find_frame({7, 100}), nullptr);
  EXPECT_EQ(state_.frames.at({7, 101}).receiver_id, std::nullopt);
  EXPECT_TRUE(state_.frames.at({7, 102}).is_saved);
  EXPECT_EQ(state_.frames.at({7, 103}).frame_bytes, 192U);
  EXPECT_EQ(state_.frames.at({7, 103}).payload_bytes, 150U);
  EXPECT_EQ(state_.history.find_outcome({7, 105}), Outcome::kMissingPiece);
  EXPECT_EQ(state_.partitions[0].run.end_frame_id, 200U);
  EXPECT_TRUE(state_.receivers.at(0).is_shutting_down);
  EXPECT_TRUE(state_.receivers.at(1).is_draining);
  EXPECT_FALSE(state_.receivers.at(1).is_retired);
  EXPECT_EQ(state_.receivers.at(1).condition, NodeCondition::kBrokenPath);
  EXPECT_EQ(state_.replica_addresses.at(2).address, "replica-2:7400");
}

}  // namespace
}  // namespace tfb
