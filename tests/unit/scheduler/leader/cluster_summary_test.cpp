#include "scheduler/leader/cluster_summary.h"

#include "cluster_fixture.h"

namespace tfb {
namespace {

class ClusterSummaryTest : public testing::Test {
 protected:
  void apply_accepted(const Command& command) {
    Effects effects;
    ASSERT_TRUE(apply_command(state_, command, effects));
  }

  ClusterStatus get_status() const { return summarize_cluster(state_, farm_, {}, now_); }

  ClusterState state_ = make_running_cluster(2, {1});
  const Incarnation incarnation_ = state_.receivers[0].incarnation;
  FarmMonitor farm_{Timing{}};
  TimePoint now_ = TimePoint() + 1h;
};

TEST_F(ClusterSummaryTest, CountsALostFrameOfAnEarlierRun) {
  const FrameKey key{kRunId, 0};
  apply_accepted(AssignFrame{key, ReceiverId{0}, incarnation_, 1, 1});
  apply_accepted(SaveFrame{key, state_.frames.at(key).attempt});
  apply_accepted(ContinueRun{kRunId, {kRunId + 1, RunState::kRunning, 1, {}, {SenderId{0}}}});
  apply_accepted(ReleaseFrame{key, incarnation_, ReleaseResult::kLost});
  EXPECT_EQ(get_status().counters.release_counts[to_integer(ReleaseResult::kLost)], 0U);
  EXPECT_EQ(get_status().total_release_counts[to_integer(ReleaseResult::kLost)], 1U);
}

TEST_F(ClusterSummaryTest, ReceiverWhoseClusterFileLacksASenderOfTheRunIsNotReady) {
  ReceiverReport report{.incarnation = incarnation_, .sequence = 1};
  report.sender_count = 2;
  farm_.record_report(report, true, now_);
  EXPECT_TRUE(get_status().receivers[0].is_ready);
  EXPECT_TRUE(farm_.find_broken_paths(state_, ReceiverId{0}, now_).empty());
  report.sequence = 2;
  report.sender_count = 1;
  farm_.record_report(report, true, now_);
  EXPECT_FALSE(get_status().receivers[0].is_ready);
  EXPECT_EQ(farm_.find_broken_paths(state_, ReceiverId{0}, now_), std::vector{SenderId{1}});
}

TEST_F(ClusterSummaryTest, ATerminatedReceiverDrainsOnlyUntilItExits) {
  farm_.record_report({.incarnation = incarnation_, .sequence = 1}, true, now_);
  apply_accepted(ShutDownReceiver{ReceiverId{0}, incarnation_});
  EXPECT_TRUE(get_status().receivers[0].is_draining);
  farm_.record_receiver_disconnect(ReceiverId{0});
  EXPECT_FALSE(get_status().receivers[0].is_draining);
}

}  // namespace
}  // namespace tfb
