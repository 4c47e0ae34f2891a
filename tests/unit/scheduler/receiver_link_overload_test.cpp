// The links of all receivers together carry less than is offered.
#include <gtest/gtest-spi.h>

#include "leader_fixture.h"

namespace tfb {
namespace {

using testing::IsEmpty;

constexpr std::size_t kReceiverCount = 20;
constexpr std::uint32_t kLargeSlotCount = 32;
constexpr Duration kWireTime = 290ms;

class ReceiverLinkOverloadTest : public LeaderTest {
 protected:
  // Offers 100 frames per second. Each link builds its frames one after another.
  void run_overload(Duration duration) {
    ClusterState state = make_running_cluster(kSenderCount, std::vector(kReceiverCount, 16.0));
    for (std::size_t index = 0; index < kReceiverCount; ++index) {
      state.receivers[index].copy_address = "10.0.0." + std::to_string(index) + ":1";
      state.receivers[index].profile.slot_count = kLargeSlotCount;
    }
    leader_.emplace(std::move(state), BeginTerm{1}, farm_, timing_, now_, now_);
    edit_report_ = [this](ReceiverReport& report) { advance_link(report); };
    advance_by(100ms);
    publish_frames(duration / 10ms, 10ms);
  }

  // The senders that are never missing hold pieces of 64 bytes, and the others of 100 kB.
  void report_tiny_pieces() {
    edit_status_ = [this](SenderStatus& status) {
      const bool is_tiny = std::ranges::count(missing_senders_, status.sender_id) == 0;
      status.held_piece_count = 10;
      status.held_bytes = status.held_piece_count * (is_tiny ? 64 : 100'000);
    };
  }

  std::optional<ReceiverId> overestimated_receiver_;
  Duration measured_link_time_ = kWireTime;
  Duration view_delay_{};  // Until a receiver first reports an attempt.
  // The first slow_sender_count_ senders are missing this many times as long as the others.
  int slowest_sender_factor_ = 2;
  std::size_t slow_sender_count_ = 1;
  std::vector<SenderId> missing_senders_{SenderId{0}, SenderId{1}, SenderId{2}};

 private:
  void advance_link(ReceiverReport& report) {
    report.credit_limit += kLargeSlotCount - kSlotCount;
    Duration end_delay{};
    for (SlotReport& slot : report.slots) {
      if (slot.status != SlotStatus::kComplete) continue;
      Duration& rest = remaining_times_.try_emplace(slot.attempt, kWireTime).first->second;
      if (end_delay == 0ns) rest -= std::min<Duration>(rest, 1ms);
      end_delay += rest;
      frame_bytes_ = leader_->get_state().frames.at(slot.key).frame_bytes;
      if (rest == 0ns) continue;
      slot.status = SlotStatus::kBuilding;
      slot.missing_senders = missing_senders_;
      if (now_.time_since_epoch() % (slowest_sender_factor_ * 1ms) != 0ms)
        slot.missing_senders.resize(slow_sender_count_);
      if (now_ < view_times_.try_emplace(slot.attempt, now_ + view_delay_).first->second) continue;
      const bool is_overestimated = report.receiver_id == overestimated_receiver_;
      slot.forecast = {false, 20ms, to_microseconds(is_overestimated ? 20ms : end_delay)};
    }
    const Duration wire_time =
        report.receiver_id == overestimated_receiver_ ? 1ms : measured_link_time_;
    report.peak_bytes_per_s = frame_bytes_ * 1s / wire_time;
    report.measured_frame_bytes = frame_bytes_;
  }

  std::map<AttemptId, Duration> remaining_times_;
  std::map<AttemptId, TimePoint> view_times_;
  std::uint64_t frame_bytes_ = 0;
};

TEST_F(ReceiverLinkOverloadTest, DropsNameAReceiverAndNoSender) {
  run_overload(8s);
  ASSERT_GT(count_outcomes(Outcome::kNoBandwidth), 100);
  for (const DropFrames& drop : list_commands<DropFrames>()) {
    ASSERT_THAT(drop.senders, IsEmpty());
    ASSERT_TRUE(drop.receiver_id);
  }
}

TEST_F(ReceiverLinkOverloadTest, LinksThatPassTheOtherPiecesAtOnceAreNotNamed) {
  missing_senders_.resize(1);
  run_overload(8s);
  ASSERT_GT(count_outcomes(Outcome::kNoBandwidth), 100);
  for (const DropFrames& drop : list_commands<DropFrames>()) {
    ASSERT_EQ(drop.senders, missing_senders_);
    ASSERT_FALSE(drop.receiver_id);
  }
}

// An expected failure: the reports are the same as if the other senders' links were the limit.
TEST_F(ReceiverLinkOverloadTest, KnownIssueSenderWithTinyPiecesHidesTheOverloadedLinks) {
  missing_senders_.resize(2);
  report_tiny_pieces();
  run_overload(8s);
  ASSERT_GT(count_outcomes(Outcome::kNoBandwidth), 100);
  const auto senders = list_commands<DropFrames>().back().senders;
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(senders, IsEmpty()), "senders");
}

// An expected failure: the reports are the same as if the link of that sender were the limit.
TEST_F(ReceiverLinkOverloadTest, KnownIssueMajorityWithTinyPiecesHidesTheOverloadedLinks) {
  missing_senders_.resize(1);
  report_tiny_pieces();
  run_overload(8s);
  ASSERT_GT(count_outcomes(Outcome::kNoBandwidth), 100);
  const auto senders = list_commands<DropFrames>().back().senders;
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(senders, IsEmpty()), "senders");
}

// The senders' queues have become a part of the base duration.
TEST_F(ReceiverLinkOverloadTest, LinksThatHaveShownSpareCapacityAreNotNamed) {
  farm_.set_estimates({.flow = {.sample_count = kAverageSampleCount,
                                .open_count = 20,
                                .duration_s = 0.3,
                                .frame_bytes = 384,
                                .overhead_s_per_byte = 0.3 / 384}});
  measured_link_time_ = 10ms;
  run_overload(8s);
  ASSERT_GT(count_outcomes(Outcome::kNoBandwidth), 100);
  for (const DropFrames& drop : list_commands<DropFrames>()) ASSERT_FALSE(drop.receiver_id);
}

// At their declared rate, the links could carry 120 frames per second.
TEST_F(ReceiverLinkOverloadTest, DeclaredLinksThatCanCarryTheLoadAreNotNamed) {
  for (std::uint32_t index = 0; index < kReceiverCount; ++index)
    link_rates_[ReceiverId{index}] = 384 * 6;
  measured_link_time_ = 1000ms / 6;
  farm_.set_estimates({.flow = {.sample_count = kAverageSampleCount,
                                .open_count = 20,
                                .duration_s = 0.17,
                                .wire_time_s = 0.17,
                                .frame_bytes = 384},
                       .frame_rate_hz = 100});
  run_overload(8s);
  ASSERT_GT(count_outcomes(Outcome::kNoBandwidth), 100);
  for (const DropFrames& drop : list_commands<DropFrames>()) ASSERT_FALSE(drop.receiver_id);
}

// The links could carry 120 frames per second at their peak rates, and one sender stands out.
TEST_F(ReceiverLinkOverloadTest, UndeclaredLinksThatCanCarryTheLoadAreNotNamed) {
  slowest_sender_factor_ = 4;
  measured_link_time_ = 1000ms / 6;
  farm_.set_estimates({.frame_rate_hz = 100});
  run_overload(8s);
  ASSERT_GT(count_outcomes(Outcome::kNoBandwidth), 100);
  for (const DropFrames& drop : list_commands<DropFrames>()) ASSERT_FALSE(drop.receiver_id);
}

class StalePeakRateTest : public ReceiverLinkOverloadTest {
 protected:
  // The links were quick at first.
  StalePeakRateTest() {
    measured_link_time_ = 1ms;
    farm_.set_estimates({.flow = {.sample_count = kAverageSampleCount,
                                  .open_count = 1,
                                  .duration_s = 0.001,
                                  .wire_time_s = 0.001,
                                  .frame_bytes = 384},
                         .frame_rate_hz = 100});
  }
};

TEST_F(StalePeakRateTest, DropsSingleOutNoSender) {
  run_overload(8s);
  ASSERT_GT(count_outcomes(Outcome::kNoBandwidth), 100);
  for (const DropFrames& drop : list_commands<DropFrames>())
    ASSERT_EQ(drop.senders.size(), kSenderCount);
}

TEST_F(StalePeakRateTest, LinksThatDelayTheAssignmentsAreNamed) {
  view_delay_ = 70ms;
  run_overload(8s);
  ASSERT_GT(count_outcomes(Outcome::kNoBandwidth), 100);
  for (const DropFrames& drop : list_commands<DropFrames>()) {
    ASSERT_THAT(drop.senders, IsEmpty());
    ASSERT_TRUE(drop.receiver_id);
  }
}

TEST_F(StalePeakRateTest, ASenderThatAloneIsLateIsNamed) {
  missing_senders_.resize(1);
  run_overload(8s);
  ASSERT_GT(count_outcomes(Outcome::kNoBandwidth), 100);
  for (const DropFrames& drop : list_commands<DropFrames>())
    ASSERT_EQ(drop.senders, missing_senders_);
}

TEST_F(StalePeakRateTest, OnlySenderWithLargePiecesIsNamedIfItIsLate) {
  missing_senders_.resize(1);
  report_tiny_pieces();
  run_overload(8s);
  ASSERT_GT(count_outcomes(Outcome::kNoBandwidth), 100);
  for (const DropFrames& drop : list_commands<DropFrames>())
    ASSERT_EQ(drop.senders, missing_senders_);
}

TEST_F(StalePeakRateTest, OneQuickSenderAmongSlowOnesIsNotNamed) {
  missing_senders_.resize(2);
  slowest_sender_factor_ = 1;
  run_overload(8s);
  ASSERT_GT(count_outcomes(Outcome::kNoBandwidth), 100);
  for (const DropFrames& drop : list_commands<DropFrames>())
    ASSERT_EQ(drop.senders, missing_senders_);
}

// Sender 2 is missing for a third of the time, as if it waited for grants.
TEST_F(StalePeakRateTest, SenderThatWaitsBehindASlowMajorityIsNotNamed) {
  slowest_sender_factor_ = 3;
  slow_sender_count_ = 2;
  run_overload(8s);
  ASSERT_GT(count_outcomes(Outcome::kNoBandwidth), 100);
  for (const DropFrames& drop : list_commands<DropFrames>())
    ASSERT_THAT(drop.senders, testing::ElementsAre(SenderId{0}, SenderId{1}));
}

TEST_F(StalePeakRateTest, WindowHasTwoAttemptsPerLink) {
  run_overload(8s);
  EXPECT_GE(leader_->get_estimates(now_).flow.open_count, 0.95 * kMinWindowCount * kReceiverCount);
}

TEST_F(ReceiverLinkOverloadTest, AReceiverWhoseRateIsOverestimatedKeepsItsShare) {
  overestimated_receiver_ = ReceiverId{3};
  run_overload(20s);
  std::size_t save_count = 0;
  std::map<FrameKey, ReceiverId> receivers;
  for (const AssignFrame& assignment : list_commands<AssignFrame>())
    receivers[assignment.key] = assignment.receiver_id;
  for (const SaveFrame& save : list_commands<SaveFrame>())
    save_count += receivers.at(save.key) == overestimated_receiver_;
  const double share = static_cast<double>(count_outcomes(Outcome::kSaved)) / kReceiverCount;
  EXPECT_NEAR(static_cast<double>(save_count), share, kBalanceTolerance * share);
}

}  // namespace
}  // namespace tfb
