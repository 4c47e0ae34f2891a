// Which of several runs a receiver belongs to, after assignments, starts and registrations.
#include "base/codec.h"
#include "cluster_fixture.h"

namespace tfb {
namespace {

constexpr ReceiverId kSharedId{1};

// Run 1 selects every receiver, and has lost kSharedId to `run unassign`.
class ReceiverSelectionTest : public testing::Test {
 protected:
  void begin_cluster(std::uint32_t format_version = kStateFormatVersion) {
    format_version_ = format_version;
    apply(ListSenders{{"a", "b"}});
    register_receiver(0);
    register_receiver(1);
    apply(RunChanged{make_run(1, 0)});
    apply(AssignReceivers{0, {kSharedId}});
  }

  void apply(const Command& command) {
    Effects effects;
    ASSERT_TRUE(apply_command(state_, command, effects, format_version_));
  }

  static RunInfo make_run(RunId run_id, PartitionIndex index) {
    RunInfo run{run_id, RunState::kRunning, 0, {}, {static_cast<SenderId>(index)}};
    if (index == 1) run.receivers.excluded_name_patterns = {"receiver-0"};
    run.partition_index = index;
    return run;
  }

  void stop_run(RunId run_id) {
    apply(RunChanged{{.run_id = run_id, .state = RunState::kStopping, .end_frame_id = 0}});
    apply(RunChanged{{.run_id = run_id}});
  }

  void register_receiver(std::size_t index) {
    RegisterReceiver registration = make_registration(index);
    registration.process_token = state_.position + 1;
    if (index < state_.receivers.size())
      registration.previous_incarnation = state_.receivers[index].incarnation;
    apply(registration);
  }

  RunId get_run_id(ReceiverId id) const {
    const PartitionState* owner = state_.find_owner(state_.get_receiver(id));
    return owner == nullptr ? 0 : owner->run.run_id;
  }

  ClusterState state_;
  std::uint32_t format_version_ = kStateFormatVersion;
};

TEST_F(ReceiverSelectionTest, UnassignmentOutlastsAnotherRunAndEndsWithTheNextStart) {
  begin_cluster();
  apply(RunChanged{make_run(2, 1)});
  stop_run(2);
  register_receiver(1);
  EXPECT_EQ(get_run_id(kSharedId), 0);
  apply(ContinueRun{1, make_run(3, 0)});
  EXPECT_EQ(get_run_id(kSharedId), 0);
  apply(RunChanged{{.run_id = 1}});  // The continuation has made it stopping.
  stop_run(3);
  apply(RunChanged{make_run(4, 0)});
  EXPECT_EQ(get_run_id(kSharedId), 4);
}

TEST_F(ReceiverSelectionTest, UnassignmentOfFormat4OutlastsAnotherRun) {
  begin_cluster(4);
  format_version_ = kStateFormatVersion;
  apply(BeginTerm{.term = 1, .epoch_id = EpochId{1}, .base_state = encode(state_)});
  apply(RunChanged{make_run(2, 1)});
  stop_run(2);
  register_receiver(1);
  EXPECT_EQ(get_run_id(kSharedId), 0);
}

TEST_F(ReceiverSelectionTest, SnapshotOfFormat4GetsTheRetirementsAndTheReceiversOfStoppedRuns) {
  begin_cluster(4);
  const ReceiverRecord& owner = state_.receivers[0];
  apply(AssignFrame{{1, 0}, ReceiverId{0}, owner.incarnation, 1, UINT64_MAX, 64, 64});
  apply(SaveFrame{{1, 0}, state_.frames.at({1, 0}).attempt});
  apply(RunChanged{{.run_id = 1, .state = RunState::kStopping, .end_frame_id = 1}});
  apply(RunChanged{{.run_id = 1}});
  apply(ReceiverChanged{kSharedId, false, /*is_retired=*/true, 1});
  state_.receivers[1].retirement_position = 0;  // The snapshot lacks it.
  const LogPosition position = state_.position;
  format_version_ = kStateFormatVersion;
  apply(BeginTerm{.term = 1, .epoch_id = EpochId{1}, .base_state = encode(state_)});
  EXPECT_GT(state_.receivers[1].retirement_position, position);
  EXPECT_EQ(state_.receivers[0].stopped_run_ids, std::vector<RunId>{1});
}

TEST_F(ReceiverSelectionTest, FrameOfAJobThatFormat4HasRetiredIsNotRecordedAsLost) {
  begin_cluster(4);
  RegisterReceiver registration = make_registration(2);
  registration.profile.is_job = true;
  registration.profile.retire_after = 5s;
  apply(registration);
  const auto assign_frame = [&](FrameKey key, ReceiverId id) {
    const ReceiverRecord& owner = state_.get_receiver(id);
    apply(AssignFrame{key, id, owner.incarnation, owner.assignment_count + 1, UINT64_MAX, 64, 64});
  };
  const ReceiverId job_id{2};
  const ReceiverId owner_id{0};
  const FrameKey job_key{1, 0};
  const FrameKey other_key{1, 1};
  for (const auto& [key, id] : {std::pair(job_key, job_id), std::pair(other_key, owner_id)}) {
    assign_frame(key, id);
    apply(SaveFrame{key, state_.frames.at(key).attempt});
  }
  apply(ReceiverChanged{job_id, false, /*is_retired=*/true, 1});
  apply(RemoveReceiver{job_id, state_.get_receiver(job_id).incarnation});
  assign_frame(job_key, owner_id);
  format_version_ = kStateFormatVersion;
  apply(BeginTerm{.term = 1, .epoch_id = EpochId{1}, .base_state = encode(state_)});
  for (const FrameKey key : {job_key, other_key})
    apply(ReleaseFrame{key, state_.get_receiver(owner_id).incarnation, ReleaseResult::kLost});
  EXPECT_TRUE(state_.frames.contains(job_key));
  EXPECT_FALSE(state_.frames.contains(other_key));
}

TEST_F(ReceiverSelectionTest, HoldersClaimTheBackupsThatFormat4MayHaveReplaced) {
  begin_cluster(4);
  const LogPosition last_position = state_.position;
  format_version_ = kStateFormatVersion;
  apply(BeginTerm{.term = 1, .epoch_id = EpochId{1}, .base_state = encode(state_)});
  EXPECT_GT(state_.receivers.at(0).replacement_position, last_position);
}

TEST_F(ReceiverSelectionTest, AssignmentEndsAnUnassignment) {
  begin_cluster();
  apply(AssignReceivers{1, {kSharedId}});
  apply(ContinueRun{1, make_run(3, 0)});
  register_receiver(1);
  EXPECT_EQ(get_run_id(kSharedId), 3);
}

TEST_F(ReceiverSelectionTest, AssignmentOutlastsARegistrationBetweenAStopAndARestart) {
  begin_cluster();
  apply(RunChanged{make_run(2, 1)});
  apply(AssignReceivers{2, {ReceiverId{0}}});
  stop_run(2);
  register_receiver(0);
  apply(SetPendingRun{PendingRun{make_run(3, 1)}, 1});
  apply(RunChanged{make_run(3, 1)});
  EXPECT_EQ(get_run_id(ReceiverId{0}), 3);
}

TEST_F(ReceiverSelectionTest, UnassignmentAfterAStopOutlastsARestart) {
  begin_cluster();
  stop_run(1);
  apply(AssignReceivers{0, {ReceiverId{0}}});
  apply(SetPendingRun{PendingRun{make_run(3, 0)}, 0});
  apply(RunChanged{make_run(3, 0)});
  EXPECT_EQ(get_run_id(ReceiverId{0}), 0);
}

TEST_F(ReceiverSelectionTest, NewReceiverJoinsTheMatchingRunThatStartedLast) {
  begin_cluster();
  apply(RunChanged{make_run(2, 1)});
  apply(ContinueRun{1, make_run(3, 0)});
  register_receiver(2);
  EXPECT_EQ(get_run_id(ReceiverId{2}), 2);
}

}  // namespace
}  // namespace tfb
