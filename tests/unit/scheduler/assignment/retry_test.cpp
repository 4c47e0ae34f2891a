// A frame gets the retries that save it, and no retry that costs it.
#include "leader_fixture.h"
#include "protocol/uplink.h"

namespace tfb {
namespace {

using RetryTest = LeaderTest;

// The failing receivers answer and reach every sender, so only an attempt shows them. They are more
// than the retry budget holds.
TEST_F(RetryTest, HalfOfALargeFarmFailsEveryAttempt) {
  constexpr std::uint32_t kReceiverCount = 600;
  start_leader(std::vector<double>(kReceiverCount, 2));
  for (std::uint32_t index = 0; index < kReceiverCount / 2; ++index)
    receivers_missing_a_piece_.insert(ReceiverId{index});
  publish_frames(1000, 3ms);
  EXPECT_EQ(count_outcomes(Outcome::kTransferTimeout), 0);
  EXPECT_GT(count_outcomes(Outcome::kSaved), 800);
}

// Without a reserve, each failure would wait for the allowance before its retry.
TEST_F(RetryTest, ReceiversThatKeepFailingLeaveAReserveOfRetries) {
  constexpr std::uint32_t kReceiverCount = 120;
  start_leader(std::vector<double>(kReceiverCount, 1));
  for (std::uint32_t index = 0; index < kReceiverCount / 2; ++index)
    receivers_missing_a_piece_.insert(ReceiverId{index});
  publish_frames(700, 20ms);
  const auto saves = list_commands<SaveFrame>();
  for (const SaveFrame& save : std::span(saves).last(100)) EXPECT_LT(save.age, 400ms);
}

// Their turns are overdue, and each attempt loads the senders and the bottleneck in vain.
TEST_F(RetryTest, ReceiversThatKeepFailingGetFewAttempts) {
  constexpr std::uint32_t kReceiverCount = 300;
  start_leader(std::vector<double>(kReceiverCount, 2));
  for (std::uint32_t index = 0; index < kReceiverCount / 3; ++index)
    receivers_missing_a_piece_.insert(ReceiverId{index});
  publish_frames(600, 5ms);
  const std::size_t earlier_count = list_commands<RevokeAttempt>().size();
  publish_frames(400, 5ms);
  EXPECT_LT(list_commands<RevokeAttempt>().size() - earlier_count, 60);
}

TEST_F(RetryTest, ARetryAvoidsAReceiverWithAStalledAttempt) {
  ClusterState state = make_running_cluster(1, {1, 1});
  TurnQueue turns(state, state.partitions[0], farm_);
  for (const ReceiverId id : {ReceiverId{0}, ReceiverId{1}}) {
    ReceiverReport report{id, state.get_receiver(id).incarnation, 1, kSlotCount};
    if (id == ReceiverId{0}) report.slots = {{.forecast = ProgressForecast{.is_stalled = true}}};
    farm_.record_report(report, true, now_);
    turns.update_receiver(id, now_);
  }
  EXPECT_EQ(turns.choose_receiver(0, {}, now_).value().receiver_id, ReceiverId{0});
  EXPECT_EQ(turns.choose_receiver(0, {now_}, now_).value().receiver_id, ReceiverId{1});
}

TEST_F(RetryTest, AnOutageOfOneSenderDoesNotExcuseAReceiverThatLacksOtherPiecesToo) {
  start_leader(std::vector<double>(4, 10));
  publish_frames(70, 20ms);
  up_sender_count_ = 2;
  publish_frame(next_frame_id_, 2);
  advance_by(400ms);
  up_sender_count_ = kSenderCount;
  receivers_missing_a_piece_ = {ReceiverId{0}};
  edit_report_ = [](ReceiverReport& report) {
    for (SlotReport& slot : report.slots) {
      if (slot.forecast) slot.missing_senders = {SenderId{1}, SenderId{2}};
    }
  };
  while (list_commands<RevokeAttempt>().empty() && next_frame_id_ < 200) publish_frames(1, 10ms);
  ASSERT_FALSE(list_commands<RevokeAttempt>().empty());
  const std::uint64_t assignment_count = count_assignments(0);
  publish_frames(14, 10ms);  // Within the first backoff.
  EXPECT_EQ(count_assignments(0), assignment_count);
}

TEST_F(RetryTest, ARetryAvoidsTheUplinkOfAFailedAttempt) {
  ClusterState state = make_running_cluster(1, {1, 1, 1});
  TurnQueue turns(state, state.partitions[0], farm_);
  for (const ReceiverId id : {ReceiverId{0}, ReceiverId{1}, ReceiverId{2}}) {
    state.receivers[to_integer(id)].profile.labels[kUplinkLabel] = id == ReceiverId{1} ? "a" : "b";
    farm_.record_report({id, state.get_receiver(id).incarnation, 1, kSlotCount}, true, now_);
    turns.update_receiver(id, now_);
  }
  const TurnQueue::Preference retry{.report_time = now_, .lookahead_count = 3};
  ASSERT_NE(turns.choose_receiver(0, retry, now_).value().receiver_id, ReceiverId{1});
  turns.record_event(FrameAssigned{.attempt = AttemptId{1}, .receiver_id = ReceiverId{2}}, now_);
  turns.record_event(AttemptRevoked{.attempt = AttemptId{1}, .receiver_id = ReceiverId{2}}, now_);
  EXPECT_EQ(turns.choose_receiver(0, retry, now_).value().receiver_id, ReceiverId{1});
}

class SenderEvidenceTest : public LeaderTest {
 protected:
  // Returns the time from the assignment of an attempt that stalls at once to its revocation.
  Duration measure_revocation_delay(ReceiverId unacknowledging_id) {
    start_leader(std::vector<double>(12, 100));
    publish_frames(24, 2ms);
    edit_status_ = [=](SenderStatus& status) {
      if (status.sender_id == SenderId{1})
        status.queues.unacknowledging_receivers = {unacknowledging_id};
    };
    receivers_missing_a_piece_ = {ReceiverId{0}};
    for (const auto count = count_assignments(0); count_assignments(0) == count;)
      publish_frames(1, 2ms);
    const TimePoint start_time = now_;
    while (list_commands<RevokeAttempt>().empty() && now_ < start_time + 1s) publish_frames(1, 2ms);
    return now_ - start_time;
  }
};

TEST_F(SenderEvidenceTest, AMissingAcknowledgementShortensTheTimeout) {
  EXPECT_LT(measure_revocation_delay(ReceiverId{0}), timing_.get_lag_timeout() / 2);
  EXPECT_EQ(list_commands<RevokeAttempt>().size(), 1);
}

TEST_F(SenderEvidenceTest, AnotherReceiversMissingAcknowledgementChangesNothing) {
  EXPECT_GT(measure_revocation_delay(ReceiverId{1}), timing_.get_lag_timeout() * 9 / 10);
  EXPECT_EQ(list_commands<RevokeAttempt>().size(), 1);
}

// The receiver's report and the revocation pass each other, as behind a queue.
TEST_F(SenderEvidenceTest, ProgressAfterARevocationLengthensTheOtherReceiversTimeouts) {
  const Duration first_delay = measure_revocation_delay(ReceiverId{2});
  const RevokeAttempt spurious = list_commands<RevokeAttempt>().at(0);
  receivers_missing_a_piece_ = {ReceiverId{1}};
  publish_frames(40, 1ms);
  edit_report_ = [&](ReceiverReport& report) {
    if (report.receiver_id != ReceiverId{0}) return;
    report.slots.push_back({spurious.key,
                            spurious.attempt,
                            SlotStatus::kBuilding,
                            1,
                            {SenderId{1}},
                            ProgressForecast{false, 20ms, 20ms}});
  };
  publish_frames(first_delay / 1ms, 1ms);
  EXPECT_EQ(list_commands<RevokeAttempt>().size(), 1);
  publish_frames(100, 1ms);
  EXPECT_GT(list_commands<RevokeAttempt>().size(), 1);
}

// The receiver reports the lost connection only after it has seen the revocation.
TEST_F(RetryTest, AReceiverGetsNoSecondAttemptOverAPathThatItHasReportedAsLost) {
  ClusterState state = make_running_cluster(1, {1});
  TurnQueue turns(state, state.partitions[0], farm_);
  ReceiverReport report{ReceiverId{0}, state.receivers[0].incarnation, 1, kSlotCount};
  farm_.record_report(report, true, now_);
  for (Duration age = -2s; age < 1s; age += 1ms, now_ += 1ms) {
    farm_.record_status({SenderId{0}}, now_);
    if (age == 0ms) turns.begin_backoff(ReceiverId{0}, now_);
    if (age == 100ms) {
      ++report.sequence;
      report.disconnected_senders = report.lost_senders = {SenderId{0}};
      farm_.record_report(report, true, now_);
    }
    turns.update_receiver(ReceiverId{0}, now_);
    ASSERT_EQ(turns.get_trusted_count(), age < 0ms) << age.count();
  }
}

TEST_F(RetryTest, AReceiverThatWasCutOffDuringAnAttemptWaitsForTheRetransmissions) {
  for (const auto& [silence, expected_wait] :
       {std::pair(300ms, 300ms), std::pair(9000ms, 1000ms)}) {
    ClusterState state = make_running_cluster(1, {1, 1});
    FarmMonitor farm(timing_);
    TurnQueue turns(state, state.partitions[0], farm);
    turns.record_event(AttemptRevoked{.cause = RevocationCause::kReceiverSilent}, now_);
    now_ += silence;
    for (const ReceiverId id : {ReceiverId{0}, ReceiverId{1}}) {
      farm.record_report({id, state.get_receiver(id).incarnation, 1, kSlotCount}, true, now_);
      turns.update_receiver(id, now_);
    }
    now_ += expected_wait;
    EXPECT_EQ(turns.choose_receiver(0, {}, now_ - 1ms).value().receiver_id, ReceiverId{1});
    EXPECT_EQ(turns.choose_receiver(0, {}, now_).value().receiver_id, ReceiverId{0});
  }
}

// In a stalled farm, attempts expire before any timeout revokes them.
TEST_F(RetryTest, AfterAStallTheLastReceiversThatFailedDoNotGetEveryAttempt) {
  constexpr std::uint32_t kReceiverCount = 12;
  start_leader(std::vector<double>(kReceiverCount, 8));
  publish_frames(40, 50ms);
  for (std::uint32_t index = 0; index < kReceiverCount; ++index)
    receivers_missing_a_piece_.insert(ReceiverId{index});
  publish_frames(100, 50ms);
  const auto assignments = list_commands<AssignFrame>();
  receivers_missing_a_piece_ = {assignments.back().receiver_id, assignments.end()[-2].receiver_id};
  publish_frames(60, 50ms);
  const std::uint64_t saved_count = count_outcomes(Outcome::kSaved);
  publish_frames(40, 50ms);
  EXPECT_GE(count_outcomes(Outcome::kSaved) - saved_count, 35);
}

TEST_F(RetryTest, OfTheFailingReceiversTheOneThatFailedLongestAgoIsTried) {
  ClusterState state = make_running_cluster(1, {1, 1});
  TurnQueue turns(state, state.partitions[0], farm_);
  for (const ReceiverId id : {ReceiverId{1}, ReceiverId{1}, ReceiverId{0}, ReceiverId{0}})
    turns.begin_backoff(id, now_ += 1s);
  now_ += 5s;
  for (const ReceiverId id : {ReceiverId{0}, ReceiverId{1}}) {
    farm_.record_report({id, state.get_receiver(id).incarnation, 1, kSlotCount}, true, now_);
    turns.update_receiver(id, now_);
  }
  EXPECT_EQ(turns.choose_receiver(0, {}, now_).value().receiver_id, ReceiverId{1});
}

// Every link needs 700 ms for frame 0, but the small frames have shown a much higher rate.
TEST_F(RetryTest, ALargeFrameKeepsAnAttemptThatIsAsSlowAsItsLast) {
  std::map<AttemptId, TimePoint> end_times;
  edit_report_ = [&](ReceiverReport& report) {
    report.peak_bytes_per_s = 1'000'000;
    for (SlotReport& slot : report.slots) {
      if (slot.key.frame_id != 0 || slot.status != SlotStatus::kComplete) continue;
      const TimePoint end_time = end_times.try_emplace(slot.attempt, now_ + 700ms).first->second;
      if (now_ >= end_time) continue;
      slot.status = SlotStatus::kBuilding;
      slot.missing_senders = {SenderId{0}};
      slot.forecast = ProgressForecast{false, 20ms, to_microseconds(end_time - now_)};
    }
  };
  start_leader(std::vector<double>(12, 100));
  publish_frames(200, 10ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 200);
  EXPECT_LE(list_commands<RevokeAttempt>().size(), 1);
}

// The later frames are saved, as happens to those that were assigned before they were complete.
TEST_F(RetryTest, AnAttemptStaysUntilItsMissingSenderHasTheAssignment) {
  start_leader(std::vector<double>(12, 100));
  publish_frames(20, 10ms);
  edit_status_ = [position = proposer_->get_state().position](SenderStatus& status) {
    if (status.sender_id == SenderId{1}) status.position = position;
  };
  receivers_missing_a_piece_ = {ReceiverId{0}};
  publish_frames(60, 10ms);
  EXPECT_TRUE(list_commands<RevokeAttempt>().empty());
  edit_status_ = nullptr;
  publish_frames(10, 10ms);
  EXPECT_FALSE(list_commands<RevokeAttempt>().empty());
}

// The first two attempts of one frame would take 2 s each. All others end at once.
TEST_F(RetryTest, AFrameLeavesASecondSlowLink) {
  constexpr FrameId kSlowFrameId = 10;
  std::map<AttemptId, TimePoint> end_times;
  edit_report_ = [&](ReceiverReport& report) {
    for (SlotReport& slot : report.slots) {
      if (slot.key.frame_id != kSlowFrameId || slot.status != SlotStatus::kComplete) continue;
      if (end_times.size() < 2) end_times.try_emplace(slot.attempt, now_ + 2s);
      if (!end_times.contains(slot.attempt)) continue;
      slot.status = SlotStatus::kBuilding;
      slot.missing_senders = {SenderId{0}};
      slot.forecast = {false, 20ms, to_microseconds(end_times[slot.attempt] - now_)};
    }
  };
  start_leader(std::vector<double>(12, 100));
  publish_frames(200, 10ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 200);
}

// Every link needs 600 ms for frame 0. From 300 to 500 ms, one piece waits for a retransmission.
TEST_F(RetryTest, ALargeFrameKeepsAnAttemptThatLosesPacketsOnASecondLink) {
  std::map<AttemptId, TimePoint> start_times;
  edit_report_ = [&](ReceiverReport& report) {
    report.peak_bytes_per_s = 1'000'000;
    for (SlotReport& slot : report.slots) {
      if (slot.key.frame_id != 0 || slot.status != SlotStatus::kComplete) continue;
      const Duration age = now_ - start_times.try_emplace(slot.attempt, now_).first->second;
      if (age >= 600ms) continue;
      slot.status = SlotStatus::kBuilding;
      slot.missing_senders = {SenderId{0}};
      slot.forecast = {age >= 300ms && age < 500ms, 20ms, to_microseconds(600ms - age)};
    }
  };
  start_leader(std::vector<double>(12, 100));
  for (std::size_t index = 0; index < kSenderCount; ++index)
    send_status(index, {{next_frame_id_, 1000}});
  ++next_frame_id_;
  publish_frames(199, 10ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 200);
  EXPECT_LE(list_commands<RevokeAttempt>().size(), 1);
}

}  // namespace
}  // namespace tfb
