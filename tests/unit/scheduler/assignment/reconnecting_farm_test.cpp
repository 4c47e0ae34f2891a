// The backlog of an outage of the schedulers, while the receivers reconnect one by one.
#include <gtest/gtest-spi.h>

#include "leader_fixture.h"

namespace tfb {
namespace {

class ReconnectingFarmTest : public LeaderTest {
 protected:
  static constexpr std::uint32_t kReceiverCount = 40;
  static constexpr Duration kFramePeriod = 20ms;

  // Only the first two receivers have reconnected.
  void start_term(Duration outage_duration) {
    farm_.set_estimates({.frame_rate_hz = 1 / to_seconds(kFramePeriod)});
    proposer_.emplace(make_running_cluster(kSenderCount, std::vector<double>(kReceiverCount, 2)),
                      BeginTerm{1}, farm_, timing_, now_ - outage_duration, now_);
    for (std::uint32_t index = 2; index < kReceiverCount; ++index)
      silent_receivers_.insert(ReceiverId{index});
    advance_by(timing_.replica_timeout);
  }

  void publish_backlog(Duration duration) {
    for (Duration age = duration; age > 0ms; age -= kFramePeriod, ++next_frame_id_) {
      for (std::size_t index = 0; index < kSenderCount; ++index)
        send_status(index, {{next_frame_id_, 100, to_microseconds(age)}});
    }
  }
};

TEST_F(ReconnectingFarmTest, FirstReceiversDoNotTakeTheWholeBacklog) {
  start_term(2s);
  publish_backlog(1500ms);
  for (; !silent_receivers_.empty(); silent_receivers_.erase(silent_receivers_.begin()))
    advance_by(10ms);
  advance_by(1s);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), next_frame_id_);
  const std::uint64_t share = (next_frame_id_ + kReceiverCount - 1) / kReceiverCount;
  for (std::uint32_t index = 0; index < kReceiverCount; ++index)
    EXPECT_LE(count_assignments(index), share + 2) << index;
}

TEST_F(ReconnectingFarmTest, NoFrameIsDroppedIfTheOthersStayAway) {
  start_term(2s);
  publish_backlog(1600ms);
  publish_frames(100, kFramePeriod);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), next_frame_id_);
}

// An expected failure: the frames at their drop age cannot wait for the other receivers.
TEST_F(ReconnectingFarmTest, KnownIssueFirstReceiversTakeTheFramesThatCannotWait) {
  start_term(2s);
  publish_backlog(1600ms);
  advance_by(500ms);
  const std::uint64_t assignment_count = count_assignments(0);
  const double max_excess_count =
      kBalanceTolerance * (kBalanceWindow / kFramePeriod) / kReceiverCount;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(assignment_count, max_excess_count), "assignment_count");
}

TEST_F(ReconnectingFarmTest, FramesForSuspectsWaitForCreditOnlyOnce) {
  start_term(2s);
  for (const ReceiverId id : {ReceiverId{0}, ReceiverId{1}}) {
    silent_receivers_.insert(id);
    farm_.record_probe(id, now_);
  }
  advance_by(100ms);
  publish_backlog(3 * kFramePeriod);
  advance_by(timing_.credit_wait + 10ms);
  EXPECT_EQ(list_commands<AssignFrame>().size(), 3);
}

TEST_F(ReconnectingFarmTest, ShortFailoverDelaysNoBacklogForLong) {
  start_term(50ms);
  publish_backlog(1s);
  advance_by(150ms);
  EXPECT_EQ(count_outcomes(Outcome::kSaved), next_frame_id_);
}

}  // namespace
}  // namespace tfb
