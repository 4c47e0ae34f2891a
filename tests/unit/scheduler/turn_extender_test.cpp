#include "scheduler/policy/turn_extender.h"

#include "cluster_fixture.h"

namespace tfb {
namespace {

constexpr ReceiverId kReceiver{0};

class TurnExtenderTest : public testing::Test {
 protected:
  // Starts a farm of empty receivers with 6 slots, and offers it one second of frames.
  void run_farm(std::size_t receiver_count, double capacity_hz, Duration frame_period) {
    state_ = make_running_cluster(1, std::vector(receiver_count, capacity_hz));
    state_.receivers[0].profile.slot_count = 6;
    state_.receivers[0].profile.slot_bytes = 16 << 20;
    report_credit(6);
    for (Duration time{}; time < 1s; time += frame_period) load_.record_arrival(start_ + time);
  }

  void report_credit(std::uint64_t credit_limit) {
    farm_.record_report({kReceiver, state_.receivers[0].incarnation, ++sequence_, credit_limit},
                        true, start_);
  }

  std::size_t count_turn_frames(std::size_t max_frame_count = SIZE_MAX) {
    extender_.begin_turn(kReceiver, max_frame_count);
    std::size_t frame_count = 0;
    do {
      extender_.record_frame();
      ++frame_count;
    } while (extender_.find_extension(1));
    return frame_count;
  }

  const TimePoint start_{1h};
  std::uint64_t sequence_ = 0;
  ClusterState state_;
  FarmMonitor farm_{Timing{}};
  LoadMeter load_{state_, {}, 0};
  TurnExtender extender_{state_, farm_, load_};
};

TEST_F(TurnExtenderTest, UsesTheCreditUpToAllSlotsButOne) {
  run_farm(1400, 3.2, 250us);
  EXPECT_EQ(count_turn_frames(), 5);
  report_credit(2);
  EXPECT_EQ(count_turn_frames(), 2);
  report_credit(1);
  EXPECT_EQ(count_turn_frames(), 1);
}

TEST_F(TurnExtenderTest, StaysWithinFourPercentOfTheShare) {
  run_farm(1400, 3.2, 700us);  // 61 frames per receiver in 60 s.
  EXPECT_EQ(count_turn_frames(), 2);
}

TEST_F(TurnExtenderTest, DISABLED_StaysWithinTheBoundOfAWindowThatIsMostlyIdle) {
  run_farm(1400, 3.2, 250us);
  EXPECT_LE(count_turn_frames(), 4000.0 / 1400 + 1.1) << "P5: one turn exceeds the share's bound";
}

TEST_F(TurnExtenderTest, NeverExtendsATurnOfASlowReceiver) {
  run_farm(1400, 1 / 3.5, 100us);  // As when the readouts publish a backlog.
  EXPECT_EQ(count_turn_frames(), 1);
}

TEST_F(TurnExtenderTest, NeverExtendsATurnBelowOneKilohertz) {
  run_farm(10, 100, 2800us);
  EXPECT_EQ(count_turn_frames(), 1);
}

TEST_F(TurnExtenderTest, LimitsTheLengthOfATurn) {
  run_farm(1400, 3.2, 250us);
  EXPECT_EQ(count_turn_frames(2), 2);
  EXPECT_EQ(count_turn_frames(0), 1);
}

TEST_F(TurnExtenderTest, OffersNoExtensionAfterTheEndOfTheTurn) {
  run_farm(1400, 3.2, 250us);
  extender_.begin_turn(kReceiver, SIZE_MAX);
  extender_.record_frame();
  ASSERT_TRUE(extender_.find_extension(1));
  extender_.end_turn();
  EXPECT_FALSE(extender_.find_extension(1));
}

}  // namespace
}  // namespace tfb
