#include "scheduler/assignment/attempt_monitor.h"

#include "cluster_fixture.h"

namespace tfb {
namespace {

constexpr ReceiverId kSlowReceiver{0};
constexpr ReceiverId kOtherReceiver{1};
constexpr ReceiverId kHealthyReceiver{2};

class AttemptMonitorTest : public testing::Test {
 protected:
  AttemptMonitorTest() { tracker_.begin_run(now_); }

  AttemptId begin_attempt(ReceiverId receiver_id) {
    const FrameId frame_id = state_.position++;
    tracker_.record_pieces({SenderId{0}, {}, kRunId, {{frame_id, 100}}}, now_);
    attempts_.add_attempt(AttemptId{state_.position}, {kRunId, frame_id}, receiver_id, 100, now_);
    attempts_.record_commit(state_.position, now_);
    return AttemptId{state_.position};
  }

  void save_attempt(AttemptId attempt) {
    attempts_.record_save(attempt, now_);
    attempts_.remove_attempt(attempt);
  }

  // Lets 1 ms pass, in which a healthy receiver saves a frame. Returns the number of revocations.
  std::size_t advance_time() {
    farm_.record_status({.sender_id = SenderId{0}, .position = UINT64_MAX}, now_ += 1ms);
    save_attempt(begin_attempt(kHealthyReceiver));
    const auto revocations = attempts_.find_failed_attempts(
        SIZE_MAX, [&](FrameKey, ReceiverId, TimePoint, bool) { return can_retry_; }, now_);
    for (const RevokeAttempt& revocation : revocations)
      attempts_.remove_attempt(revocation.attempt);
    return revocations.size();
  }

  Duration wait_for_revocation() {
    const TimePoint start_time = now_;
    while (advance_time() == 0 && now_ - start_time < 1s) continue;
    return now_ - start_time;
  }

  Duration measure_timeout(ReceiverId receiver_id) {
    begin_attempt(receiver_id);
    return wait_for_revocation();
  }

  void save_late_frame(ReceiverId receiver_id, Duration lag) {
    const AttemptId attempt = begin_attempt(receiver_id);
    now_ += timing_.progress_period + lag;
    save_attempt(attempt);
  }

  void report_forecast(AttemptId attempt, ProgressForecast forecast) {
    attempts_.record_progress(
        {.attempt = attempt, .missing_senders = {SenderId{0}}, .forecast = forecast}, now_);
  }

  const Timing timing_{};
  ClusterState state_ = make_running_cluster(1, {1, 1, 1});
  FarmMonitor farm_{timing_};
  FrameTracker tracker_{state_, state_.partitions[0], timing_};
  TimePoint now_{1h};
  PolicyContext context_{state_, state_.partitions[0], farm_, tracker_, timing_, now_, now_};
  AdmissionController admission_{{}, timing_};
  AttemptMonitor attempts_{context_, admission_, {}};
  bool can_retry_ = true;
};

// Repeated pauses of the leader discard the samples of all saves, so only expiries remain.
TEST_F(AttemptMonitorTest, ExpiryAmongSavesShowsAnOverloadOnlyBehindAStatedLinkQueue) {
  save_attempt(begin_attempt(kHealthyReceiver));
  for (const bool has_link_queue : {false, true}) {
    const AttemptId saved_attempt = begin_attempt(kHealthyReceiver);
    const AttemptId expired_attempt = begin_attempt(kSlowReceiver);
    report_forecast(expired_attempt, {false, 100ms, 2s});
    farm_.restart_timers(now_, now_ + 1s);
    SenderStatus status{.sender_id = SenderId{0}};
    status.has_control_delay = has_link_queue;
    farm_.record_status(status, now_ += 1s);
    save_attempt(saved_attempt);
    attempts_.record_expiry(expired_attempt, now_);
    attempts_.remove_attempt(expired_attempt);
    EXPECT_EQ(admission_.has_queue(), has_link_queue);
  }
}

TEST_F(AttemptMonitorTest, OnlyExpiriesOfAttemptsThatHadTimeShowAnOverload) {
  admission_.set_offered_rate(1000);
  const auto expire_attempts = [&](Duration available_time) {
    for (int count = 0; count < 100; ++count) {
      const AttemptId attempt = begin_attempt(kHealthyReceiver);
      attempts_.record_expiry(attempt, now_ += available_time);
      attempts_.remove_attempt(attempt);
    }
  };
  for (const Duration available_time : {5ms, 100ms}) {
    expire_attempts(available_time);
    EXPECT_FALSE(admission_.is_overloaded());
  }
  expire_attempts(admission_.get_allowance());
  EXPECT_TRUE(admission_.is_overloaded());
}

TEST_F(AttemptMonitorTest, RevocationsLengthenTheTimeoutOfThatReceiverOnly) {
  for (const Duration expected : {80ms, 140ms, 260ms, 260ms}) {
    EXPECT_EQ(measure_timeout(kSlowReceiver), expected);
  }
  EXPECT_EQ(measure_timeout(kOtherReceiver), 80ms);
}

TEST_F(AttemptMonitorTest, ASaveShortensTheTimeoutToFitItsLag) {
  measure_timeout(kSlowReceiver);
  save_late_frame(kSlowReceiver, 60ms);
  now_ += 1s;
  EXPECT_EQ(measure_timeout(kSlowReceiver), 110ms);
  save_late_frame(kSlowReceiver, 0ms);
  EXPECT_EQ(measure_timeout(kSlowReceiver), 80ms);
}

TEST_F(AttemptMonitorTest, TheLagOfASavedAttemptLengthensAllTimeoutsForAWhile) {
  save_late_frame(kSlowReceiver, 100ms);
  EXPECT_GT(measure_timeout(kOtherReceiver), 120ms);
  now_ += 1s;
  EXPECT_EQ(measure_timeout(kSlowReceiver), 80ms);
}

// Behind a queue, the first report comes just before the timeout, and the pieces even later.
TEST_F(AttemptMonitorTest, ALateReportDoesNotRenewTheLongestTimeout) {
  const auto advance_by = [&](Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) ASSERT_EQ(advance_time(), 0);
  };
  save_late_frame(kOtherReceiver, 400ms);
  advance_by(100ms);
  const AttemptId attempt = begin_attempt(kSlowReceiver);
  advance_by(300ms);
  report_forecast(attempt, {false, 20ms, 20ms});
  EXPECT_LT(wait_for_revocation(), 150ms);
}

TEST_F(AttemptMonitorTest, AnAttemptThatNoRetryCanReplaceStaysOutsideTheWindow) {
  can_retry_ = false;
  EXPECT_EQ(measure_timeout(kSlowReceiver), 1s);
  EXPECT_EQ(attempts_.get_open_count(), 0);
}

TEST_F(AttemptMonitorTest, AForecastCountsOnlyIfItMeetsTheDeadline) {
  // The measured wire time is 800 ms.
  farm_.record_report({.receiver_id = kSlowReceiver, .sequence = 1, .peak_bytes_per_s = 125}, true,
                      now_);
  for (const auto& [end_delay, expected] : {std::pair(900ms, 560ms), std::pair(1800ms, 60ms)}) {
    save_late_frame(kSlowReceiver, 0ms);
    report_forecast(begin_attempt(kSlowReceiver), {false, 500ms, end_delay});
    EXPECT_EQ(wait_for_revocation(), expected);
  }
}

TEST_F(AttemptMonitorTest, AForecastCountsOnlyWithinTheAllowanceOfTheExpectedDuration) {
  for (const auto& [end_delay, expected] : {std::pair(400ms, 360ms), std::pair(900ms, 60ms)}) {
    save_late_frame(kSlowReceiver, 0ms);
    report_forecast(begin_attempt(kSlowReceiver), {false, 300ms, end_delay});
    EXPECT_EQ(wait_for_revocation(), expected);
  }
}

// Their pieces may be much smaller. The queue ends after 900 ms, and its excuse decays with it.
TEST_F(AttemptMonitorTest, ASendersQueueProtectsAnAttemptThatNewerFramesPass) {
  farm_.record_status({.sender_id = SenderId{0}, .queue_delay = 900ms}, now_);
  report_forecast(begin_attempt(kSlowReceiver), {true, 1s});
  EXPECT_EQ(wait_for_revocation(), 564ms);
}

// The sender's queue explains the stall in both cases.
TEST_F(AttemptMonitorTest, AReceiverThatFailsDuringAStallLosesItsAttempt) {
  farm_.record_status({.sender_id = SenderId{0}, .queue_delay = 2s, .position = UINT64_MAX}, now_);
  const AttemptId attempt = begin_attempt(kSlowReceiver);
  for (int count = 0; count < 3; ++count) {
    report_forecast(attempt, {true, 160ms});
    for (const TimePoint end_time = now_ + 160ms; now_ < end_time;) ASSERT_EQ(advance_time(), 0);
  }
  EXPECT_LT(wait_for_revocation(), 100ms);
}

TEST_F(AttemptMonitorTest, ASampleCountsTheAttemptsThatStartedAfterItsOwn) {
  const AttemptId first_attempt = begin_attempt(kHealthyReceiver);
  for (int count = 1; count < 50; ++count) begin_attempt(kOtherReceiver);
  farm_.record_status({SenderId{0}}, now_ += 10ms);
  attempts_.find_failed_attempts(0, {}, now_);
  save_attempt(first_attempt);
  EXPECT_GT(admission_.get_estimate().open_count, 25);
  EXPECT_LE(admission_.get_estimate().open_count, 50);
}

TEST_F(AttemptMonitorTest, ALaterReportShowsASilentReceiverBeforeAnySave) {
  begin_attempt(kSlowReceiver);
  now_ += 70ms;
  const AttemptId later_attempt = begin_attempt(kHealthyReceiver);
  farm_.record_status({SenderId{0}}, now_ += 20ms);
  const auto can_retry = [](FrameKey, ReceiverId, TimePoint, bool) { return true; };
  EXPECT_EQ(attempts_.find_failed_attempts(1, can_retry, now_).size(), 0);
  report_forecast(later_attempt, {false, 100ms, 300ms});
  EXPECT_EQ(attempts_.find_failed_attempts(1, can_retry, now_).size(), 1);
}

TEST_F(AttemptMonitorTest, ASlowAttemptThatAdvancesStaysInTheWindow) {
  can_retry_ = false;
  report_forecast(begin_attempt(kSlowReceiver), {false, 1200ms, 1800ms});
  EXPECT_EQ(wait_for_revocation(), 1s);
  EXPECT_EQ(attempts_.get_open_count(), 1);
}

TEST_F(AttemptMonitorTest, AnUnmeasuredLinkHasTheMeanRateOfThoseWithItsDeclaration) {
  const auto report_rates = [&](ReceiverId id, std::uint64_t declared, std::uint64_t measured) {
    farm_.record_report({.receiver_id = id,
                         .sequence = declared,
                         .link_bytes_per_s = declared,
                         .peak_bytes_per_s = measured},
                        true, now_);
  };
  report_rates(kOtherReceiver, 100, 0);
  EXPECT_EQ(farm_.get_wire_time(kOtherReceiver, 100), 1s);
  report_rates(kHealthyReceiver, 100, 200);
  EXPECT_EQ(farm_.get_wire_time(kOtherReceiver, 100), 500ms);
  report_rates(kHealthyReceiver, 200, 200);
  EXPECT_EQ(farm_.get_wire_time(kOtherReceiver, 100), 1s);
}

TEST_F(AttemptMonitorTest, ASyncMayUseAQuarterOfTheSlack) {
  attempts_.record_progress(
      {.attempt = begin_attempt(kSlowReceiver), .forecast = ProgressForecast{true, 1s}}, now_);
  EXPECT_EQ(wait_for_revocation(), 425ms);
}

TEST_F(AttemptMonitorTest, SavesRefillTheRetryBudget) {
  for (int count = 0; count < 500; ++count) begin_attempt(ReceiverId(100 + count));
  std::size_t revocation_count = 0;
  for (int count = 0; count < 120; ++count) revocation_count += advance_time();
  EXPECT_EQ(revocation_count, kRetryBurstCount + 40 * kRetriesPerSave);
}

}  // namespace
}  // namespace tfb
