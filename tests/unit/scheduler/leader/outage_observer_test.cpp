#include "scheduler/leader/outage_observer.h"

#include "cluster_fixture.h"

namespace tfb {
namespace {

struct OutageObserverTest : testing::Test {
  static SenderStatus make_status(std::uint16_t index, Duration gap_age) {
    return {.sender_id = SenderId{index}, .batch_gap_age = to_microseconds(gap_age)};
  }

  const TimePoint term_time{1h};
  const ClusterState state = make_running_cluster(4, {1});
  FarmMonitor farm{Timing{}};
};

TEST_F(OutageObserverTest, OutageBeginsAtTheLatestBatchAndIsRecordedOnce) {
  OutageObserver observer(state, farm, kLongAgo, term_time);
  EXPECT_FALSE(observer.record_status(make_status(0, 60s), term_time + 1s));
  const auto outage = observer.record_status(make_status(1, 4s), term_time + 1s);
  ASSERT_TRUE(outage);
  EXPECT_EQ(outage->duration, 3s);
  EXPECT_EQ(outage->end_age, 1s);
  EXPECT_FALSE(observer.record_status(make_status(2, 4s), term_time + 1s));
}

TEST_F(OutageObserverTest, GapOfSendersThatWereCutOffIsNoOutage) {
  OutageObserver observer(state, farm, term_time - 50ms, term_time);
  for (const TimePoint now : {term_time + 1s, term_time + 1min}) {
    EXPECT_FALSE(observer.record_status(make_status(0, 4s), now));
    EXPECT_FALSE(observer.record_status(make_status(1, 4s), now));
  }
}

TEST_F(OutageObserverTest, StallWithinATermIsAnOutage) {
  OutageObserver observer(state, farm, term_time, term_time);
  const TimePoint now = term_time + 1min;
  farm.restart_timers(now - 2s, now);
  observer.record_status(make_status(0, 3s), now);
  EXPECT_EQ(observer.record_status(make_status(1, 3s), now).value().duration, 2s);
}

TEST_F(OutageObserverTest, GapThatHasEndedBeforeTheTermIsNoOutage) {
  OutageObserver observer(state, farm, kLongAgo, term_time);
  for (const std::uint16_t index : {0, 1, 2, 3}) {
    SenderStatus status = make_status(index, 5s);
    status.batch_gap_end_age = 1500ms;
    EXPECT_FALSE(observer.record_status(status, term_time));
  }
}

TEST_F(OutageObserverTest, RestartedReplicaCountsNoTimeInWhichTheSendersWereCutOff) {
  farm.get_save_history().record_entry(1000s, /*is_new_term=*/false, term_time);
  ClusterState cut_state = state;
  for (const std::size_t index : {0, 1, 2})
    cut_state.senders[index].condition = NodeCondition::kSilent;
  OutageObserver observer(cut_state, farm, kLongAgo, term_time, 1001s);
  EXPECT_TRUE(observer.lacks_witnesses());
  observer.record_status(make_status(0, 5s), term_time);
  EXPECT_EQ(observer.record_status(make_status(1, 5s), term_time).value().duration, 1s);
}

TEST_F(OutageObserverTest, RestartedReplicaCountsNoTimeInWhichTheSendersWerePaused) {
  OutageObserver observer(state, farm, kLongAgo, term_time);
  SenderStatus status = make_status(0, 5s);
  status.batch_gap_pause_duration = 4s;
  observer.record_status(status, term_time);
  status.sender_id = SenderId{1};
  EXPECT_EQ(observer.record_status(status, term_time).value().duration, 1s);
}

TEST_F(OutageObserverTest, SendersOfAStoppedRunAreNotAwaited) {
  ClusterState concurrent = state;
  RunInfo& stopped = concurrent.partitions.emplace_back().run;
  for (std::uint16_t index = 4; index < 10; ++index) stopped.senders.push_back(SenderId{index});
  concurrent.latest_partition_index = 1;
  OutageObserver observer(concurrent, farm, kLongAgo, term_time);
  observer.record_status(make_status(0, 3s), term_time);
  EXPECT_TRUE(observer.record_status(make_status(1, 3s), term_time));
}

}  // namespace
}  // namespace tfb
