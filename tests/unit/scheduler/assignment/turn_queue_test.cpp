#include "scheduler/assignment/turn_queue.h"

#include "cluster_fixture.h"

namespace tfb {
namespace {

TEST(TurnQueueTest, ARecentReportEarnsAtMostOneEarlyTurn) {
  ClusterState state = make_running_cluster(1, {1, 1});
  FarmMonitor farm{Timing{}};
  TurnQueue turns(state, state.partitions[0], farm);
  const TimePoint now{1h};
  const ReceiverId recent_receiver{1};
  for (const ReceiverId id : {ReceiverId{0}, recent_receiver}) {
    farm.record_report({id, state.get_receiver(id).incarnation, 1, kSlotCount}, true,
                       id == recent_receiver ? now : now - 100ms);
    turns.update_receiver(id, now);
  }
  EXPECT_EQ(turns.choose_receiver(0, {now, false, 4}, now).value().receiver_id, recent_receiver);
  state.receivers[1].next_turn += state.receivers[1].get_stride();
  turns.update_receiver(recent_receiver, now);
  EXPECT_EQ(turns.choose_receiver(0, {now, false, 4}, now).value().receiver_id, ReceiverId{0});
}

TEST(TurnQueueTest, PassesOverAReceiverWhoseOpenBackupLeavesTooLittleTime) {
  ClusterState state = make_running_cluster(1, {1, 1, 1});
  const FrameKey key{kRunId, 0};
  Effects effects;
  ASSERT_TRUE(apply_command(
      state, AssignFrame{key, ReceiverId{2}, state.receivers[2].incarnation, 1, 1, 800, 800},
      effects));
  ASSERT_TRUE(apply_command(state, SaveFrame{key, state.frames.at(key).attempt}, effects));
  ASSERT_TRUE(apply_command(state, AssignBackup{key, ReceiverId{0}}, effects));
  FarmMonitor farm{Timing{}};
  TurnQueue turns(state, state.partitions[0], farm);
  const TimePoint now{1h};
  for (const ReceiverId id : {ReceiverId{0}, ReceiverId{1}}) {
    ReceiverReport report{id, state.get_receiver(id).incarnation, 1, kSlotCount};
    report.link_bytes_per_s = 1000;
    farm.record_report(report, true, now);
    turns.update_receiver(id, now);
  }
  const TurnQueue::Preference preference{.lookahead_count = 4, .max_duration = 1200ms};
  EXPECT_EQ(turns.choose_receiver(800, preference, now).value().receiver_id, ReceiverId{1});
}

// Two hosts with two receivers each, whose turns are in the order of their ids. A frame needs 100
// ms.
class SharedHostTest : public testing::Test {
 protected:
  static constexpr TimePoint kStart{1h};

  SharedHostTest() {
    for (std::uint32_t index = 0; index < 4; ++index) {
      ReceiverRecord& receiver = state_.receivers[index];
      receiver.next_turn = index;
      receiver.copy_address = (index < 2 ? "10.0.0.1:" : "10.0.0.2:") + std::to_string(index + 1);
      record_report(index, kStart);
    }
  }

  void record_report(std::uint32_t index, TimePoint now) {
    ReceiverReport report{ReceiverId{index}, state_.receivers[index].incarnation,
                          ++sequence_number_, kSlotCount};
    report.link_bytes_per_s = 1000;
    farm_.record_report(report, true, now);
    turns_.update_receiver(ReceiverId{index}, now);
  }

  void advance_turn(std::uint32_t index) {
    state_.receivers[index].next_turn += state_.receivers[index].get_stride();
  }

  std::uint32_t choose_index(Duration delay, TimePoint report_time = kLongAgo) {
    return to_integer(
        turns_.choose_receiver(100, {report_time, false, 4}, kStart + delay).value().receiver_id);
  }

  ClusterState state_ = make_running_cluster(1, {1, 1, 1, 1});
  FarmMonitor farm_{Timing{}};
  TurnQueue turns_{state_, state_.partitions[0], farm_};
  std::uint32_t sequence_number_ = 0;
};

TEST_F(SharedHostTest, PassesOverAReceiverWhileAnotherOfItsHostGetsAFrame) {
  ASSERT_EQ(choose_index(0ms), 0);
  advance_turn(0);
  EXPECT_EQ(choose_index(50ms), 2);
  EXPECT_EQ(choose_index(60ms), 1) << "every host is busy";
  EXPECT_EQ(choose_index(500ms), 1) << "every host is idle";
}

TEST_F(SharedHostTest, AnOverdueTurnOnABusyHostDoesNotBlockIdleHosts) {
  ASSERT_EQ(choose_index(0ms), 0);
  for (const std::uint32_t index : {0, 0, 0, 2, 2, 3, 3}) advance_turn(index);
  EXPECT_EQ(choose_index(50ms), 2);
}

TEST_F(SharedHostTest, ARetryPrefersAnIdleHostToARecentReport) {
  ASSERT_EQ(choose_index(0ms), 0);
  advance_turn(0);
  record_report(1, kStart + 40ms);
  EXPECT_EQ(choose_index(50ms, kStart + 10ms), 2);
}

// One receiver, whose turns are at 0, 1e9, 2e9 and so on.
class SingleReceiverTest : public testing::Test {
 protected:
  static constexpr ReceiverId kReceiver{0};

  void send_report(std::vector<SenderId> disconnected_senders = {}) {
    ReceiverReport report{kReceiver, receiver_.incarnation, ++sequence_, 100};
    report.disconnected_senders = std::move(disconnected_senders);
    farm_.record_report(report, true, now_);
    turns_.update_receiver(kReceiver, now_);
  }

  void fail_attempt() {
    turns_.begin_backoff(kReceiver, now_);
    turns_.update_receiver(kReceiver, now_);
  }

  // The receiver reports every 10 ms.
  Duration measure_backoff(const std::vector<SenderId>& disconnected_senders = {}) {
    const TimePoint start_time = now_;
    fail_attempt();
    while (turns_.get_trusted_count() == 0 && now_ - start_time < 10s) {
      now_ += 10ms;
      send_report(disconnected_senders);
    }
    return now_ - start_time;
  }

  VirtualTime get_turn_at(VirtualTime virtual_time) {
    state_.partitions[0].virtual_time = virtual_time;
    send_report();
    return turns_.choose_receiver(0, {}, now_).value().turn;
  }

  ClusterState state_ = make_running_cluster(1, {1});
  ReceiverRecord& receiver_ = state_.receivers[0];
  FarmMonitor farm_{Timing{}};
  TurnQueue turns_{state_, state_.partitions[0], farm_};
  TimePoint now_{1h};
  std::uint64_t sequence_ = 0;
};

TEST_F(SingleReceiverTest, ALateForecastOfAnotherAttemptFailsTheDeadlineTest) {
  for (const auto& [end_delay, expected] : {std::pair(100ms, true), std::pair(900ms, false)}) {
    ReceiverReport report{kReceiver, receiver_.incarnation, ++sequence_, 100};
    report.slots = {{.forecast = ProgressForecast{false, 20ms, end_delay}}};
    farm_.record_report(report, true, now_);
    turns_.update_receiver(kReceiver, now_);
    EXPECT_EQ(turns_.has_fast_receiver(100, {.max_duration = 500ms}, ReceiverId{1}), expected);
  }
}

TEST_F(SingleReceiverTest, BackoffGrowsUntilAFrameIsSaved) {
  for (const Duration expected :
       {160ms, 240ms, 360ms, 540ms, 810ms, 1220ms, 1830ms, 2000ms, 2000ms}) {
    EXPECT_EQ(measure_backoff(), expected);
  }
  turns_.end_backoff(kReceiver);
  EXPECT_EQ(measure_backoff(), 160ms);
}

TEST_F(SingleReceiverTest, BackoffIsLongerWhileTheReceiverReconnects) {
  EXPECT_EQ(measure_backoff({SenderId{0}}), 300ms);
}

TEST_F(SingleReceiverTest, BackoffLastsUntilTheNextReport) {
  send_report();
  fail_attempt();
  turns_.update_suspects(now_ += 1s);
  EXPECT_EQ(turns_.get_trusted_count(), 0);
  send_report();
  EXPECT_EQ(turns_.get_trusted_count(), 1);
}

TEST_F(SingleReceiverTest, GetsOneAttemptAtATimeAfterAFailure) {
  measure_backoff();
  Effects effects;
  ASSERT_TRUE(apply_command(
      state_, AssignFrame{{kRunId, 0}, kReceiver, receiver_.incarnation, 1, 100}, effects));
  send_report();
  EXPECT_EQ(turns_.get_trusted_count(), 0);
  turns_.end_backoff(kReceiver);
  send_report();
  EXPECT_EQ(turns_.get_trusted_count(), 1);
}

TEST_F(SingleReceiverTest, TurnsMissedInABackoffStayDueForTwiceTheTolerance) {
  turns_.set_utilisation(0.5);
  send_report();
  measure_backoff();
  EXPECT_EQ(get_turn_at(6'000'000'000), 0);
  EXPECT_EQ(get_turn_at(6'600'000'000), 7'000'000'000);
}

TEST_F(SingleReceiverTest, ATurnOfAReceiverThatWasDownStaysDueForOneStride) {
  turns_.set_utilisation(0.5);
  send_report();
  turns_.update_receiver(kReceiver, now_ += 4s);
  EXPECT_EQ(get_turn_at(1'000'000'000), 0);
  EXPECT_EQ(get_turn_at(1'000'000'001), 1'000'000'000);
}

TEST_F(SingleReceiverTest, ARestartedReceiverMakesUpNoTurn) {
  turns_.set_utilisation(0.5);
  turns_.record_event(ReceiverRegistered{kReceiver}, now_);
  EXPECT_EQ(get_turn_at(3'000'000'000), 3'000'000'000);
}

TEST_F(SingleReceiverTest, ATurnOfAFullReceiverStaysDueForHalfAStride) {
  receiver_.frames.resize(kSlotCount);
  send_report();
  receiver_.frames.clear();
  EXPECT_EQ(get_turn_at(500'000'000), 0);
  EXPECT_EQ(get_turn_at(500'000'001), 1'000'000'000);
}

// Returns how many receivers are trusted `duration` after all have returned with an overdue turn.
std::size_t count_returned_receivers(std::uint32_t receiver_count, Duration duration) {
  ClusterState state = make_running_cluster(1, std::vector<double>(receiver_count, 1));
  state.partitions[0].virtual_time = state.receivers[0].get_stride();
  FarmMonitor farm{Timing{}};
  TurnQueue turns(state, state.partitions[0], farm);
  const TimePoint start_time{1h};
  for (const auto& [name, id] : state.receiver_ids) {
    farm.record_report({id, state.get_receiver(id).incarnation, 1, kSlotCount}, true, start_time);
    turns.begin_backoff(id, start_time - 110ms);
    turns.update_receiver(id, start_time);
  }
  for (Duration time{}; time <= duration; time += 10ms) {
    turns.update_suspects(start_time + 50ms + time);
  }
  return turns.get_trusted_count();
}

TEST(TurnQueueTest, AGroupReturnsGraduallyAndWithinABoundedTime) {
  EXPECT_EQ(count_returned_receivers(3, 0ms), 3);
  EXPECT_EQ(count_returned_receivers(40, 500ms), 23);
  EXPECT_LT(count_returned_receivers(1000, 500ms), 500);
  EXPECT_EQ(count_returned_receivers(1000, 1250ms), 1000);
}

TEST(TurnQueueTest, ReceiversThatANewLeaderHadNotHeardAreTrustedAtOnce) {
  ClusterState state = make_running_cluster(1, std::vector<double>(40, 1));
  state.partitions[0].virtual_time = state.receivers[0].get_stride();
  const TimePoint now{1h};
  FarmMonitor farm{Timing{}};
  farm.restart_timers(now, now);
  TurnQueue turns(state, state.partitions[0], farm);
  for (const auto& [name, id] : state.receiver_ids) {
    farm.record_report({id, state.get_receiver(id).incarnation, 1, kSlotCount}, true, now - 4s);
    turns.update_receiver(id, now + 100ms);
    farm.record_report({id, state.get_receiver(id).incarnation, 2, kSlotCount}, true, now + 200ms);
    turns.update_receiver(id, now + 200ms);
  }
  EXPECT_EQ(turns.get_trusted_count(), 40);
}

TEST(TurnQueueTest, ARetryPassesOverAReceiverWhoseLastAttemptFailed) {
  const ClusterState state = make_running_cluster(1, {1, 1});
  FarmMonitor farm{Timing{}};
  TurnQueue turns(state, state.partitions[0], farm);
  const TimePoint now{1h};
  turns.begin_backoff(ReceiverId{0}, now - 1s);
  for (const ReceiverId id : {ReceiverId{0}, ReceiverId{1}}) {
    farm.record_report({id, state.get_receiver(id).incarnation, 1, kSlotCount}, true, now);
    turns.update_receiver(id, now);
  }
  EXPECT_EQ(turns.choose_receiver(0, {kLongAgo, false, 4}, now).value().receiver_id, ReceiverId{0});
  EXPECT_EQ(turns.choose_receiver(0, {now, false, 4}, now).value().receiver_id, ReceiverId{1});
}

// Receivers with a stride of 1 s, which all are absent until they report.
class ReturningReceiverTest : public testing::Test {
 protected:
  static constexpr VirtualTime kMillisecond = 1'000'000;

  ReturningReceiverTest() {
    for (std::uint32_t index = 0; index < 4; ++index) {
      state_.receivers[index].next_turn = (100 + 200 * index) * kMillisecond;
      send_report(index);
      farm_.record_receiver_disconnect(ReceiverId{index});
      turns_.update_receiver(ReceiverId{index}, now_);
    }
    farm_.restart_timers(now_, now_);
  }

  void send_report(std::uint32_t index) {
    farm_.record_report({ReceiverId{index}, state_.receivers[index].incarnation, ++sequence_, 100},
                        true, now_);
    turns_.update_receiver(ReceiverId{index}, now_);
  }

  void register_receiver(std::uint32_t index) {
    turns_.record_event(ReceiverRegistered{ReceiverId{index}}, now_);
    send_report(index);
  }

  // Returns the index of the chosen receiver.
  std::uint32_t assign_frame(FrameId frame_id) {
    const TurnQueue::Choice choice = turns_.choose_receiver(0, {}, now_).value();
    const ReceiverRecord& receiver = state_.get_receiver(choice.receiver_id);
    EXPECT_TRUE(apply_command(state_,
                              AssignFrame{{kRunId, frame_id},
                                          choice.receiver_id,
                                          receiver.incarnation,
                                          receiver.assignment_count + 1,
                                          100,
                                          0,
                                          0,
                                          choice.turn,
                                          turns_.get_next_virtual_time(choice, now_)},
                              effects_));
    turns_.record_event(FrameAssigned{.receiver_id = choice.receiver_id}, now_);
    turns_.update_receiver(choice.receiver_id, now_);
    return to_integer(choice.receiver_id);
  }

  void save_frame(FrameId frame_id) {
    const FrameKey key{kRunId, frame_id};
    EXPECT_TRUE(apply_command(state_, SaveFrame{key, state_.frames.at(key).attempt}, effects_));
    turns_.update_receiver(*state_.frames.at(key).receiver_id, now_);
  }

  ClusterState state_ = make_running_cluster(1, {1, 1, 1, 1});
  FarmMonitor farm_{Timing{}};
  TurnQueue turns_{state_, state_.partitions[0], farm_};
  Effects effects_;
  TimePoint now_{1h};
  std::uint64_t sequence_ = 0;
};

TEST_F(ReturningReceiverTest, TheTurnAfterALateOneWaitsUntilThatFrameIsSaved) {
  state_.partitions[0].virtual_time = 1050 * kMillisecond;
  state_.receivers[1].next_turn = 1200 * kMillisecond;
  state_.receivers[2].next_turn = 1300 * kMillisecond;
  for (const std::uint32_t index : {0, 1, 2}) send_report(index);
  ASSERT_EQ(assign_frame(0), 0);
  EXPECT_EQ(assign_frame(1), 1) << "receiver 0 has the earliest turn, but its link is busy";
  save_frame(0);
  EXPECT_EQ(assign_frame(2), 0);
  EXPECT_EQ(state_.receivers[0].next_turn, 2100 * kMillisecond) << "no turn is forfeited";
}

TEST_F(ReturningReceiverTest, ASoleReceiverGetsTheTurnAfterALateOneAtOnce) {
  state_.partitions[0].virtual_time = 1050 * kMillisecond;
  send_report(0);
  ASSERT_EQ(assign_frame(0), 0);
  EXPECT_EQ(assign_frame(1), 0);
}

TEST_F(ReturningReceiverTest, TheLastReceiverToReturnKeepsItsTurn) {
  for (const std::uint32_t index : {1, 2, 3}) register_receiver(index);
  for (FrameId frame_id = 0; frame_id < 5; ++frame_id) assign_frame(frame_id);
  register_receiver(0);
  ASSERT_EQ(assign_frame(5), 0);
  EXPECT_EQ(state_.receivers[0].next_turn, 1100 * kMillisecond);
}

TEST_F(ReturningReceiverTest, AReturnEndsWithTheRegistrations) {
  register_receiver(0);
  EXPECT_TRUE(turns_.is_farm_returning(now_));
  EXPECT_FALSE(turns_.is_farm_returning(now_ + kToleratedOutage));
  for (const std::uint32_t index : {1, 2, 3}) register_receiver(index);
  EXPECT_FALSE(turns_.is_farm_returning(now_));
}

TEST_F(ReturningReceiverTest, ARestartOfAMinorityIsNoReturnOfTheFarm) {
  for (const std::uint32_t index : {0, 1}) send_report(index);
  register_receiver(2);
  EXPECT_FALSE(turns_.is_farm_returning(now_));
}

}  // namespace
}  // namespace tfb
