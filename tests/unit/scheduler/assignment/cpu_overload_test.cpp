// A farm whose nodes share overloaded CPUs: statuses have gaps, and attempts end late together.
#include <gtest/gtest-spi.h>

#include "leader_fixture.h"

namespace tfb {
namespace {

class CpuOverloadTest : public LeaderTest {
 protected:
  static constexpr std::uint32_t kReceiverCount = 400;
  static constexpr Duration kFramePeriod = 5ms;

  CpuOverloadTest() {
    start_leader(std::vector<double>(kReceiverCount, 0.5));
    edit_report_ = [this](ReceiverReport& report) {
      for (SlotReport& slot : report.slots) {
        if (slot.status != SlotStatus::kComplete) continue;
        const Duration work = remaining_work_.try_emplace(slot.attempt, work_).first->second;
        if (work <= 0ns && !is_save_delayed_) continue;
        slot = {slot.key, slot.attempt,  SlotStatus::kBuilding,
                1,        {SenderId{1}}, ProgressForecast{false, 20ms, 20ms}};
      }
    };
  }

  // All open attempts share one CPU equally.
  void run_farm(Duration duration, bool is_publishing = true) {
    for (Duration time{}; time < duration; time += 1ms) {
      if (is_publishing && time % kFramePeriod == 0ms) publish_frame(next_frame_id_++);
      std::vector<AttemptId> attempts;
      for (const auto& [key, frame] : proposer_->get_state().frames) {
        if (!frame.is_saved && frame.attempt != AttemptId{}) attempts.push_back(frame.attempt);
      }
      for (const AttemptId id : attempts) {
        remaining_work_.try_emplace(id, work_).first->second -=
            Duration(1ms) / std::ssize(attempts);
      }
      advance_by(1ms);
    }
  }

  void publish_backlog(Duration duration) {
    for (Duration age = duration; age > 0ms; age -= kFramePeriod, ++next_frame_id_) {
      for (std::size_t index = 0; index < kSenderCount; ++index) {
        send_status(index, {{next_frame_id_, 100, to_microseconds(age)}});
      }
    }
  }

  void silence_senders(Duration duration) {
    up_sender_count_ = 0;
    advance_by(duration);
  }

  Duration work_ = 4ms;  // Of each attempt: the load is 80%.
  bool is_save_delayed_ = false;
  std::map<AttemptId, Duration> remaining_work_;
};

TEST_F(CpuOverloadTest, BacklogUpToTheDropAgeLosesOnlyItsOldestFrames) {
  run_farm(1s);
  publish_backlog(timing_.get_drop_age());
  run_farm(3s);
  run_farm(2s, /*is_publishing=*/false);
  EXPECT_GE(count_outcomes(Outcome::kSaved), next_frame_id_ - 150ms / kFramePeriod);
}

TEST_F(CpuOverloadTest, WindowDoesNotGrowWhileTheStatusesAreOverdue) {
  run_farm(1s);
  work_ = 1s;
  publish_backlog(1s);
  now_ += 100ms;
  silence_senders(1ms);
  EXPECT_LE(proposer_->get_state().frames.size(), 5);
}

TEST_F(CpuOverloadTest, StatusesThatStayOverdueAfterAStallOfTheLeaderLimitTheWindow) {
  run_farm(1s);
  work_ = 1s;
  farm_.restart_timers(now_, now_ + 700ms);
  now_ += 700ms;
  silence_senders(timing_.batch_period);
  publish_backlog(1s);
  silence_senders(1ms);
  EXPECT_LE(proposer_->get_state().frames.size(), 5);
}

TEST_F(CpuOverloadTest, ReceiversThatStallWithTheSendersKeepTheirAttempts) {
  run_farm(1s);
  work_ = 1s;
  publish_backlog(200ms);
  advance_by(5ms);
  publish_frame(next_frame_id_++);
  advance_by(5ms);
  const ReceiverId running_receiver = list_commands<AssignFrame>().back().receiver_id;
  for (std::uint32_t index = 0; index < kReceiverCount; ++index) {
    if (ReceiverId{index} != running_receiver) silent_receivers_.insert(ReceiverId{index});
  }
  silence_senders(170ms);
  EXPECT_THAT(list_commands<RevokeAttempt>(), testing::IsEmpty());
}

TEST_F(CpuOverloadTest, ShortStallsOfTheLeaderDoNotHideTheOverload) {
  run_farm(1s);
  work_ = 8ms;
  for (int count = 0; count < 15; ++count) {
    farm_.restart_timers(now_ - 40ms, now_);
    run_farm(100ms);
  }
  EXPECT_TRUE(proposer_->get_estimates(now_).flow.has_met_limit);
}

TEST_F(CpuOverloadTest, SheddingLeavesTimeForTheStallsOfTheSenders) {
  run_farm(1s);
  work_ = 10ms;
  // The senders run once in 170 ms, and then report the pieces of that time.
  up_sender_count_ = 0;
  for (int count = 0; count < 50; ++count) {
    publish_backlog(170ms);
    run_farm(170ms, /*is_publishing=*/false);
  }
  ASSERT_GT(count_outcomes(Outcome::kNoBandwidth), 0);
  EXPECT_LT(list_commands<SaveFrame>().back().age, 1020ms);
}

// An expected failure: the attempts that a sudden overload finds open expire at the drop age.
TEST_F(CpuOverloadTest, KnownIssueOutcomesAreLateIfSendersStallLongerThanTheDropMargin) {
  constexpr Duration kStall = 550ms;
  run_farm(1s);
  work_ = 25ms;
  up_sender_count_ = 0;
  Duration max_age{};
  for (int count = 0; count < 8; ++count) {
    // The senders run now, and learn the outcomes of the frames that are still open only next time.
    publish_backlog(kStall);
    const auto open = proposer_->get_state().history.ranges.find_holes(kRunId, {0, next_frame_id_});
    const auto open_count = static_cast<std::int64_t>(next_frame_id_ - open.front().first);
    max_age = std::max(max_age, open_count * kFramePeriod + kStall);
    run_farm(kStall, /*is_publishing=*/false);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_age, timing_.frame_deadline), "max_age");
}

// An expected failure: saves that come in bursts look like an overload, which starts the shedding.
TEST_F(CpuOverloadTest, KnownIssueBacklogIsShedIfSavesComeInBursts) {
  run_farm(1s);
  publish_backlog(kToleratedOutage);
  for (int count = 0; count < 20; ++count) {
    is_save_delayed_ = true;
    run_farm(195ms);
    is_save_delayed_ = false;
    run_farm(5ms);
  }
  const std::uint64_t drop_count = count_outcomes(Outcome::kNoBandwidth);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(drop_count, 0), "drop_count");
}

// The attempts that expire during and after the cut must not lower the window.
TEST_F(CpuOverloadTest, FramesAfterTheRepairOfADataLinkAreSaved) {
  bool is_cut = false;
  std::map<AttemptId, TimePoint> end_times;
  edit_report_ = [&](ReceiverReport& report) {
    for (SlotReport& slot : report.slots) {
      if (slot.status != SlotStatus::kComplete) continue;
      TimePoint& end_time = end_times.try_emplace(slot.attempt, now_ + 300ms).first->second;
      if (is_cut) end_time = now_ + 300ms;
      if (end_time <= now_) continue;
      slot = {slot.key,
              slot.attempt,
              SlotStatus::kBuilding,
              1,
              {SenderId{1}},
              ProgressForecast{is_cut, 20ms, to_microseconds(end_time - now_)}};
    }
  };
  const auto publish_frames = [&](int count) {
    for (; count > 0; --count) {
      publish_frame(next_frame_id_++);
      advance_by(66ms);
    }
  };
  publish_frames(60);
  is_cut = true;
  publish_frames(30);
  is_cut = false;
  const FrameId first_frame_id = next_frame_id_;
  publish_frames(60);
  advance_by(2s);
  const auto drop_count = std::ranges::count_if(list_commands<DropFrames>(), [&](const auto& drop) {
    return drop.range.last >= first_frame_id;
  });
  EXPECT_EQ(drop_count, 0);
  EXPECT_EQ(count_outcomes(Outcome::kNoBandwidth), 0);
}

// Each attempt needs more than the allowance, so those of the oldest frames would all expire.
TEST_F(CpuOverloadTest, FramesAreSavedIfEvenTheLeastWindowIsSlow) {
  run_farm(1s);
  work_ = 500ms;
  run_farm(6s);
  const std::uint64_t saved_count = count_outcomes(Outcome::kSaved);
  run_farm(5s);
  EXPECT_GE(count_outcomes(Outcome::kSaved) - saved_count, 5s / work_ / 2);
}

// Attempts take 0.3 s whatever their number. The backlog keeps the oldest frame's time short.
TEST_F(CpuOverloadTest, SmallWindowGrowsWhileTheBacklogIsOld) {
  farm_.set_estimates({.flow = {.sample_count = kAverageSampleCount,
                                .has_met_limit = true,
                                .open_count = 2,
                                .duration_s = 0.3,
                                .frame_bytes = 384,
                                .overhead_s_per_byte = 0.3 / 384},
                       .frame_rate_hz = 6});
  start_leader(std::vector<double>(kReceiverCount, 0.5));
  work_ = 1s;
  publish_backlog(timing_.get_drop_age() - 350ms);
  advance_by(1ms);
  EXPECT_EQ(list_commands<AssignFrame>().size(), 3);
}

TEST_F(CpuOverloadTest, FastFarmSkipsNoFrameThatHasLittleTimeLeft) {
  work_ = 1ms;
  run_farm(1s);
  publish_backlog(timing_.get_drop_age() - 80ms);
  run_farm(1s);
  run_farm(1s, /*is_publishing=*/false);
  EXPECT_GE(count_outcomes(Outcome::kSaved), next_frame_id_ - 1);  // The oldest has no margin.
}

TEST_F(CpuOverloadTest, SenderThatKeepsStallingDoesNotHideASilentReceiver) {
  constexpr FrameId kFrameId = 20;
  up_sender_count_ = kSenderCount - 1;
  work_ = 70ms;  // So each save falls into a stall.
  for (; next_frame_id_ < 2 * kFrameId; ++next_frame_id_) {
    publish_frame(next_frame_id_);  // The last sender's only status in this period.
    advance_by(1ms);
    if (next_frame_id_ == kFrameId) {
      silent_receivers_.insert(list_commands<AssignFrame>().back().receiver_id);
    }
    run_farm(99ms, /*is_publishing=*/false);
  }
  EXPECT_EQ(proposer_->get_state().history.find_outcome({kRunId, kFrameId}), Outcome::kSaved);
}

// The latency of each attempt rises from the first parameter to the second, both in ms. The farm's
// capacity is unlimited.
class LatencyIncreaseTest : public CpuOverloadTest,
                            public testing::WithParamInterface<std::pair<int, int>> {};

TEST_P(LatencyIncreaseTest, BacklogUpToTheDropAgeDrains) {
  Duration latency = GetParam().first * 1ms;
  std::map<AttemptId, TimePoint> end_times;
  edit_report_ = [&](ReceiverReport& report) {
    for (SlotReport& slot : report.slots) {
      if (slot.status != SlotStatus::kComplete) continue;
      const TimePoint end_time = end_times.try_emplace(slot.attempt, now_ + latency).first->second;
      if (end_time <= now_) continue;
      const ProgressForecast forecast{false, 20ms, to_microseconds(end_time - now_)};
      slot = {slot.key, slot.attempt, SlotStatus::kBuilding, 1, {SenderId{1}}, forecast};
    }
  };
  run_farm(1s);
  latency = GetParam().second * 1ms;
  run_farm(1s);
  run_farm(2 * latency, /*is_publishing=*/false);
  now_ += timing_.get_drop_age();
  publish_backlog(timing_.get_drop_age());
  const FrameId first_frame_id = next_frame_id_;
  run_farm(3s);
  run_farm(timing_.get_drop_age(), /*is_publishing=*/false);
  int unsaved_count = 0;
  for (FrameId id = first_frame_id; id < next_frame_id_; ++id)
    unsaved_count += proposer_->get_state().history.find_outcome({kRunId, id}) != Outcome::kSaved;
  EXPECT_EQ(unsaved_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Latencies, LatencyIncreaseTest,
                         testing::Values(std::pair{0, 20}, std::pair{20, 50}, std::pair{5, 150},
                                         std::pair{100, 180}, std::pair{5, 350},
                                         std::pair{300, 450}));

// The receivers report an attempt only when it is complete. That latency rises from 0 to 250 ms.
class SenderOutageBacklogTest : public CpuOverloadTest {
 protected:
  // Of the frames that are published in the 3 s after an outage of all senders.
  int count_unsaved_frames(bool do_attempts_stall, Duration latency_before_outage = 250ms) {
    Duration latency{};
    std::map<AttemptId, TimePoint> end_times;
    edit_report_ = [&](ReceiverReport& report) {
      std::erase_if(report.slots, [&](const SlotReport& slot) {
        return slot.status == SlotStatus::kComplete &&
               end_times.try_emplace(slot.attempt, now_ + latency).first->second > now_;
      });
    };
    run_farm(1s);
    latency = latency_before_outage;
    run_farm(1s);
    for (std::uint32_t index = 0; do_attempts_stall && index < kReceiverCount; ++index)
      receivers_missing_a_piece_.insert(ReceiverId{index});
    silence_senders(2500ms);
    latency = 250ms;
    receivers_missing_a_piece_.clear();
    up_sender_count_ = kSenderCount;
    publish_backlog(timing_.get_drop_age());
    const FrameId first_frame_id = next_frame_id_;
    run_farm(3s);
    run_farm(timing_.get_drop_age(), /*is_publishing=*/false);
    edit_report_ = nullptr;
    int unsaved_count = 0;
    for (FrameId id = first_frame_id; id < next_frame_id_; ++id)
      unsaved_count += proposer_->get_state().history.find_outcome({kRunId, id}) != Outcome::kSaved;
    return unsaved_count;
  }
};

TEST_F(SenderOutageBacklogTest, BacklogDrainsIfNoAttemptHasStalled) {
  EXPECT_EQ(count_unsaved_frames(/*do_attempts_stall=*/false), 0);
}

TEST_F(SenderOutageBacklogTest, BacklogDrainsAfterAStalledAttempt) {
  EXPECT_EQ(count_unsaved_frames(/*do_attempts_stall=*/true), 0);
}

TEST_F(SenderOutageBacklogTest, BacklogDrainsIfTheLatencyRisesDuringTheCut) {
  EXPECT_EQ(count_unsaved_frames(/*do_attempts_stall=*/true, /*latency_before_outage=*/0ms), 0);
}

// The last sender's pieces are late. One sender's data links are cut for 2.5 s.
class LateReadoutTest : public CpuOverloadTest {
 protected:
  // Of the frames that are published in the third second after the cut.
  int count_unsaved_frames(Duration readout_delay) {
    const auto late_frame_count = static_cast<FrameId>(readout_delay / kFramePeriod);
    const auto publish_frames = [&](Duration duration) {
      for (; duration > 0ns; duration -= kFramePeriod, ++next_frame_id_) {
        for (std::size_t index = 0; index + 1 < kSenderCount; ++index)
          send_status(index, {{next_frame_id_, 100}});
        if (next_frame_id_ >= late_frame_count)
          send_status(kSenderCount - 1, {{next_frame_id_ - late_frame_count, 100}});
        advance_by(kFramePeriod);
      }
    };
    edit_report_ = nullptr;
    publish_frames(2s);
    EXPECT_THAT(list_commands<DropFrames>(), testing::IsEmpty());
    for (std::uint32_t index = 0; index < kReceiverCount; ++index)
      receivers_missing_a_piece_.insert(ReceiverId{index});
    publish_frames(2500ms);
    receivers_missing_a_piece_.clear();
    publish_frames(2s);
    const FrameId first_frame_id = next_frame_id_;
    publish_frames(1s);
    const FrameId end_frame_id = next_frame_id_;
    publish_frames(timing_.frame_deadline);
    int unsaved_count = 0;
    for (FrameId id = first_frame_id; id < end_frame_id; ++id)
      unsaved_count += proposer_->get_state().history.find_outcome({kRunId, id}) != Outcome::kSaved;
    return unsaved_count;
  }
};

TEST_F(LateReadoutTest, BuildingResumesAfterACutIfFramesHaveTheAllowanceLeft) {
  EXPECT_EQ(count_unsaved_frames(/*readout_delay=*/1100ms), 0);
}

TEST_F(LateReadoutTest, BuildingResumesAfterACutIfNoFrameHasTheAllowanceLeft) {
  EXPECT_EQ(count_unsaved_frames(/*readout_delay=*/1350ms), 0);
}

TEST_F(CpuOverloadTest, DropAfterALateRetryNamesTheCutSender) {
  edit_report_ = nullptr;
  run_farm(100ms);
  const FrameId frame_id = next_frame_id_;
  for (std::uint32_t index = 0; index < kReceiverCount; ++index)
    receivers_missing_a_piece_.insert(ReceiverId{index});
  publish_frame(frame_id);
  advance_by(timing_.get_drop_age() - 15ms);
  // The other paths to sender 1 heal. The retry expires before its receiver reports it.
  const AttemptId stalled_attempt = proposer_->get_state().frames.at({kRunId, frame_id}).attempt;
  receivers_missing_a_piece_ = {list_commands<AssignFrame>().back().receiver_id};
  edit_report_ = [=](ReceiverReport& report) {
    std::erase_if(report.slots, [&](const SlotReport& slot) {
      return slot.key.frame_id == frame_id && slot.attempt != stalled_attempt;
    });
  };
  publish_frame(frame_id + 1);
  advance_by(100ms);
  const auto drops = list_commands<DropFrames>();
  ASSERT_EQ(drops.size(), 1);
  ASSERT_EQ(list_commands<AssignFrame>().back().key.frame_id, frame_id);
  EXPECT_THAT(drops.front().senders, testing::ElementsAre(SenderId{1}));
}

}  // namespace
}  // namespace tfb
