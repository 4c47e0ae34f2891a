// A drop has the reason that took the frame's time, and names a node only on evidence against it.
#include <gtest/gtest-spi.h>

#include "leader_fixture.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class DropAttributionTest : public LeaderTest {
 protected:
  void replace_leader() {
    farm_.set_estimates(leader_->get_estimates(now_));
    farm_.restart_timers(now_, now_);
    leader_.emplace(ClusterState(leader_->get_state()), BeginTerm{2}, farm_, timing_, now_, now_);
  }

  void publish_backlog(FrameId frame_count, std::chrono::milliseconds age) {
    std::vector<PieceReport> pieces;
    for (FrameId frame_id = 0; frame_id < frame_count; ++frame_id)
      pieces.push_back({frame_id, 100, age});
    for (std::size_t index = 0; index < kSenderCount; ++index) send_status(index, pieces);
  }

  // The farm builds 50 of 100 frames per second. Sender 0 is missing in all progress reports, and
  // the others in four of five.
  void run_with_shared_bottleneck(Duration duration) {
    edit_report_ = [this](ReceiverReport& report) {
      for (SlotReport& slot : report.slots) {
        if (slot.status != SlotStatus::kBuilding) continue;
        slot.missing_senders = {SenderId{0}, SenderId{1}, SenderId{2}};
        if (now_.time_since_epoch() % 5ms == 0ms) slot.missing_senders.resize(1);
      }
    };
    for (Duration time{}; time < duration; time += 1ms) {
      if (time % 10ms == 0ms) publish_frame(next_frame_id_++);
      for (const auto& entry : leader_->get_state().receiver_ids)
        receivers_missing_a_piece_.insert(entry.second);
      const auto& frames = leader_->get_state().frames;
      const auto oldest = std::ranges::find_if(
          frames, [](const auto& entry) { return entry.second.attempt != AttemptId{}; });
      if (time % 20ms == 0ms && oldest != frames.end())
        receivers_missing_a_piece_.erase(*oldest->second.receiver_id);
      advance_by(1ms);
    }
  }
};

TEST_F(DropAttributionTest, SilentReceiversAreNamedInsteadOfSenders) {
  start_leader(std::vector<double>(200, 1));
  publish_frames(50, 10ms);
  for (const auto& entry : leader_->get_state().receiver_ids)
    silent_receivers_.insert(entry.second);
  publish_frames(250, 10ms);
  ASSERT_GT(count_outcomes(Outcome::kTransferTimeout), 50);
  for (const DropFrames& drop : list_commands<DropFrames>()) {
    EXPECT_EQ(drop.reason, Outcome::kTransferTimeout);
    EXPECT_THAT(drop.senders, IsEmpty());
    EXPECT_TRUE(drop.receiver_id);
  }
}

// An expected failure. Each transfer takes 30 ms. The workers of receivers 1 to 47 stall, that of
// receiver 0 releases its frames every 50 ms, and the other receivers exit or become silent.
TEST_F(DropAttributionTest, KnownIssueFullAndUnreachableReceiversMakeDropsNameSenders) {
  start_leader(std::vector<double>(128, 1));
  publish_frames(50, 10ms);
  std::map<AttemptId, TimePoint> start_times;
  edit_report_ = [&](ReceiverReport& report) {
    for (SlotReport& slot : report.slots) {
      if (slot.status != SlotStatus::kComplete) continue;
      if (now_ - start_times.try_emplace(slot.attempt, now_).first->second >= 30ms) continue;
      slot.status = SlotStatus::kBuilding;
      slot.missing_senders = {SenderId{0}, SenderId{1}, SenderId{2}};
    }
    const auto index = to_integer(report.receiver_id);
    if (index >= 48 || (index == 0 && now_.time_since_epoch() % 50ms == 0ms)) return;
    std::erase_if(report.slots,
                  [](const SlotReport& slot) { return slot.status == SlotStatus::kReleased; });
  };
  publish_frames(200, 10ms);
  for (std::uint32_t index = 48; index < 64; ++index) {
    silent_receivers_.insert(ReceiverId{index});
    farm_.record_receiver_disconnect(ReceiverId{index});
    leader_->handle_receiver_change(ReceiverId{index}, now_);
  }
  publish_frames(50, 10ms);
  ASSERT_THAT(list_commands<DropFrames>(), IsEmpty());
  for (std::uint32_t index = 64; index < 128; ++index) silent_receivers_.insert(ReceiverId{index});
  publish_frames(550, 10ms);
  ASSERT_GT(count_outcomes(Outcome::kNoCredit), 100);
  const auto sender_drop_count = std::ranges::count_if(
      list_commands<DropFrames>(), [](const DropFrames& drop) { return !drop.senders.empty(); });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sender_drop_count, 0), "sender_drop_count");
}

TEST_F(DropAttributionTest, AQueueThatDelaysAllSendersSinglesOutNone) {
  start_leader(std::vector<double>(200, 1));
  run_with_shared_bottleneck(5s);
  ASSERT_GT(count_outcomes(Outcome::kNoBandwidth), 100);
  for (const DropFrames& drop : list_commands<DropFrames>())
    EXPECT_EQ(drop.senders.size(), kSenderCount);
}

// The inherited estimate makes the farm look overloaded at first. No other receiver can retry.
TEST_F(DropAttributionTest, AnOvertakenAttemptThatExpiresIsNoSharedBottleneck) {
  farm_.set_estimates({.flow = {.sample_count = kAverageSampleCount,
                                .has_met_limit = true,
                                .open_count = 1,
                                .duration_s = 0.1,
                                .frame_bytes = 384}});
  edit_report_ = [](ReceiverReport& report) {
    for (SlotReport& slot : report.slots) {
      if (slot.key.frame_id != 0) continue;
      slot.status = SlotStatus::kBuilding;
      slot.missing_senders = {SenderId{0}, SenderId{1}, SenderId{2}};
      slot.forecast = ProgressForecast{.is_stalled = true};
    }
  };
  start_leader({100});
  publish_frames(20, 100ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 19);
  EXPECT_EQ(count_outcomes(Outcome::kTransferTimeout), 1);
}

TEST_F(DropAttributionTest, ALongBacklogTakesOneCommand) {
  start_leader({1});
  advance_by(100ms);
  publish_backlog(1000, 10s);
  advance_by(10ms);
  EXPECT_EQ(count_outcomes(Outcome::kMissingPiece), 1000);
  EXPECT_EQ(list_commands<DropFrames>().size(), 1);
}

TEST_F(DropAttributionTest, ANewLeaderChargesABacklogToTheSenderThatWasDown) {
  start_leader({1});
  advance_by(11s);
  farm_.record_sender_registration(SenderId{1}, now_);
  replace_leader();
  publish_backlog(10, 10s);
  advance_by(100ms);
  EXPECT_EQ(count_outcomes(Outcome::kMissingPiece), 10);
  for (const DropFrames& drop : list_commands<DropFrames>())
    EXPECT_THAT(drop.senders, ElementsAre(SenderId{1}));
}

// The expired attempts make the farm look overloaded.
TEST_F(DropAttributionTest, ABrokenPathIsNoOverloadAfterAFailover) {
  start_leader({100});
  receivers_missing_a_piece_ = {ReceiverId{0}};
  publish_frames(290, 10ms);
  std::vector<PieceReport> pieces;
  for (const auto& [key, frame] : leader_->get_state().frames)
    pieces.push_back({key.frame_id, 100, leader_->get_tracker().get_age(key, now_)});
  replace_leader();
  for (std::size_t index = 0; index < kSenderCount; ++index) send_status(index, pieces);
  advance_by(700ms);
  EXPECT_GT(count_outcomes(Outcome::kTransferTimeout), kSlotCount);
  EXPECT_EQ(count_outcomes(Outcome::kNoBandwidth), 0);
}

}  // namespace
}  // namespace tfb
