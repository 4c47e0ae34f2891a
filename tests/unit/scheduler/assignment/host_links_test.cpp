#include "scheduler/assignment/host_links.h"

#include <fmt/format.h>

#include "cluster_fixture.h"
#include "scheduler/assignment/turn_queue.h"

namespace tfb {
namespace {

// Receivers 0 and 1 share a host. kFrameBytes need 100 ms on every link.
class HostLinksTest : public testing::Test {
 protected:
  static constexpr TimePoint kStart{1h};
  static constexpr std::uint64_t kFrameBytes = 100;

  HostLinksTest() {
    for (std::uint32_t index = 0; index < 3; ++index) {
      ReceiverReport report{ReceiverId{index}, state_.receivers[index].incarnation, 1, kSlotCount};
      report.link_bytes_per_s = 1000;
      farm_.record_report(report, true, kStart);
      set_address(index, index < 2 ? "10.0.0.1" : "10.0.0.2");
    }
  }

  void set_address(std::uint32_t index, const std::string& address) {
    state_.receivers[index].copy_address = address + ":" + std::to_string(index + 1);
    links_.update_receiver(ReceiverId{index});
  }

  double get_reserved_ms(std::uint32_t index) const {
    return 1000 * to_seconds(links_.get_wait_time(ReceiverId{index}, kStart));
  }

  ClusterState state_ = make_running_cluster(1, {1, 1, 1});
  FarmMonitor farm_{Timing{}};
  HostLinks links_{state_, farm_};
};

TEST_F(HostLinksTest, AddsUpTurnsBackupsAndRefetchesWithAMargin) {
  links_.reserve_link(ReceiverId{0}, kFrameBytes, kStart);
  EXPECT_NEAR(get_reserved_ms(1), 150, 1);
  links_.record_event(BackupAssigned{.frame_bytes = kFrameBytes}, kStart);
  links_.record_event(FrameAssigned{.frame_bytes = kFrameBytes, .is_saved = true}, kStart);
  EXPECT_NEAR(get_reserved_ms(1), 450, 1);
  EXPECT_EQ(get_reserved_ms(2), 0);
}

TEST_F(HostLinksTest, OnlyTheSaveOfTheLatestTransferEndsTheReservation) {
  links_.reserve_link(ReceiverId{0}, kFrameBytes, kStart);
  links_.reserve_link(ReceiverId{1}, kFrameBytes, kStart);
  links_.record_event(FrameSaved{.receiver_id = ReceiverId{0}}, kStart + 110ms);
  EXPECT_NEAR(get_reserved_ms(0), 300, 1);
  links_.record_event(FrameSaved{.receiver_id = ReceiverId{1}}, kStart + 210ms);
  EXPECT_NEAR(get_reserved_ms(0), 210, 1);
}

TEST_F(HostLinksTest, ARevocationLeavesTheLinkTimeToDrain) {
  links_.reserve_link(ReceiverId{0}, kFrameBytes, kStart);
  links_.record_event(AttemptRevoked{}, kStart + 200ms);
  EXPECT_NEAR(get_reserved_ms(1), 350, 1);
}

TEST_F(HostLinksTest, FollowsAReceiverToAnotherHost) {
  set_address(1, "10.0.0.2");
  for (const ReceiverId id : {ReceiverId{0}, ReceiverId{2}})
    links_.reserve_link(id, kFrameBytes, kStart);
  EXPECT_EQ(get_reserved_ms(0), 0);
  EXPECT_NEAR(get_reserved_ms(1), 150, 1);
  set_address(0, "10.0.0.2");
  EXPECT_EQ(links_.get_host_count(), 1);
}

// 40 receivers with equal capacities, dealt out to 8 hosts. Host 0 completes no attempt.
class SlowHostTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kHostCount = 8;
  static constexpr std::uint32_t kReceiverCount = 40;

  SlowHostTest() {
    for (std::uint32_t index = 0; index < kReceiverCount; ++index) {
      ReceiverRecord& receiver = state_.receivers[index];
      receiver.copy_address = fmt::format("10.0.0.{}:{}", index % kHostCount, index);
      receiver.next_turn = index * receiver.get_stride() / kReceiverCount;
      farm_.record_report({ReceiverId{index}, receiver.incarnation, 1, kSlotCount}, true, now_);
      turns_.update_receiver(ReceiverId{index}, now_);
    }
  }

  static bool is_on_slow_host(ReceiverId id) { return to_integer(id) % kHostCount == 0; }

  ReceiverId assign_frame(const TurnQueue::Preference& preference = {}) {
    const TurnQueue::Choice choice = turns_.choose_receiver(0, preference, now_).value();
    const ReceiverId id = choice.receiver_id;
    ReceiverRecord& receiver = state_.receivers[to_integer(id)];
    receiver.next_turn = choice.turn + receiver.get_stride();
    VirtualTime& virtual_time = state_.partitions[0].virtual_time;
    virtual_time = std::max(virtual_time, choice.virtual_time);
    const AttemptId attempt{++state_.position};
    turns_.record_event(FrameAssigned{.attempt = attempt, .receiver_id = id}, now_);
    if (!is_on_slow_host(id))
      turns_.record_event(FrameSaved{.attempt = attempt, .receiver_id = id}, now_);
    turns_.update_receiver(id, now_);
    return id;
  }

  int count_slow_host_frames(int frame_count) {
    int count = 0;
    for (; frame_count > 0; --frame_count) count += is_on_slow_host(assign_frame());
    return count;
  }

  void revoke_attempt(RevocationCause cause) {
    turns_.record_event(AttemptRevoked{.attempt = AttemptId{state_.position}, .cause = cause},
                        now_);
  }

  TimePoint now_{1h};
  ClusterState state_ = make_running_cluster(1, std::vector<double>(kReceiverCount, 1));
  FarmMonitor farm_{Timing{}};
  TurnQueue turns_{state_, state_.partitions[0], farm_};
};

TEST_F(SlowHostTest, ItsTurnsWaitWhileItHasTooManyAttemptsAndAreNotForfeited) {
  EXPECT_EQ(count_slow_host_frames(37), 2);  // One stride, which has five of its turns.
  // Turns that are three quarters of a stride late wait no longer.
  EXPECT_EQ(count_slow_host_frames(3 * kReceiverCount), 3 * kReceiverCount / kHostCount);
}

TEST_F(SlowHostTest, ItsReceiversAreChosenIfAllOtherLinksAreTooSlow) {
  ASSERT_EQ(count_slow_host_frames(2 * kHostCount), 2);
  for (std::uint32_t index = 0; index < kReceiverCount; ++index) {
    const ReceiverId id{index};
    ReceiverReport report{id, state_.receivers[index].incarnation, 2, kSlotCount};
    report.link_bytes_per_s = is_on_slow_host(id) ? 1'000'000 : 100;
    farm_.record_report(report, true, now_);
    turns_.update_receiver(id, now_);
  }
  const auto choice = turns_.choose_receiver(1000, {.max_duration = 1s}, now_);
  EXPECT_TRUE(is_on_slow_host(choice.value().receiver_id));
}

TEST_F(SlowHostTest, AnAttemptThatHasTimedOutStillCountsForAWhile) {
  ASSERT_EQ(count_slow_host_frames(1), 1);
  revoke_attempt(RevocationCause::kMissingSenders);
  EXPECT_EQ(count_slow_host_frames(14), 0);
  now_ += 500ms;
  EXPECT_EQ(count_slow_host_frames(1), 1);
}

TEST_F(SlowHostTest, ARetryAvoidsTheOtherReceiversOfAHostWithATimeout) {
  ASSERT_EQ(count_slow_host_frames(kHostCount), 1);
  revoke_attempt(RevocationCause::kReceiverSilent);
  const TurnQueue::Preference retry{.report_time = now_, .lookahead_count = 4};
  now_ += 500ms;
  EXPECT_FALSE(is_on_slow_host(assign_frame(retry)));
  EXPECT_TRUE(is_on_slow_host(assign_frame()));
}

TEST_F(SlowHostTest, TheExitOfOneReceiverSaysNothingAboutItsHost) {
  ASSERT_EQ(count_slow_host_frames(kHostCount), 1);
  revoke_attempt(RevocationCause::kReceiverDisconnected);
  EXPECT_TRUE(is_on_slow_host(assign_frame({.report_time = now_, .lookahead_count = 4})));
}

}  // namespace
}  // namespace tfb
