// The links of all receivers together carry less than is offered.
#include "leader_fixture.h"

namespace tfb {
namespace {

constexpr std::size_t kLinkCount = 20;
constexpr std::uint32_t kSlotCountPerLink = 32;
constexpr Duration kWireTime = 290ms;

class ReceiverLinkOverloadTest : public LeaderTest {
 protected:
  // Offers 100 frames per second. Each link builds its frames one after another.
  void run_overload(Duration duration) {
    ClusterState state = make_running_cluster(kSenderCount, std::vector(kLinkCount, 16.0));
    for (std::size_t index = 0; index < kLinkCount; ++index) {
      state.receivers[index].copy_address = "10.0.0." + std::to_string(index) + ":1";
      state.receivers[index].profile.slot_count = kSlotCountPerLink;
    }
    proposer_.emplace(std::move(state), BeginTerm{1}, farm_, timing_, now_, now_);
    edit_report_ = [this](ReceiverReport& report) { advance_link(report); };
    advance_by(100ms);
    publish_frames(duration / 10ms, 10ms);
  }

  void expect_drops(Attribution attribution, const std::vector<SenderId>& senders,
                    bool names_receiver) {
    run_overload(8s);
    ASSERT_GT(count_outcomes(Outcome::kNoBandwidth), 100);
    for (const DropFrames& drop : list_commands<DropFrames>()) {
      ASSERT_EQ(drop.attribution, attribution);
      ASSERT_EQ(drop.senders, senders);
      ASSERT_EQ(drop.receiver_id.has_value(), names_receiver);
    }
  }

  QueueReport receiver_queues_;  // The first stating_receiver_count_ receivers report them.
  std::size_t stating_receiver_count_ = kLinkCount;
  std::optional<ReceiverId> overestimated_receiver_;
  Duration measured_link_time_ = kWireTime;
  // The first is missing twice as long as the others.
  std::vector<SenderId> missing_senders_{SenderId{0}, SenderId{1}, SenderId{2}};

 private:
  void advance_link(ReceiverReport& report) {
    report.credit_limit += kSlotCountPerLink - kSlotCount;
    if (to_integer(report.receiver_id) < stating_receiver_count_) report.queues = receiver_queues_;
    Duration end_delay{};
    for (SlotReport& slot : report.slots) {
      if (slot.status != SlotStatus::kComplete) continue;
      Duration& rest = remaining_times_.try_emplace(slot.attempt, kWireTime).first->second;
      if (end_delay == 0ns) rest -= std::min<Duration>(rest, 1ms);
      end_delay += rest;
      frame_bytes_ = proposer_->get_state().frames.at(slot.key).frame_bytes;
      if (rest == 0ns) continue;
      slot.status = SlotStatus::kBuilding;
      slot.missing_senders = missing_senders_;
      if (now_.time_since_epoch() % 2ms != 0ms) slot.missing_senders.resize(1);
      const bool is_overestimated = report.receiver_id == overestimated_receiver_;
      slot.forecast = {false, 20ms, to_microseconds(is_overestimated ? 20ms : end_delay)};
    }
    const Duration wire_time =
        report.receiver_id == overestimated_receiver_ ? 1ms : measured_link_time_;
    report.peak_bytes_per_s = frame_bytes_ * 1s / wire_time;
    report.measured_frame_bytes = frame_bytes_;
  }

  std::map<AttemptId, Duration> remaining_times_;
  std::uint64_t frame_bytes_ = 0;
};

TEST_F(ReceiverLinkOverloadTest, DropsNameAReceiverAndNoSender) {
  receiver_queues_.link_busy_percent = 100;
  expect_drops(Attribution::kLink, {}, /*names_receiver=*/true);
}

TEST_F(ReceiverLinkOverloadTest, SenderWithTinyPiecesDoesNotHideTheOverloadedLinks) {
  receiver_queues_.link_busy_percent = 100;
  missing_senders_.resize(2);
  expect_drops(Attribution::kLink, {}, /*names_receiver=*/true);
}

TEST_F(ReceiverLinkOverloadTest, OnlySenderWithLargePiecesIsNotNamedForItsDelay) {
  missing_senders_.resize(1);
  expect_drops(Attribution::kUndetermined, {}, /*names_receiver=*/false);
}

TEST_F(ReceiverLinkOverloadTest, AMinorityOfBusyLinksIsNotNamed) {
  receiver_queues_.link_busy_percent = 100;
  stating_receiver_count_ = kLinkCount / 2 - 1;
  expect_drops(Attribution::kUndetermined, {}, /*names_receiver=*/false);
}

TEST_F(ReceiverLinkOverloadTest, BusyLinksAreNotNamedBehindOverloadedSenders) {
  receiver_queues_.link_busy_percent = 100;
  QueueReport queues = kOverloadedLink;
  queues.declared_bytes_per_s = queues.link_bytes_per_s;
  state_sender_queues({{SenderId{1}, queues}, {SenderId{2}, queues}});
  expect_drops(Attribution::kLink, {SenderId{1}, SenderId{2}}, /*names_receiver=*/false);
}

TEST_F(ReceiverLinkOverloadTest, BusyLinksAreNotNamedBehindSendersWithoutDeclaredRates) {
  receiver_queues_.link_busy_percent = 100;
  state_sender_queues({{SenderId{1}, kOverloadedLink}, {SenderId{2}, kOverloadedLink}});
  expect_drops(Attribution::kUndetermined, {}, /*names_receiver=*/false);
}

TEST_F(ReceiverLinkOverloadTest, ReceiversThatAreShortOfCpuAreNamedInsteadOfSenders) {
  receiver_queues_.timer_lateness = 40ms;
  expect_drops(Attribution::kCpu, {}, /*names_receiver=*/true);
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

TEST_F(StalePeakRateTest, DropsNameNoSender) {
  expect_drops(Attribution::kUndetermined, {}, /*names_receiver=*/false);
}

TEST_F(StalePeakRateTest, WindowHasTwoAttemptsPerLink) {
  run_overload(8s);
  EXPECT_GE(proposer_->get_estimates(now_).flow.open_count, 0.95 * kMinWindowCount * kLinkCount);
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
  const double share = static_cast<double>(count_outcomes(Outcome::kSaved)) / kLinkCount;
  EXPECT_NEAR(static_cast<double>(save_count), share, kBalanceTolerance * share);
}

}  // namespace
}  // namespace tfb
