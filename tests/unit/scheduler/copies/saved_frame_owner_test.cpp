// Which receiver gets a saved frame that leaves its owner, beside other runs.
#include <gmock/gmock.h>

#include "base/codec.h"
#include "cluster_fixture.h"
#include "scheduler/copies/waiting_frames.h"
#include "scheduler/leader/operator_requests.h"
#include "scheduler/leader/receiver_scanner.h"
#include "scheduler/leader/wait_requests.h"

namespace tfb {
namespace {

using testing::AnyOf;
using testing::Each;

constexpr RunId kPhysicsId = 1;
constexpr RunId kCalibrationId = 2;
constexpr RunId kNextId = 3;
constexpr std::uint32_t kOwnerCount = 5;
constexpr std::uint32_t kOwnerSlotCount = 8;
constexpr FrameKey kPhysicsKey{kPhysicsId, 0};
constexpr FrameKey kCalibrationKey{kCalibrationId, 0};

// Commands commit at once. No attempt completes, and no frame is released, unless a test does that.
class SavedFrameOwnerTest : public testing::Test {
 protected:
  SavedFrameOwnerTest() {
    begin_term({});
    commit_command(ListSenders{{"0", "1"}});
    for (const SenderId id : {SenderId{0}, SenderId{1}})
      commit_command(RegisterSender{id, {std::to_string(to_integer(id))}, 1});
    for (std::uint32_t index = 0; index < kOwnerCount; ++index) start_receiver(index);
  }

  void begin_term(ClusterState state) {
    scanner_.reset();
    proposer_.emplace(std::move(state), BeginTerm{++term_}, farm_, Timing{}, now_, now_);
    scanner_.emplace(*proposer_, farm_, Timing{}, now_);
  }

  void commit_command(const Command& command) {
    ASSERT_TRUE(proposer_->propose_command(command, now_)) << "command " << command.index();
  }

  void start_receiver(std::uint32_t index, std::uint64_t slot_bytes = kSlotBytes) {
    RegisterReceiver registration = make_registration(index);
    registration.profile.slot_count = kOwnerSlotCount;
    registration.profile.slot_bytes = slot_bytes;
    registration.process_token = ++sequence_;
    if (index < get_state().receivers.size())
      registration.previous_incarnation = get_receiver(index).incarnation;
    commit_command(registration);
    down_indexes_.erase(index);
  }

  // Each partition has one sender. `receiver_indexes` is a character class.
  void start_run(RunId run_id, PartitionIndex partition_index,
                 const std::string& receiver_indexes) {
    commit_command(RunChanged{{.run_id = run_id,
                               .state = RunState::kRunning,
                               .senders = {static_cast<SenderId>(partition_index)},
                               .receivers = {{"receiver-[" + receiver_indexes + "]"}},
                               .partition_index = partition_index}});
  }

  void start_both_runs() {
    start_run(kPhysicsId, 0, "012");
    start_run(kCalibrationId, 1, "34");
  }

  void stop_run(RunId run_id) {
    commit_command(RunChanged{
        {.run_id = run_id, .state = RunState::kStopping, .end_frame_id = frame_counts_[run_id]}});
    commit_command(RunChanged{{.run_id = run_id}});
  }

  void save_frames(RunId run_id, std::uint32_t index, std::size_t frame_count = 1,
                   std::uint64_t frame_bytes = 1024) {
    for (; frame_count > 0; --frame_count) {
      const FrameKey key{run_id, frame_counts_[run_id]++};
      const std::uint64_t number = get_receiver(index).assignment_count + 1;
      commit_command(AssignFrame{key, ReceiverId{index}, get_receiver(index).incarnation, number,
                                 number, frame_bytes, frame_bytes});
      commit_command(SaveFrame{key, get_state().frames.at(key).attempt});
    }
  }

  void retire_receiver(std::uint32_t index) {
    down_indexes_.insert(index);
    commit_command(ReceiverChanged{ReceiverId{index}, false, /*is_retired=*/true, 1});
  }

  void advance_by(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      for (const SenderId id : up_sender_ids_)
        farm_.record_status({.sender_id = id, .position = get_state().position}, now_);
      for (std::uint32_t index = 0; index < kOwnerCount; ++index) {
        if (!down_indexes_.contains(index)) send_report(index);
      }
      scanner_->advance_time(0, now_);
      proposer_->advance_time(now_);
      proposer_->take_commands(SIZE_MAX);
    }
  }

  // These return -1 without a receiver.
  int get_owner(FrameKey key) const {
    const std::optional<ReceiverId> id = get_state().frames.at(key).receiver_id;
    return id ? static_cast<int>(to_integer(*id)) : -1;
  }
  int get_move_target(FrameKey key) const {
    const auto move = get_state().moves.find(key);
    return move == get_state().moves.end() ? -1
                                           : static_cast<int>(to_integer(move->second.receiver_id));
  }

  std::vector<int> list_owners(RunId run_id) {
    std::vector<int> owners(frame_counts_[run_id]);
    for (FrameId id = 0; id < owners.size(); ++id) owners[id] = get_owner({run_id, id});
    return owners;
  }

  const ClusterState& get_state() const { return proposer_->get_state(); }
  const ReceiverRecord& get_receiver(std::uint32_t index) const {
    return get_state().receivers.at(index);
  }

  TimePoint now_{1h};
  FarmMonitor farm_{Timing{}};
  std::optional<CommandProposer> proposer_;
  std::optional<ReceiverScanner> scanner_;
  std::set<std::uint32_t> down_indexes_;
  std::vector<SenderId> up_sender_ids_{SenderId{0}, SenderId{1}};
  std::map<std::uint32_t, ReceiverReport>
      reports_;  // What each receiver reports beside its credit.

 private:
  void send_report(std::uint32_t index) {
    const ReceiverRecord& receiver = get_receiver(index);
    ReceiverReport report = reports_[index];
    report.receiver_id = ReceiverId{index};
    report.incarnation = receiver.incarnation;
    report.sequence = ++sequence_;
    report.view_position = get_state().position;
    report.credit_limit = receiver.assignment_count + kOwnerSlotCount - receiver.frames.size();
    farm_.record_report(report, true, now_);
    proposer_->handle_receiver_change(ReceiverId{index}, now_);
  }

  std::map<RunId, FrameId> frame_counts_;
  std::uint64_t sequence_ = 0;
  std::uint64_t term_ = 0;
};

TEST_F(SavedFrameOwnerTest, FramesOfAStoppedRunFollowItsReceiversIntoAnotherRun) {
  start_both_runs();
  save_frames(kCalibrationId, 4, 3);
  stop_run(kCalibrationId);
  commit_command(AssignReceivers{kPhysicsId, {ReceiverId{3}}});
  retire_receiver(4);
  advance_by(100ms);
  EXPECT_THAT(list_owners(kCalibrationId), Each(3));
}

TEST_F(SavedFrameOwnerTest, FramesGoToAnActiveRunOnceTheirOwnReceiversAreDown) {
  start_both_runs();
  save_frames(kCalibrationId, 4, 3);
  stop_run(kCalibrationId);
  advance_by(100ms);
  down_indexes_.insert(3);
  farm_.record_receiver_disconnect(ReceiverId{3});
  retire_receiver(4);
  advance_by(500ms);
  EXPECT_THAT(list_owners(kCalibrationId), Each(-1)) << "receiver-3 may only be reconnecting";
  advance_by(4s);
  EXPECT_THAT(list_owners(kCalibrationId), Each(AnyOf(0, 1, 2)));
}

TEST_F(SavedFrameOwnerTest, FramesSkipOwnReceiversThatAreDrainedUnassignedOrTooSmall) {
  start_run(kPhysicsId, 0, "0");
  start_receiver(3, /*slot_bytes=*/512);
  start_run(kCalibrationId, 1, "1234");
  save_frames(kCalibrationId, 4);
  commit_command(ReceiverChanged{ReceiverId{1}, /*is_draining=*/true, false, 1});
  commit_command(AssignReceivers{0, {ReceiverId{2}}});
  retire_receiver(4);
  advance_by(100ms);
  EXPECT_EQ(get_owner(kCalibrationKey), 0);
}

TEST_F(SavedFrameOwnerTest, FramesWaitForTheFullReceiversOfTheirOwnRun) {
  start_both_runs();
  save_frames(kCalibrationId, 4);
  save_frames(kCalibrationId, 3, kOwnerSlotCount);
  retire_receiver(4);
  advance_by(1s);
  ASSERT_EQ(get_owner(kCalibrationKey), -1);
  commit_command(ReleaseFrame{{kCalibrationId, 1}, get_receiver(3).incarnation});
  advance_by(10ms);
  EXPECT_EQ(get_owner(kCalibrationKey), 3);
}

TEST_F(SavedFrameOwnerTest, RunThatReusesThePartitionGetsNoFrameOfTheFormerOne) {
  start_run(kPhysicsId, 0, "012");
  save_frames(kPhysicsId, 2, 4);
  stop_run(kPhysicsId);
  start_run(kCalibrationId, 0, "34");
  start_run(kNextId, 1, "0");
  retire_receiver(2);
  begin_term(decode<ClusterState>(encode(get_state())).value());
  advance_by(200ms);
  EXPECT_THAT(list_owners(kPhysicsId), testing::UnorderedElementsAre(0, 0, 1, 1));
}

TEST_F(SavedFrameOwnerTest, RestartOfAReceiverMakesItTheOwnerOfAWaitingFrame) {
  start_run(kPhysicsId, 0, "01");
  start_receiver(0, /*slot_bytes=*/512);
  save_frames(kPhysicsId, 1);
  retire_receiver(1);
  advance_by(1s);
  ASSERT_EQ(get_owner(kPhysicsKey), -1);
  start_receiver(0);
  advance_by(100ms);
  EXPECT_EQ(get_owner(kPhysicsKey), 0);
}

TEST_F(SavedFrameOwnerTest, FrameThatFitsDoesNotWaitBehindManyThatFitNowhere) {
  start_receiver(0, /*slot_bytes=*/512);
  start_run(kPhysicsId, 0, "01234");
  for (std::uint32_t index = 1; index < 4; ++index) save_frames(kPhysicsId, index, kOwnerSlotCount);
  save_frames(kPhysicsId, 4, 1, /*frame_bytes=*/512);
  for (std::uint32_t index = 1; index < kOwnerCount; ++index) retire_receiver(index);
  advance_by(100ms);
  ASSERT_GT(list_owners(kPhysicsId).size(), kMaxWaitingFrameCount + 1);
  EXPECT_EQ(list_owners(kPhysicsId).back(), 0);
}

TEST_F(SavedFrameOwnerTest, BacklogOfAnotherRunLeavesHalfOfTheSlotsFree) {
  start_run(kPhysicsId, 0, "0");
  start_run(kCalibrationId, 1, "4");
  save_frames(kCalibrationId, 4, kOwnerSlotCount);
  retire_receiver(4);
  advance_by(1s);
  EXPECT_EQ(get_receiver(0).frames.size(), kOwnerSlotCount / 2);
}

TEST_F(SavedFrameOwnerTest, BusyReceiverTakesTheFramesOfAnotherRunOneAtATime) {
  start_run(kPhysicsId, 0, "0");
  start_run(kCalibrationId, 1, "4");
  save_frames(kPhysicsId, 0, kOwnerSlotCount / 2 + 1);
  save_frames(kCalibrationId, 4, 2);
  retire_receiver(4);
  advance_by(1s);
  EXPECT_EQ(list_owners(kCalibrationId), (std::vector{0, -1}));
}

TEST_F(SavedFrameOwnerTest, ExhaustedFrameOfAStoppedRunGetsASecondReceiverFromAnActiveRun) {
  start_both_runs();
  save_frames(kCalibrationId, 4);
  stop_run(kCalibrationId);
  commit_command(AssignReceivers{kPhysicsId, {ReceiverId{4}}});
  retire_receiver(3);
  reports_[4].workers.exhausted_frames = {kCalibrationKey};
  advance_by(100ms);
  EXPECT_THAT(get_move_target(kCalibrationKey), AnyOf(0, 1, 2));
}

TEST_F(SavedFrameOwnerTest, FreeSlotsOfAnotherRunDoNotDelayTheFailureOfExhaustedFrames) {
  start_both_runs();
  for (const std::uint32_t index : {3, 4}) {
    save_frames(kCalibrationId, index, kOwnerSlotCount);
    reports_[index].workers.exhausted_frames = get_receiver(index).frames;
  }
  advance_by(100ms);
  ASSERT_TRUE(get_state().failures.contains(kCalibrationKey));
  EXPECT_TRUE(get_state().failures.at(kCalibrationKey).is_quarantine_allowed);
}

TEST_F(SavedFrameOwnerTest, LastReceiverOfAStoppedRunIsBlockedWhileAnotherRunWorks) {
  start_both_runs();
  save_frames(kCalibrationId, 4);
  retire_receiver(3);
  reports_[4].workers = {
      .timeout = 5s, .stall_duration = 6s, .is_blocked = true, .queued_frames = {kCalibrationKey}};
  advance_by(6s);
  ASSERT_EQ(get_move_target(kCalibrationKey), -1) << "an active run keeps its frames";
  stop_run(kCalibrationId);
  advance_by(5500ms);
  EXPECT_THAT(get_move_target(kCalibrationKey), AnyOf(0, 1, 2));
}

TEST_F(SavedFrameOwnerTest, FrameMovesFromAnOwnerWhoseSlotsHaveBecomeTooSmall) {
  start_both_runs();
  save_frames(kCalibrationId, 4);
  start_receiver(4, /*slot_bytes=*/512);
  reports_[4].slots = {{kCalibrationKey, {}, SlotStatus::kMissing}};
  advance_by(Timing{}.frame_deadline + 200ms);
  ASSERT_EQ(get_move_target(kCalibrationKey), 3);
  const FrameMove move = get_state().moves.at(kCalibrationKey);
  EXPECT_TRUE(move.is_from_senders());
  reports_[3].slots = {{kCalibrationKey, move.attempt, SlotStatus::kComplete}};
  advance_by(100ms);
  EXPECT_EQ(get_owner(kCalibrationKey), 3);
}

TEST_F(SavedFrameOwnerTest, FrameMovesFromAnOwnerThatHasNoSlotLeftForIt) {
  start_both_runs();
  save_frames(kCalibrationId, 4);
  reports_[4].unplaced_frames = {kCalibrationKey};
  advance_by(Timing{}.frame_deadline + 200ms);
  ASSERT_EQ(get_move_target(kCalibrationKey), 3);
  reports_[3].slots = {
      {kCalibrationKey, get_state().moves.at(kCalibrationKey).attempt, SlotStatus::kComplete}};
  advance_by(100ms);
  EXPECT_EQ(get_owner(kCalibrationKey), 3);
}

TEST_F(SavedFrameOwnerTest, OperatorAbandonsAFrameForWhichItsOwnerHasNoSpace) {
  start_both_runs();
  save_frames(kCalibrationId, 4);
  reports_[4].unplaced_frames = {kCalibrationKey};
  advance_by(100ms);
  const CommandResult result =
      execute_operator_command({"test", AbandonRequest{kCalibrationId, kCalibrationKey.frame_id}},
                               {*proposer_, farm_, ReplicaOptions{}, 0, now_});
  EXPECT_EQ(result.status, CommandStatus::kDone) << result.message;
  EXPECT_TRUE(get_state().frames.empty());
}

TEST_F(SavedFrameOwnerTest, FramesWithoutASlotAreAbandonedIfTheirOnlySourceIsDown) {
  start_run(kPhysicsId, 0, "34");
  save_frames(kPhysicsId, 4, 3);
  save_frames(kPhysicsId, 3, kOwnerSlotCount - 1);
  up_sender_ids_ = {SenderId{1}};
  retire_receiver(4);
  advance_by(10s);
  ASSERT_EQ(std::ranges::count(list_owners(kPhysicsId), -1), 2);
  const CommandResult result = execute_operator_command(
      {"test", AbandonRequest{kPhysicsId}}, {*proposer_, farm_, ReplicaOptions{}, 0, now_});
  EXPECT_EQ(result.status, CommandStatus::kDone) << result.message;
  EXPECT_EQ(get_state().frames.size(), kOwnerSlotCount - 1);
}

TEST_F(SavedFrameOwnerTest, AbandonmentReportsTheFramesThatStillWait) {
  start_run(kPhysicsId, 0, "234");
  save_frames(kPhysicsId, 4);
  save_frames(kPhysicsId, 3);
  advance_by(100ms);
  up_sender_ids_ = {SenderId{1}};
  down_indexes_.insert(3);
  retire_receiver(4);
  advance_by(10s);
  const CommandResult result = execute_operator_command(
      {"test", AbandonRequest{kPhysicsId}}, {*proposer_, farm_, ReplicaOptions{}, 0, now_});
  EXPECT_EQ(get_state().frames.size(), 1U);
  EXPECT_THAT(result.message, testing::HasSubstr("frame_id=1 has waits_for=owner"));
}

TEST_F(SavedFrameOwnerTest, RequestEndsAtARefusedChangeButNotAtOneThatAlreadyHolds) {
  start_both_runs();
  save_frames(kCalibrationId, 4);
  const std::vector<Command> refused_commands{
      AbandonFrame{kCalibrationKey, ReceiverId{4}}, AssignReceivers{kNextId, {ReceiverId{0}}},
      RunChanged{{.run_id = kNextId, .state = RunState::kRunning, .senders = {SenderId{0}}}},
      ContinueRun{kPhysicsId, {.run_id = kCalibrationId}},
      ChangeSenders{.run_id = kPhysicsId, .senders = {SenderId{0}, SenderId{1}}}};
  for (const Command& command : refused_commands) {
    EXPECT_TRUE(proposer_->propose_request({command, RecordRequest{7}}, now_)) << command.index();
    EXPECT_EQ(get_state().operator_state.find_request(7), nullptr);
  }
  EXPECT_FALSE(proposer_->propose_request(
      {AssignReceivers{kPhysicsId, {ReceiverId{0}}}, RecordRequest{7}}, now_));
  EXPECT_NE(get_state().operator_state.find_request(7), nullptr);
}

TEST_F(SavedFrameOwnerTest, UnassignedReceiverGetsNoFrameThatWasMovingToIt) {
  start_both_runs();
  save_frames(kCalibrationId, 4);
  reports_[4].workers.exhausted_frames = {kCalibrationKey};
  advance_by(100ms);
  ASSERT_EQ(get_move_target(kCalibrationKey), 3);
  commit_command(AssignReceivers{0, {ReceiverId{3}}});
  advance_by(100ms);
  EXPECT_EQ(get_move_target(kCalibrationKey), -1);
}

TEST_F(SavedFrameOwnerTest, ReceiverThatIsUnassignedAfterTheStopGetsNoFrameOfTheRun) {
  start_both_runs();
  save_frames(kCalibrationId, 4);
  stop_run(kCalibrationId);
  commit_command(AssignReceivers{0, {ReceiverId{3}}});
  retire_receiver(4);
  advance_by(100ms);
  EXPECT_THAT(get_owner(kCalibrationKey), AnyOf(0, 1, 2));
}

TEST_F(SavedFrameOwnerTest, WaitForAStoppedRunDoesNotDescribeTheRunThatHasItsPartition) {
  start_run(kPhysicsId, 0, "012");
  save_frames(kPhysicsId, 0);
  stop_run(kPhysicsId);
  start_run(kNextId, 0, "012");
  const auto check_goal = [&](WaitGoal goal) {
    return answer_wait_request({goal, kPhysicsId}, get_state(), farm_, now_);
  };
  const std::string expected_message = check_goal(WaitGoal::kRunStopped).message;
  commit_command(ChangeSenders{kNextId, 10, {SenderId{0}, SenderId{1}}});
  commit_command(OpenRunEnd{kNextId, {SenderId{0}}});
  EXPECT_EQ(check_goal(WaitGoal::kBoundaryPassed).status, CommandStatus::kDone);
  EXPECT_EQ(check_goal(WaitGoal::kRunStopped).message, expected_message);
  EXPECT_EQ(check_goal(WaitGoal::kRunStopped).run.run_id, kPhysicsId);
}

TEST_F(SavedFrameOwnerTest, WaitingFramesOfOneRunLeaveExtentRequestsForAnother) {
  start_both_runs();
  for (std::uint32_t index = 0; index < kOwnerCount; ++index) {
    save_frames(index < 3 ? kPhysicsId : kCalibrationId, index, kOwnerSlotCount);
    // Each keeps one frame that its workers can release, so that none fails.
    const std::vector<FrameKey>& keys = get_receiver(index).frames;
    reports_[index].workers.exhausted_frames = {keys.begin() + 1, keys.end()};
  }
  advance_by(100ms);
  FrameMover mover(get_state(), farm_, {}, [](const Command&, TimePoint) { return false; });
  mover.advance_time(now_);
  ASSERT_FALSE(mover.get_extent_requests().empty());
  EXPECT_EQ(mover.get_extent_requests().back().key.run_id, kCalibrationId);
}

TEST_F(SavedFrameOwnerTest, StatusNamesTheReceiversThatAFrameWithoutAnOwnerWaitsFor) {
  start_run(kCalibrationId, 0, "34");
  save_frames(kCalibrationId, 4);
  save_frames(kCalibrationId, 3, kOwnerSlotCount);
  retire_receiver(4);
  const auto list_node_names = [&] {
    WaitScan scan({});
    EXPECT_TRUE(scan.visit_frames(get_state(), farm_, SIZE_MAX, now_));
    return scan.take_report().groups.at(to_integer(WaitCause::kSlot)).node_names;
  };
  advance_by(100ms);
  EXPECT_THAT(list_node_names(), testing::ElementsAre("receiver-3")) << "it is full";
  down_indexes_.insert(3);
  advance_by(4s);
  EXPECT_THAT(list_node_names(), testing::ElementsAre("receiver-3")) << "it is down";
}

}  // namespace
}  // namespace tfb
