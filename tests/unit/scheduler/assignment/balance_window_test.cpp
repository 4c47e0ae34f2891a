// P5 for shares of a few frames per window.
#include <random>

#include "leader_fixture.h"

namespace tfb {
namespace {

// Takes turns without a FrameDispatcher, and saves each frame at once.
class BalanceWindowTest : public testing::Test {
 protected:
  // Returns the largest deviation over its bound, in any window of two minutes of frames. Receiver
  // 0 has no credit for `absence` from its first turn after second 40.
  double measure_deviation(const std::vector<double>& capacities_hz, Duration period,
                           Duration absence = {}) {
    ClusterState state = make_running_cluster(1, capacities_hz);
    FarmMonitor farm{Timing{}};
    farm.set_estimates({.frame_rate_hz = 1 / to_seconds(period)});
    TurnQueue turns(state, state.partitions[0], farm);
    const TimePoint start_time{1h};
    TimePoint return_time = kNever;
    std::vector<std::size_t> owners;
    for (TimePoint now = start_time; now < start_time + 2 * kBalanceWindow; now += period) {
      if (return_time == kNever && now > start_time + 40s &&
          turns.list_next_receivers(1).at(0) == ReceiverId{0}) {
        return_time = now + absence;
      }
      for (const auto& [name, id] : state.receiver_ids) {
        const bool has_credit = id != ReceiverId{0} || return_time == kNever || now >= return_time;
        farm.record_report({id, state.get_receiver(id).incarnation, owners.size() + 1, has_credit},
                           true, now);
        turns.update_receiver(id, now);
      }
      const TurnQueue::Choice choice = turns.choose_receiver(0, {}, now).value();
      ReceiverRecord& receiver = state.receivers[to_integer(choice.receiver_id)];
      receiver.next_turn = choice.turn + receiver.get_stride();
      state.partitions[0].virtual_time =
          std::max(state.partitions[0].virtual_time, choice.virtual_time);
      turns.record_save(choice.receiver_id, false, now);
      turns.update_receiver(choice.receiver_id, now);
      owners.push_back(to_integer(choice.receiver_id));
    }
    const std::size_t frame_count = kBalanceWindow / period;
    return std::max(find_deviation(capacities_hz, owners, frame_count),
                    find_deviation(capacities_hz, owners, frame_count + 1));
  }

 private:
  static double find_deviation(const std::vector<double>& capacities_hz,
                               const std::vector<std::size_t>& owners, std::size_t frame_count) {
    const double total_hz = std::reduce(capacities_hz.begin(), capacities_hz.end());
    std::vector<double> counts(capacities_hz.size());
    double deviation = 0;
    for (std::size_t end = 0; end < owners.size(); ++end) {
      ++counts[owners[end]];
      if (end >= frame_count) --counts[owners[end - frame_count]];
      for (std::size_t index = 0; index < counts.size() && end + 1 >= frame_count; ++index) {
        const double share = static_cast<double>(frame_count) * capacities_hz[index] / total_hz;
        deviation =
            std::max(deviation, std::abs(counts[index] - share) / std::max(0.1 * share, 1.1));
      }
    }
    return deviation;
  }
};

// Stride scheduling alone fails in nearly half of these farms, and the window in 1 of 500.
TEST_F(BalanceWindowTest, SmallSharesOfUnequalReceiversStayWithinTheirBound) {
  int failure_count = 0;
  for (std::uint32_t seed = 1; seed <= 200; ++seed) {
    std::mt19937 random(seed);
    std::vector<double> capacities_hz(8 + random() % 17);
    for (double& hz : capacities_hz) hz = std::uniform_real_distribution(1.0, 4.0)(random);
    const double mean_share = std::uniform_real_distribution(4.0, 16.0)(random);
    const Duration period = scale_duration(
        kBalanceWindow, 1 / (mean_share * static_cast<double>(capacities_hz.size())));
    failure_count += measure_deviation(capacities_hz, period) > 1;
  }
  EXPECT_LE(failure_count, 2);
}

// The share is 15.24, and the stride 3.94 s. A window that began with the late turn would have 17.
TEST_F(BalanceWindowTest, ALateTurnIsNotOneTooManyAWindowLater) {
  EXPECT_LE(measure_deviation(std::vector(60, 1.0), 65617us, 3400ms), 1);
}

}  // namespace
}  // namespace tfb
