// Stalls delay the attempts as a queue does, but saturate nothing.
#include "leader_fixture.h"

namespace tfb {
namespace {

class OverloadEvidenceTest : public LeaderTest {
 protected:
  static constexpr Duration kFramePeriod = 10ms;

  OverloadEvidenceTest() {
    start_leader(std::vector<double>(100, 2));
    publish_frames(50, kFramePeriod);
  }

  // The pieces of `duration` are reported at its end.
  void publish_backlog(Duration duration) {
    for (Duration age = duration; age > 0ms; age -= kFramePeriod, ++next_frame_id_) {
      for (std::size_t index = 0; index < kSenderCount; ++index)
        send_status(index, {{next_frame_id_, 100, to_microseconds(age)}});
    }
  }

  void withhold_saves() {
    edit_report_ = [](ReceiverReport& report) {
      std::erase_if(report.slots,
                    [](const SlotReport& slot) { return slot.status == SlotStatus::kComplete; });
    };
  }

  bool has_met_limit() const { return proposer_->get_estimates(now_).flow.has_met_limit; }
};

TEST_F(OverloadEvidenceTest, StallsOfSingleSendersAreNoOverload) {
  constexpr Duration kStall = 150ms;
  for (int count = 0; count < 10; ++count) {
    withhold_saves();
    publish_backlog(2 * kStall);
    advance_by(kStall);
    up_sender_count_ = kSenderCount - 1;
    advance_by(kStall);
    up_sender_count_ = kSenderCount;
    edit_report_ = nullptr;
    advance_by(3ms);
    ASSERT_FALSE(has_met_limit());
  }
  EXPECT_EQ(count_outcomes(Outcome::kSaved), next_frame_id_);
}

TEST_F(OverloadEvidenceTest, StallsOfTheLeaderAreNoOverload) {
  constexpr Duration kStall = 150ms;
  for (int count = 0; count < 10; ++count) {
    withhold_saves();
    publish_backlog(2 * kStall);
    advance_by(kStall);
    now_ += kStall;
    edit_report_ = nullptr;
    advance_by(3ms);
    ASSERT_FALSE(has_met_limit());
  }
  EXPECT_EQ(count_outcomes(Outcome::kSaved), next_frame_id_);
}

TEST_F(OverloadEvidenceTest, TheSameDelayWithoutAStallIsAQueue) {
  for (int count = 0; count < 3; ++count) {
    withhold_saves();
    publish_backlog(300ms);
    advance_by(300ms);
    edit_report_ = nullptr;
    advance_by(3ms);
  }
  EXPECT_TRUE(has_met_limit());
}

// Attempts take 300 to 550 ms, and saves continue while the last sender's statuses are lost.
TEST_F(OverloadEvidenceTest, LostStatusesOfASenderWithAFullLinkHideNoQueue) {
  edit_status_ = [](SenderStatus& status) {
    status.has_control_delay = to_integer(status.sender_id) == kSenderCount - 1;
  };
  std::map<FrameKey, TimePoint> end_times;
  edit_report_ = [&](ReceiverReport& report) {
    std::erase_if(report.slots, [&](const SlotReport& slot) {
      const Duration duration = 300ms + static_cast<int>(slot.key.frame_id % 10) * 28ms;
      return slot.status == SlotStatus::kComplete &&
             now_ < end_times.emplace(slot.key, now_ + duration).first->second;
    });
  };
  for (int count = 0; count < 10; ++count) {
    publish_frames(10, kFramePeriod);
    up_sender_count_ = kSenderCount - 1;
    advance_by(280ms);
    up_sender_count_ = kSenderCount;
  }
  EXPECT_TRUE(has_met_limit());
}

}  // namespace
}  // namespace tfb
