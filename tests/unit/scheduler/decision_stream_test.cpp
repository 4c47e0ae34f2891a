#include "scheduler/decision_stream.h"

#include "base/codec.h"
#include "cluster_fixture.h"

namespace tfb {
namespace {

struct RecordedOutput : ReplicaOutput {
  void send_to_node(ConnectionId /*connection*/, ByteView message) override {
    messages.push_back(decode<SenderMessage>(message).value());
  }
  void send_to_replica(ReplicaIndex /*peer*/, ByteView /*message*/) override {}
  void write_storage(std::uint64_t /*sequence*/, StorageWrite /*write*/) override {}
  void append_to_ledger(std::uint64_t /*first_record_index*/,
                        std::span<const LedgerRecord> /*records*/) override {}
  void complete_command(std::uint64_t /*request_id*/, const CommandResult& /*result*/) override {}

  std::vector<SenderMessage> messages;
};

// Subscribes `offset` positions after the end of a term that another has followed.
bool is_snapshot_sent(LogPosition offset) {
  ClusterState state = make_running_cluster(1, {1});
  RecordedOutput output;
  DecisionStream stream(state, Timing(), output);
  stream.clear_backlog();
  stream.add_subscriber(ConnectionId{1}, {SenderId{0}, state.position + offset});
  Effects effects;
  apply_command(state, BeginTerm{2}, effects);
  stream.append_events(effects.events);
  stream.send_batches(2, TimePoint(1h));
  const bool is_snapshot = std::holds_alternative<SenderSnapshot>(output.messages.at(0));
  EXPECT_EQ(stream.take_decision_loss(), is_snapshot);
  return is_snapshot;
}

TEST(DecisionStream, ResumesAcrossTerms) { EXPECT_FALSE(is_snapshot_sent(0)); }

TEST(DecisionStream, SendsASnapshotToASenderThatKnowsLostDecisions) {
  EXPECT_TRUE(is_snapshot_sent(1));
}

// Returns the times, in microseconds, of a follower's rounds in the last 30 of 200 ms.
std::vector<std::int64_t> list_last_rounds(Duration leader_phase, Duration leader_end) {
  ClusterState state = make_running_cluster(240, {1});
  RecordedOutput output;
  DecisionStream stream(state, Timing(), output);
  std::vector<std::int64_t> times;
  for (Duration time{}; time < 200ms; time += 250us) {
    if (time % 10ms == leader_phase && time < leader_end)
      stream.note_leader_round(TimePoint(1h + time));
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

}  // namespace
}  // namespace tfb
