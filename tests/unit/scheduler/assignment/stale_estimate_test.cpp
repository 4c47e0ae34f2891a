// No estimate keeps a receiver or a frame from being tried for good.
#include "leader_fixture.h"

namespace tfb {
namespace {

constexpr std::uint64_t kFrameBytes = 384;  // Three aligned pieces of 100 bytes.

class StaleEstimateTest : public LeaderTest {
 protected:
  // Each of `receivers` reports this measurement until it gets an attempt.
  void set_initial_rate(std::set<ReceiverId> receivers, std::uint64_t bytes_per_s,
                        std::uint64_t measured_frame_bytes) {
    edit_report_ = [=, this](ReceiverReport& report) {
      const bool is_initial = receivers.contains(report.receiver_id) &&
                              count_assignments(to_integer(report.receiver_id)) == 0;
      report.peak_bytes_per_s = is_initial ? bytes_per_s : 1000 * kFrameBytes;
      report.measured_frame_bytes = is_initial ? measured_frame_bytes : kFrameBytes;
    };
  }

  // At 10 Hz. One readout is 0.9 s late, which leaves each frame 0.8 s.
  void publish_late_frames(std::size_t count) {
    for (; count > 0; --count, ++next_frame_id_) {
      for (std::size_t index = 0; index < kSenderCount; ++index)
        send_status(index, {{next_frame_id_, 100, index == 0 ? 0ms : 900ms}});
      advance_by(100ms);
    }
  }
};

TEST_F(StaleEstimateTest, TheRateOfTinyFramesDoesNotPredictLargeOnes) {
  set_initial_rate({ReceiverId{0}, ReceiverId{1}}, 200, 1);  // One byte in 5 ms.
  start_leader({100, 100});
  publish_late_frames(10);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 10);
  EXPECT_EQ(count_assignments(0), 5);
}

TEST_F(StaleEstimateTest, AFarmThatIsPredictedTooSlowIsTestedAgain) {
  set_initial_rate({ReceiverId{0}, ReceiverId{1}}, 200, kFrameBytes);
  start_leader({100, 100});
  publish_late_frames(timing_.frame_deadline / 100ms);
  ASSERT_EQ(count_outcomes(Outcome::kSaved), 0);
  publish_late_frames(10);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 10);
}

TEST_F(StaleEstimateTest, AReceiverThatIsPredictedTooSlowRegainsItsShare) {
  set_initial_rate({ReceiverId{0}}, 200, kFrameBytes);
  start_leader({100, 100});
  publish_late_frames(timing_.frame_deadline / 100ms);
  ASSERT_EQ(count_assignments(0), 0);
  publish_late_frames(20);
  EXPECT_NEAR(count_assignments(0), 10, 1);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), next_frame_id_);
}

TEST_F(StaleEstimateTest, ALinkThatIsDeclaredAndMeasuredTooSlowIsNotTested) {
  link_rates_ = {{ReceiverId{0}, kFrameBytes}};
  set_initial_rate({ReceiverId{0}}, kFrameBytes, kFrameBytes);
  start_leader({100, 100});
  publish_late_frames(50);
  EXPECT_EQ(count_assignments(0), 0);
}

TEST_F(StaleEstimateTest, ARestartWithAHigherCapacityEndsTheOldStride) {
  start_leader({0.01, 20});
  publish_frames(10, 10ms);
  RegisterReceiver registration = make_registration(0, 20);
  registration.process_token = 2;
  registration.previous_incarnation = proposer_->get_state().receivers[0].incarnation;
  ASSERT_TRUE(proposer_->propose_command(registration, now_));
  publish_frames(20, 10ms);
  EXPECT_NEAR(count_assignments(0), 10, 1);
}

TEST_F(StaleEstimateTest, AFrameWaitsForTheCreditOfARevokedAttempt) {
  is_reconstruction_stalled_ = true;
  start_leader({1});
  publish_frames(kSlotCount - 1, 10ms);
  receivers_missing_a_piece_ = {ReceiverId{0}};
  publish_frames(1, 10ms);
  const FrameKey key{kRunId, next_frame_id_ - 1};
  const AttemptId attempt = proposer_->get_state().frames.at(key).attempt;
  ASSERT_TRUE(proposer_->propose_command(RevokeAttempt{key, attempt}, now_));
  edit_report_ = [](ReceiverReport& report) { report.credit_limit = kSlotCount; };
  advance_by(timing_.credit_wait * 3 / 2);
  edit_report_ = nullptr;
  receivers_missing_a_piece_.clear();
  advance_by(10ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), kSlotCount);
}

}  // namespace
}  // namespace tfb
