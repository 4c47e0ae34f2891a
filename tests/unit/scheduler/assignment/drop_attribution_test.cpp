// A drop has the reason that took the frame's time, and names a node only on evidence against it.
#include <gtest/gtest-spi.h>

#include "leader_fixture.h"
#include "protocol/stall_sampler.h"

namespace tfb {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

class DropAttributionTest : public LeaderTest {
 protected:
  void replace_leader() {
    farm_.set_estimates(proposer_->get_estimates(now_));
    farm_.restart_timers(now_, now_);
    proposer_.emplace(ClusterState(proposer_->get_state()), BeginTerm{2}, farm_, timing_, now_,
                      now_);
  }

  void publish_backlog(FrameId frame_count, std::chrono::milliseconds age) {
    std::vector<PieceRange> pieces;
    for (FrameId frame_id = 0; frame_id < frame_count; ++frame_id)
      pieces.push_back({frame_id, 100, age});
    for (std::size_t index = 0; index < kSenderCount; ++index) send_status(index, pieces);
  }

  // The farm builds 50 of 100 frames per second. Sender 0 is missing in all progress reports, and
  // the others in four of five.
  void run_with_shared_bottleneck(Duration duration) {
    edit_report_ = [this](ReceiverReport& report) {
      if (add_to_report_) add_to_report_(report);
      for (SlotReport& slot : report.slots) {
        if (slot.status != SlotStatus::kBuilding) continue;
        slot.missing_senders = {SenderId{0}, SenderId{1}, SenderId{2}};
        if (now_.time_since_epoch() % 5ms == 0ms) slot.missing_senders.resize(1);
      }
    };
    for (Duration time{}; time < duration; time += 1ms) {
      if (time % 10ms == 0ms) publish_frame(next_frame_id_++);
      for (const auto& entry : proposer_->get_state().receiver_ids)
        receivers_missing_a_piece_.insert(entry.second);
      const auto& frames = proposer_->get_state().frames;
      const auto oldest = std::ranges::find_if(
          frames, [](const auto& entry) { return entry.second.attempt != AttemptId{}; });
      if (time % 20ms == 0ms && oldest != frames.end())
        receivers_missing_a_piece_.erase(*oldest->second.receiver_id);
      advance_by(1ms);
    }
  }

  void expect_overload_attribution(Attribution attribution, const std::vector<SenderId>& senders) {
    start_leader(std::vector<double>(200, 1));
    run_with_shared_bottleneck(5s);
    ASSERT_GT(count_outcomes(Outcome::kNoBandwidth), 100);
    for (const DropFrames& drop : list_commands<DropFrames>()) {
      ASSERT_EQ(drop.attribution, attribution);
      ASSERT_EQ(drop.senders, senders);
      ASSERT_FALSE(drop.receiver_id);
    }
  }

  std::function<void(ReceiverReport&)> add_to_report_;  // In run_with_shared_bottleneck.
};

TEST_F(DropAttributionTest, SilentReceiversAreNamedInsteadOfSenders) {
  start_leader(std::vector<double>(200, 1));
  publish_frames(50, 10ms);
  for (const auto& entry : proposer_->get_state().receiver_ids)
    silent_receivers_.insert(entry.second);
  publish_frames(250, 10ms);
  ASSERT_GT(count_outcomes(Outcome::kTransferTimeout), 50);
  for (const DropFrames& drop : list_commands<DropFrames>()) {
    EXPECT_EQ(drop.reason, Outcome::kTransferTimeout);
    EXPECT_THAT(drop.senders, IsEmpty());
    EXPECT_TRUE(drop.receiver_id);
  }
}

// Each transfer takes 30 ms. The workers of receivers 1 to 47 stall, that of
// receiver 0 releases its frames every 50 ms, and the other receivers exit or become silent.
TEST_F(DropAttributionTest, DropsOfFullAndUnreachableReceiversNameNoSender) {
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
    proposer_->handle_receiver_change(ReceiverId{index}, now_);
  }
  publish_frames(50, 10ms);
  ASSERT_THAT(list_commands<DropFrames>(), IsEmpty());
  for (std::uint32_t index = 64; index < 128; ++index) silent_receivers_.insert(ReceiverId{index});
  publish_frames(550, 10ms);
  ASSERT_GT(count_outcomes(Outcome::kNoCredit), 100);
  const auto sender_drop_count = std::ranges::count_if(
      list_commands<DropFrames>(), [](const DropFrames& drop) { return !drop.senders.empty(); });
  EXPECT_EQ(sender_drop_count, 0);
}

TEST_F(DropAttributionTest, AQueueThatNoNodeStatesIsUndetermined) {
  expect_overload_attribution(Attribution::kUndetermined, {});
}

TEST_F(DropAttributionTest, TheSenderThatStatesAQueueIsNamedInsteadOfTheSlowest) {
  state_sender_queues({{SenderId{2}, kOverloadedLink}});
  expect_overload_attribution(Attribution::kLink, {SenderId{2}});
}

TEST_F(DropAttributionTest, ALinkThatDrainsABacklogIsNotNamed) {
  QueueReport queues = kOverloadedLink;
  queues.link_bytes_per_s = queues.published_bytes_per_s + 1;
  state_sender_queues({{SenderId{2}, queues}});
  expect_overload_attribution(Attribution::kUndetermined, {});
}

TEST_F(DropAttributionTest, HostQueuesOfMostSendersAreUndetermined) {
  state_sender_queues({{SenderId{0}, kOverloadedLink}, {SenderId{2}, kOverloadedLink}});
  expect_overload_attribution(Attribution::kUndetermined, {});
}

TEST_F(DropAttributionTest, MostSendersAreNamedIfTheyReachTheirDeclaredRates) {
  QueueReport queues = kOverloadedLink;
  queues.declared_bytes_per_s = queues.link_bytes_per_s * 11 / 10;
  state_sender_queues({{SenderId{0}, queues}, {SenderId{2}, queues}});
  expect_overload_attribution(Attribution::kLink, {SenderId{0}, SenderId{2}});
}

TEST_F(DropAttributionTest, SendersWithLateTimersAreNamedForTheirCpu) {
  state_sender_queues({{SenderId{1}, {.timer_lateness = 30ms}},
                       {SenderId{2}, {.timer_lateness = 9ms}},
                       {SenderId{0}, {.timer_lateness = 7ms}}});
  expect_overload_attribution(Attribution::kCpu, {SenderId{1}, SenderId{2}});
}

TEST_F(DropAttributionTest, ShortStallsAreNotNamedBesideAFullLink) {
  state_sender_queues(
      {{SenderId{1}, {.stall_samples = 0x7777777777777777}}, {SenderId{2}, kOverloadedLink}});
  expect_overload_attribution(Attribution::kLink, {SenderId{2}});
}

TEST_F(DropAttributionTest, AShortQueueIsNotNamedBesideALastingOne) {
  edit_status_ = [this](SenderStatus& status) {
    if (status.sender_id == SenderId{1} || now_.time_since_epoch() % 3s > 2900ms)
      status.queues = kOverloadedLink;
  };
  expect_overload_attribution(Attribution::kLink, {SenderId{1}});
}

TEST_F(DropAttributionTest, AQueueOfAReceiverWithoutAnAttemptIsNoWait) {
  start_leader(std::vector<double>(200, 1));
  add_to_report_ = [](ReceiverReport& report) {
    if (report.receiver_id != ReceiverId{199}) return;
    report.queues.timer_lateness = 30ms;
    report.credit_limit = 0;
  };
  run_with_shared_bottleneck(5s);
  ASSERT_GT(count_outcomes(Outcome::kNoBandwidth), 100);
  EXPECT_THAT(list_commands<DropFrames>(), Each(Field(&DropFrames::receiver_id, std::nullopt)));
}

TEST_F(DropAttributionTest, AStarvedSenderIsNamedForItsCpuAndNotAsUnreachable) {
  start_leader(std::vector<double>(200, 1));
  StallSampler meter(timing_);
  edit_status_ = [&](SenderStatus& status) {
    if (status.sender_id == SenderId{2}) status.queues.stall_samples = meter.get_samples(now_);
  };
  for (const auto& entry : proposer_->get_state().receiver_ids)
    receivers_missing_a_piece_.insert(entry.second);
  edit_report_ = [](ReceiverReport& report) {
    for (SlotReport& slot : report.slots) slot.missing_senders = {SenderId{2}};
  };
  for (const Duration stall : {400ms, 400ms, 400ms, 400ms, 400ms, 1100ms, 1100ms, 1100ms}) {
    publish_frame(next_frame_id_++);
    meter.end_step(now_, now_);
    up_sender_count_ = 2;
    advance_by(stall);
    meter.begin_step(now_);
    up_sender_count_ = kSenderCount;
    advance_by(10ms);
  }
  ASSERT_GE(list_commands<DropFrames>().size(), 5);
  for (const DropFrames& drop : list_commands<DropFrames>()) {
    EXPECT_EQ(drop.attribution, Attribution::kCpu);
    EXPECT_THAT(drop.senders, ElementsAre(SenderId{2}));
  }
}

TEST_F(DropAttributionTest, ASenderWhoseFullLinkLosesItsStatusesIsNotUnreachable) {
  QueueReport queues = kOverloadedLink;
  queues.has_data_contact = true;
  state_sender_queues({{SenderId{2}, queues}});
  start_leader(std::vector<double>(200, 1));
  for (const auto& entry : proposer_->get_state().receiver_ids)
    receivers_missing_a_piece_.insert(entry.second);
  edit_report_ = [](ReceiverReport& report) {
    for (SlotReport& slot : report.slots) slot.missing_senders = {SenderId{2}};
  };
  publish_frames(1, 300ms);
  up_sender_count_ = 2;
  advance_by(1500ms);
  ASSERT_EQ(list_commands<DropFrames>().size(), 1);
  EXPECT_EQ(list_commands<DropFrames>().front().attribution, Attribution::kLink);
}

// An expected failure: the lost statuses are those that report the piece.
TEST_F(DropAttributionTest, KnownIssueAPieceWhoseReportAFullLinkLosesIsMissingWithoutACause) {
  QueueReport queues = kOverloadedLink;
  queues.has_data_contact = true;
  state_sender_queues({{SenderId{2}, queues}});
  start_leader({1});
  advance_by(300ms);
  publish_frame(0, 2);
  advance_by(300ms);
  up_sender_count_ = 2;
  advance_by(1500ms);
  const std::vector<DropFrames> drops = list_commands<DropFrames>();
  ASSERT_THAT(drops, ElementsAre(Field(&DropFrames::senders, ElementsAre(SenderId{2}))));
  EXPECT_EQ(drops[0].reason, Outcome::kMissingPiece);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(drops[0].attribution, Attribution::kLink), "attribution");
}

TEST_F(DropAttributionTest, AMissingPieceHasTheCauseThatItsSenderDeclares) {
  start_leader({1});
  publish_frame(0, 2);
  advance_by(2s);
  state_sender_queues({{SenderId{2}, {.stall_samples = 0xff00ff00ff00ff00}}});
  publish_frame(1, 2);
  advance_by(2s);
  EXPECT_EQ(count_outcomes(Outcome::kMissingPiece), 2);
  EXPECT_THAT(list_commands<DropFrames>(),
              ElementsAre(Field(&DropFrames::attribution, Attribution::kNone),
                          Field(&DropFrames::attribution, Attribution::kCpu)));
}

TEST_F(DropAttributionTest, ReportsThatAreAllLateNameNoSender) {
  start_leader({1});
  advance_by(2s);
  publish_backlog(1, 1750ms);
  advance_by(10ms);
  ASSERT_EQ(list_commands<DropFrames>().size(), 1);
  EXPECT_THAT(list_commands<DropFrames>().front().senders, IsEmpty());
}

TEST_F(DropAttributionTest, FramesAreNotRefusedWhileABlockedLogHoldsTheCredit) {
  start_leader(std::vector<double>(10, 100));
  publish_frames(50, 10ms);
  blocked_position_ = proposer_->get_state().position;
  publish_frames(100, 10ms);
  blocked_position_.reset();
  publish_frames(100, 10ms);
  EXPECT_THAT(list_commands<DropFrames>(), IsEmpty());
  EXPECT_EQ(count_outcomes(Outcome::kSaved), 250);
}

TEST_F(DropAttributionTest, FramesThatExpireBecauseOfABlockedLogNameNoNode) {
  start_leader(std::vector<double>(200, 1));
  publish_frames(50, 10ms);
  blocked_position_ = proposer_->get_state().position;
  publish_frames(100, 10ms);
  proposer_->record_commit(*blocked_position_, now_);
  publish_frames(100, 10ms);
  EXPECT_GT(count_outcomes(Outcome::kSchedulerUnavailable), 20);
  EXPECT_THAT(list_commands<DropFrames>(),
              Each(Field(&DropFrames::reason, Outcome::kSchedulerUnavailable)));
}

TEST_F(DropAttributionTest, ACutSenderIsNamedUntilItsBacklogHasGone) {
  start_leader(std::vector<double>(200, 1));
  publish_frames(50, 10ms);
  for (const auto& entry : proposer_->get_state().receiver_ids)
    receivers_missing_a_piece_.insert(entry.second);
  publish_frames(250, 10ms);
  const std::size_t cut_drop_count = list_commands<DropFrames>().size();
  receivers_missing_a_piece_.clear();
  measured_wire_time_ = 100ms;
  publish_frames(10, 10ms);
  ASSERT_GT(list_commands<DropFrames>().size(), cut_drop_count);
  for (const DropFrames& drop : list_commands<DropFrames>()) {
    ASSERT_EQ(drop.attribution, Attribution::kUnreachable);
    ASSERT_THAT(drop.senders, ElementsAre(SenderId{1}));
    ASSERT_FALSE(drop.receiver_id);
  }
}

TEST_F(DropAttributionTest, ASenderWithDataContactIsNotUnreachableAlthoughEveryAttemptStalls) {
  state_sender_queues({{SenderId{1}, {.has_data_contact = true}}});
  start_leader(std::vector<double>(200, 1));
  publish_frames(50, 10ms);
  for (const auto& entry : proposer_->get_state().receiver_ids)
    receivers_missing_a_piece_.insert(entry.second);
  publish_frames(250, 10ms);
  ASSERT_GT(count_outcomes(Outcome::kTransferTimeout), 50);
  for (const DropFrames& drop : list_commands<DropFrames>())
    ASSERT_NE(drop.attribution, Attribution::kUnreachable);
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
  ASSERT_EQ(count_outcomes(Outcome::kTransferTimeout), 1);
  EXPECT_EQ(list_commands<DropFrames>().front().attribution, Attribution::kPath);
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
  std::vector<PieceRange> pieces;
  for (const auto& [key, frame] : proposer_->get_state().frames)
    pieces.push_back({key.frame_id, 100, proposer_->get_tracker().get_age(key, now_)});
  replace_leader();
  for (std::size_t index = 0; index < kSenderCount; ++index) send_status(index, pieces);
  advance_by(700ms);
  EXPECT_GT(count_outcomes(Outcome::kTransferTimeout), kSlotCount);
  EXPECT_EQ(count_outcomes(Outcome::kNoBandwidth), 0);
}

}  // namespace
}  // namespace tfb
