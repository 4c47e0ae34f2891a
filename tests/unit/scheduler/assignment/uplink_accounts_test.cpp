#include "scheduler/assignment/uplink_accounts.h"

#include "cluster_fixture.h"
#include "protocol/uplink.h"

namespace tfb {
namespace {

constexpr std::uint32_t kRackSize = 20;
constexpr Duration kUplinkFramePeriod = 10ms;

// Two racks take frames in turn. A receiver whose uplink is full is passed over.
class UplinkAccountsTest : public testing::Test {
 protected:
  using GetDuration = std::function<Duration(std::uint32_t receiver_index)>;

  UplinkAccountsTest() {
    for (std::uint32_t index = 0; index < 2 * kRackSize; ++index) {
      state_.receivers[index].profile.labels[kUplinkLabel] = index % 2 == 0 ? "even" : "odd";
      accounts_.update_receiver(ReceiverId{index});
    }
  }

  void run_for(Duration duration, const GetDuration& get_duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      while (!saves_.empty() && saves_.begin()->first <= now_)
        accounts_.record_event(saves_.extract(saves_.begin()).mapped(), now_);
      if (now_.time_since_epoch() % kUplinkFramePeriod != 0ms) continue;
      std::uint32_t index = turn_count_++ % (2 * kRackSize);
      if (accounts_.is_full(ReceiverId{index}, now_)) index = turn_count_++ % (2 * kRackSize);
      const AttemptId attempt{turn_count_};
      accounts_.record_event(FrameAssigned{.attempt = attempt, .receiver_id = ReceiverId{index}},
                             now_);
      saves_.emplace(now_ + get_duration(index),
                     FrameSaved{.attempt = attempt, .receiver_id = ReceiverId{index}});
    }
  }

  // The even rack's uplink carries one frame in 33 ms, and needs 50 Hz.
  Duration pass_slow_uplink(std::uint32_t receiver_index) {
    if (receiver_index % 2 != 0) return 20ms;
    idle_time_ = std::max(idle_time_, now_) + 33ms;
    ++slow_frame_count_;
    return idle_time_ - now_;
  }

  bool is_limited(std::uint32_t receiver_index) const {
    return accounts_.is_limited(ReceiverId{receiver_index}, now_);
  }

  TimePoint now_{1h};
  TimePoint idle_time_ = kLongAgo;
  int slow_frame_count_ = 0;

  ClusterState state_ = make_running_cluster(1, std::vector<double>(2 * kRackSize, 5));
  FarmMonitor farm_{Timing{}};
  UplinkAccounts accounts_{state_, state_.partitions[0], farm_};
  std::multimap<TimePoint, FrameSaved> saves_;
  std::uint32_t turn_count_ = 0;
};

TEST_F(UplinkAccountsTest, ASlowUplinkIsUsedWithoutAQueueUntilItRecovers) {
  const GetDuration get_duration = [this](std::uint32_t index) { return pass_slow_uplink(index); };
  run_for(2s, get_duration);
  slow_frame_count_ = 0;
  run_for(10s, get_duration);
  EXPECT_TRUE(is_limited(0));
  EXPECT_FALSE(is_limited(1));
  EXPECT_LT(idle_time_ - now_, 200ms);
  EXPECT_GT(slow_frame_count_, 200);
  run_for(2200ms, [](std::uint32_t) { return 20ms; });
  EXPECT_FALSE(is_limited(0));
}

TEST_F(UplinkAccountsTest, ANewLeaderInheritsALimitAndItsOpenAttempts) {
  run_for(2s, [this](std::uint32_t index) { return pass_slow_uplink(index); });
  const std::vector<UplinkLimit> limits = accounts_.list_limits(now_);
  ASSERT_EQ(limits.size(), 1);
  Effects effects;
  for (std::uint32_t index = 0; index + 1 <= limits[0].max_open_count; ++index) {
    const ReceiverId id{2 * index};
    const AssignFrame assignment{{kRunId, index}, id, state_.get_receiver(id).incarnation, 1, 1};
    ASSERT_TRUE(apply_command(state_, assignment, effects));
  }
  UplinkAccounts successor(state_, state_.partitions[0], farm_);
  successor.inherit_limits(limits, now_);
  for (const ReceiverId id : {ReceiverId{0}, ReceiverId{1}}) successor.update_receiver(id);
  EXPECT_TRUE(successor.is_full(ReceiverId{0}, now_));
  EXPECT_FALSE(successor.is_limited(ReceiverId{1}, now_));
  successor.record_event(FrameSaved{.attempt = state_.frames.at({kRunId, 0}).attempt}, now_);
  EXPECT_FALSE(successor.is_full(ReceiverId{0}, now_));
  EXPECT_FALSE(successor.is_limited(ReceiverId{0}, now_ + 3s));
}

TEST_F(UplinkAccountsTest, AFewSlowReceiversDoNotLimitTheirUplink) {
  for (int step = 0; step < 50; ++step) {
    run_for(100ms, [](std::uint32_t index) { return index < 10 && index % 2 == 0 ? 500ms : 20ms; });
    ASSERT_FALSE(is_limited(0));
  }
}

TEST_F(UplinkAccountsTest, ADelayOfAllUplinksLimitsNone) {
  for (int step = 0; step < 50; ++step) {
    run_for(100ms, [&](std::uint32_t) { return std::min(step, 25) * 20ms; });
    ASSERT_FALSE(is_limited(0) || is_limited(1));
  }
}

TEST_F(UplinkAccountsTest, ADistanceIsNoQueue) {
  const auto get_duration = [](std::uint32_t index) { return index % 2 == 0 ? 200ms : 20ms; };
  run_for(5s, get_duration);
  for (int step = 0; step < 50; ++step) {
    run_for(100ms, get_duration);
    ASSERT_FALSE(is_limited(0));
  }
}

}  // namespace
}  // namespace tfb
