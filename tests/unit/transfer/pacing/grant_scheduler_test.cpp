#include "transfer/pacing/grant_scheduler.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <ctime>
#include <deque>
#include <limits>

#include "base/transport_tuning.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr TimePoint kGrantStart(1s);

TEST(FrameAssemblyTest, KeepsTheOffsetOfAResentPieceAndCountsItsBytesOnce) {
  FrameAssembly frame({.frame_bytes = 192, .senders = {SenderId{2}, SenderId{5}}});
  EXPECT_FALSE(frame.is_missing(SenderId{3}));
  EXPECT_FALSE(frame.is_missing(SenderId{6}));
  EXPECT_EQ(frame.allocate_piece(SenderId{5}, 65), 0);
  frame.record_progress(SenderId{5}, 40, kGrantStart);
  EXPECT_EQ(frame.allocate_piece(SenderId{2}, 65), std::nullopt);
  EXPECT_EQ(frame.allocate_piece(SenderId{2}, 64), 128);
  EXPECT_EQ(frame.allocate_piece(SenderId{5}, 66), std::nullopt);
  EXPECT_EQ(frame.allocate_piece(SenderId{5}, 65), 0);
  frame.record_progress(SenderId{5}, 30, kGrantStart);
  EXPECT_EQ(frame.get_received_bytes(), 30);
  frame.complete_piece(SenderId{5}, 7);
  EXPECT_THAT(frame.get_missing_senders(), ElementsAre(SenderId{2}));
}

TEST(LinkEstimatorTest, VerifiesOnlyALongWireTimeAndKeepsGrantsIfTheLinkIsFaster) {
  const ReceiverLink link{1'000'000};
  const Duration wire_time = link.get_wire_time(1'000'000);
  for (const int speedup : {1, 2}) {
    LinkEstimator estimator(link);
    estimator.record_frame(kMaxUnverifiedWireTime);
    EXPECT_FALSE(estimator.requires_grants());
    estimator.record_frame(wire_time);
    EXPECT_TRUE(estimator.requires_grants());
    estimator.record_delivery(1'000'000, wire_time / speedup);
    estimator.record_idle();
    estimator.record_frame(wire_time);
    EXPECT_EQ(estimator.requires_grants(), speedup > 1);
  }
}

class GrantSchedulerTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kSenderCount = 16;
  static constexpr std::uint64_t kPieceBytes = 6400;
  static constexpr ReceiverLink kLink{1'000'000, 64'000, kSenderCount};

  FrameAssembly& add_frame(std::uint64_t piece_bytes = kPieceBytes) {
    Assembly assembly{.attempt = AttemptId{frames_.size() + 1},
                      .key = {1, frames_.size()},
                      .frame_bytes = kSenderCount * piece_bytes};
    for (std::uint32_t id = 0; id < kSenderCount; ++id) assembly.senders.push_back(SenderId(id));
    scheduler_.add_frame(frames_.emplace_back(assembly), now_);
    return frames_.back();
  }

  AttemptId get_latest_attempt() const { return AttemptId{frames_.size()}; }

  void receive_piece(FrameAssembly& frame, SenderId sender_id) const {
    frame.allocate_piece(sender_id, kPieceBytes);
    frame.record_progress(sender_id, kPieceBytes, now_);
    frame.complete_piece(sender_id, 0);
  }

  void build_frame(int loss_count, int slowdown_factor = 1) {
    FrameAssembly& frame = add_frame();
    now_ += slowdown_factor * kLink.get_wire_time(kSenderCount * kPieceBytes);
    for (const SenderId sender_id : frame.get_missing_senders()) receive_piece(frame, sender_id);
    while (loss_count-- > 0) scheduler_.record_loss(get_latest_attempt(), now_);
    scheduler_.remove_frame(get_latest_attempt(), now_);
  }

  int count_frames_under_grants() {
    int count = 0;
    for (; scheduler_.requires_grants(); ++count) build_frame(0);
    return count;
  }

  std::vector<int> list_granted_senders() {
    std::vector<int> senders;
    for (const Grant& grant : scheduler_.issue_grants(now_)) {
      senders.push_back(to_integer(grant.sender_id));
    }
    return senders;
  }

  TimePoint now_ = kGrantStart;
  std::deque<FrameAssembly> frames_;
  GrantScheduler scheduler_{kLink};
};

class GrantRoundTripTest : public GrantSchedulerTest {
 protected:
  // The share of its rate that the link carries for a backlog, after a congestion elsewhere has
  // ended. A piece arrives `round_trip_time` after its grant, or once the link has carried it.
  double measure_link_utilization(Duration round_trip_time, int frame_count = 10) {
    build_frame(kSenderCount, /*slowdown_factor=*/4);
    const TimePoint start_time = now_;
    for (int count = 0; count < frame_count; ++count) add_frame();
    std::deque<std::pair<TimePoint, Grant>> arrivals;
    for (TimePoint link_time = now_; frames_.back().get_missing_count() > 0; now_ += 100us) {
      for (; !arrivals.empty() && arrivals.front().first <= now_; arrivals.pop_front()) {
        const Grant& grant = arrivals.front().second;
        receive_piece(frames_.at(to_integer(grant.attempt) - 1), grant.sender_id);
      }
      for (const Grant& grant : scheduler_.issue_grants(now_)) {
        link_time = std::max(link_time, now_ + round_trip_time) + kLink.get_wire_time(kPieceBytes);
        arrivals.emplace_back(link_time, grant);
      }
    }
    return to_seconds(kLink.get_wire_time(frame_count * kSenderCount * kPieceBytes)) /
           to_seconds(now_ - start_time);
  }
};

TEST_F(GrantRoundTripTest, GrantsFillANearbyLink) {
  EXPECT_GT(measure_link_utilization(kWakeupRoundTrip), 0.9);
}

TEST_F(GrantRoundTripTest, GrantsFillADistantLink) {
  for (std::uint32_t id = 0; id < kSenderCount; ++id)
    scheduler_.record_round_trip(SenderId(id), 30ms);
  EXPECT_GT(measure_link_utilization(30ms), 0.9);
}

TEST_F(GrantRoundTripTest, GrantsFillALinkWhosePathsHaveGrownSinceTheHandshakes) {
  EXPECT_GT(measure_link_utilization(30ms, /*frame_count=*/20), 0.9);
}

TEST_F(GrantRoundTripTest, KnownIssueGrantsLeaveALinkIdleUntilItsGrownPathsAreMeasured) {
  const double utilization = measure_link_utilization(30ms);
  EXPECT_GT(utilization, 0.87);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(utilization, 0.9), "utilization");
}

TEST(RefetchQueueTest, KnownIssueNewFrameIsDueOnlyAfterAllRefetchedOnes) {
  const auto is_due_in_time = [](std::uint64_t refetch_count) {
    GrantScheduler scheduler(ReceiverLink{1'000'000'000, 64'000, 1});
    std::deque<FrameAssembly> frames;
    for (std::uint64_t index = 0; index <= refetch_count; ++index) {
      Assembly assembly{.attempt = AttemptId{index + 1},
                        .key = {1, index},
                        .frame_bytes = 2'000'000,
                        .senders = {SenderId{0}}};
      assembly.is_saved = index < refetch_count;
      scheduler.add_frame(frames.emplace_back(assembly), kGrantStart);
    }
    return !scheduler.list_overdue_senders(AttemptId{refetch_count + 1}, kGrantStart + 2s).empty();
  };
  EXPECT_TRUE(is_due_in_time(100));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_due_in_time(1500)), "is_due_in_time");
}

// In CPU time, so that other processes do not count. Linear gives a factor of 16, quadratic 256.
TEST_F(GrantSchedulerTest, CostOfAReportIsLinearInTheOpenFrames) {
  const auto measure_report = [&](std::size_t frame_count) {
    while (frames_.size() < frame_count) add_frame();
    const TimePoint time = now_ + 24h;
    for (std::uint32_t id = 0; id < kSenderCount; ++id)
      frames_.front().record_progress(SenderId(id), 1, time);
    std::clock_t min_cost = std::numeric_limits<std::clock_t>::max();
    for (int repetition = 0; repetition < 5; ++repetition) {
      const std::clock_t start = std::clock();
      for (const FrameAssembly& frame : frames_) scheduler_.get_progress(frame, time);
      scheduler_.get_next_overdue_time(time);
      min_cost = std::min(min_cost, std::clock() - start);
    }
    return min_cost;
  };
  const std::clock_t small_cost = measure_report(250);
  EXPECT_LT(measure_report(4000), 80 * small_cost);
}

TEST_F(GrantSchedulerTest, CountsLossesThatAreReportedAfterTheirFrame) {
  build_frame(kSenderCount / kPiecesPerLoss);
  EXPECT_FALSE(scheduler_.requires_grants());
  scheduler_.record_loss(get_latest_attempt(), now_);
  EXPECT_TRUE(scheduler_.requires_grants());
}

TEST_F(GrantSchedulerTest, APieceOfADistantSenderIsOverdueOneRoundTripLater) {
  scheduler_.record_round_trip(SenderId{3}, 500ms);
  scheduler_.record_round_trip(SenderId{3}, 900ms);
  add_frame();
  EXPECT_THAT(scheduler_.list_overdue_senders(AttemptId{1}, now_ + 500ms),
              SizeIs(kSenderCount - 1));
  EXPECT_THAT(scheduler_.list_overdue_senders(AttemptId{1}, now_ + 700ms), SizeIs(kSenderCount));
}

TEST_F(GrantSchedulerTest, TellsOverduePiecesFromThoseThatAreNotYetDue) {
  FrameAssembly& first = add_frame();
  add_frame();
  const Duration wire_time = kLink.get_wire_time(kSenderCount * kPieceBytes);
  EXPECT_THAT(scheduler_.issue_grants(now_), IsEmpty());
  now_ += wire_time / 2 + kOverdueDelay;
  const std::vector<SenderId> overdue = scheduler_.list_overdue_senders(AttemptId{1}, now_);
  EXPECT_NEAR(overdue.size(), kSenderCount / 2.0, 1);
  for (const SenderId sender_id : overdue) receive_piece(first, sender_id);
  EXPECT_THAT(scheduler_.list_overdue_senders(AttemptId{1}, now_), IsEmpty());
  EXPECT_THAT(scheduler_.list_overdue_senders(AttemptId{2}, now_), IsEmpty());
  EXPECT_THAT(scheduler_.list_overdue_senders(AttemptId{1}, scheduler_.get_next_overdue_time(now_)),
              SizeIs(1));
}

TEST_F(GrantSchedulerTest, ListsThePiecesThatHaveBegunAndAreOnTimeBesideAnOverdueOne) {
  constexpr std::uint64_t kLargePieceBytes = 2 * kPieceBytes;
  FrameAssembly& frame = add_frame(kLargePieceBytes);
  for (const auto& [id, received_bytes] :
       {std::pair{SenderId{3}, kLargePieceBytes - 1}, std::pair{SenderId{5}, std::uint64_t{1}}}) {
    frame.allocate_piece(id, kLargePieceBytes);
    frame.record_progress(id, received_bytes, now_);
  }
  EXPECT_THAT(scheduler_.get_progress(frame, now_).progressing_senders, IsEmpty());
  now_ += kLink.get_wire_time(kSenderCount * kLargePieceBytes) / 2;
  EXPECT_THAT(scheduler_.get_progress(frame, now_).progressing_senders, ElementsAre(SenderId{3}));
}

TEST_F(GrantSchedulerTest, APieceIsNotOverdueWhileItsConnectionDeliversAnEarlierOne) {
  FrameAssembly& first = add_frame();
  add_frame();
  now_ += 3 * kLink.get_wire_time(kSenderCount * kPieceBytes);
  EXPECT_THAT(scheduler_.list_overdue_senders(AttemptId{2}, now_), SizeIs(kSenderCount));
  for (std::uint32_t id = 1; id < kSenderCount; ++id) receive_piece(first, SenderId(id));
  EXPECT_THAT(scheduler_.list_overdue_senders(AttemptId{2}, now_), ElementsAre(SenderId{0}));
  scheduler_.remove_frame(AttemptId{1}, now_);
  EXPECT_THAT(scheduler_.list_overdue_senders(AttemptId{2}, now_), ElementsAre(SenderId{0}));
  EXPECT_THAT(scheduler_.list_overdue_senders(AttemptId{2}, now_ + kOverdueDelay),
              SizeIs(kSenderCount));
}

TEST_F(GrantSchedulerTest, ToleratesRandomLossAndHoldsGrantsLongerAfterEachCongestion) {
  build_frame(2);
  EXPECT_FALSE(scheduler_.requires_grants());
  for (const int expected_count : {4, 16, 64}) {
    build_frame(3);
    EXPECT_EQ(count_frames_under_grants(), expected_count);
  }
}

TEST_F(GrantSchedulerTest, KeepsGrantsAndLearnsTheRateOfALinkThatIsSlowerThanDeclared) {
  build_frame(8, 3);
  for (int count = 0; count < 20; ++count) build_frame(0, 2);
  EXPECT_TRUE(scheduler_.requires_grants());
  EXPECT_NEAR(scheduler_.get_estimator().get_bytes_per_s(), 500'000, 1000);
}

TEST_F(GrantSchedulerTest, LearnsNothingFromDelayWithoutLoss) {
  build_frame(0, 5);
  EXPECT_FALSE(scheduler_.requires_grants());
  EXPECT_EQ(scheduler_.get_estimator().get_bytes_per_s(), kLink.bytes_per_s);
}

TEST_F(GrantSchedulerTest, GrantsOneWindowInRotatingOrderAndPassesOverSilentSenders) {
  build_frame(8);
  FrameAssembly& frame = add_frame();
  add_frame();
  EXPECT_THAT(list_granted_senders(), ElementsAre(6, 7));
  EXPECT_THAT(list_granted_senders(), IsEmpty());
  now_ += 5ms;
  receive_piece(frame, SenderId{7});
  EXPECT_THAT(list_granted_senders(), ElementsAre(8));
  now_ = scheduler_.get_next_overdue_time(now_);
  EXPECT_THAT(scheduler_.list_overdue_senders(AttemptId{2}, now_), ElementsAre(SenderId{6}));
  EXPECT_THAT(list_granted_senders(), ElementsAre(9));
}

TEST_F(GrantSchedulerTest, APackedPieceIsOverdueOnlyAfterTheIntervalOfItsGroup) {
  for (int count = 0; count < 8; ++count) add_frame(640);
  const TimePoint payload_end_time = now_ + kLink.get_wire_time(8 * kSenderCount * 640);
  EXPECT_THAT(scheduler_.list_overdue_senders(AttemptId{1}, payload_end_time), IsEmpty());
  EXPECT_THAT(scheduler_.list_overdue_senders(AttemptId{1}, payload_end_time + 2 * kOverdueDelay),
              SizeIs(kSenderCount));
}

TEST_F(GrantSchedulerTest, GrantsASenderItsPartOfAGroupAtOnceWhileAnyOfItsPiecesIsMissing) {
  build_frame(8);
  add_frame(640);
  FrameAssembly& last = add_frame(640);
  last.complete_piece(SenderId{3}, 0);
  std::vector<Grant> grants;
  for (int count = 0; count < 10; ++count, now_ += 2 * kOverdueDelay)
    std::ranges::copy(scheduler_.issue_grants(now_), std::back_inserter(grants));
  EXPECT_THAT(grants, SizeIs(kSenderCount));
  EXPECT_THAT(grants, testing::Contains(Grant{SenderId{3}, AttemptId{3}, kWholePiece}));
}

TEST_F(GrantSchedulerTest, CountsTheLossesOfAGroupTogether) {
  for (int count = 0; count < 3; ++count) add_frame(640);
  for (std::uint64_t attempt = 1; attempt <= 3; ++attempt) {
    EXPECT_FALSE(scheduler_.requires_grants());
    scheduler_.record_loss(AttemptId{attempt}, now_);
  }
  EXPECT_TRUE(scheduler_.requires_grants());
}

TEST_F(GrantSchedulerTest, ReportsNoOverdueSenderForAFrameOfUnknownSize) {
  const FrameAssembly& complete = add_frame();
  const FrameAssembly incomplete(
      {.attempt = AttemptId{9}, .senders = {SenderId{0}}, .is_incomplete = true});
  scheduler_.add_frame(incomplete, now_);
  EXPECT_THAT(scheduler_.get_progress(complete, now_ + 1s).overdue_senders, SizeIs(kSenderCount));
  EXPECT_THAT(scheduler_.get_progress(incomplete, now_ + 1s).overdue_senders, IsEmpty());
}

TEST_F(GrantSchedulerTest, RenewsTheGrantOfALargePieceAsItArrives) {
  build_frame(8);
  FrameAssembly& frame = add_frame(64'000);
  EXPECT_THAT(scheduler_.issue_grants(now_),
              ElementsAre(Grant{SenderId{6}, AttemptId{2}, kInitialWindowBytes}));
  frame.allocate_piece(SenderId{6}, 64'000);
  frame.record_progress(SenderId{6}, 10'000, now_);
  EXPECT_THAT(scheduler_.issue_grants(now_),
              ElementsAre(Grant{SenderId{6}, AttemptId{2}, 10'000 + kInitialWindowBytes}));
}

}  // namespace
}  // namespace tfb
