#include "scheduler/leader/run_controller.h"

#include <gmock/gmock.h>

#include <set>

#include "cluster_fixture.h"
#include "scheduler/leader/run_requests.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr FrameId kFirstFrameId = 1'000'000;
constexpr Duration kFramePeriod = 10ms;

// Five readouts with free-running counters, and a run with an open start. Attempts succeed at once.
class RunControllerTest : public testing::Test {
 protected:
  struct Readout {
    FrameId next_frame_id = kFirstFrameId;
    bool is_publishing = true;
    bool is_skipping = false;
    TimePoint publish_time = kNever;
    std::pair<RunId, std::uint64_t> set{kRunId, 0};
    Duration skip_duration{};
  };

  RunControllerTest() {
    ClusterState state = make_running_cluster(readouts_.size(), std::vector(100, 1.0));
    for (std::size_t index = 0; index < readouts_.size(); ++index) {
      options_.senders.push_back(state.senders[index].profile = {std::to_string(index)});
    }
    begin_term(state);
    proposer_->propose_command(SetRunStart{kRunId}, now_);
  }

  void advance_by(Duration duration) {
    const ClusterState& state = proposer_->get_state();
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kFramePeriod) {
      for (const auto& [name, id] : state.receiver_ids) send_report(id);
      for (std::size_t index = 0; index < readouts_.size(); ++index) send_status(index);
      run_controller_->advance_time(now_);
      proposer_->advance_time(now_);
      for (const auto& [key, frame] : FrameTable(state.frames)) {
        if (!proposer_->propose_command(SaveFrame{key, frame.attempt}, now_)) continue;
        proposer_->propose_command(
            ReleaseFrame{key, state.get_receiver(*frame.receiver_id).incarnation}, now_);
      }
      proposer_->record_commit(state.position, now_);
      for (const Command& command : proposer_->take_commands(SIZE_MAX)) {
        if (const auto* drop = std::get_if<DropFrames>(&command)) {
          drop_count_ += drop->range.last - drop->range.first + 1;
          for (const SenderId id : drop->senders) named_senders_.insert(to_integer(id));
        }
      }
    }
  }

  void enable_auto_exclusion() {
    for (const SenderProfile& sender : options_.senders)
      options_.auto_exclusion_delays[sender.name] = 3s;
  }

  void begin_term(ClusterState state) {
    farm_.restart_timers(now_, now_);
    proposer_.emplace(std::move(state), BeginTerm{++term_}, farm_, options_.consensus.timing, now_,
                      now_);
    run_controller_.emplace(*proposer_, farm_, options_, now_);
  }

  // Repeats `command` until the leader accepts it, as the operator's client does.
  void execute_command(const OperatorCommand& command) {
    while (run_controller_->must_defer_command(command, now_)) advance_by(kFramePeriod);
    ASSERT_EQ(execute_operator_command(command, {*proposer_, farm_, options_, 0, now_}).status,
              CommandStatus::kDone);
  }

  // The readouts publish 10 frames, except for one piece of the first.
  void delay_first_piece() {
    readouts_[2] = {.next_frame_id = kFirstFrameId + 1, .is_publishing = false};
    advance_by(kFramePeriod);
    readouts_[2].is_publishing = true;
    advance_by(9 * kFramePeriod);
  }

  void report_first_frame(Duration age) {
    for (const SenderId id : get_run().senders) {
      receive_status({id, {}, kRunId, {{kFirstFrameId, 100, to_microseconds(age)}}});
    }
  }

  void receive_status(const SenderStatus& status) { proposer_->handle_sender_status(status, now_); }
  const ClusterState& get_state() const { return proposer_->get_state(); }
  const RunInfo& get_run() const { return get_state().partitions[0].run; }

  std::array<Readout, 5> readouts_;
  std::uint64_t drop_count_ = 0;
  std::set<int> named_senders_;

 private:
  void send_report(ReceiverId id) {
    const ReceiverRecord& receiver = proposer_->get_state().get_receiver(id);
    farm_.record_report(
        {id, receiver.incarnation, ++sequence_, receiver.assignment_count + kSlotCount}, true,
        now_);
    proposer_->handle_receiver_change(id, now_);
  }

  void send_status(std::size_t index) {
    Readout& readout = readouts_.at(index);
    SenderStatus status{static_cast<SenderId>(index), {}, kRunId};
    if (readout.is_publishing) {
      const FrameId frame_id = readout.next_frame_id++;
      readout.publish_time = now_;
      if (readout.is_skipping) {
        status.unavailable.fill_range(kRunId, {frame_id, frame_id}, Outcome::kMissingPiece);
      } else {
        // A sender reports its held pieces again after a change of the run or its senders.
        const std::pair set(get_run().run_id, get_run().sender_set_index);
        for (int age = std::exchange(readout.set, set) != set ? 100 : 0; age >= 0; --age) {
          status.pieces.push_back({frame_id - age, 100, to_microseconds(age * kFramePeriod)});
        }
      }
    }
    if (readout.publish_time != kNever) {
      status.latest_piece = {readout.next_frame_id - 1, 0,
                             to_microseconds(now_ - readout.publish_time)};
    }
    if (readout.is_skipping) {
      readout.skip_duration += kFramePeriod;
      status.skip_duration = to_microseconds(readout.skip_duration);
    }
    farm_.record_status(status, now_);
    proposer_->handle_sender_status(status, now_);
  }

  ReplicaOptions options_;
  TimePoint now_{1h};
  FarmMonitor farm_{options_.consensus.timing};
  std::optional<CommandProposer> proposer_;
  std::optional<RunController> run_controller_;
  std::uint64_t sequence_ = 0;
  std::uint64_t term_ = 0;
};

TEST_F(RunControllerTest, RunStartsAtTheFirstFrameOfAllReadouts) {
  readouts_[2] = {.next_frame_id = kFirstFrameId + 3, .is_publishing = false};
  advance_by(3 * kFramePeriod);
  readouts_[2].is_publishing = true;
  advance_by(4s);
  EXPECT_EQ(get_run().first_frame_id, kFirstFrameId + 3);
  EXPECT_EQ(drop_count_, 0);
}

TEST_F(RunControllerTest, ReadoutsThatCountFromTheAnnouncedIdOweEveryFrame) {
  readouts_.fill({.next_frame_id = 0});
  readouts_[2].next_frame_id = 3;
  advance_by(4s);
  EXPECT_EQ(get_run().first_frame_id, 0);
  EXPECT_EQ(drop_count_, 3);
  EXPECT_THAT(named_senders_, ElementsAre(2));
}

TEST_F(RunControllerTest, AnEarlyStopKeepsAFirstFrameWithADelayedPiece) {
  delay_first_piece();
  execute_command({"stop", StopRunRequest{}});
  advance_by(500ms);
  report_first_frame(600ms);
  advance_by(1200ms);
  EXPECT_EQ(get_run().state, RunState::kStopped);
  EXPECT_EQ(get_run().first_frame_id, kFirstFrameId);
  EXPECT_EQ(get_run().end_frame_id, kFirstFrameId + 10);
  EXPECT_EQ(drop_count_, 0);
}

TEST_F(RunControllerTest, AnEarlyStopOmitsAFrameThatPrecedesOneReadoutsStart) {
  delay_first_piece();
  execute_command({"stop", StopRunRequest{}});
  advance_by(1700ms);
  EXPECT_EQ(get_run().state, RunState::kStopped);
  EXPECT_EQ(get_run().first_frame_id, kFirstFrameId + 1);
  EXPECT_EQ(drop_count_, 0);
}

TEST_F(RunControllerTest, AStopThatPrecedesTheFirstFrameLeavesTheStartOpen) {
  execute_command({"stop", StopRunRequest{.last_frame_id = kFirstFrameId + 9}});
  advance_by(2s);
  EXPECT_EQ(get_run().state, RunState::kStopped);
  EXPECT_EQ(get_run().first_frame_id, kFirstFrameId);
  EXPECT_EQ(drop_count_, 0);
}

TEST_F(RunControllerTest, ARunWithoutPiecesStopsAtItsLastFrameId) {
  readouts_.fill({.is_publishing = false});
  execute_command({"stop", StopRunRequest{.last_frame_id = 9, .has_readout_ended = true}});
  advance_by(2s);
  EXPECT_EQ(get_run().state, RunState::kStopped);
  EXPECT_EQ(drop_count_, 10);
}

TEST_F(RunControllerTest, AFailoverKeepsAFirstFrameWithADelayedPiece) {
  delay_first_piece();
  begin_term(get_state());
  advance_by(500ms);
  report_first_frame(600ms);
  advance_by(2s);
  EXPECT_EQ(get_run().first_frame_id, kFirstFrameId);
  EXPECT_EQ(drop_count_, 0);
}

TEST_F(RunControllerTest, AContinuationWaitsUntilTheStartIsSettled) {
  delay_first_piece();
  execute_command({"restart", ContinueRunRequest{.previous_run_id = kRunId, .run_id = kRunId + 1}});
  EXPECT_GE(get_run().first_frame_id, kFirstFrameId + Timing().get_drop_age() / kFramePeriod);
  advance_by(2s);
  EXPECT_EQ(drop_count_, 0);
}

TEST_F(RunControllerTest, ARunWithoutFramesPassesItsOpenStartOn) {
  readouts_.fill({.is_publishing = false});
  advance_by(kFramePeriod);
  execute_command({"restart", ContinueRunRequest{.previous_run_id = kRunId, .run_id = kRunId + 1}});
  readouts_.fill({.set = {kRunId + 1, 0}});
  advance_by(4s);
  EXPECT_EQ(get_run().first_frame_id, kFirstFrameId);
  EXPECT_EQ(drop_count_, 0);
}

TEST_F(RunControllerTest, FramesThatExpireBecauseOfALateStartAreOutsideTheRun) {
  constexpr RunId kLateRunId = kRunId + 1;
  readouts_.fill({.is_publishing = false});
  execute_command({"stop", StopRunRequest{}});
  advance_by(5s);
  execute_command({"start", StartRunRequest{.run_id = kLateRunId}});
  SenderStatus status{SenderId{0}, {}, kLateRunId, {{2, 100, 1840ms}, {3, 100, 1100ms}}};
  status.unavailable.fill_range(kLateRunId, {0, 0}, Outcome::kSchedulerUnavailable);
  status.unavailable.fill_range(kLateRunId, {1, 1}, Outcome::kOutsideRun);
  receive_status(status);
  advance_by(2s);
  for (const FrameId frame_id : {0, 1, 2}) {
    EXPECT_EQ(get_state().history.find_outcome({kLateRunId, frame_id}), Outcome::kOutsideRun);
  }
  EXPECT_EQ(get_state().history.find_outcome({kLateRunId, 3}), Outcome::kMissingPiece);
}

TEST(RunBoundariesTest, ANewLeaderEndsTheRunAfterAFrameThatWasAssignedEarly) {
  ClusterState state = make_running_cluster(3, {1});
  state.frames[{kRunId, 5}].payload_bytes = kUnknownBytes;
  const Timing timing;
  const TimePoint now{1h};
  FrameTracker tracker(state, state.partitions[0], timing);
  tracker.begin_run(now);
  EXPECT_EQ(RunBoundaries(state, tracker, timing, now).find_end_frame_id(state.partitions[0].run),
            6);
}

TEST_F(RunControllerTest, ReadoutThatNeverStartsIsNamed) {
  readouts_[2].is_publishing = false;
  advance_by(4s);
  EXPECT_EQ(get_run().first_frame_id, kFirstFrameId);
  EXPECT_EQ(get_run().run_id, kRunId);
  EXPECT_THAT(named_senders_, ElementsAre(2));
}

TEST_F(RunControllerTest, DropsNameOnlyTheReadoutWhoseCounterDisagrees) {
  advance_by(2s);
  for (const FrameId offset : {300, 1'000'000}) {
    readouts_[3].next_frame_id += offset;
    advance_by(4s);
    EXPECT_THAT(named_senders_, ElementsAre(3)) << "offset=" << offset;
  }
}

TEST_F(RunControllerTest, MajorityThatFallsBehindIsNamedButNotExcluded) {
  enable_auto_exclusion();
  advance_by(2s);
  for (const bool is_publishing : {false, true}) {
    for (const int index : {0, 1, 2, 3}) readouts_.at(index).is_publishing = is_publishing;
    advance_by(5s);
  }
  EXPECT_THAT(named_senders_, ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(get_run().senders.size(), 5);
}

TEST_F(RunControllerTest, EachBlockingReadoutIsExcludedAfterItsOwnDelay) {
  enable_auto_exclusion();
  advance_by(2s);
  EXPECT_THAT(named_senders_, IsEmpty());
  readouts_[1].is_publishing = false;
  advance_by(2900ms);
  EXPECT_EQ(get_run().senders.size(), 5);
  advance_by(2100ms);
  EXPECT_EQ(get_run().senders.size(), 4);
  EXPECT_LT(drop_count_, 3s / kFramePeriod);
  readouts_[4].is_skipping = true;
  advance_by(2900ms);
  EXPECT_EQ(get_run().senders.size(), 4);
  advance_by(300ms);
  EXPECT_THAT(get_run().senders, ElementsAre(SenderId{0}, SenderId{2}, SenderId{3}));
  drop_count_ = 0;
  advance_by(3s);
  EXPECT_EQ(drop_count_, 0);
  EXPECT_THAT(named_senders_, ElementsAre(1, 4));
}

}  // namespace
}  // namespace tfb
