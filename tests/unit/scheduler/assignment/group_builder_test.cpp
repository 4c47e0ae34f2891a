#include "scheduler/assignment/group_builder.h"

#include "cluster_fixture.h"

namespace tfb {
namespace {

constexpr ReceiverId kReceiver{0};

class GroupBuilderTest : public testing::Test {
 protected:
  // Starts a farm of empty receivers with 12 slots, and offers it frames for `duration`.
  void run_farm(std::size_t receiver_count, double capacity_hz, Duration frame_period,
                Duration duration = 1s) {
    state_ = make_running_cluster(1, std::vector(receiver_count, capacity_hz));
    load_ = std::make_unique<LoadMeter>(state_, state_.partitions[0], Timing{}, 0);
    groups_ = std::make_unique<GroupBuilder>(state_, farm_, *load_);
    state_.receivers[0].profile.slot_count = 12;
    state_.receivers[0].profile.slot_bytes = 16 << 20;
    report_credit(12);
    for (Duration time{}; time < duration; time += frame_period)
      load_->record_arrival(start_ + time);
  }

  void report_credit(std::uint64_t credit_limit, std::uint64_t link_bytes_per_s = 0) {
    ReceiverReport report{kReceiver, state_.receivers[0].incarnation, ++sequence_, credit_limit};
    report.link_bytes_per_s = link_bytes_per_s;
    farm_.record_report(report, true, start_);
  }

  std::size_t count_group_frames(Duration spare_time = 1s, std::uint64_t frame_bytes = 1000) {
    groups_->begin_group({kReceiver}, 1, spare_time);
    std::size_t frame_count = 0;
    do {
      groups_->record_frame(frame_bytes);
      ++frame_count;
    } while (groups_->extend_group(1, frame_bytes));
    return frame_count;
  }

  const TimePoint start_{1h};
  std::uint64_t sequence_ = 0;
  ClusterState state_;
  FarmMonitor farm_{Timing{}};
  // They refer to a partition of `state_`, which run_farm replaces.
  std::unique_ptr<LoadMeter> load_;
  std::unique_ptr<GroupBuilder> groups_;
};

TEST_F(GroupBuilderTest, UsesTheCreditUpToHalfOfTheSlots) {
  run_farm(1400, 3.2, 250us);
  EXPECT_EQ(count_group_frames(), 6);
  report_credit(2);
  EXPECT_EQ(count_group_frames(), 2);
  report_credit(1);
  EXPECT_EQ(count_group_frames(), 1);
}

TEST_F(GroupBuilderTest, GroupsLargePiecesOnlyAsFarAsTheLeaderNeeds) {
  run_farm(200, 60, 400us);
  EXPECT_EQ(count_group_frames(), 6);
  EXPECT_EQ(count_group_frames(1s, 9'000'000), 2);
}

TEST_F(GroupBuilderTest, FormsGroupsBeforeTheFirstMeasurementOfTheRate) {
  run_farm(200, 60, 100us, 10ms);
  ASSERT_EQ(load_->get_frame_rate_hz(), 0);
  EXPECT_EQ(count_group_frames(), 6);
}

TEST_F(GroupBuilderTest, StaysWithinFourPercentOfTheShare) {
  run_farm(1400, 3.2, 700us);  // 61 frames per receiver in 60 s.
  EXPECT_EQ(count_group_frames(), 2);
}

TEST_F(GroupBuilderTest, DISABLED_StaysWithinTheBoundOfAWindowThatIsMostlyIdle) {
  run_farm(1400, 3.2, 250us);
  EXPECT_LE(count_group_frames(), 4000.0 / 1400 + 1.1) << "P5: one group exceeds the share's bound";
}

TEST_F(GroupBuilderTest, NeverExtendsATurnOfASlowReceiver) {
  run_farm(1400, 1 / 3.5, 100us);  // As when the readouts publish a backlog.
  EXPECT_EQ(count_group_frames(), 1);
}

TEST_F(GroupBuilderTest, NeverExtendsATurnBelowOneKilohertz) {
  run_farm(10, 100, 2800us);
  EXPECT_EQ(count_group_frames(), 1);
  EXPECT_FALSE(groups_->must_await_frames(1, 0ms));
}

TEST_F(GroupBuilderTest, LimitsTheWireTimeOfAGroup) {
  run_farm(1400, 3.2, 250us);
  report_credit(12, 20'000);  // 50 ms for a frame's payload, and more with its headers.
  const Duration wire_time = farm_.get_wire_time(kReceiver, 1000);
  EXPECT_EQ(count_group_frames(), 250ms / wire_time);
  EXPECT_EQ(count_group_frames(4 * wire_time), 2);
  EXPECT_EQ(count_group_frames(0ms), 1);
}

TEST_F(GroupBuilderTest, AShortenedGroupHasAQuarterOfTheWireTime) {
  run_farm(1400, 3.2, 250us);
  report_credit(12, 50'000);  // 20 ms for a frame's payload, and more with its headers.
  ASSERT_EQ(count_group_frames(), 6);
  groups_->begin_group({kReceiver}, 1, 1s);
  groups_->shorten_group();
  std::size_t frame_count = 0;
  for (; groups_->extend_group(1, 1000); ++frame_count) groups_->record_frame(1000);
  EXPECT_EQ(frame_count, 62500us / farm_.get_wire_time(kReceiver, 1000));
}

TEST_F(GroupBuilderTest, EndsAGroupAtARunBoundaryAndAtAFrameThatExceedsTheSlot) {
  run_farm(1400, 3.2, 250us);
  for (const auto& [run_id, frame_bytes] : {std::pair<RunId, std::uint64_t>{2, 1}, {1, 17 << 20}}) {
    groups_->begin_group({kReceiver}, 1, 1s);
    groups_->record_frame(1);
    ASSERT_TRUE(groups_->extend_group(1, 1));
    EXPECT_FALSE(groups_->extend_group(run_id, frame_bytes));
    EXPECT_FALSE(groups_->extend_group(1, 1));
  }
}

TEST_F(GroupBuilderTest, AwaitsTheFramesOfAFullGroupForOneBatchPeriod) {
  run_farm(1400, 3.2, 250us);
  ASSERT_EQ(count_group_frames(), 6);
  EXPECT_TRUE(groups_->must_await_frames(5, 9ms));
  EXPECT_FALSE(groups_->must_await_frames(6, 0ms));
  EXPECT_FALSE(groups_->must_await_frames(5, 10ms));
}

}  // namespace
}  // namespace tfb
