#include "scheduler/distribution/decision_stream.h"

#include "cluster_fixture.h"
#include "recorded_output.h"

namespace tfb {
namespace {

// Subscribes `offset` positions after the end of a term that another has followed.
bool is_snapshot_sent(LogPosition offset) {
  ClusterState state = make_running_cluster(1, {1});
  state.lineage.begin_epoch(EpochId{1}, 0);
  RecordedOutput output;
  DecisionStream stream(state, Timing(), output);
  stream.clear_backlog();
  const LogPosition known_position = state.position + offset;
  stream.add_subscriber(ConnectionId{1}, {SenderId{0}, known_position, {.epoch_id = EpochId{1}}});
  Effects effects;
  apply_command(state, BeginTerm{.term = 2, .epoch_id = EpochId{2}}, effects);
  stream.append_events(effects.events);
  stream.send_batches(2, TimePoint(1h));
  if (offset > 0) {
    EXPECT_TRUE(output.messages.empty());
    apply_command(state, BeginRestoration{EpochId{3}}, effects);
    apply_command(state, EndRestoration{{{{EpochId{1}, known_position}}}}, effects);
    stream.append_events({});
    stream.send_batches(2, TimePoint(2h));
  }
  return std::holds_alternative<SenderSnapshot>(output.messages.at(0));
}

TEST(DecisionStream, ResumesAcrossTerms) { EXPECT_FALSE(is_snapshot_sent(0)); }

TEST(DecisionStream, SendsASnapshotOnceTheLostDecisionsOfASenderAreRestored) {
  EXPECT_TRUE(is_snapshot_sent(1));
}

class MoveFromSendersTest : public testing::TestWithParam<ReturnCause> {};

INSTANTIATE_TEST_SUITE_P(Causes, MoveFromSendersTest,
                         testing::Values(ReturnCause::kFetchStalled, ReturnCause::kQueued));

TEST_P(MoveFromSendersTest, SendersLearnOfAMoveThatNeedsTheirPieces) {
  ClusterState state = make_running_cluster(1, {1, 1});
  const FrameKey key{kRunId, 0};
  const Incarnation owner = state.receivers[0].incarnation;
  Effects effects;
  ASSERT_TRUE(apply_command(state, AssignFrame{key, ReceiverId{0}, owner, 1, 1}, effects));
  ASSERT_TRUE(apply_command(state, SaveFrame{key, state.frames.at(key).attempt}, effects));
  if (GetParam() == ReturnCause::kFetchStalled) {
    ASSERT_TRUE(apply_command(state, RefetchFrame{key, owner}, effects));
  }
  RecordedOutput output;
  DecisionStream stream(state, Timing(), output);
  stream.clear_backlog();
  stream.add_subscriber(ConnectionId{1}, {SenderId{0}, state.position});
  stream.add_subscriber(ConnectionId{2}, {SenderId{0}, 0});
  effects = {};
  const BeginMove move{key, ReceiverId{1}, state.receivers[1].incarnation,
                       1,   GetParam(),    MoveSource{}};
  ASSERT_TRUE(apply_command(state, move, effects));
  stream.append_events(effects.events);
  stream.send_batches(1, TimePoint(1h));
  const auto decisions =
      decode<Decisions>(std::get<DecisionBatch>(output.messages.at(0)).decisions);
  for (const FrameAssigned& assignment :
       {std::get<FrameAssigned>(decisions.value().events.back()),
        std::get<SenderSnapshot>(output.messages.at(1)).open_attempts.at(0)}) {
    EXPECT_EQ(assignment.attempt, state.moves.at(key).attempt);
    EXPECT_EQ(assignment.receiver_id, move.receiver_id);
    EXPECT_EQ(assignment.incarnation, move.incarnation);
  }
}

// Returns the times, in microseconds, of a follower's rounds in the last 30 of 200 ms.
std::vector<std::int64_t> list_last_rounds(Duration leader_phase, Duration leader_end) {
  ClusterState state = make_running_cluster(240, {1});
  RecordedOutput output;
  DecisionStream stream(state, Timing(), output);
  std::vector<std::int64_t> times;
  for (Duration time{}; time < 200ms; time += 250us) {
    if (time % 10ms == leader_phase && time < leader_end)
      stream.record_leader_round(TimePoint(1h + time));
    if (stream.send_batches(1, TimePoint(1h + time)) && time >= 170ms) times.push_back(time / 1us);
  }
  return times;
}

TEST(DecisionStream, SendsItsRoundsWithTheLeadersFromAnyPhase) {
  for (std::int64_t phase = 0; phase < 10'000; phase += 500) {
    EXPECT_EQ(list_last_rounds(phase * 1us, 1s),
              (std::vector{170'000 + phase, 180'000 + phase, 190'000 + phase}));
  }
}

TEST(DecisionStream, KeepsItsPeriodWithoutTheLeadersRounds) {
  const auto times = list_last_rounds(3ms, 100ms);
  ASSERT_EQ(times.size(), 3);
  EXPECT_EQ(times[2] - times[0], 20'000);
}

Duration get_collection_duration(std::uint32_t sender_count) {
  const ClusterState state = make_running_cluster(sender_count, {1});
  RecordedOutput output;
  DecisionStream stream(state, Timing(), output);
  stream.send_batches(1, TimePoint(1h));
  return stream.get_collection_end_time() - TimePoint(1h);
}

TEST(DecisionStream, LeavesFiveMillisecondsOfEachPeriodForTheCommit) {
  EXPECT_EQ(get_collection_duration(240), 5ms);
  EXPECT_EQ(get_collection_duration(150), 1300us);
  EXPECT_LE(get_collection_duration(24), 0ms);
}

TEST(DecisionStream, AllowsTwoEntriesPerRound) {
  const ClusterState state = make_running_cluster(240, {1});
  RecordedOutput output;
  DecisionStream stream(state, Timing(), output);
  const TimePoint round_time(1h);
  stream.send_batches(1, round_time);
  EXPECT_EQ(stream.get_submission_time(round_time - 1ms, false), round_time + 5ms);
  EXPECT_EQ(stream.get_submission_time(round_time + 5ms, false), round_time + 7500us);
  EXPECT_EQ(stream.get_submission_time(round_time + 7500us, false), round_time + 15ms);
}

class RetryBatchTest : public testing::Test {
 protected:
  void begin_round(Duration wire_time) {
    for (int count = 0; count < 1000; ++count) stream_.record_wire_time(wire_time);
    stream_.add_subscriber(ConnectionId{1}, {SenderId{0}, state_.position});
    stream_.send_batches(1, kRoundTime);
    output_.messages.clear();
  }

  // Returns the batch that follows `event` at once, if any.
  std::optional<DecisionBatch> commit_event(const LedgerEvent& event, Duration delay) {
    ++state_.position;
    stream_.append_events({event});
    EXPECT_FALSE(stream_.send_batches(1, kRoundTime + delay));
    const auto messages = std::exchange(output_.messages, {});
    return messages.empty() ? std::nullopt : std::optional(std::get<DecisionBatch>(messages[0]));
  }

  static constexpr TimePoint kRoundTime{1h};
  static constexpr FrameKey kRetriedKey{kRunId, 0};
  ClusterState state_ = make_running_cluster(240, {1});
  RecordedOutput output_;
  DecisionStream stream_{state_, Timing(), output_};
};

TEST_F(RetryBatchTest, ARetryAndItsSaveWaitForNoRoundAndCauseNoFurtherStatus) {
  begin_round(1s);
  EXPECT_LT(stream_.get_submission_time(kRoundTime, true), kRoundTime + 3ms);
  EXPECT_FALSE(commit_event(FrameSaved{{kRunId, 1}}, 3ms));
  const Duration status_delay = stream_.get_status_time() - kRoundTime;
  EXPECT_EQ(commit_event(AttemptRevoked{kRetriedKey}, 4ms).value().status_delay_ms * 1ms,
            status_delay - 4ms);
  EXPECT_FALSE(commit_event(AttemptRevoked{{kRunId, 2}}, 5ms));
  EXPECT_TRUE(commit_event(FrameSaved{{kRunId, 3}}, 7ms));
  // The next round is 5 ms later, less a rounding error.
  EXPECT_EQ(commit_event(FrameSaved{kRetriedKey}, 15ms).value().status_delay_ms * 1ms,
            status_delay + 4ms);
}

TEST_F(RetryBatchTest, APeriodThatTheLoadNeedsIsNotInterrupted) {
  begin_round(0s);
  EXPECT_EQ(stream_.get_submission_time(kRoundTime, true), kRoundTime + 5ms);
  EXPECT_FALSE(commit_event(AttemptRevoked{kRetriedKey}, 4ms));
}

}  // namespace
}  // namespace tfb
