#include "leader_fixture.h"

namespace tfb {
namespace {

// The leader's thread has a fixed load, and a cost for each frame that it assigns.
class LeaderLoadTest : public LeaderTest {
 protected:
  static constexpr Duration kFrameCost = 300us;
  static constexpr std::uint64_t kHeldRateHz = 2000;  // It uses 90% of the thread.

  LeaderLoadTest() { start_leader(std::vector<double>(16, 1000)); }

  std::uint64_t count_all_assignments() const {
    std::uint64_t count = 0;
    for (std::uint32_t index = 0; index < 16; ++index) count += count_assignments(index);
    return count;
  }

  // Returns the frames saved per second. Work that exceeds a step is done in the next ones.
  std::uint64_t offer_frames(std::uint64_t rate_hz, std::chrono::seconds duration) {
    const std::uint64_t saved_count = count_outcomes(Outcome::kSaved);
    for (Duration time{}; time < duration; time += 1ms) {
      for (std::uint64_t count = 0; count < rate_hz / 1000; ++count)
        publish_frame(next_frame_id_++);
      const std::uint64_t assignment_count = count_all_assignments();
      advance_by(1ms);
      const Duration cost = kFrameCost * (count_all_assignments() - assignment_count);
      delayed_costs_.push_back(cost * 3 / 4);
      queued_work_ += fixed_cost_ + cost / 4 + delayed_costs_.front();
      delayed_costs_.pop_front();
      const Duration busy_time = std::min<Duration>(queued_work_, 1ms);
      farm_.add_busy_time(busy_time);
      queued_work_ -= busy_time;
      farm_.set_input_backlog(queued_work_ > 0ns);
    }
    return (count_outcomes(Outcome::kSaved) - saved_count) / duration.count();
  }

  Duration fixed_cost_ = 300us;  // In each millisecond.
  Duration queued_work_{};
  // Three quarters of a frame's cost come as many milliseconds later as this has elements.
  std::deque<Duration> delayed_costs_;
};

class LeaderOverloadTest : public LeaderLoadTest, public testing::WithParamInterface<int> {};

TEST_P(LeaderOverloadTest, SavesTheRateThatItHoldsAndDropsTheRestInRanges) {
  offer_frames(GetParam() * kHeldRateHz, 3s);
  EXPECT_GE(offer_frames(GetParam() * kHeldRateHz, 2s), 0.95 * kHeldRateHz);
  EXPECT_LT(queued_work_, timing_.election_timeout);
  const std::vector<DropFrames> drops = list_commands<DropFrames>();
  ASSERT_FALSE(drops.empty());
  EXPECT_LT(100 * drops.size(), count_outcomes(Outcome::kSchedulerUnavailable));
  for (const DropFrames& drop : drops) {
    ASSERT_EQ(drop.reason, Outcome::kSchedulerUnavailable);
    ASSERT_EQ(drop.attribution, Attribution::kSchedulerLoad);
  }
  offer_frames(kHeldRateHz / 2, 1s);
  const std::size_t drop_count = list_commands<DropFrames>().size();
  offer_frames(kHeldRateHz / 2, 1s);
  EXPECT_EQ(offer_frames(kHeldRateHz / 2, 1s), kHeldRateHz / 2);
  EXPECT_EQ(list_commands<DropFrames>().size(), drop_count);
}

INSTANTIATE_TEST_SUITE_P(RateFactors, LeaderOverloadTest, testing::Values(2, 5));

TEST_F(LeaderLoadTest, ABurstThatTheDeadlineCanAbsorbCostsNoFrame) {
  offer_frames(3000, 1s);
  offer_frames(1000, 2s);
  EXPECT_THAT(list_commands<DropFrames>(), testing::IsEmpty());
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 5000);
}

TEST_F(LeaderLoadTest, ABusyThreadThatKeepsUpSetsNoLimit) {
  fixed_cost_ = 390us;  // With the frames, 99% of the thread.
  offer_frames(kHeldRateHz, 2s);
  EXPECT_EQ(offer_frames(kHeldRateHz, 2s), kHeldRateHz);
  EXPECT_EQ(proposer_->get_estimates(now_).max_frame_rate_hz, 0);
}

TEST_F(LeaderLoadTest, StallsCostNoFrameIfTheCostsFollowALongAttempt) {
  delayed_costs_.resize(250);
  fixed_cost_ = 200us;
  for (int count = 0; count < 10; ++count) {
    offer_frames(kHeldRateHz, 1s);
    queued_work_ += 160ms;  // In all, 96% of the thread.
  }
  EXPECT_THAT(list_commands<DropFrames>(), testing::IsEmpty());
}

TEST_F(LeaderLoadTest, TheLimitOfAPastOverloadRisesWhileTheThreadIsBusy) {
  offer_frames(2 * kHeldRateHz, 2s);
  fixed_cost_ = 700us;
  offer_frames(kHeldRateHz, 1s);
  fixed_cost_ = 360us;  // With the frames, 96% of the thread.
  offer_frames(kHeldRateHz, 2s);
  const std::size_t drop_count = list_commands<DropFrames>().size();
  EXPECT_GE(offer_frames(kHeldRateHz, 2s), kHeldRateHz);
  EXPECT_EQ(list_commands<DropFrames>().size(), drop_count);
}

TEST_F(LeaderLoadTest, RoundsAreLongOnlyWhileTheThreadIsBusy) {
  offer_frames(kHeldRateHz, 1s);
  EXPECT_EQ(proposer_->get_estimates(now_).min_batch_period, 2 * timing_.batch_period);
  fixed_cost_ = 0us;
  offer_frames(kHeldRateHz / 2, 2s);
  EXPECT_LT(proposer_->get_estimates(now_).min_batch_period, kMinBatchPeriod);
}

TEST_F(LeaderLoadTest, ALoadThatTheFramesDoNotCauseLeavesTheMinimumRate) {
  fixed_cost_ = 1ms;
  offer_frames(1000, 2s);
  EXPECT_GE(offer_frames(1000, 1s), 990);
  EXPECT_THAT(list_commands<DropFrames>(), testing::IsEmpty());
}

TEST_F(LeaderLoadTest, OneStepExpiresOnlyAPartOfALargeBacklog) {
  advance_by(100ms);
  std::vector<PieceRange> pieces;
  for (FrameId frame_id = 0; frame_id < 5000; ++frame_id) pieces.push_back({frame_id, 100, 1800ms});
  send_status(0, pieces);
  advance_by(5ms);
  EXPECT_GT(proposer_->get_tracker().get_frames().size(), 3000);
  advance_by(25ms);
  EXPECT_TRUE(proposer_->get_tracker().get_frames().empty());
}

}  // namespace
}  // namespace tfb
