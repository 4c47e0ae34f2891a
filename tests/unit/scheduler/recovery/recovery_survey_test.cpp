#include "scheduler/recovery/recovery_survey.h"

#include "base/codec.h"
#include "cluster_fixture.h"
#include "protocol/messages.h"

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

// Ten connected receivers, of which the first `silent_count` answer nothing.
class ReceiverProbeTest : public RecoverySurveyTest {
 protected:
  static constexpr std::uint32_t kReceiverCount = 10;

  ReceiverProbeTest() {
    survey_.add_sender(ConnectionId{kReceiverCount}, SenderId{0}, now_);
    for (std::uint32_t index = 0; index < kReceiverCount; ++index) connect_receiver(index);
  }

  void send_to_node(ConnectionId connection, ByteView message) override {
    if (to_integer(connection) == kReceiverCount) {
      requests_.emplace_back(connection, kSurveyId);
    } else if (to_integer(connection) >= silent_count_) {
      requests_.emplace_back(
          connection,
          std::get<PositionRequest>(decode<ReceiverMessage>(message).value()).survey_id);
    }
    ++request_count_;
  }

  void connect_receiver(std::uint32_t index) {
    survey_.add_receiver(ConnectionId{index}, make_registration(index).profile.name, now_);
  }

  void answer_requests() {
    for (const auto& [connection, survey_id] : std::exchange(requests_, {})) {
      survey_.receive_answer(connection, {survey_id, farm_state_.position}, now_);
    }
  }

  void advance_by(Duration duration, bool is_outage = true) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      survey_.probe_receivers(is_outage, is_isolated_ ? kLongAgo : now_, now_);
      answer_requests();
    }
  }

  // The majority has old disks.
  Duration measure_survey() {
    const TimePoint start_time = now_;
    survey_.begin_survey(kSurveyId, farm_state_, 0, 0, now_);
    EXPECT_FALSE(survey_.advance_survey(now_));
    answer_requests();
    while (now_ - start_time < 5s && !survey_.advance_survey(now_)) now_ += 10ms;
    return now_ - start_time;
  }

  static constexpr std::uint64_t kSurveyId = 1;
  const ClusterState farm_state_ = make_running_cluster(1, std::vector<double>(kReceiverCount, 1));
  RecoverySurvey survey_{options_, *this};
  TimePoint now_{1h};
  bool is_isolated_ = false;
  std::uint32_t silent_count_ = 1;
  std::size_t request_count_ = 0;
  std::vector<std::pair<ConnectionId, std::uint64_t>> requests_;
};

TEST_F(ReceiverProbeTest, ReceiverThatTimedOutDuringTheOutageIsNotAwaited) {
  advance_by(550ms);
  EXPECT_EQ(measure_survey(), 0ms);
}

TEST_F(ReceiverProbeTest, ReceiverThatHasNotTimedOutIsAwaited) {
  advance_by(540ms);
  EXPECT_EQ(measure_survey(), 400ms);
}

TEST_F(ReceiverProbeTest, ReceiverThatAnsweredAProbeIsAwaited) {
  silent_count_ = 0;
  advance_by(2s);
  silent_count_ = 1;
  EXPECT_EQ(measure_survey(), 400ms);
}

TEST_F(ReceiverProbeTest, DisconnectedReceiverTimesOutWithoutAProbe) {
  survey_.remove_node(ConnectionId{0}, now_);
  advance_by(400ms, false);
  EXPECT_EQ(measure_survey(), 0ms);
}

TEST_F(ReceiverProbeTest, ReconnectedReceiverIsAwaited) {
  survey_.remove_node(ConnectionId{0}, now_);
  advance_by(1s);
  connect_receiver(0);
  EXPECT_EQ(measure_survey(), 400ms);
}

TEST_F(ReceiverProbeTest, ManyUnreachableReceiversAreAwaited) {
  silent_count_ = 3;
  advance_by(1s);
  EXPECT_EQ(measure_survey(), 400ms);
}

TEST_F(ReceiverProbeTest, ProbesDoNotAccumulateInAPartition) {
  silent_count_ = kReceiverCount;
  is_isolated_ = true;
  advance_by(2s);
  EXPECT_EQ(request_count_, 0);
  is_isolated_ = false;
  advance_by(2s);
  EXPECT_EQ(request_count_, kReceiverCount);
}

TEST_F(ReceiverProbeTest, ProbesNeedALastingOutageAndBecomeRarer) {
  silent_count_ = 0;
  advance_by(140ms);
  advance_by(1s, false);
  advance_by(140ms);
  EXPECT_EQ(request_count_, 0);
  advance_by(60s);
  EXPECT_NEAR(request_count_, 24 * kReceiverCount, kReceiverCount);
}

}  // namespace
}  // namespace tfb
