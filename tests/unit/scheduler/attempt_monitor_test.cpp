#include "scheduler/policy/attempt_monitor.h"

#include "cluster_fixture.h"

namespace tfb {
namespace {

constexpr ReceiverId kSlowReceiver{0};
constexpr ReceiverId kOtherReceiver{1};

class AttemptMonitorTest : public testing::Test {
 protected:
  AttemptId begin_attempt(ReceiverId receiver_id, std::chrono::milliseconds age = {}) {
    now_ += 2s;  // The stalls of earlier attempts no longer affect all receivers.
    const FrameId frame_id = position_++;
    tracker_.record_pieces({SenderId{0}, {}, kRunId, {{frame_id, 100, age}}}, now_);
    attempts_.add_attempt(AttemptId{position_}, {kRunId, frame_id}, receiver_id, 100, now_);
    attempts_.note_commit(position_, now_);
    return AttemptId{position_};
  }

  // Returns the time after which an attempt without any report is revoked.
  Duration measure_timeout(ReceiverId receiver_id, std::chrono::milliseconds age = {}) {
    const AttemptId attempt = begin_attempt(receiver_id, age);
    const TimePoint start_time = now_;
    while (attempts_.find_failed_attempts(1, {}, now_).empty() && now_ - start_time < 1s) {
      now_ += 1ms;
    }
    attempts_.remove_attempt(attempt, false, now_);
    return now_ - start_time;
  }

  void save_frame(ReceiverId receiver_id, Duration stall) {
    const AttemptId attempt = begin_attempt(receiver_id);
    attempts_.remove_attempt(attempt, true, now_ += stall);
  }

  void save_frames(ReceiverId receiver_id, Duration stall) {
    for (int count = 0; count < 4; ++count) save_frame(receiver_id, stall);
  }

  const Timing timing_{};
  const ClusterState state_ = make_running_cluster(1, {1, 1});
  FarmMonitor farm_{timing_};
  FrameTracker tracker_{state_, timing_};
  AttemptMonitor attempts_{state_, farm_, tracker_, timing_};
  TimePoint now_{1h};
  LogPosition position_ = state_.position;
};

TEST_F(AttemptMonitorTest, RevocationsLengthenTheTimeoutOfThatReceiverOnly) {
  tracker_.begin_run(now_);
  for (const Duration expected : {80ms, 160ms, 240ms, 240ms}) {
    EXPECT_EQ(measure_timeout(kSlowReceiver), expected);
  }
  EXPECT_EQ(measure_timeout(kOtherReceiver), 80ms);
}

TEST_F(AttemptMonitorTest, ASaveShortensTheTimeoutToFitItsStall) {
  tracker_.begin_run(now_);
  measure_timeout(kSlowReceiver);
  save_frame(kSlowReceiver, 100ms);
  EXPECT_EQ(measure_timeout(kSlowReceiver), 150ms);
  save_frame(kSlowReceiver, 10ms);
  EXPECT_EQ(measure_timeout(kSlowReceiver), 80ms);
}

TEST_F(AttemptMonitorTest, AnOldFrameGetsTheTimeThatAttemptsTakeAtLeast) {
  tracker_.begin_run(now_);
  measure_timeout(kSlowReceiver);
  save_frames(kSlowReceiver, 120ms);
  EXPECT_EQ(measure_timeout(kSlowReceiver, 1400ms), 150ms);
}

TEST_F(AttemptMonitorTest, KeepsAnAttemptWhenNoRetryCouldFinish) {
  tracker_.begin_run(now_);
  save_frames(kOtherReceiver, 120ms);
  EXPECT_EQ(measure_timeout(kSlowReceiver, 1490ms), 80ms);
  EXPECT_EQ(measure_timeout(kOtherReceiver, 1510ms), 1s);
}

TEST_F(AttemptMonitorTest, ASyncAfterASlowTransferLeavesTimeForARetry) {
  tracker_.begin_run(now_);
  const AttemptId attempt = begin_attempt(kSlowReceiver);
  const TimePoint start_time = now_;
  attempts_.add_attempt(AttemptId{++position_}, {kRunId, 0}, kOtherReceiver, 100, now_);
  attempts_.remove_attempt(AttemptId{position_}, true, now_ + 5ms);
  for (now_ += 1300ms; now_ - start_time < 2s; now_ += 10ms) {
    farm_.record_status({SenderId{0}}, now_);
    attempts_.record_progress({.attempt = attempt, .received_bytes = 100}, now_);
    if (!attempts_.find_failed_attempts(1, {}, now_).empty()) break;
  }
  EXPECT_EQ(now_ - start_time, 1500ms);
}

TEST_F(AttemptMonitorTest, OnlyAFrameWithTimeLeftWaitsForASenderThatHasJustReturned) {
  tracker_.begin_run(now_);
  for (const auto& [age, expected] : {std::pair(0ms, 340ms), std::pair(1400ms, 80ms)}) {
    const AttemptId attempt = begin_attempt(age == 0ms ? kSlowReceiver : kOtherReceiver, age);
    const TimePoint start_time = now_;
    attempts_.add_attempt(AttemptId{++position_}, {kRunId, 0}, kOtherReceiver, 100, now_);
    attempts_.remove_attempt(AttemptId{position_}, true, now_);
    for (; now_ - start_time < 1s; now_ += 10ms) {
      farm_.record_status({SenderId{0}}, now_);
      attempts_.record_progress({.attempt = attempt, .missing_senders = {SenderId{0}}}, now_);
      if (!attempts_.find_failed_attempts(1, {}, now_).empty()) break;
    }
    EXPECT_EQ(now_ - start_time, expected);
    attempts_.remove_attempt(attempt, false, now_);
  }
}

TEST_F(AttemptMonitorTest, AttemptsOfEarlierLeadersHaveNoKnownDuration) {
  tracker_.begin_run(now_);
  position_ = state_.position - 1;
  save_frame(kSlowReceiver, 1ms);
  save_frame(kSlowReceiver, 100ms);
  EXPECT_EQ(attempts_.get_window().get_mean_duration(), 100ms);
}

}  // namespace
}  // namespace tfb
