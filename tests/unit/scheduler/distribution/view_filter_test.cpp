#include "scheduler/distribution/view_filter.h"

#include <gmock/gmock.h>

#include "cluster_fixture.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Replica 0 leads, and replica 1 is the first choice of receiver 0. All replicas share the state.
class ViewFilterTest : public testing::Test {
 protected:
  using Replicas = std::vector<ReplicaIndex>;
  static constexpr ReceiverId kReceiver{0};

  ViewFilterTest() {
    state_.receivers[0].profile.slot_count = 8;
    farm_.set_estimates({.frame_rate_hz = 10 * kMinGroupingRateHz});
    for (ReplicaIndex index = 0; index < 3; ++index) filters_.emplace_back(state_, farm_);
    set_leader(0);
    send_report({0, 1, 2});
  }

  void set_leader(std::optional<ReplicaIndex> leader) {
    for (ReplicaIndex index = 0; index < 3; ++index)
      filters_[index].set_replicas({.replica_index = index, .replica_count = 3}, leader);
  }

  // These return the replicas that send the view.
  template <typename Predicate>
  Replicas list_replicas(const Predicate& sends_view) {
    Replicas replicas;
    for (ReplicaIndex index = 0; index < 3; ++index) {
      if (sends_view(filters_[index])) replicas.push_back(index);
    }
    return replicas;
  }
  Replicas change_view(bool is_release = false) {
    ++state_.position;
    return list_replicas(
        [&](ViewFilter& filter) { return !filter.withhold_change(kReceiver, is_release, now_); });
  }
  Replicas assign_frame() {
    ++state_.receivers[0].assignment_count;
    return change_view();
  }
  Replicas advance_by(Duration duration) {
    now_ += duration;
    return list_replicas(
        [&](ViewFilter& filter) { return filter.take_unanswered_receiver(now_).has_value(); });
  }
  // The receiver has got the current view from `sources` since its previous report.
  Replicas send_report(const Replicas& sources) {
    ++report_.sequence;
    report_.view_echoes.clear();
    for (const ReplicaIndex index : sources) {
      report_.view_echoes.push_back(
          {{.replica_index = index, .has_slow_path = slow_replicas_.contains(index)}});
    }
    if (!sources.empty()) report_.view_position = state_.position;
    EXPECT_TRUE(farm_.record_report(report_, /*is_direct=*/true, now_));
    return list_replicas([&](ViewFilter& filter) { return filter.record_report(report_, now_); });
  }

  const Timing timing_;
  TimePoint now_{1h};
  ClusterState state_ = make_running_cluster(1, {100});
  FarmMonitor farm_{timing_};
  std::deque<ViewFilter> filters_;
  std::set<ReplicaIndex> slow_replicas_;
  ReceiverReport report_{kReceiver, state_.receivers[0].incarnation};
};

TEST_F(ViewFilterTest, OneFollowerSendsAnAssignmentThatTheReceiverAnswers) {
  EXPECT_THAT(assign_frame(), ElementsAre(1));
  EXPECT_THAT(send_report({1}), IsEmpty());
  EXPECT_THAT(advance_by(1s), IsEmpty());
  EXPECT_THAT(assign_frame(), ElementsAre(1));
}

TEST_F(ViewFilterTest, TheNextReplicaReplacesASilentOneUntilItReturns) {
  assign_frame();
  EXPECT_THAT(advance_by(timing_.replica_timeout - 1ms), IsEmpty());
  EXPECT_THAT(advance_by(1ms), ElementsAre(0, 2));
  send_report({0, 2});
  EXPECT_THAT(assign_frame(), ElementsAre(1, 2));
  send_report({1, 2});
  EXPECT_THAT(assign_frame(), ElementsAre(1));
}

TEST_F(ViewFilterTest, TheLeaderSendsViewsIfNoFollowerReachesTheReceiver) {
  send_report({0});
  EXPECT_THAT(assign_frame(), ElementsAre(0, 1, 2));
}

TEST_F(ViewFilterTest, ARepeatedReportGetsTheViewThatItLacks) {
  EXPECT_THAT(change_view(), ElementsAre(1));
  EXPECT_THAT(send_report({}), IsEmpty());
  EXPECT_THAT(advance_by(timing_.stall_timeout), IsEmpty());
  EXPECT_THAT(send_report({}), ElementsAre(0, 2));
}

TEST_F(ViewFilterTest, ReleasesWaitForTheNextViewOrTheHeartbeat) {
  EXPECT_THAT(change_view(/*is_release=*/true), IsEmpty());
  advance_by(kReceiverHeartbeatPeriod / 4);
  EXPECT_THAT(send_report({}), IsEmpty());
  EXPECT_THAT(change_view(/*is_release=*/true), IsEmpty());
  advance_by(kReceiverHeartbeatPeriod / 4);
  EXPECT_THAT(send_report({}), ElementsAre(0, 1, 2));
  EXPECT_THAT(send_report({}), IsEmpty());
}

TEST_F(ViewFilterTest, OneFollowerSendsEveryViewOfAShareThatIsTooSmallForGroups) {
  state_.receivers[0].capacity_hz = 0.3;
  farm_.set_estimates({.frame_rate_hz = kMinViewFilterRateHz});
  EXPECT_THAT(assign_frame(), ElementsAre(1));
  EXPECT_THAT(send_report({1}), IsEmpty());
  EXPECT_THAT(change_view(/*is_release=*/true), ElementsAre(1));
  advance_by(timing_.stall_timeout);
  EXPECT_THAT(send_report({}), ElementsAre(0, 2));
}

TEST_F(ViewFilterTest, EveryReplicaSendsEveryViewIfSlotsAreReusedWithinAViewsDelay) {
  state_.receivers[0].capacity_hz = 200;
  farm_.set_estimates({.frame_rate_hz = kMinViewFilterRateHz});
  EXPECT_THAT(assign_frame(), ElementsAre(0, 1, 2));
}

TEST_F(ViewFilterTest, TheNextReplicaSendsViewsTooWhileAFollowerStatesASlowPath) {
  slow_replicas_ = {1};
  send_report({1});
  EXPECT_THAT(assign_frame(), ElementsAre(0, 1, 2));
  send_report({0, 1, 2});
  EXPECT_THAT(assign_frame(), ElementsAre(1, 2));
  slow_replicas_.clear();
  send_report({1, 2});
  EXPECT_THAT(assign_frame(), ElementsAre(1));
}

TEST_F(ViewFilterTest, EveryReplicaSendsEveryViewAtALowRateOrDuringADrain) {
  state_.receivers[0].is_draining = true;
  EXPECT_THAT(change_view(/*is_release=*/true), ElementsAre(0, 1, 2));
  state_.receivers[0].is_draining = false;
  farm_.set_estimates({.frame_rate_hz = kMinGroupingRateHz / 2});
  EXPECT_THAT(assign_frame(), ElementsAre(0, 1, 2));
  EXPECT_THAT(change_view(/*is_release=*/true), ElementsAre(0, 1, 2));
}

TEST_F(ViewFilterTest, EveryReplicaSendsViewsWithoutALeader) {
  set_leader(std::nullopt);
  EXPECT_THAT(assign_frame(), ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace tfb
