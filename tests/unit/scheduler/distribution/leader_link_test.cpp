#include "scheduler/distribution/leader_link.h"

#include <gtest/gtest.h>

#include "protocol/sender_lists.h"
#include "recorded_output.h"

namespace tfb {
namespace {

class LeaderLinkTest : public testing::Test {
 protected:
  LeaderLinkTest() {
    link_.advance_time(0, kStartTime);
    link_.receive_receipt({}, 0, kStartTime);
  }

  // Returns the number of reports that the link sends at `time`.
  std::size_t count_forwarded_reports(TimePoint time) {
    output_.replica_messages.clear();
    link_.advance_time(0, time);
    if (output_.replica_messages.empty()) return 0;
    return std::get<ForwardedReports>(output_.replica_messages.front()).reports.size();
  }

  static constexpr TimePoint kStartTime{1h};
  RecordedOutput output_;
  LeaderLink link_{Timing(), output_};
};

TEST_F(LeaderLinkTest, ForwardsAStatusWithoutTheAnnouncedReports) {
  link_.announce_report({});
  EXPECT_EQ(count_forwarded_reports(kStartTime + 1ms), 0);
  link_.forward_report(SenderStatus{});
  EXPECT_EQ(count_forwarded_reports(kStartTime + 2ms), 1);
}

TEST_F(LeaderLinkTest, AsksOnlyForTheReportsThatTheDirectPathDoesNotDeliver) {
  constexpr ReceiverId kReceiver{3};
  constexpr Incarnation kIncarnation{1};
  const std::vector expected{kReceiver};
  FarmMonitor farm{Timing()};
  const auto announce_report = [&](std::uint64_t sequence) {
    link_.record_input_drain();
    return link_.list_missing_reports(1, {{kReceiver, kIncarnation, sequence}}, farm);
  };
  EXPECT_EQ(announce_report(1), expected);  // The leader has never heard the receiver.
  farm.record_report({kReceiver, kIncarnation, 1}, /*is_direct=*/true, kStartTime);
  EXPECT_TRUE(announce_report(2).empty());
  farm.record_report({kReceiver, kIncarnation, 2}, /*is_direct=*/true, kStartTime + 1ms);
  EXPECT_TRUE(announce_report(3).empty());
  link_.record_input_drain();
  EXPECT_EQ(link_.list_missing_reports(1, {}, farm), expected);
  farm.record_report({kReceiver, kIncarnation, 3}, /*is_direct=*/false, kStartTime + 2ms);
  EXPECT_EQ(announce_report(4), expected);
}

TEST_F(LeaderLinkTest, AsksLateForAReportThatMayBeInItsOwnBacklog) {
  FarmMonitor farm{Timing()};
  farm.record_report({ReceiverId{3}, Incarnation{1}, 1}, /*is_direct=*/true, kStartTime);
  EXPECT_TRUE(link_.list_missing_reports(1, {{ReceiverId{3}, Incarnation{1}, 2}}, farm).empty());
  for (int count = 0; count < 8; ++count)
    EXPECT_TRUE(link_.list_missing_reports(1, {}, farm).empty());
  EXPECT_EQ(link_.list_missing_reports(1, {}, farm), std::vector{ReceiverId{3}});
}

TEST_F(LeaderLinkTest, ForwardsTheSendersOfAFrameGroupOnce) {
  ReceiverReport report;
  report.slots.assign(32, {.missing_senders = std::vector<SenderId>(128)});
  link_.forward_report(report);
  ASSERT_EQ(count_forwarded_reports(kStartTime + 1ms), 1);
  const auto& forwarded = std::get<ForwardedReports>(output_.replica_messages.front());
  std::vector<SlotReport> slots = std::get<ReceiverReport>(forwarded.reports.front()).slots;
  EXPECT_TRUE(slots.back().missing_senders.empty());
  ASSERT_TRUE(unpack_sender_lists(slots));
  EXPECT_EQ(slots, report.slots);
}

TEST_F(LeaderLinkTest, TheReceiptCountsTheGapsOfEachFollower) {
  EXPECT_EQ(link_.create_receipt(1, 1, 0).gap_count, 0);
  EXPECT_EQ(link_.create_receipt(1, 3, 0).gap_count, 1);
  EXPECT_EQ(link_.create_receipt(2, 1, 0).gap_count, 0);
  link_.receive_receipt(link_.create_receipt(1, 4, 0), 0, kStartTime);
  EXPECT_EQ(link_.get_gap_count(), 1);
}

TEST_F(LeaderLinkTest, AnnouncesAReceiverReportAtItsDeadline) {
  link_.announce_report({});
  EXPECT_EQ(link_.get_next_deadline(), kStartTime + Timing().replica_timeout / 4);
  EXPECT_EQ(count_forwarded_reports(link_.get_next_deadline()), 0);
  EXPECT_EQ(std::get<ForwardedReports>(output_.replica_messages.at(0)).notices.size(), 1);
}

// A handover can begin and end a replica's time as a follower between two calls of advance_time.
TEST_F(LeaderLinkTest, DoesNotWorkWithoutALeader) {
  link_.advance_time(std::nullopt, kStartTime + 1ms);
  link_.receive_receipt({}, 0, kStartTime + 2ms);
  link_.advance_time(std::nullopt, kStartTime + 2ms);
  EXPECT_FALSE(link_.is_working(kStartTime + 2ms));
}

}  // namespace
}  // namespace tfb
