#include "scheduler/recovery_survey.h"

#include "cluster_fixture.h"

namespace tfb {
namespace {

// One replica, one sender and one receiver, of which the receiver has not answered.
class RecoverySurveyTest : public testing::Test, public ReplicaOutput {
 protected:
  void send_to_node(ConnectionId /*connection*/, ByteView /*message*/) override {}
  void send_to_replica(ReplicaIndex /*peer*/, ByteView /*message*/) override {}
  void write_storage(std::uint64_t /*sequence*/, StorageWrite /*write*/) override {}
  void append_to_ledger(std::uint64_t /*first_record_index*/,
                        std::span<const LedgerRecord> /*records*/) override {}
  void complete_command(std::uint64_t /*request_id*/, const CommandResult& /*result*/) override {}

  // Returns the time from the sender's answer until the log may continue.
  Duration measure_wait(LogPosition quorum_position, LogPosition sender_position) {
    const TimePoint start_time(1h);
    RecoverySurvey survey(options_, *this);
    survey.add_sender(ConnectionId{1}, SenderId{0}, start_time);
    survey.begin_survey(1, state_, quorum_position, 0, start_time);
    EXPECT_FALSE(survey.advance_survey(start_time));
    survey.receive_answer(ConnectionId{1}, {1, sender_position}, start_time);
    Duration wait{};
    while (wait < 5s && !survey.advance_survey(start_time + wait)) wait += 10ms;
    return wait;
  }

  const ClusterState state_ = make_running_cluster(1, {1});
  const ReplicaOptions options_{.consensus = {.replica_count = 1}, .senders = {{"sender"}}};
};

TEST_F(RecoverySurveyTest, CurrentMajorityWaitsForNoReceiver) {
  EXPECT_EQ(measure_wait(state_.position, state_.position), 0ms);
}

TEST_F(RecoverySurveyTest, OldMajorityWaitsForTheReceivers) {
  EXPECT_EQ(measure_wait(state_.position - 1, state_.position), 400ms);
}

TEST_F(RecoverySurveyTest, RestartedSenderProvesNothing) {
  EXPECT_EQ(measure_wait(state_.position, 0), 400ms);
}

TEST_F(RecoverySurveyTest, PositionBeyondTheLogStopsTheRecovery) {
  EXPECT_EQ(measure_wait(state_.position, state_.position + 1), 5s);
}

}  // namespace
}  // namespace tfb
