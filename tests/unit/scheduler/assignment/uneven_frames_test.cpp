// Frames of unequal sizes on links that carry one frame at a time.
#include "leader_fixture.h"

namespace tfb {
namespace {

// Pieces of 20 bytes make a frame of 192, and those of 1,300 one of 4,032.
TEST_F(LeaderTest, TheTurnsThatALargeFrameCostsAreMadeUp) {
  constexpr std::uint32_t kReceiverCount = 4;
  std::map<ReceiverId, TimePoint> idle_times;
  std::map<AttemptId, TimePoint> end_times;
  edit_report_ = [&](ReceiverReport& report) {
    report.link_bytes_per_s = 3000;
    for (SlotReport& slot : report.slots) {
      if (slot.status != SlotStatus::kComplete) continue;
      const std::uint64_t frame_bytes = proposer_->get_state().frames.at(slot.key).frame_bytes;
      TimePoint& idle_time = idle_times[report.receiver_id];
      if (!end_times.contains(slot.attempt)) {
        idle_time = std::max(idle_time, now_) + compute_wire_time(frame_bytes, 3000);
        end_times[slot.attempt] = idle_time;
      }
      if (now_ >= end_times[slot.attempt]) continue;
      slot.status = SlotStatus::kBuilding;
      slot.missing_senders = {SenderId{0}};
      slot.forecast =
          ProgressForecast{false, 20ms, to_microseconds(end_times[slot.attempt] - now_)};
    }
  };
  start_leader(std::vector<double>(kReceiverCount, 10));
  for (FrameId frame_id = 0; frame_id < 400; ++frame_id) {
    for (std::size_t index = 0; index < kSenderCount; ++index)
      send_status(index, {{frame_id, frame_id == 40 ? 1300U : 20U}});
    advance_by(50ms);
  }
  std::map<ReceiverId, int> counts;
  for (const AssignFrame& assignment : list_commands<AssignFrame>())
    ++counts[assignment.receiver_id];
  for (const auto& [receiver_id, count] : counts) EXPECT_NEAR(count, 100, 2);
}

TEST_F(LeaderTest, UnderOverloadAnIdleLinkTakesItsTurnEarly) {
  ClusterState state = make_running_cluster(1, {1, 1});
  Effects effects;
  const AssignFrame pending{{kRunId, 0}, ReceiverId{0}, state.receivers[0].incarnation, 1, 1, 100,
                            100};
  ASSERT_TRUE(apply_command(state, pending, effects));
  state.receivers[0].copy_address = "10.0.0.1:1";  // They share no link.
  state.receivers[0].next_turn = 0;
  state.receivers[1].next_turn = 1000;
  TurnQueue turns(state, state.partitions[0], farm_);
  for (const ReceiverId id : {ReceiverId{0}, ReceiverId{1}}) {
    ReceiverReport report{id, state.get_receiver(id).incarnation, 1, kSlotCount};
    report.link_bytes_per_s = 1000;
    farm_.record_report(report, true, now_);
    turns.update_receiver(id, now_);
  }
  EXPECT_EQ(turns.choose_receiver(100, {.max_lead = 999}, now_).value().receiver_id, ReceiverId{0});
  const TurnQueue::Choice choice = turns.choose_receiver(100, {.max_lead = 1000}, now_).value();
  EXPECT_EQ(choice.receiver_id, ReceiverId{1});
  EXPECT_EQ(choice.virtual_time, 0) << "the turn that was passed over stays due";
}

class LeadTest : public LeaderTest {
 protected:
  // Each receiver has one open attempt. Turns are 1,000 apart.
  TurnQueue::Choice choose_receiver(const std::vector<std::uint64_t>& link_rates,
                                    const TurnQueue::Preference& preference) {
    ClusterState state = make_running_cluster(1, std::vector<double>(link_rates.size(), 1));
    TurnQueue turns(state, state.partitions[0], farm_);
    for (std::uint32_t index = 0; index < link_rates.size(); ++index) {
      const ReceiverId id{index};
      const Incarnation incarnation = state.get_receiver(id).incarnation;
      Effects effects;
      EXPECT_TRUE(apply_command(
          state, AssignFrame{{kRunId, index}, id, incarnation, 1, 1, 100, 100}, effects));
      state.receivers[index].copy_address = "10.0.0." + std::to_string(index) + ":1";
      state.receivers[index].next_turn = VirtualTime{1000} * index;
      ReceiverReport report{id, incarnation, 1, kSlotCount};
      report.link_bytes_per_s = link_rates[index];
      farm_.record_report(report, true, now_);
      turns.update_receiver(id, now_);
    }
    return turns.choose_receiver(100, preference, now_).value();
  }
};

TEST_F(LeadTest, AHigherRateAloneTakesNoTurnEarly) {
  EXPECT_EQ(choose_receiver({1000, 2000}, {.max_lead = 1000}).receiver_id, ReceiverId{0});
}

TEST_F(LeadTest, AReceiverThatIsTooSlowForOneFrameForfeitsNoLead) {
  const TurnQueue::Choice choice =
      choose_receiver({1000, 2000}, {.max_duration = 150ms, .max_lead = 1000});
  EXPECT_EQ(choice.receiver_id, ReceiverId{1});
  EXPECT_EQ(choice.virtual_time, 0);
}

}  // namespace
}  // namespace tfb
